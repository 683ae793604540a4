# Bug 144: a stolen host that is alone at a reflector has others send to dead hosts for a few seconds

State: open

## How it showed

By reading the threat model against the code. It said that such a host misleads only the control servers.

## Cause

A reflector that hears one host takes that host's word on pings. The word holds for 3 s, also for hosts that connect meanwhile.
A thief cannot bring that about at will: it takes a restart of the reflector, or a cut, after which the stolen host is first by half a second.

## Fix

None. To drop the lone word when a second host comes would save a second or two, since that host has been told by then.
Never to take it would cost a headless host its traffic from the last connected one.

## Test

`TestALiarThatWasAloneKeepsNoDeadHostUpOnceOthersCome` is expected to fail: `4 honest hosts are told that the dead host is headless`. It also shows that the lie is over after 3 s.

## Cost

None known.
