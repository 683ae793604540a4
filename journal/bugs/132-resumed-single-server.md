# Bug 132: a single server that is resumed answers old reads, although a reflector is in reach

State: partly fixed. Fixed for backups, searches, traces and the removal of control servers, with the exceptions below. What is left is the replacement of reflectors, and the lists that need no majority

Found by a developer, in the work on another bug.

## How it showed

It was left over from [bug 2](02-resumed-machine.md). The test's read lacked a write that the reflector had noted.

## Cause

A read commits an empty entry, and a single server does that with nobody's help. It learnt of its loss only from the next note that trails the log.

## Fix

The leader has that entry noted before any server answers (`Store.vouchFor`), by most reflectors if they are in reach. A reflector that knows more declines, and the read gets 503.
At first only a single server did this, so several that were all resumed still gave old reads. Now a cluster of any size does.

If no reflector notes the entry, a linearizable read now gets 503 (`Store.VouchedBarrier`). It waits as long as a write for those in reach. After an override that did without every reflector, it needs none.

A backup takes the same barrier, and so does the check of a token for a search, a trace, and a host's routes. At first those passed with no note, so a revoked admin's token could get a backup, with the CA's key.
An admin on the server's own machine who can read its disk is still shown VMs, in an answer that is not called confirmed ([bug 140](140-revoked-admin-on-the-servers-machine.md)).

**What is left.** With no note, a token whose revocation was lost can still invite a reflector, or remove one that is still joining, and read the version, the status, and the lists of hosts, pods and members.
Those lists need no majority either (D35), and were never promised to be current. For the rest take two runs, with a snapshot of every server's memory at time T.

1. The token is revoked. The reflectors die, and the servers are resumed. The token's holder invites a reflector.
2. The reflectors die at T, and the servers are only paused. The token's holder invites a reflector.

The servers have the same memory and get the same packets in both. In the second they must invite, or dead reflectors could not be replaced (D21). So they do in the first.
The same holds for the removal of a reflector that is joining; that of one which counts is refused while none runs. It does not hold for a control server's, so that now needs the note too (`Authenticator.ConfirmVouched`).
The new reflector counts, and so vouches for a backup, only after an override, which takes a login on a server's machine.

Two more cases need no note. Servers that are resumed to a time after an override that did without every reflector, and before any reflector answered, read as they did then (D20): the same two runs show it.
And a leader of 87a1b11d calls every read noted, until it is upgraded.

The same holds if most reflectors missed the write, or were resumed too: they answer, and the one that knows is [silent for a second](130-witness-is-outvoted.md), so it could as well be dead. That holds for every read.

## Test

`TestAResumedSingleServerAsksAWitnessBeforeItAnswersARead` printed `a read gave ["first"], which lacks the confirmed write` in 3 runs of 3 without the fix.
`TestResumedServersAskTheWitnessesBeforeTheyAnswerARead` printed the same for three servers, on the leader and on a follower.
`TestAResumedSingleServerThatReachesNoWitnessAnswersNoOldRead` and `TestWithNoReflectorNoVMIsReadAndTheClusterCanBeMended` fail without the 503.
`checks/run resumed-server-reads-nothing-alone` resumes a real server: it gave 179 and 162 old reads before, and none with the fix.
The script now also revokes two tokens in the lost life. Before backups needed a note it printed `a revoked token got /v1/backup`, and that Go test printed `a backup that no reflector had vouched for got the error <nil>`, and the same of a search.
`TestAResumedSingleServerThatReachesNoWitnessChecksNoTokenByAnOldState` is expected to fail.

## Cost

With no reflector, tenants, VMs, groups, prefixes, tokens and limits cannot be read, no stream of changes can be opened, no backup taken, and no control server removed. A trace or a search then takes `sudo` on a server's machine.
If every reflector is gone for good, a backup waits for a new one, or for an override.
A read waits for a sync on most reflectors, and on a follower for one more call to the leader; that was not measured. For a second or two after half of the reflectors have frozen, each waits 0.2 s.
A read that the reflectors decline gets its 503 after 2 s.

## Second reading

A reflector that knew a later term or epoch counted as silent: [bug 165](165-later-term-vouches-for-a-read.md), fixed. Without `vouchedFor` its test failed, in its one run.
By reading: with several reflectors the first note was enough, though that one might have missed the lost write. It now takes most of them.

Another reader tried the fix for clusters of any size, on real processes. Three runs replaced members under load while leaders, reflectors or all servers were killed: 8,578 reads were answered, and none lacked a confirmed move.
With the reflectors frozen, slow, failing, emptied or dead, every read got 200 within 0.4 s, and backups worked. Resumed servers cannot be made with real processes here, so that case was only read.

**A later reader found that the proof assumes the documented order of a replacement:** the invitation first, and then the override. If the override came first, a revoked token alone would get no invitation. That changes a released procedure, and has not been tried.
