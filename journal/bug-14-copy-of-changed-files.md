# Bug 14: a copy of only the files that differ goes unnoticed

State: partly fixed. A copy that is put back within 100 ms of its write goes unnoticed

Found by the reviewer of the store, at `8e48481`.

## How it showed

`checks/run store/copy-of-changed` puts a server and the reflectors back as `rsync -rc` would. Hundreds of answers then came from the older history.

## Cause

A copy was known by the time of change of `stamp`, which is empty and so never differs, or by a log whose old times had been kept.

## Fix

`committed` and `witness` change with every write that is confirmed or noted, so any older copy of them differs. Each now holds the time that the file system gave to its write.
If the file was changed over 100 ms later than it says, it was put back. And a server whose log ends before the entry in `committed` doubts its disk, which covers a copy of the log alone.

To change stamps each second was the other way. It misses what was confirmed in the last second, and takes three more syncs each time.

## Test

`TestACopyOfOnlyTheFilesThatDifferIsNoticed` printed "the server's copy went unnoticed" in both cases, and `TestACellThatIsPutBackAloneIsNoticed` "the copy went unnoticed".

The rollback tests of `internal/enrol` used this very hole to stand in for a snapshot of the file system. They now write those two files afresh as well.
The check passes now.

## Cost

Data format 5, and two `fstat` calls for each write of these files.
A copy that is put back within 100 ms of the write that it holds is not noticed (`TestACellThatIsPutBackAtOnceIsNoticed`, expected to fail).

## Second reading

Without the time inside the cell, `TestACellThatIsPutBackAloneIsNoticed` failed. Kills aimed at a write broke the fix: see [bug 125](bug-125-death-in-mid-write-passes-for-a-copy.md).
The first 100 ms had no test, and now have an expected failure.
`snapshotWitness`, the two tests in `committed_test.go` and `snapshotOf` put back the same values as before, and assert the same. They are as strict.
