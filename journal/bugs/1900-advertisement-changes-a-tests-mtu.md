# Bug 1900: a router advertisement changes a test's MTU, and fails CI

State: fixed

Found by CI, at fed3fe0a.

## How it showed

With the race detector, `TestASenderFindsTheMTUOfItsReceiversPort` found no MTU in the sender's IPv6 route, although the large datagram had arrived. Every other step passed.

## Cause

The test gave its guest an IPv6 MTU of 1,500, but the guest still asked for a router, a second or two after its link came up. The answer set the MTU back to 1,464.
The guest then made fragments that fit, and rightly got no error. With a pause of 3 s before the sending, the test failed in just this way.

## Fix

The test was wrong. Guests that tests give an address by hand now ignore advertisements, and the test waits until Linux has made the address usable.
`getsThrough` also requires a datagram of the size that it sent, where one that was left from an earlier call would do.

## What it cost

Nothing.

## Test

`TestASenderFindsTheMTUOfItsReceiversPort` passes with that pause.
