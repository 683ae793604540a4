# Bug 50: a restarted agent stayed "not ready" while there was no leader

State: fixed. After a boot it still waits, and must: see [P7](bug-P7-booted-host-waits.md)

## How it showed

With two control servers and one reflector dead, an agent restarted. 12 s later it still answered "not ready", and its VM was out of reach.

## Cause

An agent must not go back behind what the last one knew, and a disk may be an old copy. So only a leader, or every reflector, could tell it how far it had to come.

## Fix

The agent writes the highest seq that it has acted on to a mapped file in `--run-dir`, before any packet can go by it. That lies in memory, so no old copy can come back, and a boot clears it.
The next agent tries for 1 s to learn the leader's seq. After that it is ready once a sound reflector has fed it as far as the file says.

The file names the cluster and the host, and another's is ignored. An agent that cannot use it removes it, says so, and goes on as after a boot.
The systemd unit gives `/run/perch-host`. Without the flag it is a directory in `/dev/shm`. Keep to one for as long as the machine is up, and do not put it on a disk.

## Test

`TestARestartedAgentNeedsNoLeaderAndOnlyOneReflector`. Without the fix it printed "host-1 is not ready".
`TestARestartedAgentWaitsForWhatItRecalls` and `TestAFloorOutlastsItsAgentAndIsNoOtherHosts` hold the other side, and `TestAnAgentRestartsWithNoControlServer` has real daemons.
In the simulator's seeds half of the restarts are now boots, which lose the memory.

`checks/run known/restarted-agent` passed, in one run, and so did the audit's `restart-without-majority`.
Scenario `seed-383` ran twice on 4 cores. Beside three other labs, with stalls of 3.9 s, it broke `available` and nothing else. Alone it passed.

## Cost

A page of memory for each host. With no leader, a restarted agent may forward by a table that is no newer than the one that it had, as it would have if it had kept running.
