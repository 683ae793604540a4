# Bug 372: listing a very large table costs the host its sessions, and blames the host

State: fixed

## How it showed

Found by a second reader of [bug 317](317-snapshot-over-the-limit.md)'s fix. `perch route list` of a host with 524,288 pages of vacant addresses said that the host "did not answer".
The host logged that its reflector had gone silent.

## Cause

There were two, both found by reading.

- The host went through all its pages once for each tenant, and copied them address by address. Meanwhile it held the lock that its sessions need.
- It then sent an answer of any size. A reflector hangs up on one of over 32 MB or 65,536 pages. The control server then asked through the next reflector, with the same result.

## Fix

The host counts its pages first, and copies them whole, in one pass. If the table is over either limit it sends its summary alone.
The API then answers 409 `too_large`, which says so, and which a client does not repeat. The format of the messages is the same.

## Test

`TestAHostSendsNoAnswerThatAReflectorRefuses` and `TestATableThatAHostLeftOutIsNotShownAsEmpty`.
On real processes, once each: the old code gave 503 after 4.0 s and the host lost its session. The new gives 409 in 0.23 s, and the session stands.

## Cost

A host encodes its table twice, to learn its size. A table over those limits still cannot be listed, as [the API's guide](../../docs/api.md) says. `perch trace` shows any one address of it.

## Second reading

The fix held on both sides of the limit, in one run each. A table with 16 tenants' 4,096 pages each was listed in 1.6 s. With 17 tenants the command said at once that the table is too large.
The host logged nothing either time, and went on delivering.

An empty table is not taken for one that was left out. A deleted tenant's vacant addresses leave the list, and a new tenant of that name has none. The limit of 32 MB was not tried.

Listing such a table in pages would be a new feature of the API and of the hosts' protocol. The limit is stated, and the refusal is quick and loses nothing, so that was left.
