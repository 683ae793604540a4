# Whole runs of CI

Each is all of `.ci/run` in a fresh clone, on 32 cores with Linux 7.3. A commit cannot hold the result of its own run, so the newest is missing here.

| Commit | Result | Cause |
|---|---|---|
| The work that became `08ac22b`, twice | Failed in `make race` | The second time it was [bug 90](bug-90-write-waits-for-a-removed-server.md). For the first, see bugs [48](bug-48-slow-disks-elect-nobody.md) and [71](bug-71-tests-that-depend-on-speed.md); that is not proved |
| `b41224f` | Failed after 1,475 s, in 1 scenario of 79 | `two-restart-with-no-reflector` had to see writes taken with no reflector, which [are now refused](bug-P1-one-reflector-is-enough.md). The two checks at 4,000 hosts were then run by hand, and passed |
| `013a742`, twice | Passed, in 1,663 s and 1,673 s | |

## What could still fail a run

- A control server that is not run for 200 ms loses its lead. On cores that are crowded several times over, tests of the store and scenarios then miss `available`.
  `TestChangesThatWouldDoHarmAreRefused` failed 6 runs of 20 that way, with 24 tests at once on 4 cores, and none of 216 later runs. See [bug 54](bug-54-floods.md).
- One run of `two-of-five` on such cores had 504s from one server, and its cause was not found.
