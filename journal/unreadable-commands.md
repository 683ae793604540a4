# Commands that a server cannot read

A control server skipped a log command of an older format as if it were malformed, so the first upgrade would have dropped every write since the last snapshot.
Now a server checks each entry before it can matter (at start, as the leader, and as a follower), and stops or refuses instead of skipping.
In a lab that was upgraded that way, the old code came up with 0 of 1 tenants and no error; the new code exits with status 1, and has everything again under the earlier program.

## How it showed

Build `perch` a second time with `version` in `internal/intent/encoding.go` raised by one. Start a lab, create a tenant and a VM, kill the control servers,
and run their command lines with the second build.

| | At 8e48481 | Now |
|---|---|---|
| The three servers | run, and log "skipping a command" | exit: "cannot read entry 6 of the log ... an older Perch wrote version 3, and this one reads 4" |
| `perch tenant list` | an empty table | no server answers |
| Back on the first build, `perch vm list` | 503 | the VM, with its seq |

`TestAServerDoesNotStartOnCommandsThatItCannotRead` is the same for one server. At 8e48481 its "older" and "cut short" cases ran on, and "newer" panicked.

## Options

1. **Stop when the command is applied.** This was my first plan, and is what the old code did for a *newer* command. It is too late. A server applies its log only after an election,
   and a new leader takes writes at once. The log can then hold commands of both formats, and neither program can read all of it. I did not build this.
2. **Check every entry on its way in** (`internal/store/readable.go`). Chosen. It costs each server one more decoding of each command.
   The leader's check also means that no caller, and no server of another version, can get a command committed that stops the others.

## Where else something unreadable was passed over

| Place | Before | Now |
|---|---|---|
| An entry too short for its envelope | treated as void | the server stops |
| A roster in the log that is not JSON | read as an empty roster | the server stops |
| The server's own snapshot | Raft hid the reason, and the store tried again each second | the server stops, and gives the reason |
| A snapshot from the leader | the server went on with its old state | the same. Raft has stored the snapshot by then, and the right version reads it |
| A reflector's copy of the intent | a frame that cannot be read, or a gap, ends the session | unchanged |
| A backup; `tokens.cache` | refused; ignored with a warning, as the log has the tokens | unchanged |

`TestNoCallerCanWriteWhatCannotBeRead` sends values at and past the edges, and reads back the command, the reply, the snapshot and the reflectors' messages.
It found nothing in 3,000 runs (`go test ./internal/intent -run NoCaller -rapid.checks 3000`).

## What failed

The follower's check first looked at a whole request, and so stopped at a repeated entry that lay inside its snapshot and would never have been stored.
`TestRepeatsFromInsideTheSnapshotAreHarmless` caught that. The check now comes after such entries are dropped.
