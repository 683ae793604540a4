# Bug 1555: a gateway on a headless host cannot come back

State: fixed

Found by a tester, as a lead.

## How it showed

A gateway's host was headless while its router went and returned. It stayed out. When the other gateway then lost its router, the prefix was empty and no flow passed.

## Cause

To add a VM on a headless host to a prefix gets 409 `host_down`, as that host's kernel may not let it send from the prefix ([bug 781](781-prefix-changes-behind-a-headless-host.md)).
That is right if the gateway left before the agent did. If it left later, the kernel usually still has it, but the log did not keep which VMs an absent host's copy has.

## Fix

From level 12 the log keeps the VMs that leave a prefix while their host is absent, until that host is back. A put with `despite_headless` takes those back, and a gateway asks for that.

A tester showed that such a host's copy can still lack the VM: it may have missed the join, or had the leave in a brief return (edge-2). So the proposer also checks that the host's last known change lies between the two.

## Cost

One record for each such VM and prefix. A gateway that left before its host was known to be headless is still refused, as the kernel may have heard of that. So is one whose host's progress the server does not know.

## Test

`TestAGatewayOnAHeadlessHostComesBack` in `harness/traffic`, `TestAVMReturnsToAPrefixOnlyWhileItsHostStaysAbsent`, `TestAVMReturnsToAPrefixOnlyIfItsHostsCopyHasIt`, `routing/headless-host-takes-back-only-what-it-has`, and `gateway/gateway-on-a-headless-host-comes-back`.
