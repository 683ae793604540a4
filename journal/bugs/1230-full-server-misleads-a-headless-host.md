# Bug 1230: a server that is behind saves a change of a headless host's prefix, which every other refuses

State: fixed at level 12

Found by a tester of the core (core-2).

## How it showed

A follower's disk was full, and a host was headless. A write that took one of that host's two VMs out of a prefix got 409 through the leader, and 200 through the full server. That broke N76 and N38, in 4 runs of 4.

## Cause

The proposer looked for misled hosts in its own copy of the prefix, and the log checked only the host that it named. By reading, an earlier op of the same batch could hide one too.

## Fix

A command that changes a prefix carries all the hosts that its proposer holds to be headless. The log finds the misled ones by its own state.

## Test

`TestAServerThatIsBehindMisleadsNoHeadlessHost`, and `checks/run full-server-refuses`.

## Cost

While some host is headless, such a command has a bit for each host, and every server works out whom it would mislead.
