# Bug 1251: a list with an item on each line keeps only the first

State: fixed

Found by a tester (connectors-3).

## How it showed

`perch prefix set ... --via "$(jq -r ...)"` with three names saved one, and exited with 0. So did `--standby`, `--groups` and `--dns`.

## Cause

pflag reads a list as one record of CSV, and drops the lines after it.

## Fix

Every list flag of every command is wrapped, so that a line ending counts as a comma. It costs nothing.

## Test

`internal/cli/testdata/whole.txtar`, and `checks/api/list-of-several-lines-loses-no-item`.
