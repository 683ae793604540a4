# Bug 1440: an untracked VM on a headless host drops the replies that a new rule allows

State: partly fixed

Found by a tester. It came with the fix of [bug 1158](1158-two-hosts-share-one-verdict.md).

## How it showed

A server gained `in udp 53` while an untracked gateway's host was headless. The gateway's requests arrived, and none of the replies did.

## Cause

An untracked port has no flow that vouches for a reply. So its host checked each by the server's rules in, and lacked the new one.

## Fix

The server's host also looks the reply up in its receiver's rules, and says so in its verdict if they allow it. It has then judged both ends by one state, and an untracked port believes it.
To believe every reply would leak: the gateway's own rule in may have gone before the server's came.

A headless host with an untracked VM is also brought each change of its tenant's rules: see [bug 891](891-new-combination-is-unknown.md).

## What it cost

One more search for each reply to a VM that is in a group.

## What is left

A new rule that names the gateway's group, while its host has no ready agent. The server's host knows only which groups the gateway had at its last packet.
Take a host that lacks the rule, and one that has put its VM in another group since that packet. Each has a port whose set no rule of the server's allows, and gets the same packet. The second must drop it.
To tell them apart, the packet would need to carry its receiver's set too, and the header has no room for that.
To believe each reply that the server's host has judged at both ends was tried. The expected failure then passed, and `TestAnUntrackedVMThatHasLeftAGroupGetsNoMoreReplies` showed the leak of bug 1122 again.
The server's agent could correct its flows at each change of groups, which it hears of from level 12. That was not built.

## Test

`TestAnUntrackedVMGetsRepliesByARuleThatItsHostLacks`, `TestAnUntrackedVMOnAHeadlessHostGetsRepliesByANewRuleForItsGroup`, and `security/untracked-vm-on-a-headless-host-gets-replies`.
`TestAnUntrackedVMGetsRepliesByARuleForItsGroupThatItsHostLacks` is expected to fail.
