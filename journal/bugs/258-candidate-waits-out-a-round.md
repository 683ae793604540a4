# Bug 258: after a slow spell of its disk and a short cut, a former leader waits up to 4 s to stand again

State: fixed

Found by the tester of the fix of [bug 185](185-one-slow-sync-stops-writes.md).

## How it showed

`checks/run a-stall-and-a-cut`. With one server down, writes were refused for 3.2 to 3.4 s after both faults had ended, in 3 rounds of 8.

## Cause

Two slow writes make a round of an election 2 to 4 s long. The server stood while it was still cut off, its pre-vote failed at once, and it waited out the round. The other server had the shorter log.

## Fix

Pre-votes need no disk. So a candidate gets the long round only once a term has begun. That round ends as soon as too few members are in reach to win it (`internal/store/round.go`). A voter asks its candidate, and so does not wait it out either.

## Test

`TestACandidateThatHasBegunNoTermTriesAgainSoonHoweverSlowItsDisk` printed `after a pre-vote that failed it waits 2s` without the fix. The script passed, in its one run: writes were saved again within 0.8 s, in all 8 rounds.
`TestACandidateThatIsCutOffInMidRoundStandsAgainInTime` cuts a candidate from its voter while the round waits for the witness. It replaces an expected failure that looked only at the limit.

## Cost

If a server notices its new term late, it loses one round. With 120 ms a sync (`checks/run ci/slow-disks`) on a busy machine, a write was saved 1.8 to 2.8 s after the leader died, in 13 runs. Without the fix it was 1.7 to 2.4 s, in 6.

## Second reading

On real processes. With stalls of 400 and 1,200 ms, a write was saved within 0.9 s in all 16 rounds. With 120 ms a sync, one was saved 1.7 s after the leader died, in one run. Nothing was found.
