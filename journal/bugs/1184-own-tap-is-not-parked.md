# Bug 1184: a destroyed domain whose tap was made beforehand is often not parked

State: fixed

Found by two testers (connectors-12, FIELD-6), in 87a1b11d.

## How it showed

With `managed='no'`, the VM stayed on its host after 7 of 10 destroys.

## Cause

The service read `IFF_RUNNING`, which Linux clears up to a second after the carrier. It took the port to be in use, and never looked again.

## Fix

It reads `IFLA_CARRIER`. While a park is put off, it looks at the device each second, with no call of the API.

## Test

`TestAParkThatIsPutOffIsMadeLater` in `internal/libvirt`, `TestOnlyADomainsArrivalTakesItsVMs` in `harness/traffic`, and `checks/libvirt/domain-with-its-own-tap-is-parked`.
