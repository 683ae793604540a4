# Bug 1311: a gateway whose host has lost the underlay goes on announcing

State: open

Found by reading the documents' limits (U15).

## How it shows

The host is down, so the tenant's packets leave by the other gateway. But the router still sends by both, and what it sends by this one is lost.

## Why it is open

The gateway has no evidence that its own host is the one that is cut off. These were weighed, and none was built:

- It withdraws when it hears no other gateway. Both sides of a cut see the same, and so does the survivor of a death.
- It asks the API. A tenant's token may read neither a host's state nor a trace.
- Each takes a silent gateway out, and the API refuses to put back one whose host is down. It also refuses one whose host is headless, so a gateway that was cut off could end all of a tenant's traffic.

The cure is for the API to tell a tenant which of a prefix's VMs are passed over, as a trace's `passed_over` does. A gateway that has lost the API with the underlay would still not know.

## Test

`TestAGatewayWhoseHostHasLostTheUnderlayAnnouncesNothing` in `harness/traffic` is expected to fail.
