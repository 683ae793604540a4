# Bug 1828: a returning gateway undoes a `--drop`, and stays out of a second prefix after a restore

State: fixed

Found by a tester, with a real BIRD.

## How it showed

While a gateway had no router, the operator shut a second prefix that it had left. It came back, and opened that again.
And after the restore of a backup from such a time, it never joined that prefix again. None of 40 flows went out once the other gateway had lost its router.

## Cause

It took an empty prefix for one whose last VM had stopped. And it took the restored version for a write of the operator's.

## Fix

The servers keep whose stop emptied a prefix, and a read has that as `emptied_by`. A gateway joins an empty prefix only if a stop emptied it: a gateway's, or any VM's if the prefix had plain VMs too.
It also remembers since when only gateways have taken it out, and counts a version from that time as their work.

A first fix guessed: it stayed out while another VM of the prefix ran. That was wrong once that VM had been stopped and started again, and a tester saw 0 of 40 flows go out, where 87a1b11d passes all.
It also opened a prefix that was shut, if that VM was stopped next. The history cannot tell the two apart either, as a drop just before a stop looks like a part of it.

## What it cost

A name in the snapshot for each empty prefix, from level 12. There a `--drop` of a prefix that a stop has emptied takes a seq.

Level 11 has no room for either. So a server that restarts from a snapshot forgets the name, as all do when the level is raised, and the gateway then stays out.
And a gateway may take a minute to learn of a `--drop` of a prefix that was empty already.

## Test

`TestAGatewayGoesBackOnlyWhereAGatewayTookItOut` and `TestAPrefixTellsWhoseStopEmptiedItUntilTheNextPut` fail without the fix.
So does `gateway/gateway-returns-to-a-second-prefix`, also with `CASE=restore`. `gateway/gateway-returns-after-its-companions-restart` failed with the first fix.
