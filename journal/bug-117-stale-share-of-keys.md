# Bug 117: a server that is far behind refuses a tenant whose keys have long ended

State: fixed

## How it showed

By reading the fix of bug 19. If a server's disk filled up while a tenant had no room for keys, it gave that tenant 429 for as long as the disk was full. It should forward writes.

## Cause

It judged the tenant's share by its own copy of the intent, in which no key ended any more.

## Fix

Only a server that has passed a barrier in the last 30 s refuses a write for want of room.

## Test

`TestALoneWriteIsTakenAfterItsTenantsFlood`. Without the fix: `a batch through a server that is far behind got 429`.

## Cost

Through such a server, a tenant's keys are bounded only by its million. That was so before for any tenant that had room when the server fell behind.
