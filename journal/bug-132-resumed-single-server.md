# Bug 132: a single server that is resumed answers old reads, although a reflector is in reach

State: partly fixed. It cannot be if no reflector answers. Open for several servers that are all resumed

Found by a developer, in the work on another bug.

## How it showed

It was left over from [bug 2](bug-02-resumed-machine.md). The test's read lacked a write that the reflector had noted.

## Cause

A read commits an empty entry, and a single server does that with nobody's help. It learnt of its loss only from the next note that trails the log.

## Fix

A single server has that entry noted before it answers (`Store.vouchedFor`). A reflector that knows more declines, and the read gets 503.

It waits 0.2 s, and not at all once no reflector has been in reach for 1 s. **That cannot be fixed.** In one run the server is resumed, and its reflectors are silent. In another they die at the moment of the snapshot,
and the server is only paused. It has the same memory and gets the same packets in both. In the second it must still give a backup, and check the token of whoever invites a new reflector.

**Several servers ask no reflector about a read, and no fix of that was tried.** If all are resumed at once, they answer old reads until a reflector has declined the note that trails the first.
The same wait would close that, at the cost of a reflector's sync on every read.

## Test

`TestAResumedSingleServerAsksAWitnessBeforeItAnswersARead` printed `a read gave ["first"], which lacks the confirmed write` in 3 runs of 3 without the fix.
`TestAResumedSingleServerThatReachesNoWitnessAnswersNoOldRead` is expected to fail.

## Cost

On a single server a read waits for a reflector's sync; that was not measured. For a second or two after its last reflector is lost, each waits 0.2 s.

## Second reading

A reflector that knew a later term or epoch counted as silent: [bug 165](bug-165-later-term-vouches-for-a-read.md), fixed. Without `vouchedFor` its test failed, in its one run.
By reading: with several reflectors the first note is enough. If that one missed the lost write, a read can be old until another has declined.
