# Bug 1188: a host's token can draw any tenant's VM to its host

State: fixed

Found by a review of the documented limits (U26), in 87a1b11d.

## How it showed

The token could read any VM by its name, and move it to its host with its traffic.

## Cause

Any VM may migrate to any host, and nothing told the cluster which one had.

## Fix

From level 12 the token reaches only a VM that is on its host, was parked there, or whose ticket it shows. A ticket is an HMAC of the VM's name, port and address, under a key that comes from the CA's.
`perch libvirt xml` puts it in the domain's metadata, so it travels with the domain. The refusal is the same whether or not the VM exists.

## Test

`TestAHostsTokenReachesOnlyTheVMsThatAreMeantForItsHost` in `internal/control`, and `checks/libvirt/renewed-metadata-lets-a-domain-migrate`.
`checks/documents/prefixes-and-parking-follow-the-api` moved another host's VM with a host's token. It now requires a refusal, and then shows the ticket.

## Cost

The token has its old reach until `perch upgrade finish`, and to each older VM until [its domain has a ticket](1193-upgrade-cuts-a-domain-off.md). A host that once had a domain keeps its ticket. Each VM takes 8 more bytes of a control server's memory.

## Not chosen

To have the source host release a VM would leave parked VMs, and those of a dead host, to any token. The source's read-only socket does not name a migration's destination either.
