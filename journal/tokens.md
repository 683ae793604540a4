# Tokens on servers that may be behind

Tokens are in the replicated state, and any server takes any request. So the server that checks a token may not have
heard that it was created, or that it was revoked. It may have no state at all.

## Where to check

| Option | Why not |
|---|---|
| This server's state alone | A new token gets 401, which clients take as final. A revoked one writes for as long as the server is behind |
| A barrier before every request | A second round through the log for each write, and no status without a majority |
| Signed tokens | They settle creation, but revocation needs the state all the same |
| Let `Apply` judge unknown tokens | Any stranger could write to the log |

None of these was built. The door goes by local state, and whatever already needs a majority checks again for free: a command
carries the token's hash to `Apply`, and a read looks once more after its barrier. An unknown token waits for a barrier that all such
requests share, at most ten a second. The door reads an immutable keyring through an atomic pointer, so it never waits for the state's lock.

What is left: a server that is cut off shows its status and its hosts to a token that was revoked meanwhile. We prefer that to a status
that fails when it is needed.

A write costs 8 more allocations, and 34 more bytes in the log. `go test ./internal/control -bench 'Write$' -benchmem -benchtime 5000x -cpu 4`,
in turns, on a machine with a load of 60, so the times say little:

| | µs | allocations |
|---|---|---|
| Before (dd6d344) | 313, 347, 312 | 211 |
| With tokens and authors (8f31250, which has other changes too) | 311, 365, 329 | 219 |

## Traps, found by reading

- **A server that restarts alone knows only its last snapshot**, for it cannot tell which entries of its log are committed. It would have
  answered 503 to a recent token, and 200 to the revoked first one. Hence `tokens.cache` in the node directory, which counts until the server has caught up.
- **Admission would have leaked.** It counts ops by the tenant that they name, before `Apply`. One tenant could have used up another's pace with
  forbidden ops, and read "tenant red is writing more than its share" in the 429. They now stop before admission.
- **A tenant's name can be used again.** Deleting a tenant revokes its tokens, and keys and history go by its id.
- **An admin's token may be named after a customer**, so tenants see `(admin)` as the author.

## Smaller choices

The client makes the secret. If the server did, a lost answer would leave a token that nobody has, and a repeat could give
the same answer only by storing the secret.

A foreign tenant gets 403, not a pretended 404. It is decided from the request alone, so not even its timing depends on what
exists, and it can say what is really wrong.

Seeding the first token and recovering from a lost one are one mechanism: a hash in the node directory that the cluster has never seen.

## Does the test find leaks?

Eight bugs were planted by hand, one at a time: keys not scoped; the list of tenants, the path and the stream not filtered; authors
not hidden; no check after the barrier; none in `Apply`; forbidden ops let into admission. `go test ./internal/control` failed for each.
On its first run the test also found three endpoints that nobody had thought of: the other forms of the OpenAPI document, which huma adds by itself.
