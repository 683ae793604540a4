# Bug 09: the founder returns with its first disk, and confirms a revocation that is then lost

State: partly fixed. Fixed for tokens, and for a client that sends a later version of the roster. For another it cannot be while a cluster begins with one server

Found by the reviewer of the known faults, at `8e48481`.

## How it showed

`checks/run known/founder`. One server of three returns with the disk of its first day, and is cut off. It confirms a new admin's token and the old one's revocation. The old one goes on working.

## Cause

On that disk it is the only server, and has no reflector, so it has nobody to ask. It already refused tenants, hosts and VMs in that state, but not tokens.

## Fix

It now refuses to create or revoke a token too (409 `needed`), until a reflector or a second server counts.

The client may know what the founder has forgotten. Every answer has the roster's version, and `perch` keeps the highest in its settings. It and the Go client now send that back, as `Perch-Known-Roster`.
A founder that is alone makes every roster itself. So if the caller has seen a later one it has gone back, and answers 503 (`httpapi/founder.go`). The caller's word decides only its own request.

For a caller that sends no later version it still gives invitations, lets nodes join, and removes members. That is `perch join`, settings that have not been used since the snapshot, `perch` with `--ca`, and clients that do not send the header.
**That cannot be fixed** while a cluster begins with one server. Take a snapshot of the founder's file system at time T, before any other member has joined.

1. The cluster grows. The founder returns from that snapshot, is cut off from the members, and is asked for an invitation by a client that has not heard from the cluster since T.
2. The founder loses power at T, starts again, and is asked the same by that client.

It has the same disk and gets the same packets in both runs. In the second it must invite, let the node join, and remove one that never starts, or no cluster could begin. So it does in the first.
To refuse invitations once a lone founder has restarted would not end it. With T before its first start, the second run is the first start of every cluster, and that must invite.
Only a cluster that is founded with several members is beyond this proof. That was not built. `perch init` and `perch join` must go on working as they are released, so clusters that begin with one server would remain.
We tried to refuse a host's join as well, and undid that: hosts that join just after their first reflector, as in `internal/enrol`, then failed.

**The proof does not cover one case.** Once such callers have added a member that counts, or raised the founder's version far enough, it also serves a client that had seen the real cluster grow.
That client could name the members that it knows, and not only their version. That is a change of the API and of the client's settings, and has not been tried.

## Test

`TestAFounderWithNoReflectorChangesNoToken`. Without the fix: `a new admin's token got <nil>`, and the revocation got 200. `TestAFounderWithNoReflectorConfirmsNothing` is expected to fail.

`TestAFounderThatWentBackInvitesNobodyForAClientThatKnowsBetter` has real processes. Without the header it printed `an invitation was confirmed that only an old disk has`.

`known/founder` passed, in its one run.

## Cost

In a new cluster, no token can be created, and no invitation revoked, until the first reflector runs.
To start afresh from a founder's first disk on purpose, set `version` to 0 in the client's settings.

## Second reading

Read only. Nothing was found beyond the false halt that is told of under [bug 5](05-survivor-joins-older-history.md).

A later reader found a second cure that has not been tried. A lone founder that has restarted could ask for an override before it invites. That would leave only snapshots from before its first start, and of its memory.
