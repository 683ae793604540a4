# Restarts during a halt, and a start with no reflector

Hosts that restarted during a halt became ready on the older history once the servers restarted too, and two restarted control servers refused writes while no reflector ran.
Now a halted reflector gives a restarted host neither a floor nor routes, and one control server that kept running stands in for the reflectors in the start-up check.
In the trace `two-restart-with-no-reflector`, violations of `available` went from 200 to 0.

## Hosts that became ready in a halt

An outside check with 4,000 hosts restarted 80 of them in a halt, and all servers a second later. All 80 became ready at seq 142204, although they had held changes up to 143861.

A restarted host is ready when it has been greeted, and has reached its floor: a seq that covers all it knew. It got the two from different processes.

1. **The floor came from the halted reflectors.** They withheld the greeting, but their keepalives still said that they were current. If all say so, a host takes their seq as its floor.
2. **The greeting came from the restarted ones.** A control server sends its image while it still replays its log, so the halt follows the image. The logs show an image of seq 137563.
   A reflector greets as soon as it has an image, and the halt did not stop the feed to a host that was already greeted.

**A wrong guess** was that a restarted reflector gives a floor before it hears of the halt. It cannot: it is current only after a barrier, and barriers fail during the start-up check and in a halt.

| Option | Outcome |
|---|---|
| A reflector greets nobody until it is current | Not built. Hosts would get no changes from a restarted reflector while a majority has to wait |
| **A halted reflector does not say that it is current** | Chosen. A host that restarts in a halt then has no source of a floor, whatever restarts later |
| **A halted reflector feeds no host that is not ready** | Chosen too, for a host that got its floor just before the halt |

`go test ./internal/lineage -run Halt` has a test for each rule, with a real reflector and host and no clock. Both failed before. The run with 4,000 hosts was not repeated.

## Two servers restart, and no reflector runs

The start-up check ended only on the word of two other servers, or of a reflector. With control-1 running throughout, the other two answered 503 until a reflector returned.

| Option | Outcome |
|---|---|
| One server that has passed vouches at once | Not built. It may have been cut off while the other two confirmed writes, and then went back. They would not wait for the hosts, or begin a branch |
| **If every server answers and one has passed, wait 2.5 s and begin a branch** | Chosen. It is what a server does after a loss of power, and writes are owed only after 3 s |

When all disks go back together no server has passed, so the first still needs a reflector that has listened to the hosts, and `no-fork` is as strict as before.

If all control servers have restarted and no reflector can be reached, writes still wait. `available` asks for reflectors in that case; we read its sentence
on "every control server" as the end of its exception. The store waits there as well, since a restore may have replaced all of these servers, and only a reflector would know.
