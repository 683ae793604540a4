# Bug 1109: a port that another program has unwired can stay so

State: fixed

Found by a developer, in one run of `TestDriftIsRepaired` on a crowded machine.

## How it showed

A port was taken out of the maps, and was still unwired a minute later. The agent logged no drift.

## Cause

This is by reading, and fits the log. Every five minutes the agent sets the kernel up again, and takes its list of wired ports from the map as it does so.
If that came before the next poll, the list agreed with the damage, and nothing had the table compared again.

## Fix

A port that differs from the agent's list then counts as a change, so the kernel is read again. It cost nothing.

## Test

`TestSetupReportsAPortThatAnotherProgramHasUnwired` fails without the fix.
