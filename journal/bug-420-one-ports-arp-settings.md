# Bug 420: one port's own ARP setting cuts its VM off, for minutes or for good

State: fixed

## How it showed

Found by the developer of [bug 342](bug-342-arp-settings-noticed-late.md), whose fix left it. After `arp_ignore=8` or `arp_filter=1` on a wired port, its guest could not find its gateway for up to five minutes.
While mending that, `ip link set PORT arp off` turned out never to be undone. Both broke D53.

## Cause

Linux sends no notice of those settings, and the agent looked at its devices only every five minutes. It did not look at the flag at all.

## Fix

It lists the devices every second. A wired port that has another setting than Perch's, or ARP turned off, is wired again. The tunnel's settings are watched likewise.

## Test

`TestADevicesOwnSettingIsPutRightWhileTheAgentRuns`. Without the fix, three cases printed `the watch did not see it`, and `arp off` printed `the VMs do not reach each other`.
`TestAPortThatIsNotWiredMayHaveAnySetting` shows that other devices are left alone. With real agents: `checks/run devices-own-settings-are-put-back`, which passed in one run.

## Cost

One more netlink socket, and one listing of the host's devices a second. A guest that asks for its gateway within that second has to ask again.
