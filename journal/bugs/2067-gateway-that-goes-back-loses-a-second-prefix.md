# Bug 2067: a gateway that goes back to 87a1b11d stays out of a second prefix

State: open

Found by a tester, with a real BIRD.

## How it showed

Two gateways served a second prefix, and went back in turn. It ended with only one, and about 20 of 40 flows came in from its addresses.

## Cause

A gateway that stops leaves every prefix that leads out. 87a1b11d joins only its `--prefix`.

## Fix

None. These were weighed, and not built:

- To stay in the prefix at a stop loses the gateway's share of its flows at every shutdown. A process does not know which release will run next.
- Another gateway could put it back. But then the last one to go back would leave the prefix in turn, with no gateway of this release left to put it back.

The changelog's way back now ends with setting such prefixes again. Flows are lost until then.

## Test

`TestAGatewayThatGoesBackToTheLastReleaseKeepsItsSecondPrefix` is expected to fail, and so is `gateway/gateways-go-back-with-a-second-prefix`.
