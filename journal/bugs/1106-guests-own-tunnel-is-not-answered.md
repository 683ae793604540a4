# Bug 1106: a guest at 1,500 bytes loses every large packet of its own overlay

State: fixed

Found by a tester, with real packets (client-8).

## How it showed

Two guests ran VXLAN with Linux's defaults. None of 20 full-sized datagrams arrived through it.

## Cause

The error quoted 8 bytes behind the IP header, and Linux wants the VXLAN header too. And if the inner checksum was left to the host, Linux could refuse to cut the packet, so no error was made.

## Fix

The error also quotes the next 8 bytes if they could be a header of VXLAN or Geneve. Other payload stays out, as `checks/security/giant-packets-stay-in-their-tenant` requires.
Zeros follow up to 256 bytes, among which such a checksum changes no sum. A packet whose tail Linux will not cut off loses its middle instead. The error is 212 bytes longer.

## Test

`TestAGuestAt1500AdaptsWithNoDontFragment` and `TestAnErrorAboutAGuestsOwnTunnelHasItsHeaderAndARightChecksum` fail without the fix.
