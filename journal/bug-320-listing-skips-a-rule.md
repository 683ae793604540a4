# Bug 320: a VM loses packets when another program deletes an ip rule just as the agent lists the rules

State: fixed

## How it showed

Found by the tester of the API and of Linux. On a host with 200 VMs, another program added or deleted a rule of its own every 2 ms. In two runs, 9 of 194,400 and 4 of 180,200 packets were lost, to one VM each. That broke D52.

## Cause

Linux resumes a long listing of rules by position, so a deletion between two parts hides one rule, with no sign of it. If that was a port's, the agent took the rest of its wiring for scraps, and shut the port.

## Fix

A reading lists the rules twice, and takes every rule of Perch's that either listing has. One that has truly gone in between is noticed as drift. The same rule would now have to be skipped twice running, which is far rarer but not impossible.

## Test

`TestARuleThatAListingSkipsIsStillRead`, on the real kernel ("999 of 1000 rules were read" without the fix), and `checks/run foreign-rules-disturb-no-vm`.

## Cost

One more listing of the rules for each reading of the kernel.
