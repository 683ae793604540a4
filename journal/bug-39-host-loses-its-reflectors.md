# Bug 39: a host that lost only its reflectors got no packets

State: partly fixed. A VM that is placed there before that is known is not reached

## How it showed

A host that was cut from the reflectors, and from no other host, lost its VMs' traffic after 2.7 s.

## Cause

Only reflectors said who was alive.

## Fix

Other hosts ping it, and it [keeps its traffic](headless.md).

## Test

`TestAHeadlessHostKeepsItsTrafficAndHoldsUpNothing`.

## Cost

That of [the pings](headless.md#the-numbers).
