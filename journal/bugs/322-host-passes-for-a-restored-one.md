# Bug 322: after a restore, a host that joined since the backup passes for the one that had its address

State: fixed

## How it showed

Found by the tester of the operator's tools. After the backup a host was removed, and its machine joined afresh. 12 s after the restore the new host was not registered and the old one was down, yet the machine's packets were delivered. That broke D48.

## Cause

Hosts know a sender by its address, and the restore registers that address again. The agent that the reflectors refuse goes on forwarding by its old table.

## Fix

When an epoch begins, an agent forgets that the hosts which are down have ever been up. With Linux it then takes nothing from them until they have been up or headless again, as for [bug 234](234-stopped-vm-of-a-rejoined-machine.md).
The UDP data plane takes nothing from a host of an earlier epoch until then.

A host that was cut off or stopped all that while still believed the old host to be up when the epoch began. So in a new epoch a host that is down is heard only if a report, or another host, has listed it since.
An agent that restarts takes over the hosts in its kernel only if its run directory says that the last agent had sorted them out in this epoch (`ListedEpoch`).

## Test

`TestAHostThatJoinedSinceTheBackupDoesNotPassForTheOneAtItsAddress`, and `checks/run host-that-joined-since`.
That passed with the fix (one run). It has stand-ins: this was not run with Linux.
For a host that was away: `TestAHostThatMissedARemovalLocksThatMachineOutAfterARestore`, `TestAfterARestoreOnlyHostsThatAReportHasListedAreHeardWhileDown` and `TestAnAgentNotesAnEpochOnlyOnceItsKernelHasNoHostFromTheLast`.
`checks/run locked-out-host-stays-out`, with Linux, passed in its one run with that.

## Cost

A host that is down when an epoch begins is not heard until it is back, though its kernel may still send. After a restore or an override, nor is any host that is down when an agent starts with an empty run directory.
A headless host hears one that came back during its cut, for the first time in that epoch, only while helpers say that it is up.

## Second reading

A tester found two ways round it, with Linux (`checks/run locked-out-host-stays-out`). An agent that restarted took the old host to have been up, if the backup had a VM there away from home.
That is mended: such a host now gets no source at all, and `TestAMachineThatJoinedAfreshIsNotHeardBeforeItHasBeenUp` has the case.

And a host that was cut off or stopped from before the removal until after the restore last saw the old host up, and so goes on hearing the machine. That has been mended since: see above.
The script's first form, whose agent is stopped and not cut off, passed in its one run after the mending above.

That pass was a fault of the script, whose sender takes the stopped receiver for down and sends it nothing. It now has that receiver headless instead, and delivered 10 of 10 packets in 2 runs of 2, and none without the cut. The agent that restarted delivered none.

A third reader tried the last fix with Linux. The machine stayed locked out at an agent that restarted with an empty run directory, at one that was killed before its cut healed, and at one that was killed five times just after (one run each).
Running hosts lost nothing: none of 21,228 packets through two restores, with two hosts headless (`checks/run packets-flow-through-a-restore`, one run; a lost packet is sent once more).

**One way was left.** A host that was headless since before the removal returns while the reflectors restart, and still takes the old host to be up. It tells that to a headless host that it pings, which notes it for good (`HearUp`).
That host delivered 10 of 10 packets in 3 runs of 3, and none if the other had returned earlier (`checks/run stays-out-despite-hearsay`).
That is mended. In a new epoch a host tells of no other that a report has not listed, and such a word of a host from an earlier epoch counts only while it stands.
`TestAStaleHelpersWordLetsNoLockedOutMachineIn` fails without that. With it, that script and the three others of this bug passed (one run each).

A fourth reader only read that change. Hearsay no longer lets the machine in for good, and hosts that joined in this epoch are treated as before. By reading, the test fails if either half of the change is taken out.
**A short gap was left, by reading; no run has shown it.** A returning host counts as ready, so it can be asked to ping before it has been fed the restore. It then still names the old host, and the headless one hears the machine while that word stands.
Now a helper tells nothing of who is up to a host of a later epoch. `TestAHelperOfAnEarlierEpochTellsNobodyWhoIsUp` failed without that.

A fifth reader, the outside checker, only read that last change, and found nothing that it makes worse. By reading, its test fails without it. It compares the helper's epoch with the one in the pong, and the word itself names none.
So by reading, a word still stands if it was given just before the host's table (with Linux, its kernel) passed into the new epoch, and no report or other word follows. No run has shown that.
A table now forgets the word when it passes into a new epoch. `TestAWordFromBeforeARestoreLetsNoLockedOutMachineIn` fails without that.
A datagram that is in flight at that moment still counts, until the next helper's ping or a reflector's report.
