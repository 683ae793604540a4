# Starved servers never found each other again

**Problem.** Seed 36 of [the random test of membership](store-members.md) had once given up after 20 s, under `-race` on a busy machine, and passed when run alone.
Slow catching up was suspected. That guess was wrong.

It can be had at will by running six copies on one core:

```
go test -race -c ./internal/store
taskset -c 0 ./store.test -test.run 'FaultsDuring.*/seed_36$' -seeds 37 -changes 12    # six at once
```

**Cause.** Counting dials showed that for 18 s on end nearly every one timed out: 12 to 21 direct ones a second, and up to 36 detours. A dial had 0.7 s, handshake included. When a few links missed a ping, each was
dialled again, and also by a detour through every other server. Those handshakes made each other late, were thrown away half done, and were begun again. The load kept itself up, with no
leader and no way back. Nothing was lost, but a real server that is short of processors could have done the same.

| Change | Runs that passed, of 6 |
|---|--:|
| None, three times | 3, 1, 1 |
| A handshake gets its usual 2 s; one detour at a time through each server | 3 |
| 2 s; no detour through a server that is not reached itself | 3 |
| Both | 4 |
| Both, and a ping gets longer by twice what the last exchange took | 4 |
| **That, without the turns for detours** | 6 |

Six runs on a shared machine cannot rank the last rows; the last was chosen for being the simpler. A sixth of a core under `-race` remains near the edge, where leaders also lose their 200 ms
lease. A cut is noticed as soon as before, since a healthy exchange takes a millisecond and TCP still gets only 0.5 s to connect.

The fault test is unchanged. `TestALinkToASlowMachineComesUp` holds the fix. In `TestADetourPassesASilentPath` the relay now answers pings, as every real server does.
