# Bug 460: the lead is handed to and fro without end

State: fixed

## How it showed

Found by a second reader of bug 412's fix, which caused it. With a firewall on one control server and a slow disk on another, the lead was handed over every 3 to 5 s. More reads failed than before that fix.

## Cause

The slow server gave way for its disk. It still had its old connections, so the next leader found it better placed, and gave the lead back.

## Fix

A server with a slow disk is given the lead for its connections only by a leader that is slow too, cannot confirm writes, or cannot be reached by a majority.

## Test

The first new case of `TestOnlyABetterPlacedServerIsGivenTheLead`, and `checks/run lead-is-not-handed-to-and-fro`. Both failed without the fix.

## Cost

With both faults, a server that cannot dial the leader may go on refusing writes, where the slow one would have taken them slowly.
