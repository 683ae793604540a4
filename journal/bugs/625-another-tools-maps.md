# Bug 625: another tool's program on a port makes a takeover begin with empty maps

State: fixed

Found by the developer of the eBPF data plane, as a doubt, and shown in its [second reading](../ebpf-plane.md#second-reading).

## How it showed

A port of a host that ran release 9c4be32 had a foreign tcx program with a map and no link. After the takeover the maps had no route and no port, so all was dropped until the agent had caught up.

## Cause

The agent took any map of a program without a link as a sign that an earlier agent had copied the routes.

## Fix

It goes by the program's name. Such a program is still replaced, as the manual says: behind Perch's it would see no packet.

## Test

`TestAnotherToolsMapsAreNotTakenForAnEarlierAgents` failed before.

The takeover from 9c4be32 has since been removed. The test now has a host with no tunnel, whose port has such a program.
