# Bug 140: a revoked admin's token reads VMs on a cut-off server, from its own machine or through a proxy there

State: partly fixed

## How it showed

By reading the fix of [bug 30](bug-30-revoked-token-on-a-cut-off-server.md), and then in a test: with no majority, a search from 127.0.0.1 with `X-Forwarded-For: 192.0.2.9` got 200 and the VM.

## Cause

With no majority a server shows VMs to an admin on its own machine, so that the cluster can still be looked into. It goes by the connection's source address.
No header can forge that, and nobody elsewhere can finish a TCP handshake with it. But every user of the machine has it, every caller in a lab, and every caller behind a proxy on that machine.

## Fix

A request with `Forwarded`, `Via`, `X-Forwarded-For` or `X-Real-IP` is not from the server's own machine.

The rest is open. The server cannot tell a revoked token from a good one, so it would have to refuse every trace with no majority, or ask for a second secret that only its operator has.

## Test

`TestAProxyOnTheServersMachineMakesNoCallerLocal`. Without the fix: `with X-Forwarded-For it got 200`. `TestAnUnconfirmedAdminReadsNoVMsOnTheServersOwnMachine` is expected to fail.

## Cost

With no majority, an admin gets no trace through such a proxy.
