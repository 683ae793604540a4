# Bug 1906: an untracked server's first answer revives a UDP flow that a change of groups has closed

State: open

Found by a tester, with real packets, at 6167ccd7.

## How it showed

A client had `in` and `out to group web`, and sent to an untracked server. Before any answer the server left `web`, with a wait of 200. After one answer, 5 of 5 of the client's datagrams arrived again. 87a1b11d does the same.

## Cause

By reading, `hearPeer` takes rules that no longer let the client out to mean that its first datagram was denied, though the peer's set has changed since. The model's `wasDenied` has the same mistake. The fix of bug 1808 brought this back.

## Fix

None has been tried.

## Test

`TestAnUntrackedServersLateAnswerRevivesNoFlow` is expected to fail, and so is `security/untracked-vms-keep-to-their-rules` with `CASE=2`.
