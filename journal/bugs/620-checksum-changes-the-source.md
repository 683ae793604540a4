# Bug 620: a guest sends from another's address, by a checksum that it leaves to its host

State: fixed

Found by the second reader of the [eBPF data plane](../ebpf-plane.md#second-reading).

## How it showed

On Linux 6.12, a guest at 10.0.0.5 wrote a frame to its tap, and a VM on another host got a valid packet from 10.0.0.77. That broke D54.

## Cause

A virtio guest says where a checksum is to be written, and that kernel lets it name the source address. It is written as the packet leaves the host, after the program's check.
The program did not verify the IP header's checksum, as routing had. So the guest could give one that became right only afterwards.

## Fix

The program drops an invalid header, from a port and from the tunnel. One that is valid at the port is then spoilt by any such change, but for 0x0000 and 0xffff, which sum alike.
That left 10.0.0.9 able to pass for 10.255.255.9. And a kernel that let the checksum fall ahead of the IP header would have let it fall on the tenant's id (U22).

So the program now also drops an IPv4 frame whose checksum would land ahead of the transport's header, as it did for IPv6. Kernels before 6.12 were not tried.
Neither check's cost for a packet was measured. By reading, a guest on a veth loses a packet that it bridges out of a tunnel of its own with the checksum unwritten.

## Test

`TestAChecksumThatIsLeftToTheHostCannotChangeTheSource` failed before on 6.12 in QEMU, and passes there now. Linux 7.3 refuses the frame itself, so there the test rests on a plain invalid header.
`TestAChecksumThatIsLeftToTheHostChangesNothingThatWasChecked` tries every place ahead of the transport's header.
A veth passes a packet on with its checksum unwritten, which hid this from every other test.
