# Bug 120: a headless host does not hear a VM that moved to a host which has come back

State: open. It is the price of bug 32's fix

## How it showed
In trying to break the fix of [bug 32](bug-32-stopped-vm.md). Host 2 is down, host 1 loses its reflectors, host 2 comes back, and a VM moves to it. Host 1 drops that VM's packets until it reaches a reflector.
The VMs that host 1 knows to be on host 2 are heard.

## Cause
Host 1 goes on taking from host 2 only the addresses that its table has there. It hears neither that host 2 is up, nor of the move.

## Fix
None. A host that gave up the check as it lost its reflectors would hear the stopped VMs of bug 32 again, and isolation comes first.
Another host's ping could tell it who is up again. That needs a change of the ping's format, and was not tried.

## Test
`TestAHeadlessHostHearsAVMThatMovedToAHostThatHasComeBack` is expected to fail: "a packet from a connected host was dropped by a headless one".

## Cost
None known.
