# Bug 1223: a host that returns is sent every old version of a group

State: fixed

Found by the tester of routing (routing-4).

## How it showed

60 hosts were cut off during 1,400 edits of one group. The whole table was 23 KB, but they were sent 2,050 MB, and caught up after 11 s. That broke B9 and D11.

## Cause

`RIB.Since` had each address once, but every version of an object.

## Fix

It leaves out a body that a later change has replaced or deleted, for every kind but tenants and hosts. So a catch-up has no more bodies than a snapshot.
Deletions stay, since an id can pass to another object.

## Test

`TestAHostThatIsBehindGetsNoOldVersionOfAnObject`, and `checks/run returning-hosts-get-no-old-rules`.

## Cost

One more lookup for each object in an update.
