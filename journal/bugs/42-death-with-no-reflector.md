# Bug 42: a host that dies while no reflector runs keeps its routes beyond 10 s

State: partly fixed. They go 2.5 s after a reflector's return, or about 4 s with 4,000 hosts, and not before

Found by the reviewer of the known faults, at `8e48481`.

## How it showed

A host died with every reflector. Others sent to it for as long as those were away, and for 4 s more. The brief's 10 s do not stop for the reflectors.

## Cause

Only a reflector says that a host is down, and one that had just started listened for 4 s first.

## Fix

A reflector that starts has other hosts [ping](../headless.md) those that it does not hear, and does not wait out the 4 s for one that fails.

**While no reflector runs, no design keeps both promises.** Let every reflector and host D die, and send a packet for a VM of D from host H, 10 s later. H forwarded such packets to D before.
`static` requires that it still does, and the brief's 10 s that it does not. What H has learnt meanwhile makes no difference, as both speak only of what it does.

Nor is it only `static` that would have to give way. Take a second run, in which D lives, and what it sends is lost on the way. H and every other host receive the same in both runs, so H drops D's routes in both.
In the second those routes work, and the brief has a host that is cut off keep forwarding on them. So we keep the routes: packets to a dead host are lost either way.

**Nor can the routes go at the moment of a reflector's return.** Let D be dead in one run, and in another live, with its dial and its pongs still on their way. The reflector and H have received the same in both.
In the second, `steady` has H keep D's routes. So some wait is needed, for as long as a live host may take to be heard. Hosts get 2.5 s of the 3 in which they must catch up. What 4,000 hosts take beyond that is [bug 55](55-a-whole-fleet-at-once.md).

**It was built all the same, and undone.** A host with no sound reflector pinged the next three by id, and five others as a sample, twice a second. After 3 s of silence from one of the three, while most of the sample
answered, it told every host. Each then pinged the suspect for 3 s itself, and dropped it on the same terms, until it answered.

- It met the 10 s: `TestADeadHostGoesThoughNoReflectorRuns` stopped failing.
- With 24 hosts, one of which died with the reflectors for 15 s, `perch check` counted 1,570 violations of `static`, and none of `steady`. Without it there were none.
- On the same trace the outside audit counted 194 violations of `static`, and 151 of the brief's own promise to a cut-off host. Without it the audit was clean.
- In the simulator it dropped a live host that was cut off, and one whose packets were lost only outwards.

## Test

`TestAHostThatDiedWithTheReflectorsGoesSoonAfterTheyReturn`, without the pings' verdict, printed "host-2 still forwards address ... to host-1". The audit's `death-in-the-dark` was clean at `08ac22b`, in one run.
With 4,000 hosts [it was not](../outside-checks.md#run-7-the-full-audit-at-78ca911): the routes lasted until 4.1 s after the reflectors' return.
`TestADeadHostGoesThoughNoReflectorRuns` is expected to fail.

## Cost

That of [the pings](../headless.md#the-numbers).

## Second reading

The first test fails with the pings' verdict taken out. The proof and the attempt above are the second reader's, and nobody else has checked them.

A later reader checked both proofs, by reading, and they hold. The second shows that some wait is needed after a reflector's return, and not that 2.5 s is the least.

## Later runs

`perch bench --hosts 4000 --duration 14s --experiment crash-unseen` withdrew the dead host 2.8 s after one reflector's return. With `--thin 3900 --aged` it took 2.3 s. These are single runs, on a shared machine.
They kill one host, where the audit kills a rack, so they do not rule out its 4.1 s.
