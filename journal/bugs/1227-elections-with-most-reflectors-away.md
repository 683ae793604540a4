# Bug 1227: with most reflectors away, an election among all the servers can take 13 s

State: fixed

Found by the tester who kept a record of requests (record-4).

## How it showed

Two reflectors of three were down, and the leader froze for a moment. Writes were refused until up to 13.3 s after it ran again, in 4 tries of 10. That broke D3 and N25.

## Cause

With too few witnesses a candidate needs every vote, so only the longest log can win. But a majority of pre-votes let any server stand. Each such term restarted every timer, and made the rounds longer.

## Fix

While too few witnesses are in reach, a server stands only if all grant its pre-vote.

## Test

`TestNoServerBeginsATermThatItCannotWin`. `checks/run all-servers-elect` passed with the fix: none of its 30 tries took over 0.1 s (one run).

## Cost

When the witnesses return, an election begins with the next pre-vote, and is not already under way.
