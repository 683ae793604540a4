# Bug 2023: a filter in a port's shared tc block was skipped

State: fixed

Found by a tester, with real packets, from a lead. 87a1b11d has it too.

## How it showed

10 s after `tc filter add block 5`, 10 of 10 packets went past the filter. A restart of the agent mended that.

## Cause

Linux's notice of such a filter names the block and no device, so the agent made no detour. A port that joins a block which has filters draws only a notice of its qdisc.

## Fix

The agent keeps track of each device's ingress block. It looks at a port's filters when the port joins a block, and when that block gains a filter.
News of filters no longer has a port wired again, as one block can have hundreds of ports.

## Test

`TestAPortsSharedBlockSeesWhatItSends` fails without the fix, in each of its three orders. `routing/shared-block-filters-a-port` passes.

## Cost

The agent lists the qdiscs as it starts, and when it has lost notices.
