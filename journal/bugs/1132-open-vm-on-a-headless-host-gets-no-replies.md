# Bug 1132: an open VM that lacks a flow gets no replies by a rule that its host lacks

State: fixed

Found by a tester, by reading (break1-5). The fix of [bug 1122](1122-replies-reach-a-stranger.md) caused it, and no release has it.

## How it showed

A server gains a rule in while a gateway's host is headless. If that gateway sees only the replies, they are dropped.

## Cause

With no flow to go by, the receiver's host checked a reply against its own old copy of the server's rules.

## Fix

A reply says whether its rule names a group. If it does not, an open VM's host takes the sender's word.

## Test

`TestAnOpenVMGetsRepliesByARuleThatItsHostLacks`.
