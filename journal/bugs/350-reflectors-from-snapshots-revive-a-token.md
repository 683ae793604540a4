# Bug 350: a restore revives a revoked token, if the reflectors came back from snapshots

State: partly fixed. It cannot be if no host that is in reach has a trace of the revocation

Found by the tester of the operator's tools.

## How it showed

An admin's token was revoked after a backup. All control servers were lost, and the reflectors came back from snapshots that were older than the backup. The hosts kept running.
The restore called the token "still good", and a write with it was saved. That breaks D38. It showed in 2 of 2 runs.

## Cause

A reflector cannot tell a snapshot of its file system from a loss of power, so it says that its record is whole. The restore took its word. Only a control server compared the reflectors with the hosts, and none had run.

## Fix

A checkpoint counts the changes of tokens, members and limits. With the epoch, that count is its *edition*. Each note now has the edition up to which its revision of the tokens is complete, and no write is confirmed before that is noted.

A restore takes the highest edition that any reflector has. If the backup has a later one, or a host proves a later one with its checkpoint, the restore revokes all tokens and says why.
A checkpoint has a MAC, so a stolen host cannot bring that about. Changes of VMs do not count, so servers that are lost under load cost no token.

A host that had booted had forgotten its checkpoint. Now it writes the first one of each later edition to `edits.json` in its node directory, within 0.5 s, and shows that to a restore too.
Nothing else reads the file, so an old copy of it does no harm.

Silence no longer counts as agreement. A witness says whether it has taken a note since it started. If one has not, its record may be a snapshot's, and then a host of the backup must answer
with a checkpoint. If none does, or the backup has none, the restore revokes all tokens. To demand the reflectors' own edition of it was tried first, and revoked good tokens when the servers had died just after a revocation.
The cost: after a loss of power on every machine, a restore that comes before any host is back revokes them too.

**What is left cannot be fixed.** The snapshots have the backup's edition or a later one, and the hosts that answer have no later one. They never heard of the revocation,
or lost power before the file was on their disks. The token is then good again. Take snapshots of the reflectors at time T, and two runs.

1. After T the token is revoked, while no host is connected. All servers are lost, and the reflectors go back to their snapshots.
2. At T the servers are lost and the reflectors lose power. Nobody revokes anything.

The restore gets the same backup and the same answers in both, so it does the same. In the second it must keep the token: a restore gives the backup's state (D46, D47), and to revoke all was [bug 87](87-restore-revokes-every-token.md).
So it keeps it in the first. To prevent the first run, a revocation would have to wait for a host, which breaks `available` (D3), and that host could go back too. This is [bug P3](P3-nobody-knows.md) for tokens. Give `--revoke-tokens` then.

A restore cannot ask a host that joined since the backup. But that host dials the reflectors, and shows them its checkpoint. So their testimony now has every checkpoint that is past their notes, and the restore checks the proofs.
It waits until a reflector that has restarted has listened for 2.5 s. One that was resumed with its memory cannot know to wait, so start no restore in the seconds after that. A reflector of 87a1b11d passes on none.

## Test

`TestReflectorsThatWentBackReviveNoToken` has a snapshot from before the backup with no host running, and one from after it with a host. Both fail without the fix, and so do one with a host that has booted and one in which no host answers. Its last case is what is left, and is expected to fail.
`TestAReflectorThatWentBackRevivesNoTokenOfABackupWithNoHost` failed while a backup with no host was exempt.
`TestAHostThatJoinedSinceTheBackupShowsARevocation` has real processes, and printed `the revoked token is good again` before the reflectors passed checkpoints on.
`TestOnlyALaterCheckpointWithAProofShowsAnEdit` tries a forged answer. The tester's script is `checks/run restore-beside-rolled-back-reflectors`, and passed in its one run with the fix.

## Cost

- A restore that keeps tokens takes 0.75 s longer, and up to 2.5 s more just after a reflector has started.
- It revokes all tokens needlessly if the servers were lost in the middle of such a change, which a host had heard of and no reflector had noted.
- One more number in a note and in a witness's record, and one more datagram that hosts answer, `PRE1`. An older host does not answer it. The witnesses' protocol is `perch-witness/4`.
- Whoever has the probe key can now read a host's checkpoint.
- Each host writes 256 bytes for each change of tokens, members or limits, at most twice a second, and does not sync them.
- A change of tokens or limits can wait for one more write on a reflector.

## Second reading

This was before hosts had the file. On real processes, a token was revoked after a backup, and the backup was restored twice in a row, in 7 ways. The token got 401 all 14 times.
With every reflector back from a snapshot that was later than the backup, a host showed the loss, and all tokens were revoked.
The other tokens stayed good in the other six: plain, under writes, after a change of members, after an override, after a restart of all reflectors, and with one reflector back from a snapshot.

Another reader tried the file, in one run (`checks/run booted-hosts-vouch-for-a-restore`). Every host booted before each of three restores. Two kept the tokens, though one host's file was torn and another's forged.
In the third the reflectors came back from snapshots, and the revoked token got 401. By reading, a host whose file has too high an edition never writes it again, and is then no more help than before. The reader found no gap in the proof.

The tester of the store found that the checkpoints in a testimony counted only if a reflector had restarted. Now they always do: `checks/run restore-beside-a-resumed-reflector`.
