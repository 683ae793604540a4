# Bug 2073: a domain that migrates between the servers' loss and the restore does not get its lost VM back

State: open

Found by a tester, with a real libvirt.

## How it showed

The VM had started after the backup. The domain ran on its new host, whose service said that it "cannot tell which security groups it was in". 87a1b11d starts it.

## Cause

The new host never read the VM. The old one knows its groups, and has no domain.

## Fix

None was tried. To start it in its metadata's groups, as 87a1b11d does, can make it more open than it was. The servers refuse that only where the restore has learnt the VM's last rules, and a placement does not say whether it has.
The service logs the command with which an admin can start the VM.

## Test

`TestADomainThatMigratesBeforeARestoreGetsItsLostVMBack` is expected to fail, and so is `libvirt/domain-that-migrates-in-the-outage-comes-back`.
