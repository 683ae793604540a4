# Bug 1571: a restore cuts off every VM of an old host that missed the end of an upgrade

State: fixed

Found by a tester (ops-1).

## How it showed

A host of 87a1b11d was headless at `upgrade finish`, and had one VM in a group. 25 s after a restore it was `down`, and no packet reached any of its VMs.

## Cause

Its census leaves groups out, so it never matched. The list that it was then brought had a field of level 12, which it cannot read.

## Fix

A part of the list that has this field is followed by the same part without it. That is done at once if the host has all the rules that the field names, and otherwise once the part has gone three times in vain.

## Cost

Twice the signatures and datagrams for such parts. A host of this release that lacks some rules, and loses only the first form four times running, enforces the rules that it last had, as at level 11.

## Test

`TestAHostOfTheLastReleaseIsBroughtItsGroupedVMsInANewEpoch`, and `security/restore-keeps-an-old-headless-host-reachable`.
