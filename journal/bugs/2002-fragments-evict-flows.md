# Bug 2002: one flow of fragmented datagrams evicts a port's other flows

State: fixed

Found by a tester, with real packets.

## How it showed

A VM had 25,000 idle UDP flows. After another had carried 500,000 fragmented datagrams, about 210 of them got no replies. 87a1b11d does the same.

## Cause

Each first fragment left a record for 30 s in the slots of the port's flows.

## Fix

Records that are no flows have 65,536 slots of their own, and are not counted as flows.

## What it cost

A port's records can take twice as much of the kernel's memory.

## Test

`TestFragmentsTakeNoRoomFromFlows` fails without the fix, and so does `security/fragments-end-no-connection`.
