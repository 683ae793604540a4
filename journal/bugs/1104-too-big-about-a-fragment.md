# Bug 1104: "packet too big" about a fragment goes to the wrong member of a prefix

State: fixed

Found by a tester, with real packets (FIELD-7).

## How it showed

Three VMs shared an IPv6 address, and answered small UDP queries with 3,000 bytes, over a link of 1,280. Only 10 to 15 of 30 clients ever got an answer.

## Cause

The query went by its ports. The error quoted the answer's first fragment, and so went by the addresses alone.

## Fix

The error now goes by the quoted ports. That alone would break the case in which the query was in fragments too. So a copy, which has a flow label of its own, goes by the addresses.
No flow changes its slot, so this needs no level. It works once the gateway's host and the members' have been upgraded.

## What it cost

A second member may get such an error, and lower its MTU for that client.

## Test

`TestAnErrorAboutAFragmentReachesTheMemberThatSentIt` fails without the fix.
