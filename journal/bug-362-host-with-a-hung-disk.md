# Bug 362: a host whose disk hangs dials no new reflector

State: fixed

Found by the tester of the clients' fixes, from a lead of the tester of the core.

## How it showed

A host's syncs hung, and the reflectors were replaced. The host went headless, although it had been sent the new roster and the network was well. No wrong answer was seen.

## Cause

A host dials by its node directory's roster, and that counted only once the disk had answered.

## Fix

On a host, a roster counts at once and is saved afterwards. A control server or a reflector still waits for its disk, since others take what it says of its roster to be saved. With a hung disk it is no use as a member anyway.

## Test

`TestAHostsRosterCountsWhileItsDiskHangs` fails without the fix. The tester's script is `checks/run host-with-a-hung-disk`.

## Cost

A host that loses power in the moment between may start with the roster before the one that it was using. It could before, if the disk had failed.
