# Bug 1707: a headless host takes an untracked VM's packet for a reply

State: open

Found by a tester, with real packets, at 60407a89.

## How it showed

A client on a cut-off host lost its rule out, and its untracked server then gained one. 10 of 10 datagrams arrived, which every state forbids. 87a1b11d does the same.

## Cause

By reading: `checkSender` tries a packet that left by a rule which this host lacks as a reply, and asks for `MayBeReply` only if it is `Unsettled`. To send and ask for that bit with every verdict may also mend bug 1706.

## Fix

None has been tried.

## Test

`TestAHeadlessHostTakesNoUntrackedPacketForAReply` is expected to fail, and so is `security/headless-host-takes-no-untracked-packet-for-a-reply`.
