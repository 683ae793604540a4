# Saying what is wrong, without false alarms and without a cost

The reader of `perch status` has been woken at night. It must work when the cluster does not, never cry wolf, and cost nothing
while nobody looks. The options below were weighed by reasoning; only the chosen ones were built and measured.

**Behind is an age, not a count.** A thousand changes behind is nothing under load, and one is a black hole at rest. Nor can a cursor be
compared with the latest seq: a change at home sends no route, so a healthy cursor passes it only with the next keepalives. Each control server
notes four times a second how far it is, and a node is behind if it lacks a change that is 3 s old, which is the promise. To have hosts confirm
on demand, as `wait=converged` does, would be sharper, but every open console would then wake the fleet.

**Differing tables are found on demand.** A flag in the reflectors' reports would have put work beside the feed. But a reflector already holds each
host's last digest, so it compares them all when it is asked. A repair takes milliseconds, and nobody would ever see one: so it is remembered for
an hour, as a note. The limit is that the digest is kept up change by change, and misses memory that goes bad afterwards. A trace reads the entry itself.

**A certificate's end cannot be read from the handshake.** Sessions outlive renewals, so every healthy host would in time look expired. To ask them would
wake them. A host now says it once a session and after each renewal.

**Control servers call each other's roll** on a connection of their own. The store's links would have saved a handshake, but are part of what is being
examined. The command asks every server at once, and takes the word of the side with the majority. It stops waiting 0.2 s after all have answered that the others
believe to run.

**A fifth state.** With no sound reflector, the last verdicts are only a memory. Hosts are then `unknown`, and neither up nor down.
A cluster of one control server is a note and not a problem: it was built so, and an exit status that is always 2 is soon ignored.

**Tests need nodes that run and are wrong,** which no kill or cut makes. `internal/cli/flaws_test.go` builds the programs with six flaws that a script wakes one by one:
tables that lose a route, with and without the repair working, a host that announces nothing, and a host, a reflector and two control servers that stop applying.

## What failed

- One unannounced route made the verdict FAILING, since every host is owed it, and so most were "behind". It troubles one VM: such hosts no longer count towards that.
  A trace likewise gave the same finding four times, once for each node that waited.
- In 1 of 12 starts, `perch status` straight after `perch lab up` found two reflectors that did not hear each other. It was right: their redial was still to come.
  The lab now waits for that, and 25 of 25 starts were healthy.

## Measured

One run on a busy 32-core machine: `perch lab up --hosts 4000 --timeline 16384`, then `perch bench --lab DIR --duration 30s` with `perch status` in a loop beside it.

| | |
|---|--:|
| `perch status` during the fill (120,300 writes in 7.9 s) and the peak | healthy 56 times of 56; 49 to 218 ms, median 88 |
| With the first server and 40 hosts killed | 122 ms |
| With the first server frozen | 1.1 s |
| `perch trace`, healthy and with the VM's host dead | 92 and 90 ms |
| `GET /v1/fleet` | 105,900 bytes |
| Its cost to the server (`go test ./internal/control -bench Fleet`, 4,000 hosts and no reflector) | 2.9 ms |

A frozen member costs the 0.75 s that it is given to answer. Less would risk calling a busy one down.
