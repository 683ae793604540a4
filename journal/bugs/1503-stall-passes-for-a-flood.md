# Bug 1503: writes below the assured rate get 429 after a stall

State: fixed

Found by the check from outside (U32), and by a tester (M1).

## How it showed

Valid writes got 429, "the log has too many writes waiting", after the machine had stood still for 150 to 170 ms. The rate was under 1,000 a second.

## Cause

Writes need seats only in a flood, which was told by a count that fades over a second. At 900 writes a second that count stands at 900, so the 100 writes of a short stall made a flood of it.

## Fix

A flood is writes that are a whole second ahead of the assured rate, as it already was for the window.

## Test

`TestAStallRefusesNoWriteBelowTheAssuredRate`. Without the fix it refused 179 writes after a stall of 400 ms, and none after one of 170 ms. So this is a cause of what was seen, and may not be the only one. Those runs were not repeated.
Three tests that make a flood by setting the count now also set the new one.

## Cost

A flood that is only a little over the assured rate meets the seats later.
