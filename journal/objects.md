# One kind of replicated object

Tenants and hosts each had their own field in a change, an image and an update, and every later feature would have needed the same in five packages.
Both are now objects: a kind, an id, a seq and a body of bytes that only its writer and its reader look into.
A new kind needs no code in the snapshot, the wire or the reflector, and a host pays about 0.4 ms more to load a table of 4,000 hosts.

## The body

| Option | |
|---|---|
| An interface, with a Go type for each kind | Nothing is parsed twice. But the log's coder and the wire's each need a case for each kind, which is the path that was to go. Not built |
| Objects for new kinds only | No risk to tenants and hosts, but two ways to do one thing, and the new way would carry nothing until the next feature. Not built |
| **Bytes, in a string** | Objects can be compared, and are never changed in place. A reflector carries a kind that it does not know, which is how the tests try one |

A host still unpacks tenants and hosts into its own compact indexes, and keeps no second copy. Every packet needs both, and a fleet may have 40,000 hosts.
The control servers likewise keep them with their names.

New kinds count in the digest of every keepalive. Tenants and hosts do not, as level 10 leaves them out, and a mixed fleet must agree on it.

## The cost

`go test ./internal/host/fib -bench Load -benchtime 100x -benchmem`: 4,000 hosts and 85,000 routes. Each version ran three times in turn with the old code, on a busy machine.

| Version | ms | The old code beside it | kB | Allocations |
|---|--:|--:|--:|--:|
| Before | | | 472 | 276 |
| Decode level 10's lists, and then convert them | 3.48 to 3.49 | 2.92 to 3.09 | 699 | 4,277 |
| Decode each host straight into its object | 3.82 to 4.05 | 3.07 to 3.34 | 726 | 8,276 |
| **The same, with one variable for all hosts** | 2.58 to 3.01 | 2.53 to 2.55 | 470 | 4,277 |

I expected the second version to be the cheapest. Its variable escaped to the heap, once for each host. What is left is one allocation for each body.

## Left open

An update carries every change of an object since the host's cursor, and not only the last, because the order of hosts' changes decides who owns a block.
A kind with large bodies that change often would want only the last.
