# A roster that changes, and the floor of a host that restarts

## Problem

A host that restarts with no leader takes as its floor the highest seq that *every* reflector reports. That was safe
while the list was fixed. With a roster that changes there are two ways back to an older route:

- Its `roster.json` is old, and lacks the reflector that told it of a move.
- The reflector that told it has been removed, and those that are left lag behind.

## Options

- **Always wait for a leader.** Safe, but a host could not start during the very outage that the rule is for.
- **Keep the cursor on disk.** A write for each update, and that disk can be old too.
- **Make the reflectors' word enough** (chosen), by three rules. A reflector tells hosts only of rosters that it is in,
  so of any roster that a host has left behind, some member knows. A control server sends its roster on the reflector's
  session ahead of any later change or confirmation, and nothing to one that is not in it. And a reflector is *current*
  only after a barrier that it sent since it took its roster.

`TestNoRosterTakesARestartedHostBack` plays both ways, and each fails when its rule is taken out. The price: with no leader, a reflector that has joined and never
run keeps a restarted host waiting, as a dead one does. Hosts cannot leave it out, since it may be the only one.

## Lock-out

A reflector cannot tell a removed host from one that is about to be registered: the image lists neither. Refusing both
would cost a new host a redial, up to 0.7 s. So both wait in a lobby for 5 s, and a registration greets at once.

The first version treated every host that the intent lacked in that way, and `perch check --scenario no-server-left` broke
*steady* 37 times. A control server that has just started sends an image from before it has replayed its log, so the reflectors
put the whole fleet in the lobby, and said that it was down. Absence from an intent means something only if that is current.
Now a host that is ahead of a reflector's intent is heard, though given no routes: `TestAnOldIntentLocksNoHostOut`.

## What the simulator found

`go test ./internal/sim -run Turnover` replaces nodes of every role under faults, and rolls rosters back. We had thought
that a block needs no care when it changes hands, because updates list hosts in order. But three things run *ahead* of
the cursor, and each went wrong:

1. The route to relay on, for a move home to the new owner, fell back to the block, and so to the old owner. It now names its host.
2. The release of a marker overtook the change of owner, with the same result. It now waits.
3. A stop at home on the old owner, named while reflectors restart, blocked the same address under the new one.

One more frame in each session also shifted the seeds of `TestAHostBackFromACutLearnsOfADeathInTime`, and seed 3 failed.
The bug was older: the code before fails seed 90, and the test plays 40. A redial (1.2 s), the host's patience (1.5 s) and
the wait for a keepalive (0.6 s) can add up to more than 3 s. A reflector now sends one keepalive just as that patience ends.

The new test's own check was wrong at first. It counted a host as untouched by faults when no reflector that it knew could
tell it of a new one. Such a host is cut off, and is now counted so.

## One seed in 100,000

Seed 7254 of `TestSeedsWithTurnover` had two untouched hosts lose each other. Both knew only a dead reflector and one that was not sound, and so had not heard of
a new one, which declared them down. The first to find it believed that at once, since its session with the unsound reflector meant that it had not been "away".
A host is now patient whenever it has had no *sound* reflector. The test was left as it was.
