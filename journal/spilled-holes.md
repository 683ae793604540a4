# More holes than a list has room for

`perch check --scenario random --duration 2m --hosts 200 --seed 319` broke `converged` 17 times at `36256b8`. All reflectors were dead for 15 s while VMs stopped at home, and a third of the hosts were cut off.
One reflector came back, and the cut healed 3.5 s later. Connected hosts then delivered to VMs that had stopped 8 to 19 s before.

A reflector kept the newest 256 [holes](outside-check.md), and left the rest to "that host is down". But one that has just started calls nobody down for 4 s. We had listed that as a limit, and the promise has no such exception.
No log counts holes, so we read the cause from the seqs: some 3,000 changes or more had followed each of the three stops that the verdict shows. In the simulator, 300 later stops give the same failure (`internal/sim/spill_test.go`).
It was worse than the limit said. To leave a hole out of the list is to close it, so hosts that had it gave it up, and so did peers.

| Option | Against |
|---|---|
| A larger cap | Moves the failure |
| What does not fit counts against its host, once the poll is over | Breaks `steady` for a host that takes 2.7 s to redial. After a restart nearly every host has a stop in the history, which it carried out long ago |
| No cap | The list goes to every host whenever it changes, and to every peer 20 times a second |
| No cap, and send the changes to the list | A log of closings for each session, and peers pass each other's lists on, so they have no session to count by |
| **Older holes spill: each is named once, and the list has only the set of their hosts** | A spilled hole closes only when its host has confirmed all that spilled |

Only the last was built. Holes open in the order of their seqs, so one number for each session says which a host has been told. It begins at what the host says in its Open, so after a reflector's restart
a host gets only the stops that it missed. No verdict is involved, so no host is dropped for being slow, and an overflow no longer moves the horizon.

20,000 holes cost a host 161,335 bytes, once. Then 3 s of further stops cost it 9,842 (`go test ./internal/relay -v -run EachSpilled`).

**The price.** Nothing bounds the holes of a host that stays away, but the stops on it. A host that has just started has checked nothing, so each reflector names every open hole to it.
That is most when the reflectors have just started too, with a full history, and many hosts have yet to answer. None of this was run at 4,000 hosts.

With the fix, 1,500 seeds of each of the simulator's six random tests passed, and the command above found no violation in one run. That run had 3 cores, and its checker stalled for up to 1.5 s,
where the failure had a window of half a second. So the simulator's cases are the better proof.
