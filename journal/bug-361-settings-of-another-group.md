# Bug 361: client settings that root has handed over never follow the control servers

State: partly fixed. Not if the group has rights of its own

Found by the tester of bug 339's fix, which caused it.

## How it showed

After `chown alice client.json`, her commands never saved a newer list of servers. Once the old ones were gone, every command failed. That breaks D44.

## Cause

The new file was to keep the old one's group, which was root's. She cannot give a file to that group, so the old file stayed.

## Fix

If the group has the same rights as everybody else, and there is no ACL, it is not kept. Otherwise the file still stays as it is, for others would lose the use of it.
Writing into the old file would keep its rights. That was not tried, as a crash in the middle could spoil the only copy of a token.

## Test

`TestSettingsFollowTheServersThoughTheirGroupCannotBeKept` fails without the fix. `TestSettingsThatAGroupSharesFollowTheServersForTheirOwner` shows what is left, and is expected to fail.
The tester's script is `checks/run settings-of-another-group`.

## Cost

None beyond [bug 339's](bug-339-settings-lose-their-owner.md#cost): a file whose group has rights of its own still does not follow the servers, if the command's user cannot keep that group.

## Second reading

The fix held. The script passed, and a real user ran a command on seven files, once each.

- Her own files of root's group followed the servers with the modes 600 and 644. They kept their modes, and took her group.
- With 640 and 604 they stayed as they were, as the cost above says. So did a read-only file, and one that root owns.
- A file of a second group of hers followed, and kept that group.

No temporary file was left. ACLs were not tried.
