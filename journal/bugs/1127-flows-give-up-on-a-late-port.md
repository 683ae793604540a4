# Bug 1127: a VM whose port comes late loses its flows

State: fixed

Found by a tester (packets-7).

## How it showed

A port appeared 18 s after its move. The VM's answer on an open connection never arrived.

## Cause

One timer of 15 s covered both the wait for the new route and the sending. Both ends also kept their part in memory, so a restart of either agent lost it.

## Fix

The kernel's record of each port's owner is all the state. After each plan the agent sends the flows whose owner is not here to wherever its route leads, and keeps them for an hour while it leads nowhere.

## Test

`TestFlowsWaitForAVMThatIsParkedOrWhosePortIsLate`, and `checks/security/flows-wait-for-a-late-port`.

## What it cost

A stopped VM's established connections take memory for an hour. A new host takes flows for up to 10 minutes if the old one never sends its last, so a stolen host has that long to plant one.
