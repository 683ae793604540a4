# Bug 42: a host that dies while no reflector runs keeps its routes beyond 10 s

State: partly fixed. They go 2.5 s after a reflector's return, or about 4 s with 4,000 hosts, and not before

## How it showed

A host died with every reflector. Others sent to it for as long as those were away, and for 4 s more. The brief's 10 s do not stop for the reflectors.

## Cause

Only a reflector says that a host is down, and one that had just started listened for 4 s first.

## Fix

A reflector that starts has other hosts [ping](headless.md) those that it does not hear, and does not wait out the 4 s for one that fails.

The rest was not attempted. Hosts could ping each other while they have no reflector, and withdraw one that is silent. But `static` promises that such a host forwards as it last did, however long that lasts,
so one of the two promises must go. We keep `static`: packets to a dead host are lost either way, and a wrong guess would drop those of a live one, with no reflector to put it right.

## Test

`TestAHostThatDiedWithTheReflectorsGoesSoonAfterTheyReturn`, without the pings' verdict, printed "host-2 still forwards address ... to host-1". The audit's `death-in-the-dark` was clean at `08ac22b`, in one run.
With 4,000 hosts [it was not](outside-checks.md#run-7-the-full-audit-at-78ca911): the routes lasted until 4.1 s after the reflectors' return.
`TestADeadHostGoesThoughNoReflectorRuns` is expected to fail.

## Cost

That of [the pings](headless.md#the-numbers).
