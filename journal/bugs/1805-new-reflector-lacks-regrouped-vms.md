# Bug 1805: a restore reopens a VM that was closed long before the reflectors were upgraded

State: fixed

Found by a tester, with stand-ins.

## How it showed

Under 87a1b11d a VM joined a closed group after a backup, and 135,000 changes followed. The cluster was upgraded, the servers were lost, and the reflectors restarted. The restore gave the VM no group.

## Cause

A reflector with no file learnt [which VMs had changed their groups](1225-restore-brings-back-old-rules.md) only from its first image's history.

## Fix

It also remembers each VM of a tenant with groups that has changed at all since its start. That is within bug 1225's limit of 32,768.

## What it cost

The file has those VMs, though most have only moved.

## Test

`TestAReflectorWithNoFileRemembersEachVMThatHasEverChanged` fails without the fix. The tester's script is `security/restore-after-an-upgrade-opens-nothing`.
