# Bug 233: a restore or an override took every VM of a headless host off the air

State: partly fixed. It still does if the host's VMs are not just those that the restored state has there

Found by the tester of the operator's tools.

## How it showed

A host was headless during a restore, and its VMs had not changed since long before the backup. Other hosts dropped the packets of its VM away from home at once, and of its VM at home some 4 s later.
The API called the host down. An override that lost nothing did the same. That broke `headless`.

## Cause

A new epoch gives every VM a new seq. So each route to the host was pending again, and the host could announce none. And a reflector took no pong of an earlier epoch, since such a host may deliver to VMs that were lost.

## Fix

A pong has a digest of the addresses and ports of its host's VMs, which a new epoch does not change. If that is the intent's, the host has no VM that was lost. It stays headless, and its pongs confirm its routes.
The reflector remembers the match, so VMs may then be moved away. Meanwhile other hosts go on using a route that differs from the new one only in its epoch.

What is left: if one VM differs, the whole host is called down, as before. That is likely after a restore of an old backup. So it is if a VM has left the host since its cut, unless the reflector saw a match before that and has kept running.
To send to such a host anyway would deliver packets for its block to a lost VM, which is worse than to drop them. A whole fix must tell the host which VMs to let go, by way of its helpers. That was not tried, for lack of time.

## Test

`TestAHeadlessHostWithTheIntentsVMsKeepsThemInANewEpoch` and `TestARouteToAHeadlessHostIsUsedAcrossANewEpochUntilThatIsDown` each fail without their half of the fix. `TestAHostWithAVMOfALostHistoryGetsNoPackets` holds the other side.
`TestAnUnchangedVMOfAHeadlessHostIsReachedInANewEpochThoughAnotherWasLost` is expected to fail. The first run of the reflector's tests hung, as their stage counted every seq from the first epoch on.

With the fix, the tester's script `checks/run new-epoch-keeps` lost none of 26,010 probes through a restore, and none of 45,018 through an override. It has stand-ins: this was not run with Linux.

In the first run of all packages, two tests of `internal/reflector` and one of `internal/traffic` failed: a host was down or had lost its packets. The simulator and six labs were on the same cores. None of the three begins an epoch. In a second run, without those beside them, both packages passed. That the load was the cause is not proven.

## Cost

A pong is up to 10 bytes longer, and its host hashes each of its VMs for it. The simulator has no epochs, so it does not try this.

## Second reading

Tried with Linux and real packets, twice. An override began an epoch while a host was headless, with a VM at home, one away from home, and one with no port. None of 5,496 and 5,488 packets was lost, to or from the first two.
The third then got its port, and was reached 3 s later. A restore was not tried. By reading: such a host's pongs no longer name its VMs that have no port, so those get routes too.
