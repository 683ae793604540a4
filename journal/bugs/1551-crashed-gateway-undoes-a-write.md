# Bug 1551: a gateway that boots after a crash goes back into a prefix that the operator took it out of

State: fixed

Found by a tester (conn-5).

## How it showed

A gateway crashed, and the operator gave its second prefix to another VM. After the boot the prefix was via both, and 18 of 40 flows reached that VM.

## Cause

One flag said that the gateway was away, and was set whenever it had no router, as at each boot. It then took every absence from a prefix for its own doing.

## Fix

A gateway goes back only where a gateway's write is known to have taken it out. The writer notes each such write on its disk first, with the prefix's version, and takes the note back if the prefix had changed.
One that takes another out tells it so, in answer to each of its messages, until it is back. The receiver ignores a removal from before it was last in the prefix.

## Cost

One write to the disk for each such change. A gateway that was taken out while it was off joins that prefix again only once it hears the gateway that did it.

## Test

`TestAGatewayGoesBackOnlyWhereAGatewayTookItOut` in `internal/gateway`, `TestAGatewayThatBootsAfterACrashUndoesNoWrite` in `harness/traffic`, and `gateway/crashed-gateway-undoes-no-prefix-write`.
