# Bug 1257: a lab with pods and real packets does not start

State: fixed

Found by a tester (operator-5).

## Cause

Edges had the third /24 of the lab's addresses, where the Linux data plane's router also has its own.

## Fix

They have the fourth. It costs nothing.

## Test

`TestAHeadlessHostFindsTheEdgesOfItsNewPod` starts such a lab, and so does `checks/documents/lab-with-real-packets-takes-pods`.
