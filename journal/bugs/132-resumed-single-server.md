# Bug 132: a single server that is resumed answers old reads, although a reflector is in reach

State: partly fixed. Fixed for linearizable reads. Open for backups and checks of tokens, which work with no reflector

Found by a developer, in the work on another bug.

## How it showed

It was left over from [bug 2](02-resumed-machine.md). The test's read lacked a write that the reflector had noted.

## Cause

A read commits an empty entry, and a single server does that with nobody's help. It learnt of its loss only from the next note that trails the log.

## Fix

The leader has that entry noted before any server answers (`Store.vouchFor`), by most reflectors if they are in reach. A reflector that knows more declines, and the read gets 503.
At first only a single server did this, so several that were all resumed still gave old reads. Now a cluster of any size does.

If no reflector notes the entry, a linearizable read now gets 503 (`Store.VouchedBarrier`). It waits as long as a write for those in reach. After an override that did without every reflector, it needs none.

A backup, the version, and the check of a token for anything else still pass with no note. So a search, a trace or a list of hosts can be old. Their barrier waits 0.2 s, and not at all once no reflector has been in reach for 1 s. **With dead reflectors that cannot be fixed, if those are to work.** In one run the server is resumed, and its reflectors are silent. In another they die at the moment of the snapshot,
and the server is only paused. It has the same memory and gets the same packets in both. In the second it must still give a backup, and check the token of whoever invites a new reflector.

That proof covers less than is left. A reflector that is in reach, and 0.3 s late, can be told from a dead one. Searches, traces and lists of hosts could be refused. A backup with no note could need a flag,
and as it is, a revoked admin's token can get one, with the CA's key. None of these was tried.

The same holds if most reflectors missed the write, or were resumed too: they answer, and the one that knows is [silent for a second](130-witness-is-outvoted.md), so it could as well be dead. That holds for every read.

## Test

`TestAResumedSingleServerAsksAWitnessBeforeItAnswersARead` printed `a read gave ["first"], which lacks the confirmed write` in 3 runs of 3 without the fix.
`TestResumedServersAskTheWitnessesBeforeTheyAnswerARead` printed the same for three servers, on the leader and on a follower.
`TestAResumedSingleServerThatReachesNoWitnessAnswersNoOldRead` and `TestWithNoReflectorNoVMIsReadAndTheClusterCanBeMended` fail without the 503.
`checks/run resumed-server-reads-nothing-alone` resumes a real server: it gave 179 and 162 old reads before, and none with the fix.
`TestAResumedSingleServerThatReachesNoWitnessGivesNoOldBackup` is expected to fail.

## Cost

With no reflector, tenants, VMs, groups, prefixes, tokens and limits cannot be read, and no stream of changes can be opened.
A read waits for a sync on most reflectors, and on a follower for one more call to the leader; that was not measured. For a second or two after half of the reflectors have frozen, each waits 0.2 s.
A read that the reflectors decline gets its 503 after 2 s.

## Second reading

A reflector that knew a later term or epoch counted as silent: [bug 165](165-later-term-vouches-for-a-read.md), fixed. Without `vouchedFor` its test failed, in its one run.
By reading: with several reflectors the first note was enough, though that one might have missed the lost write. It now takes most of them.

Another reader tried the fix for clusters of any size, on real processes. Three runs replaced members under load while leaders, reflectors or all servers were killed: 8,578 reads were answered, and none lacked a confirmed move.
With the reflectors frozen, slow, failing, emptied or dead, every read got 200 within 0.4 s, and backups worked. Resumed servers cannot be made with real processes here, so that case was only read.
