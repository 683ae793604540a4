# Packages, and the units under a real systemd

Perch was installed by copying files, and no test ran its units. `make release` now builds one Debian package that never starts or stops a node, and `make systemd-check` follows the guides on containers with systemd.
Its first run showed that the host's unit could not start the eBPF plane at all; once that was mended, an upgrade from 9c4be32, back, and up again lost none of 45,194 pings.

## What the package does by itself

| Event | Debian's habit | Perch | Why |
|---|---|---|---|
| Install | Enable and start | Nothing | A machine has no role until it joins |
| Upgrade | Restart | Nothing | Unattended upgrades would restart a majority at once. Restarting `perch-filter` also restarts libvirt |
| Remove | Stop | Refuse while a unit is in use | To stop may cost the majority. To leave it running hides the loss until the next restart |
| Purge | Delete the data | Keep it | It may be the only copy of the CA's key |

One package serves all roles, as a host needs `perch` to join anyway. It has 10.7 MB for amd64. nfpm has a module of its own, so that its dependencies stay out of the product's.

## Beside an installation by hand

9c4be32's files in `/usr/local/bin` and `/etc/systemd/system` hide the package's. A package must not touch those places, and the units may have been edited, so it names the files, and the guide puts them into an archive.
Unpacking that is the way back. The units name their programs without a directory, so the same files serve the package, the tarball and the old instructions.

## What only a real systemd showed

`systemd-analyze verify` had accepted every one of these.

| Fault | Cure |
|---|---|
| An `ExecStartPre=+` command is root, but still sees the unit's `TemporaryFileSystem`. It could not make `/sys/fs/bpf/perch` | Make it through `/proc/1/root` |
| `ProtectKernelTunables` silently overrides a `TemporaryFileSystem` at `/sys/fs/bpf`, so the agent could not enter that directory | `ReadOnlyPaths=/proc/sys /sys`. With the temporary file system at `/sys/fs`, the command printed nothing, and that was not pursued |
| Going back without `perch-host --detach` left a host forwarding by stale routes. A new VM got no answer from it, while 9c4be32's status said HEALTHY | The package's `perch-detach.service` runs it whenever the old agent starts beside the new one's program |

## What the check does not show

The containers share one kernel, and their `/sys` is made by systemd-nspawn. Only Debian 12's systemd 252 was tried. The arm64 files are built and inspected, but never run.
