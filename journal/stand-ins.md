# Hosts that forward only probes

The operator's guide built a cluster of stand-ins, on which no VM could talk, and `perch status` called it healthy.
`perch-host` now forwards in the kernel unless it is told otherwise, labs ask for stand-ins by name, and status and trace say which hosts are stand-ins.
On the cluster that the guide built, 0 of 3 pings between two VMs were answered; now they are (`go test ./deploy -run CanTalk`).

The guide's test had passed because it sent only probes, between loopback addresses. The new one gives each machine a network namespace, and sets nothing that the guide and the units do not.

No host sends anything new. One whose VMs need ports already lists them when a session opens, so a reflector knows that the others are stand-ins.

## Note or problem

| | |
|---|---|
| Always a problem | Every lab would be DEGRADED, and `perch status --wait` useless there |
| A problem if only some hosts are stand-ins | Tried first. `TestLinuxLabs` failed: it rightly expects a lab with `--linux-hosts 2` and an idle stand-in to be healthy |
| **A problem if a stand-in has VMs while other hosts forward in the kernel** | Chosen: that is when somebody's packets are lost. Otherwise it is a note, and is in the first line of status |

## A wait that blamed the wrong party

When `--wait` ran out, it always pointed to hosts that lag. The server knows when it is the VM's port that is missing, and now says so in the 202 answer, as
`port_missing`. The command could have asked for a trace instead, but an orchestrator that uses the API needs the same answer.
