# Bug 970: an older kernel refuses the program of an agent that has only its unit's capabilities

State: fixed

Found by a developer, and shown again on the oldest kernel from 6.6 on that Debian 12 serves.

## How it showed

On Debian's Linux 6.12.95, with mitigations on, the agent could not load its program: `R1 min value is negative`. Linux 6.12.124 and 7.3 take the same program.
CI booted only the latter two, and 6.12 with `mitigations=off`, which skips the verifier's checks of speculation.

## Cause

To choose a prefix's member, the program adds a slot's offset to a pointer, and it kept the sum on the stack. Without `CAP_PERFMON` the verifier also follows a speculative path from such a sum.
On that path 6.12.95 leaves the pointer's bounds inconsistent. It notices when the pointer is loaded again, forgets the bounds, and refuses the next read.

## Fix

The slot is copied through the register in which its address was computed, so that address is never stored. It cost nothing.

No kernel from 6.6 to 6.11 could be tried, as Debian serves none. Early ones round each function's stack up further, so `bpfgen` now refuses to build a program that would not fit by their count.

## Test

`TestOnAnOlderStockKernel` now boots with mitigations on. It runs agents with a group, IPv6 and a prefix on the oldest kernel that Debian serves, which is 6.12.95 at present. Without the fix the program does not load there.
