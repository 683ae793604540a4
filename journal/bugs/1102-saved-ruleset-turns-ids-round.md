# Bug 1102: loading a saved ruleset lets a stopped VM be heard again

State: fixed

Found by a tester, with real packets (client-1).

## How it showed

A headless host's VM was stopped, and another host dropped its packets. That host then loaded its own saved `nft list ruleset`. With its agent away it delivered 20 of 20 of the VM's packets, and with its agent running some hundreds in ten loads.
The test for this also showed that such a host lost every packet that it relayed.

## Cause

The map `peers` and the set `quotable` hold numbers in the machine's byte order, and did not say so. So nft listed host 2 as `0x02000000`, and loaded it as that. The program knew no such host to be cut off.

And when nft loads a rule that sets a UDP port, it has that mend the checksum. So a relayed packet got one, for which the next host dropped it.

## Fix

Both sets state their byte order, which took version 0.4.0 of the nftables library. The agent sweeps `quotable`. The rules clear the checksum after they set the port.

Linux cannot change that statement for a set that exists, and to replace the map could lose a packet. So a map that 87a1b11d made stays until the host boots, and the program turns a mark back that is no host's id.
Turned round, the ids 112, 128, 256, 512 and 768, and a few above 65,535, are valid marks. For those hosts the program has the id by the sender's address, in a map that no ruleset touches.
The mark of a relayed packet is now `0x80000080`, which is no turned id. While a filter of 87a1b11d is in place, what host 128 relays counts as its own, and so is dropped if that host is cut off.

## What it cost

One comparison for each packet from the tunnel, and one lookup for those of the five hosts.

## Test

`TestAHostThatIsCutOffSendsOnlyForItsOwnVMs` now loads the ruleset in place, as text and as JSON, and with a turned id. It fails without the fix.
`TestASavedRulesetOfThePreviousReleaseTakesNoHostForAnother` has the five ids.
