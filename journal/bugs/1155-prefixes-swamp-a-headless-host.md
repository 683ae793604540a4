# Bug 1155: with many prefixes, one new prefix swamps a headless host

State: fixed

Found by a tester (routing-1).

## How it showed

With 112,000 prefixes and a new one every 5 s, another tenant's VM on a headless host was unreachable for 29.6 s of 30, and the host was called down.

## Cause

Each pong was answered with 64 parts of the prefixes, drawn at random from thousands, until the one that differed came. For each part the host walked all its prefixes, and had them all compared with its kernel's.

## Fix

The parts with the latest changes go first. A part costs the host only its own range, and one that says nothing new changes nothing.
With only the second half, on a crowded machine, a helper turned headless instead: it goes through all prefixes for each pong that differs.

## Test

`TestAHeadlessHostHearsOfThousandsOfPrefixesInParts`, and `routing/headless-host-outlasts-a-prefix-change`.
