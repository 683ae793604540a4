# Bug 1250: a value that is missing, null or repeated empties a list or widens a rule

State: fixed

Found by testers (connectors-13, api-6, ops-1, and the leads of their reports).

## How it showed

Each of these got 200, or exit status 0:

- A rules file that holds `null` emptied a group. `"ports": null`, `"cidr": null`, `in tcp -1` and `from group blue/` made a rule for every port or sender.
- In a batch, a `put_prefix` with no `via` emptied the prefix, a `put_dhcp` with no `dns` cleared the servers, and `"pod": ""` took a host out of its pod.
- `"groups": null` started an open VM, and `"cidr6": ""` made a tenant with no IPv6.
- Of two fields with one name, the last counted.
- `perch vm groups` made an untracked VM tracked.

## Cause

Go's zero value stood for "left out", "null" and "empty" alike. A request alone relied on its schema to tell them apart, and a batch on a second list of cases, which lacked the newer fields.

## Fix

Both forms fill one type, `httpapi.Op`, whose fields remember how they were given, and `Op.read` refuses. Rules are refused as they are decoded, and not in `ruletext`, which replays level 11's log and so must go on taking `-1`.
`perch vm groups` reads the VM first, unless `--untracked` is given.

These nulls stay: `standby`, `if_match`, `key`, and a rule's `cidr` or `group` beside the other. The protocol `-1` still means any.

## Test

`TestAValueThatIsMissingNullOrEmptyIsRefusedAloneAndInABatch`, `TestAFieldThatIsGivenTwiceIsRefused`, `TestRulesAsPeopleWriteThem` and `internal/cli/testdata/whole.txtar`.
Two cases of `TestRulesAsPeopleWriteThem` had required that a null match all, and now require the refusal.

## Cost

The server passes over each body once more, which was not timed. A program that sends these nulls must leave the fields out. One built with the Go client of 87a1b11d cannot empty a prefix or the DNS servers in a batch.

## Second reading

A tester found that `"atomic": null` saved half a batch, and `"ttl_seconds": null` made a token that never expires. Now no field of a body itself may be null, but `standby`.
An op's `"if_match": null` still drops the condition, as 87a1b11d's api.md promises that.

The same tester found that the read in `perch vm groups` broke a repeat with `--key`, once the VM had stopped or its tracking had changed. The command now goes on if the VM is gone,
and on `key_reused` tries the other value, which can only be a repeat. It sends no `If-Match`, so a change of `untracked` between its read and its write is undone.
