# Bug 78: a fleet that takes half a second to confirm is given fewer writes than it could take

State: open

## How it showed

When `TestAdmission` got [its old limits back](bug-73-the-checker-excused-too-much.md). In its model, with confirmations that take 500 ms however they are hurried, a tenant alone got 5,561 writes a second of the 9,500 that are wanted.
The largest of a crowd got 1,550 of 4,900. The rest get 429.

## Cause

The window grows only while changes take less than half of its horizon. That was cut from 1.5 s to 850 ms, to keep changes within 3 s when a flooded fleet slows down.

## Fix

None was tried. The 3 s are promised, and no rate above 1,000 writes a second is.

## Test

Two cases of `TestAdmission` are expected to fail. They must still get their shares of the assured rate.

## Cost

None.
