# The console

A page for the wall, with 4,000 hosts on it. It must build with Go alone, must not slow writes, and must never look fine when it knows nothing.

## Ask once a second, and go by age

The page polls three endpoints. A stream would send fewer bytes, but a frozen server keeps a stream open and silent, so the page would
need a timer anyway. With polling that timer is the whole mechanism: an answer older than 3.5 s (7 s for health, which waits for other nodes) is stale, whatever the reason, and the next
answer cures it. An answer counts only once it has been drawn, so a bug in the page also shows as stale. The stream was not built.

A stale page does not keep its last verdict, since a green "Healthy" under a small warning is still green from across the room.
It says "Unknown" and turns grey. A server that answers can be stale too. At first only "no majority" counted as that, which missed a
server that follows no leader or is behind.

## The map

A canvas, drawn only when a state changes; the ring and the label under the pointer are elements on top. Frame times in headless Chromium,
with no graphics card, on a real lab of 4,000 hosts and 120,000 VMs under the peak load. The pointer sweeps the map for 100 s, and three hosts
are killed halfway. One run, while other work shared the machine (load average above 100 on 32 cores):

    go test ./internal/console -run '^$' -bench Frames -benchtime 1x

| Frames, of 6,000 at 60 Hz | p50 | p99 | Worst |
|--:|--:|--:|--:|
| 5,970 | 16.7 ms | 16.8 ms | 66.7 ms |

That was enough, so no other way of drawing was tried.

## What only the screenshots showed

- **Hosts moved.** The first layout chose the largest square cells that fit. A new line in the list of problems made the map shorter, which
  changed the number of columns: the map would be reshuffled just when something went wrong. Now the columns depend on the number of hosts alone,
  and cells stretch. Removing a host still moves those after it by one.
- **One burst flattened the chart of changes.** Filling a lab of 100 hosts peaked at 3,350 a second, and the usual 300 lay on the axis for as long as
  that was in view. The scale now follows three times the median, and says `1,000+` when something runs off the top.
- **Time to last host passes the 3 s line when a host dies**: 4.1 s with three of 100 killed. The measure waits for a host until it is
  called down, while the promise is only to connected hosts. The chart shows what was measured, and docs/console.md says why.
- The probe's card named the host that *dropped* a packet, in the place where every other card names the destination. It now says "dropped".

## Search without an index

An index by address and by part of a name would cost every write, for something that a person does a few times a day. The intent is a
copy-on-write tree already, so a search takes a snapshot and looks at every VM outside the lock. Searches take turns, so they never use more than one processor.
With 120,000 VMs (`go test ./internal/intent -run '^$' -bench Search`):

| Writes wait for the snapshot | The whole search, three queries |
|--:|--:|
| 0.065 ms | 6.4, 6.5, 7.8 ms |

## Left out

The page does not fail over to another control server by itself. That would need cross-origin requests, a wider content security policy,
and a browser that already trusts each server's certificate. The banner has a button for each server instead.
