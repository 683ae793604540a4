# Bug 1672: after all reflectors lose their disks, a host that starts lacks an absent agent's routes

State: fixed

Found by reading (U17).

## How it showed

While one host's agent was away, all reflectors restarted with empty disks. A host that then started did not reach a VM that had moved to the first.

## Cause

Only that agent could announce the route again. Its kernel's echo confirms nothing.

## Fix

From level 12, a helper that hears an echo says up to which seq its own table has that host's routes as confirmed. The reflector takes the lower of two helpers' words.

## Cost

A helper that has started since has nothing to vouch for, so a reflector that draws one learns only from its peers.

## Test

`TestAHostThatStartsAfterAllReflectorsHaveLostTheirDisksReachesAnAbsentAgentsVMs` with real packets, and `TestAHelperVouchesForNoRouteThatItHasAsPending`.
