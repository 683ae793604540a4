# Bug 339: a command under sudo locks others out of the client settings

State: fixed

## How it showed

Found by the tester of the clients and connectors. After a control server had joined, one command by root made the settings root's, with mode 0600. The user or group whose file it was then got "permission denied".
A symbolic link became a copy of the token, and a read-only file was replaced.

## Cause

A command saves a newer list of servers by renaming a new file over the old. The new file took nothing from the old one.

## Fix

It gets the old one's owner, group, mode and ACL, and replaces the target of a link. A read-only file stays as it is, and so does one whose owner or group the user cannot keep.
`perch init` and `perch restore` still write a file that only its owner can read, as it has a new admin's token.

## Test

`TestSettingsThatFollowTheServersKeepWhoMayUseThem` failed in all four cases without the fix.
The tester's `checks/api/settings-keep-their-owner-and-mode` passed, in one run. Nobody else has tried to break the fix yet.

## Cost

A shared file follows the servers only when its owner or root runs a command.
