# Keeping a kernel the same as the table

The table changes in one step, and a kernel one route at a time. In between, a deleted exception can uncover its block,
which is an older location. And the agent can die between any two routes.

## A difference, not a replay

One way is to turn each of the table's changes into a kernel change as it happens. But a snapshot, a verdict, a restart and drift
are not changes to one address, so each would need its own code and its own argument for the order. Instead the table only notes
*where* it may have changed, and `mirror` compares those places with its record of the kernel. A restart, drift and a refusal are
then one case: read the kernel, and compare everywhere. There is one order: set exceptions, change blocks, delete exceptions.

A block that would drop is left out, since a table drops what it has no route for. A host's death deletes one route a tenant.

The plan is made under the agent's lock. On a host with 30 tenants, in a fleet of 4,000 with 85,000 exceptions
(`go test ./internal/mirror -run XX -bench Plan`):

| Plan | Steps | Time |
|---|---|---|
| A move, anywhere | 0.1 | 15 µs |
| A host goes down or comes up | 32 | 0.93 ms |
| Compare everything with a kernel that is right | 0 | 20 ms |
| Load an empty kernel | 132,435 | 73 ms |

A verdict makes one pass over the flat table to find that host's exceptions. An index by host would spare that millisecond, and
cost every update something. The load first took 229 ms, and the difference was all in copying one long slice as it grew.

## What the model found

`twin_test.go` does the steps one by one on a naive kernel, shuffled where they may be batched, and asks about every address after
each. It found one bug, in its 839th history: a host did not count itself among the hosts whose blocks can change. An exception to a
block's own host is left out of the kernel, so when this host lost its block to another, the exception did not come back and the block
was uncovered. The test now plays 2,000 histories, where rapid's default is 100.

## What a restart must not forget

A new agent believes in no host until it has a verdict, and a reflector that has just restarted calls routes owed until their hosts
are back. Either would cut traffic that the kernel had carried all along.

- To leave the kernel alone until a complete verdict would hold up markers and moves for seconds, or for good. A third state for
  routes to hosts in doubt would need its own way to end. But the kernel *is* the old belief: it has routes only to hosts that were up. So
  the agent starts from that (`Belief.Assume`), and the usual rules end it.
- An owed route is kept if, at the first plan, the kernel already sends that address to that very host. It is kept for that seq only,
  and [for 5 s at most](real-packets.md).

One thing is not carried over: a hole in a block, for a VM that stopped on a host that no reflector hears. Reflectors name those
with their verdicts, before they greet a host. So one is lost only if the new agent gets ready by reflectors none of which is sound.
