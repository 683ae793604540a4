# Bug 39: a host that lost only its reflectors got no packets

State: partly fixed. A VM that is placed there before its silence is noticed is not reached until the cut heals

## How it showed

A host that was cut from the reflectors, and from no other host, lost its VMs' traffic after 2.7 s. Once that was mended, two things were left.
The API gave such a host new VMs for 3 s, and nobody could reach those. And with the whole fleet cut off, it called every running host down.

## Cause

Only reflectors said who was alive, and a control server knew nothing until a host's hold time had ended. With no host left to send pings, a silent one was taken for dead.

## Fix

- Other hosts ping a silent one, and it [keeps its traffic](headless.md).
- A reflector reports a host that has missed three keepalives. If none hears it, a start or a move to it waits, for up to 2 s, until it is heard again or is no longer up. It is then saved, or gets 409.
  To refuse at once would fail valid writes for a host that is only dialling another reflector, which was [bug 36](bug-36-hosts-that-find-a-reflector.md).
- `wait=converged` says 202 for a VM whose host is not up: see bug 62.
- While no host is up, the API calls the others `unknown`, and not `down`. It cannot call them headless, as they look the same if they have all died. They are still refused VMs.

What is left is the first 1.5 s after the host was last heard, and up to 4 s if all reflectors restart meanwhile, as those know of no silence. Some such time [must stay](bug-P6-cut-off-host-and-its-vms.md).
Other hosts could bring a headless one its assignments, if the control servers signed those. That was not attempted.

## Test

`TestAHeadlessHostKeepsItsTrafficAndHoldsUpNothing`, and `checks/run earlier/headless`, which passed at `08ac22b`.
`TestAStartOnAHostThatHasGoneSilentWaitsForTheVerdict`, without the wait, printed "the start was not refused: its error is <nil>".
`TestNoHostIsCalledDownWhileNoneIsLeftToPingIt`, without its fix, printed "with hosts [] up, host 1 is down". `TestControlServersSoonKnowThatAHostIsSilent` and `TestHowLongAWriteWaitsForASilentHost` have the times.
`TestAVMThatIsPlacedOnAHostJustAsThatLosesItsReflectorsIsReached` is expected to fail.

Ten scenarios were first run at 200 hosts, three at a time, on 4 cores that a unit test was using too. The checker stalled for 2.9 s, and five failed: four for `available`, and `full-disk` for a server that was slow to catch up.
In `host-stops-reading` a move was also delayed until its frozen host was known, and got 409; that scenario now has 1 to 1.5 s for its moves, where it had 2.5 to 3.
It spent that time on three faults and six writes in a row, so one slow sync could fail it. It now starts its VMs first, and each move follows its own host's fault at once.
With the cores less crowded, `random` passed at 200 hosts, and the other four at 24.

In the audit (seed 17096, one run each), probes that missed a VM on a host that was cut off went from 446 to 299 in `hosts-lose-reflectors`, and from 317 to 261 in `island-amid-moves`.
Where all reflectors restart, they rose: from 193 to 306 in `unheard-stops`, and from 1,039 to 1,863 in `trace-moved-away-and-back-unheard`. Those two no longer deliver at the host that the VM had left.

## Cost

That of [the pings](headless.md#the-numbers). A write for a silent host can take 2 s longer, and so can the rest of its batch. A host's report has one more field, and its state in the API one more value.

## Second reading

`TestControlServersSoonKnowThatAHostIsSilent` fails with the reflector's part taken out, and the two tests of the wait passed 20 times with `-race`. The wait counts against the request's own limit, so no answer comes later for it.
`perch bench` still counts a host that is unknown as down.
