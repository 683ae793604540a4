# Bug 446: a join overwrites the CA's key of another cluster

State: fixed

## How it showed

Found by the tester of the operator's tools. A cluster's only control server had lost `cert.pem`. A `perch join` in its directory, with another cluster's invitation, exited with 0 and overwrote `ca-key.pem`. That breaks D40 and D41.

## Cause

A node that has lost only its certificate may join again, so `perch join` took any directory without one for free. Bugs 254 and 285 had mended `init` and `restore` alone.

## Fix

It refuses such a directory if its `ca.pem` is not the one that the invitation pins, or if it is a control server's and the invitation is for another role.

## Test

`TestAJoinOverwritesNoOtherNodeThatHasLostItsCertificate`, and `checks/run join-overwrites-no-other-clusters-key`. Both failed without the fix.

## Cost

To move a machine to another cluster, deleting `cert.pem` is no longer enough: delete its node directory.
