# Bug 1555: a gateway on a headless host cannot come back

State: open

Found by a tester, as a lead.

## How it showed

A gateway's host was headless while its router went and returned. It stayed out. When the other gateway then lost its router, the prefix was empty and no flow passed.

## Cause

To add a VM on a headless host to a prefix gets 409 `host_down`, as that host's kernel may not let it send from the prefix ([bug 781](781-prefix-changes-behind-a-headless-host.md)).
That is right if the gateway left before the agent did. If it left later, the kernel still has it, but the log does not keep which VMs an absent host's copy has.

## Possible fixes

Neither of these has been tried. The log could keep the VMs that leave a prefix while their host is absent, and take those back.
Or such a gateway could stay as a standby. But a tenant cannot read that a host is headless, and a standby with no router would share the flows of other standbys.

## What to do

Start the host's agent, or move the VM. The gateway then joins by itself.

## Test

`TestAGatewayOnAHeadlessHostComesBack` in `harness/traffic` is expected to fail, as is `gateway/gateway-on-a-headless-host-comes-back`.
