# Bug 343: a stop ignores an `if_match` in its body

State: fixed

## How it showed

Found by the tester of the clients and connectors, as a lead with no script. A `DELETE` of a VM with `if_match` in its body, as a batch's op has it, stopped the VM whatever its seq.

## Cause

No `DELETE` read its body.

## Fix

One with anything in its body but `{}` or `null` gets 422, and is told of the headers.

## Test

`TestADeleteWithABodyIsRefused` got 200 without the fix. Nobody else has tried to break the fix yet.

## Cost

A client that sends a body with a `DELETE` must leave it out.
