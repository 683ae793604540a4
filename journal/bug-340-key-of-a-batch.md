# Bug 340: a batch's key is taken for another write

State: partly fixed

## How it showed

Found by the tester of the clients and connectors. A key that had saved a single write also saved a batch, and the reverse, with 200 and not 422. Another, longer batch with a used key was half done.
And a write with the new key `job#1` got 422 after a batch with the key `job`.

## Cause

The ops of a batch with the key `job` got the keys `job#0`, `job#1` and so on, which callers can use too. `job` itself was never recorded.

## Fix

The first op with no key of its own takes the batch's key. The others' keys have a line break in place of `#`, which no header can hold.
A server that knows the key to have saved another write refuses the whole batch with 422, before the log. It does not refuse a repeat.

### What is left

The log knows each op by itself. So the further ops of a longer batch that begins with the same op are saved. So are those of any other batch, on a server that has not yet heard of the key's first use. And the key stays free if the first op was refused.

To mend those, the log must record which batch a key stands for. That changes what a command does.
It has not been tried, as no write is lost or done twice, and it takes a caller who uses one key for two requests.

## Test

`TestABatchsKeyIsForNoOtherWrite` failed in five of its six cases without the fix. `TestABatchsKeyIsForNoLongerBatchThatBeginsAlike` is expected to fail.
`TestARepeatedBatchGetsItsFirstAnswer` sends a refused op alone under the key that it had in its batch, which is now `k` and not `k#0`.
The tester's `checks/api/key-of-a-batch-is-for-no-other-write` passed, in one run.

## Cost

The ops' keys have changed, and with them the formats: see [bug 360](bug-360-batch-is-done-again-after-an-upgrade.md).

## Second reading

By a tester who did not write the fix, on real processes at `3523894`.

**The fix can have a write done twice, across the upgrade.** `718900a` saved a batch that stops `web` and starts `db`. Then `web` was started again, and every node was restarted with the new programs.
The batch's repeat, with its key, stopped the new `web`. That showed in 3 runs of 3, and not in one run with no change of programs. It is worse than the old bug, which lost nothing. That is bug 360, and is fixed.

Within one version it held. Six clients sent 8,418 batches with 242,042 ops, some malformed or with keys of their own, under keys of 16 to 254 bytes, while servers were killed or frozen 19 times.
All 8,418 repeats got their first answers, and the VMs were at last as the answers said.

One more case is left. If a batch's first op is malformed, and its key then saves another write, the batch's repeat gets 422 as a whole, although its other ops were saved.
[The changed test](checker-corrections.md#the-key-of-a-refused-op) is as strict as before.
