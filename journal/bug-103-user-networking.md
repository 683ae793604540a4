# Bug 103: a guest with QEMU's user networking sends into any tenant

State: partly fixed. Not if QEMU runs as root

## How it showed
The guide warned of it. QEMU's `-netdev user` and passt send a guest's datagrams from sockets of their own, so one for another host's port 4790 came from a host, and was believed.

## Cause
The filter let every program on a host send to a tunnel.

## Fix
It drops what a socket that is not root's sends to UDP port 4790, but for probes, which no VM ever gets. So the agent still needs no root.
Root can take the filter away, and stays trusted, as in [bug 101](bug-101-foreign-rule.md).

## Test
`TestAProgramThatIsNotRootsCannotEnterTheTunnel`. Without the fix: "the victim got 1 packets, not 0". `TestAProgramOfRootsCannotEnterTheTunnel` is expected to fail.

## Cost
No other user's program can reach UDP port 4790 of any machine.

## Second reading
The test failed with the drop taken out. But the exception for probes let any user send into any tenant: bug 121, fixed.
