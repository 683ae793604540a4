# Bug 2070: after a restore, the guide has a host that joined since lose its domains' VMs

State: fixed

Found by a tester, with a real libvirt.

## How it showed

A host had joined after the backup. Its node directory was emptied, as the guide said, and it joined afresh. Its running domain's VM stayed lost: "this host cannot tell which security groups it was in". 87a1b11d starts it.

## Cause

The service's records are in `libvirt/` of that directory, and nothing else has a lost VM's last groups. Those in the domain's metadata may be more open.

## Fix

The guides and the output of `perch restore` say to keep `libvirt/`. The service is unchanged: with no records it still refuses, and logs the command that starts the VM.

## Test

`libvirt/domain-on-a-rejoined-host-comes-back` follows the guide. With `ALL=1` it follows the old one, and fails.
