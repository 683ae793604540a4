# Bug 257: a control server behind a link of 1 Mbit/s never catches up

State: fixed

Found by the tester of the store.

## How it showed

`checks/run server-catches-up`. A server was sent 5.0 MB in 40 s for a snapshot of 0.9 MB, and never had it. The loss of another server then stopped all writes.

## Cause

A call carries up to 256 KiB, which takes 2 s there. The link's ping waited behind it for too long, the connection was dropped, and the snapshot began again. It is [bug 51](51-slow-link.md), in the store.

## Fix

After a call to a server has failed, the next carry 8 KiB. That doubles again for as long as a call takes under 0.1 s more than the quickest. Entries and snapshots share the limit.
At first no entry was split, so a link that could not carry the largest batch in 0.8 s still lost its connection over it: see [the second fix](#the-second-fix).

## Test

`TestAServerCatchesUpBehindASlowLink` has a case for the log, and one for a snapshot. Without the fix one of them printed `gave up waiting until c1 has caught up`.
The script passed, in its one run: 1.0 MB were sent, in 8.3 s.

## Cost

Five more calls when a server returns with much to catch up on.

## Second reading

On real processes, once each. The server caught up from a snapshot of 0.9 MB at 0.5 and 2 Mbit/s, in 22.4 and 5.5 s. From a log of batches of 1,000 starts it did so at 1 Mbit/s, in 3 runs of 3, and at 4.
Delay and loss were not tried. Nothing was found.

## The script fails in some runs

On a busy machine it failed in 1 run of 5 at `9c4be32`, and in 2 of 5 at `2b69daf`. The server had the snapshot, and writes then failed once a third server was lost.
The leader was elected again every 1.8 s or so, and lost the lead after 0.3 s. The script's last batches have about 180 kB each, which takes 1.4 s on its link.
So such an entry behind the snapshot is the likely cause. The logs do not show the entry.

## The second fix

An entry that is larger than the limit now goes in parts, which the follower joins and checks against the entry's checksum. A follower of the first release is sent it whole.
Calls start at 8 KiB, and not only after a failure. They double while that adds under 50 ms, so a heartbeat waits for about 0.13 s at 1 Mbit/s.
`TestALargeEntryBreaksNoSlowLink` passes. The script passed five runs of five on a busy machine, each with 1.1 or 1.2 MB sent in 8.6 to 9.3 s.
Five more runs passed too, each with 1.2 or 1.3 MB sent in 9.7 to 10.5 s.
