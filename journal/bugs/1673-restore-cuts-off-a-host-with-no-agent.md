# Bug 1673: a restore cuts off the VMs of a host that has no ready agent

State: open

Found by a reviewer of the table of hosts' states, which had it as intended.

## How it showed

After a restore such a host is down, and no host sends to it until its agent is back. D80 and N36 promise that traffic.

## Cause

Its kernel's echo does not say which VMs it delivers to, and after a restore those may be of the lost history. So the echo does not count.

## Why it is not fixed

The echo could carry the digest of the kernel's VMs, as a pong does. That was not tried.

## Test

Two cases of `TestEveryKindOfChangeInEveryStateOfAHost` are expected to fail.
