# Bug 1681: where the network clears the DSCP, hosts that fall back keep a slow reflector down

State: fixed

Found by a developer, by reasoning. It was U5 in the list of bugs that was made at 87a1b11d.

## How it showed

It is [bug 842](842-hosts-that-fall-back-keep-their-edges-out.md), on a network that does not pass that fix's mark.

## Cause

A swamped reflector's kernel knew a fallback's SYN only by its DSCP, which routers may rewrite.

## Fix

That SYN also has an MSS of 1,201, and the filter drops a SYN with either mark. Routers only lower an MSS, and seldom so far. A proxy that ends TCP would still lose both marks.

A reflector or an edge that gets no processor for 2 s still loses its sessions, since hosts cannot tell it from one that is cut off.

## Test

`TestEitherMarkOfAFallbackIsEnoughForTheKernel`, on real sockets. The lab of bug 842 was not run again.

## Cost

A session on fallback has segments of 1,201 bytes, so a large update takes about a fifth more packets than at 1,460.
