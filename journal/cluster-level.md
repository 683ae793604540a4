# One level for the cluster, and commands that keep their bytes

The first release read exactly one version of each format, so any change meant building the cluster afresh.
Now the log holds a level, which one command raises, and every command is written at the lowest version that can hold it.
A build that wrote its own version instead replayed the first release's log to the sum 2695483204 in place of 3258266279, and halted the cluster.

## The problem

A checkpoint's sum is a hash over each command, encoded again. Hosts and reflectors hold checkpoints, and a server that gets another sum takes itself for rolled back.
The digests of idempotency keys are made in the same way. So the bytes of an old command must not depend on which release encodes it, or when.

## Which version a command has

Only the first and the last of these were built.

| Option | Result |
|---|---|
| The program's own | `TestWhatAReleaseStoredOpensWhole` fails with the sums above, and the servers log `the cluster has halted` |
| The cluster's level, kept in a field of the command | The sums stay. But every proposer must set the field, and a server may be behind. The same op would also have two encodings, so keys' digests need a second rule, or a repeat across the finish gets `key_reused` |
| Tagged fields, as in protobuf | Old bytes are hashed, so this would be a second format beside the first. Its gain, skipping unknown fields, is just what a server must never do |
| **The lowest version that holds the value** | One rule serves commands, replies and digests, and `Encode` takes no level. The version also says which level a request needs, so no handler has a check of its own. A command that uses a new field is encoded twice |

A snapshot is hashed by nothing, so it is simply written at the cluster's level, and its first byte is the level.

A batch that uses a new feature too early is refused whole. If only that op were, a repeat after the finish would run it behind the ops that followed it.

## How a new cluster begins at the highest level

An empty state must be at level 10, since the first release's log raises nothing. So the first command of a new log raises the level.
The existing test for a new cluster, a first start and seq 0, would not do: a new server that joins an old cluster with no tenant or host passes it, and would stop the old servers.
The server therefore passes a barrier, and raises the level only if no command has ever been applied.

A restore keeps its backup's level, because the hosts may still run the old release. That also leaves a way back after the finish.

## The label

At level 11 `label.json` says format 11, so the first release refuses the directory before it touches the log. The plan was 9, the next number; the level's own leaves operators one number fewer.
An added field would not do: the first release calls that damage, and advises moving the directory aside.

## What shows that it holds

- **Directories that 9c4be32 wrote.** With the version byte put into the keys' digests, repeats of the recorded writes got `key_reused`, as they should.
- **The same 40,000 random commands through both releases' code** give the same replies, checkpoints and states (`TestTheRulesOfLevel10AreFrozen`). It does not reach the limits of a million keys or 131,072 changes.
- The `frozen_test.go` files. Their values were printed by running those same files in a tree of 9c4be32.

## What failed, or was guessed wrong

- I expected a cluster of unpacked directories to start once all its nodes answered. Every disk is then a copy, and it rightly waits for an override, which would end the history under test. The test stamps the directories afresh.
- Long-lived certificates would not keep the test data good on a machine whose clock is before the recording. The test signs all of them again, the CA's too.
- The client asked a second server while the first was still working on `perch upgrade finish`, and then had to call a clear 409 an unknown outcome. It now gives the first 3 s.
