# Bug 1820: a gateway rejoins a prefix that was given to a plain standby alone

State: fixed

Found by a reader of the fix of bug 1664, and shown in a unit test.

## How it showed

A gateway left a second prefix. The operator then gave that prefix no member, and a plain VM as its standby. The gateway came back as its member.

## Cause

The same prefix results if the operator adds a standby, and the last gateway then leaves.

## Fix

The gateway keeps its place, and takes it only once the prefix has a gateway again. One that has itself left the standby behind knows that, and comes back first.

## What it cost

If the gateway that left last stays away, the others stay out too, and the standby gets the packets.

## Test

A case of `TestAGatewayGoesBackOnlyWhereAGatewayTookItOut` fails without the fix.
