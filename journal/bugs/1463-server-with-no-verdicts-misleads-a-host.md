# Bug 1463: a server with no verdicts confirms a change of a prefix that a headless host cannot follow

State: fixed

Found by a tester (record-1).

## How it showed

One of a headless host's two VMs was taken out of a prefix, through a follower that had just restarted. That got 200 in place of 409, and the former member still got 21 of 40 flows.

## Cause

The log refused only for the hosts that the proposer called headless. One that knew nothing called none so.

## Fix

The proposer also names the hosts that it knows to be down, and from level 12 the log takes any other absent host for headless. Below that, the proposer does so by its own copy of the log.

## Cost

Such a server also refuses for a host that is down, until it has heard a complete report.

## Test

`TestAServerWithNoVerdictsTakesAnAbsentHostForHeadless`, `routing/any-server-refuses-a-headless-hosts-prefix` and `routing/restarted-server-leaves-no-former-member-its-flows`.
