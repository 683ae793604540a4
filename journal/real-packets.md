# Testing the Linux data plane from outside

[internal/traffic](../harness/traffic) was written from the requirements, before the data plane ran, by someone who wrote none of it. A check that
nothing arrived passes just as well when nothing was sent or the capture is deaf. So every forged packet must be seen on its own port, every capture
must see an honest one, and the monitors must report a change that the test makes. A packet carries a random tag, which is found inside a tunnel or an ICMP error too.

## What it found

- **Every start of the agent wrote to the firewall.** To see whether the kernel supports the filter, it made a copy and deleted it in one transaction.
  `nft monitor` showed that. Now it tries only a table that is not there already.
- **An owed route could forward for ever.** A new agent keeps an owed route that its kernel already sends to that host, since a reflector that has just
  restarted calls them all owed. But the VM may have left and come back, with a port that never came. One random history ended with the table saying "drop" and the
  kernel tunnelling. The packets died at the right host, so none went astray. Now such a route is kept for 5 s, and the case has a test of its own.
- **An agent that was back in time could be withdrawn.** A host is up for 3 s after a keepalive, which may be 0.5 s old when the agent dies. That leaves 0.5 s after an
  absence of 2 s, and with 120,000 VMs the agent needs about 0.8 s. In `linux scale`, 3 restarts of 7 were withdrawn, for 0.01 to 0.10 s. That run was harsher than
  it claimed, by the lab's own delay (below), so it shows the narrow margin and not a broken promise.

  | Option | |
  |---|---|
  | Hold hosts for longer | Every dead host is withdrawn later, and the other timers are fitted to that one |
  | Count the end of a session as a keepalive | Gains 0.5 s at most, which a larger table uses up |
  | **A host that is still up and says "not ready" gets 2 s, once** | Chosen: the agent has only to connect in time. 0 of 7 after it, on a quieter machine |

  A host that must let go of a VM still has only 2.5 s for that, away or not: a right answer comes before a packet.

## Whether it can fail

`make planted` has fourteen bugs for these tests. Thirteen were found at once. The one that lets the tunnel reach the host was not, since no VM's packet
for a host's address ever entered the tunnel. Now the test sends such packets from a host.

## Tests that were wrong

Each failed, and was changed. [A second reader](checker-corrections.md#a-fifth-reading) tightened the first.

| Test | What was wrong | Now |
|---|---|---|
| A brief absence | It slept 1.9 s and then asked the lab for a restart, which first reads all of `/proc`. On 2 cores of a busy machine that took 0.35 to 0.70 s, and the two timed runs that lost packets had been away for 2.6 s | The next agent waits behind a pipe, and starts after 2.0 s. So does the benchmark's |
| All that place a VM | They waited for `converged_seq`, which passes over a VM whose port is late. One lone ping was lost after a move on 2 cores; we believe this is why, but did not catch it in the act | They use the write's own `wait=converged`, and the port must be wired when that answers |
| Stale routes | The target had no listener, so its ICMP error quoted the tag and counted as a second visit | It listens |
| Spoofing | One honest packet went from a VM to itself | It comes from another |

## Measuring

- `ping -i 0.001` is not used for the gap across a move, since it sets its own pace when replies are missing. The benchmark sends its own echoes.
- The first gaps were 22 ms beyond the port's absence at the median. That was [the lab's ports](lab-ports.md), and is now 2 ms.
- The first audit at full size found a packet that Linux took for the host's own: a generated tenant had a VM at the host's address. That is
  [a known limit](../docs/linux.md#limits). The benchmark now applies the remedy, and a test shows that the remedy works.
