# Bug 435: one host with a very high id delays the news of which hosts are up

State: fixed

Found by the tester of the core.

## How it showed

By reading, and then with `checks/run high-host-id`. One host has the id 131,001, as after a chosen id or a generous `--hosts-since`. A host whose cut heals while others die is then reached late.

## Cause

A reflector's round takes 7 µs for each host, and it took the highest id for their number. A round was then nearly a second long at its quickest, and bad news waits for two rounds.

## Fix

The pace goes by the size of the fleet, or by the number of sessions if that is more. Nothing changes for a fleet whose ids have no gaps.

## Test

`TestOneHighIDSlowsNoRound` fails without the fix.

## Cost

Each round still looks at every id up to the highest. With such an id, rounds now come as often as in any fleet, so that takes more processor time. It was not measured.
