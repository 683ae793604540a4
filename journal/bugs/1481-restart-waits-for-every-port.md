# Bug 1481: a restarted agent follows no change until it has replaced every port's program

State: fixed

Found by the script `devices-come-and-go-during-a-listing`. The move of the ports from hash tables to tries caused it.

## How it showed

A host had 900 VMs, while other devices came and went. After a restart of its agent it was headless, or a new VM was not reached in 3 s: in three runs of three, at a load average of about 100.

## Cause

Setup replaced the program on all wired ports at once, since 87a1b11d's reads other maps. It did so after a plain restart too, and looked again at each repair. Each port waited three times for Linux's lock on all devices.

## Fix

That is now done only if ports may read other maps. The tunnel gets its program after them, so the next agent can tell from the tunnel. Otherwise ports take turns, as before.
The script then passed one run, at a load average of 96 to 195. It failed a second, beside CI and all other scripts: a new VM was not reached in 3 s. That was not traced, and is among [the leads](../leads.md).

## What it cost

Nothing. The one restart that upgrades a host from 87a1b11d still waits for all its ports.

## Test

`TestAfterARestartPortsWaitTheirTurnForTheNewProgram`.
