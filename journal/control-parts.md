# The control server's parts

`control.server` had 107 methods in a package of 6,722 lines, so any HTTP handler could reach any of the server's state.
It is now a package for the API and nine parts below it, each with its own state, and `server` only builds and runs them.
The deciding number was the places that a new resource had to touch besides its own file and the tests: three before, and one now.

## The problem

An endpoint was declared in its file, listed in `http.go`, given its audience in `access.go`, and given its memory in a `switch` in `budget.go`.
A path that was misspelt in that `switch` silently got the default. Four helper types embedded the whole server, and three more pointed to it.
Prefixes, parked VMs and atomic batches were about to add more.

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| A type for each resource that points to the server | Limits and upgrades had that form. It moves methods, and hides nothing |
| An API package that calls `control` through interfaces | Each interface would have one implementation, and the compiler would not keep the parts apart from each other |
| A package for each part, with concrete types | Chosen. `cmd/perch/layering_test.go` holds their order |

One table of audiences was easy to review, and that is worth keeping. It moved into `isolation_test.go`, which now also fails if a declaration differs from it.

## How behaviour was compared

A test that is not kept wrote these from the old code and the new, and `diff -r` compared them:

| | Result |
|---|---|
| The OpenAPI document, in its four forms | The same bytes |
| Audience and memory estimate of all 55 routes | The same |
| `/metrics`, without its values | The same lines, in the same order |
| Status, headers and body of the requests in `isolation_test.go`, as five kinds of caller and for three tenant names | The same once times and keys are masked. Backups differ, as they do between two runs of the old code |

## What it cost

- Most tests drive a whole server through HTTP, so they stay in `internal/control`. Some constants and steps are exported only for them,
  and two methods exist only for them: `Uptime.Backdate` and `Fleet.SilentHostsAwaited`.
- Huma names the document's schemas after Go types. `putTenant` and `httpError` therefore keep their names.
- `Fleet` and `Machine` still have dozens of methods each. Most only take a lock around one call.

## Second reading

The changed set-up of the tests of uptime, beats and readiness was read against the old. Each makes the same state through a method, where it had set a field.
The tests' hosts had addresses in 192.0.2.0/24, to which traces sent real datagrams. They are now on loopback.
