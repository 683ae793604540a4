# Bug 1844: a resumed leader does not wait for a reflector that was out of its reach at the snapshot

State: open

Found by the tester of the store's fixes. 87a1b11d has it too.

## How it showed

`checks/run resumed-server-dials-a-reflector-that-was-down`. The reflector returned in the lost life, and alone knows of its writes. It would answer at once. Until its next dial succeeds, the resumed server confirms writes on the older history. That breaks D16.

## Cause

An [echo](130-witness-is-outvoted.md) goes only to a witness to which there is a connection. Bug 130's proof does not cover this, as a dial would tell its two runs apart. By reading it is the same if an echo was overdue at the snapshot.

## Fix

None yet. We tried to confirm nothing until a dial that began after the entry had failed, or had taken 100 ms. The test then showed no loss, in 3 runs of 3.
But while one reflector of three was cut off, the median write in the store's tests took 0.20 to 0.22 s in place of 3 ms, and a read 0.18 to 0.20 s. A read gives the witnesses 0.2 s at a time.

[A cheaper cure](1844-cure.diff) lets the dials overlap, and makes the test and the script pass. The median move went from 10 ms to 62 with one reflector cut off, and to 161 with one frozen. A batch of 1,000 starts went from about 200 ms to 416 and 1,192.
Ten of twelve scenarios passed at the peak rate. `reflector-killed` and `reflector-cut-control` had three late or failed writes at a load average of 104, as a reflector returned, and passed on a quieter machine. They were not run without the cure at that load.
The attempt has not failed. It is left out because it has had neither a whole run of CI nor a tester.

## Test

`TestAResumedLeaderAsksAWitnessThatWasOutOfReachAtTheSnapshot` is expected to fail, and did in 20 runs of 20.

## Cost

None.
