# Bug 1222: one tenant's edits of a large group make other tenants' changes late

State: fixed

Found by the testers of routing (routing-3) and of the API (api-3).

## How it showed

A tenant set a group of 23 KB 100 times a second, on links that stood for 4,000 hosts behind 10 Gbit/s. All edits got 200, and another tenant's moves took a minute to converge.
At 800 a second, on servers that were short of processors, the other tenant's writes got 504. That broke B3, D4, D13 and D34.

## Cause

A large group takes many seqs, so that the window bounds its bytes. But the window charged at most one change for each op, and nothing was refused below 1,000 ops a second.

## Fix

The budget of [bug 1221](1221-refused-batches-stall-every-server.md) has a second bucket, for the links. It holds 256 KiB, and leaks 256 KiB a second, or as fast as the hosts confirm.
A batch goes in slices that fit it. So another tenant's change finds under a second of such bytes ahead of it, on those links.

Slices of 64 KiB were tried first. On a machine with a load of 200 their round trips used up the request's time, and a batch of 50 such edits got 504.
So was a limit of 4 MiB on a batch, which only fast links can take in time: at that load, 7 of the 11 batches that began got 504.

## Test

`TestHeavyOpsPutNoChangeBehindALongQueueOnTheLinks`, `TestTheWorkOfOpsCoversWhatHostsAreSent`, and `checks/run large-groups-`.

## Cost

Heavy writes are slower: at worst 11 edits of that group a second. A batch of over 768 KiB of work can run out of time beside other heavy writes, and then gets 504 with its first ops done.
One op, an atomic batch or the end of a batch can still put about 1 MiB on the links at once. The tenant then waits until that is paid.
