# Bug 2020: a host kept its old rules and routes while Linux held its lock on all devices

State: partly fixed. An agent that starts meanwhile still waits

Found by a developer's runs of `security/groups-hold-under-faults`, as lead 971.

## How it showed

Seed 15566 passed 578 forbidden packets once, and 224 once, beside the tests of `internal/host/kernel`. Those delete hundreds of ports at once, which held the lock (rtnl) for up to 13.5 s. The changes' waits got 202.
The script judged rightly: it allows 3 s after a 202. No change was confirmed too early.

Seed 68945 once lost 1,566 allowed packets under load. A wider rule that comes late would do that, but that run kept no history.

## Cause

One goroutine applied plans and did all the work on devices. A write to a map needs no lock on devices, but each of these does, and every change waited behind them:

- the poll of each second, which asks for the programs on the tunnel and on ports;
- news of a port or of an uplink, and each repair or reading;
- within a plan, the look at a port that is to be wired, the attachment of its program, and the look at the MTU of a new peer's device.

The lock is the whole machine's, so work in any network namespace holds it.

## Fix

- `Apply` never takes the lock. It looks at devices by ioctl, and `Prepare` attaches programs beforehand.
- Every other call that takes the lock yields. Once the follower has been at work for 350 ms, a second goroutine applies plans until the call returns. The two never run at once.
- That goroutine leaves out a port that lacks the program, so its VM is not announced. It confirms nothing while a repair is due or under way, and stops at a refusal.
- `Setup` and `Read` read the maps after they have listed the devices.

To give devices a goroutine of their own would have let the two kinds of work interleave all the time. This way they do so only after a long wait.

## What is left

An agent finds its maps through the tunnel's program, and Linux shows that only under the lock. So one that starts waits for it, and so does one whose kernel has just refused a plan.
No program can be attached without the lock either, so a new port's own VM waits.

## Test

`TestChangesDoNotWaitForTheLockOnDevices` and `TestAPortThatWaitsForTheLockHoldsUpOnlyItsVM` fail without the yield. `TestApplyNeverTakesTheLockOnDevices` and `TestAPlanMayBeAppliedAtAnyYield` use a real kernel.
`TestAnAgentThatStartsDoesNotWaitForTheLockOnDevices` is expected to fail.

`security/rules-change-while-ports-are-deleted` holds the real lock, by deleting 400 ports:

| | Before | After |
|---|---|---|
| The deletion | 9.8 s | 9.1 s |
| A change of rules | 202 after 4.01 s, and not in force | 200 after 0.02 s |
| A change of groups | 202 after 4.01 s | 200 after 0.12 s |

At 47649bb4, `security/groups-hold-under-faults` passed all of 13 runs, two at a time beside other labs. The last ten seeds were fresh. Nothing held the lock on purpose.

| Seed | Forbidden, and dropped | Allowed, and answered | Load average |
|--:|--:|--:|--:|
| 68945 | 10,166 | 13,551 | 56 |
| 71636 | 5,484 | 17,518 | 53 |
| 15566 | 9,595 | 11,652 | 44 |
| 26577 | 9,285 | 11,717 | 44 |
| 51086 | 18,599 | 12,825 | 45 |
| 75354 | 27,584 | 10,070 | 54 |
| 44437 | 26,470 | 18,477 | 120 |
| 52133 | 26,651 | 26,720 | 170 |
| 58952 | 10,164 | 10,346 | 137 |
| 39231 | 16,977 | 15,049 | 79 |
| 80863 | 9,601 | 11,905 | 76 |
| 98396 | 11,537 | 11,543 | 56 |
| 60991 | 13,220 | 11,761 | 44 |

One more run of seed 15566, at f9e039d0 and beside a deletion of 11.3 s, **failed**. No forbidden packet passed, but 324 allowed ones were lost, all to or from one VM.
That VM was moved at 5.27 s and got 202, and the loss ended at 16.51 s. This fits a port that could be neither made nor wired under the lock, though the script does not time ports: it allows 3 s from the answer.
Each change of rules or groups in that time was confirmed within 0.15 s.

## Cost

One more netlink socket, a timer for each call that takes the lock, and a second reading of the map of ports in each repair.
A plan's first steps now wait while its ports get the program, for up to 350 ms. Its confirmation always did.
