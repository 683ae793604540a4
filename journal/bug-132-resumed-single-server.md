# Bug 132: a single server that is resumed answers old reads, although a reflector is in reach

State: partly fixed. Not if no reflector answers in 0.2 s, nor for several servers that are all resumed

## How it showed

It was left over from [bug 2](bug-02-resumed-machine.md). The test's read lacked a write that the reflector had noted.

## Cause

A read commits an empty entry, and a single server does that with nobody's help. It learnt of its loss only from the next note that trails the log.

## Fix

A single server has that entry noted before it answers (`Store.vouchedFor`). A reflector that knows more declines, and the read gets 503.

What stays: it waits 0.2 s, and not at all once no reflector has been in reach for 1 s. It then sees just what it would if its reflectors had died. To refuse those reads would also refuse a backup,
and the invitation of a new reflector. Several servers ask no reflector about a read: that would slow every read, and helps only if all of them are resumed at once.

## Test

`TestAResumedSingleServerAsksAWitnessBeforeItAnswersARead` printed `a read gave ["first"], which lacks the confirmed write` in 3 runs of 3 without the fix.
`TestAResumedSingleServerThatReachesNoWitnessAnswersNoOldRead` is expected to fail.

## Cost

On a single server a read waits for a reflector's sync; that was not measured. For a second or two after its last reflector is lost, each waits 0.2 s.
