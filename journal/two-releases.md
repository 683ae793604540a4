# Two releases on one wire

The first release ends a session at any byte that it does not know, so no message could gain a field without stopping the cluster.
Now each message is written at the lowest level that holds it, and a session with an old node leaves out the rest.
With that, a lab of 200 hosts went up, back, up again and finished under the peak load with no failed write, and the slowest write took 411 ms.

## The problem

In `9c4be32` an unknown kind or a trailing byte is malformed. A dialler offers one version, and datagrams between hosts have none.
A reflector encodes a frame once for thousands of hosts. Two datagrams are signed over bytes that the receiver encodes again.

## Options

Only the last was built. The others were dropped by reasoning, and have no numbers.

| Option | Verdict |
|---|---|
| Every `Encode` takes the cluster's level | Each cached frame goes stale at the raise, and the two ends learn of it at different times. A host could not name its release before the raise, which is when that is needed |
| Encode at each session's level | Every cache of frames in a reflector needs one copy for each level |
| Protobuf for new sessions | The old coder must stay beside it, for the old nodes and for the signed bytes |
| **The lowest level that holds the message, marked in the frame** | `Encode` and its callers stay as they are. Old signatures stay good. A reader needs no state, so the raise needs no agreed moment |

## What it costs

`go test ./internal/protocol/wire -run xx -bench FirstReport -count 3`, on a busy machine. A reflector sends this Report of 40,000 hosts once to each control server.

| | Bytes | Time |
|---|--:|--:|
| Without releases | 743,500 | 3.4 to 3.6 ms |
| With them | 847,031 | 7.7 to 7.9 ms |
| Downgrading that for an old server | 743,500 | 9.7 to 11.1 ms more |

So a host's release costs 2.6 bytes a session. A message that sets a new field is encoded twice, since only the first pass finds that out.

There is a second cost. Nodes of level 11 still send frames of level 10, so that layout cannot be deleted with the first release.
The old protocols' names, and the rules for sessions of level 10, went with level 12. Two things stay for as long as 87a1b11d is supported.
It writes every message at the lowest level that holds it, and checks signatures over those bytes, so a rolling upgrade needs the layout (`wire/level10_objects.go`).
And a cluster whose last upgrade was never finished, or that is restored from a backup of 9c4be32, is still at level 10, and needs its rules (`tally/level10.go`, and a reflector's long summary).

## The test

`bin/perch check --scenario upgrade,upgrade-with-kills,upgrade-hosts-away`, with 200 hosts and 300 changes a second, on a machine whose load was about 45 on 32 cores:

| Scenario | Length | Faults | Changes | Violations |
|---|--:|--:|--:|--:|
| `upgrade` | 87 s | 33 | 33,073 | 0 |
| `upgrade-with-kills` | 113 s | 77 | 43,326 | 0 |
| `upgrade-hosts-away` | 60 s | 19 | 21,919 | 0 |

In the first, finishing took 6 ms, every node showed the new level 119 ms later, and no host dialled again.

Two mutants show that the test can fail. Each ran `upgrade-hosts-away` with 12 hosts:

| Mutant | Result |
|---|---|
| Sessions leave nothing out for old nodes | The first new host never got ready; 5,831 violations of `converged` |
| Old nodes are not refused at level 11 | Both old hosts came up; 1,442 violations of `withdrawn` |

## Wrong guesses

- **The first scenario passed, and proved little.** All hosts changed release within 0.2 s, and the promises excuse a host for 10 s after its start. So old and new hosts were hardly judged together.
  It now rests halfway for 15 s. Another scenario has old hosts ping a new one, and new hosts an old one.
- **The level was sent at the start of every session.** So a host that is not registered learnt it, which an existing test forbids. It now follows admission.
- **A host with no session was taken to be away.** Just after the reflectors restart that is every host, and finishing then would have shut out an old fleet. A host must now be known to be down or headless.
- **The level was taken never to fall.** The restore of an old backup lowers it, so it travels with its epoch.
- **A refusal said "this node is too old".** Both ends log it, and a refused reflector dials ten times a second. It now names the release, and a control server logs it once.

## Second reading

The test of level 10's bytes no longer pinned the three protocols' names, as its forerunner did. It does again. Level 11's bytes must be pinned when it is released.

`perch member list` had gained a column in the middle. At the end it would have broken scripts that match `full$`, as one of our own tests does. The table is as it was: `perch status` and `--json` have the members' releases.

## From 87a1b11d, with everything at once

`checks/run upgrade-with-everything` upgrades four Linux hosts in two pods, with groups and a prefix, finishes, and restarts every node once more.
In one run none of 658 confirmed writes was lost. All 5,268 packets to a VM and all 5,268 to its prefix arrived, no forbidden one did, and a TCP connection lived.
