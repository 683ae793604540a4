# The kernel echoes the pings of liveness

Only a ready agent answered the pings by which other hosts vouch for a silent one, so an agent that was away for 3 s took its VMs off the air while its kernel still forwarded.
Now one line of the filter sends a known host's ping back, and that echo keeps the host headless.
With the agent away for 8 s, none of about 4,500 packets is lost, where about 2,300 were.

## Options

Packets lost in `checks/run kernel-outlasts-its-agent`, with the agent away for 8 s:

| | Stopped | Paused | Restarted behind a cut |
|---|--:|--:|--:|
| Only the agent answers (9c4be32, two runs) | 2,237; 2,413 | 2,208; 2,210 | 2,439; 2,311 |
| The kernel echoes | 0 | 0 | 0 |

Not built: keeping the table in the run directory, which mends only the last column; and ICMP echo, which a machine answers after a boot, with no table, and which does not take the tunnel's path.

## What an echo proves

That the machine runs, has the filter, and has been given the helper as a peer. It does not say which VMs are there, so it confirms no route.
It is reported as a pong with no cursor, which a reflector of 9c4be32 reads rightly too.

## Wrong guesses

- **"A host that has traffic in this epoch may be vouched for."** After a restore a reflector went on listing a host as headless for 3 s, by echoes from before. That made it a host of the new epoch for everybody, and
  `absent-agent-misses-a-restore` counted 40 packets of a VM from the lost history. A helper now vouches only for a host that it has seen *up* in its epoch, and a reflector forgets echoes when an epoch begins.
  That still left all 40, since a host holds each reflector's last report when its new table comes. So a host that has only been headless in an epoch is not heard once it is down.
- **"The echo and the pong never conflict."** A slow agent's pong follows its echo to the same ping, and would have been taken for a repeat, so that it never confirmed a route. It now replaces the echo.

## What is left

If every reflector restarts while an agent is away, nobody can announce the VMs that have moved to its host. Hosts that have those routes keep them; one that starts meanwhile lacks them until the agent is back.
A helper of 9c4be32 sends pings that no kernel echoes, so the gain comes as the hosts are upgraded.
