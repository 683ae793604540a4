# A review of the Linux data plane

Someone who had written none of it followed [lab.md](../docs/lab.md#real-packets) and [linux.md](../docs/linux.md), read the code, and tried to break it.
Each finding has a test that failed before its fix. They run with `go test ./internal/{kernel,mirror,dataplane,traffic}`, as root.

## Found

| What went wrong | The fix | Test |
|---|---|---|
| **One host registered with an IPv6 address took every host down.** The API allows it. Each agent put 16 bytes into a set of IPv4 addresses, was refused, and tried again for ever: "changes do not reach most hosts: 4 of 4" | To a kernel, such a host has no address | `TestAHostWithAnIPv6AddressHarmsNoOther` |
| **A VM's second interface led into every tenant.** The guide advises one. Masqueraded, its packets to another host's port 4790 bear its host's address, and are believed | A host forwards nothing to another's tunnel | `TestWhatAHostMasqueradesCannotEnterTheTunnel` |
| **Without the filter, a VM reaches every tenant**, by a tunnelled packet to its gateway. The guide said that it could not. And an agent that had not caught up left it so, for as long as that took | The filter is put back at once, though the VMs then reach nothing until the table comes. The guide is corrected | `TestAnAgentThatCannotCatchUpStillPutsTheFilterBack` |
| **A port that was renamed for another VM got its old tenant's packets.** Since 6.2 Linux renames a device that is up, and keeps its routes | A port gets only its wired address, and a new name counts as drift | `TestARenamedPortGetsNoneOfItsOldTenantsPackets` |
| While the kernel refused some route, a stopped VM stayed wired, as unwiring comes later in a plan | It is done whatever failed before | `TestAVMIsUnwiredThoughTheKernelRefusesAllElse` |
| Every five minutes a host read all its routes, and changes waited. By arithmetic, not measured: at about 0.4 s a read, five of 4,000 hosts are always reading, and `wait=converged` waits for the slowest | The kernel tells of every route anyway. Settings are looked at every five minutes, and everything once a day | `TestAKernelThatNobodyTouchesIsSeldomRead`, `TestSetupNoticesASettingThatLinuxSaysNothingOf` |
| A probe was "delivered" to a VM with no port | It is "no such VM here" | `TestAProbeIsNotDeliveredToAVMWithNoPort` |
| An agent started without `--dataplane linux`, after one with it, blamed a process that does not exist | It names the flag, and `--remove` | `TestAnAgentWithTheOtherDataPlaneSaysWhatHoldsItsPort` |
| A tenant whose closing failed lingered 30 s more. Harmless, but `TestEveryStepIsSafe` met it (`-rapid.seed=15270710839984409132`) | Only a restart grants that time | `TestATenantThatCouldNotBeClosedDoesNotLingerAgain` |

## Not fixed

These are under [the limits](../docs/linux.md#limits).

- **No filter and no agent.** Rules cannot be the second defence here: the `local` rule comes before any of ours, and the tunnel listens on every address.
  Strict `rp_filter` on ports would also drop honest packets. A table that only its owner may flush would help only while the agent runs.
  Later, [a rule did close the tunnel](fence.md), though not the host.
- **A program on a host** can send into any tenant, and QEMU's user networking is such a program.
- **A host with no agent** sends for a VM that was stopped, while its port is there. If others refused packets from hosts that are down, a mistaken verdict would cut both ways.
- **A foreign route in a tenant's table** wins, is logged, and does not hold up a wait. To count it as a refusal would take the whole host down for one route.

## Tried, and held

The session in lab.md, word for word. By hand: frames on a real tap with VLAN 0, VLAN 5 and two tags, and from 0.0.0.0; tenants at 0/8, 255/8 and
over the underlay, and at 127/8, 224/8 and 169.254/16, which do not work but harm nobody; one address started and stopped 20 times on one host; a port set down and up 100 times;
a host removed and its block given to another; a restore while one agent was dead, with a tenant that the backup lacks.
`TestAnAgentThatIsKilledAtWorkFinishesIt` kills an agent 0 to 7 ms after a change, and moves and stops its VMs meanwhile; it cannot choose the step at which it dies.

Keepalives wait only while a plan is made. The longest, a first load of 132,000 steps, took 140 ms (`go test ./internal/mirror -run - -bench Plan -benchtime 5x`, on four busy cores).
An agent restarted at another address was only read about, not run.

**A wrong guess.** After 1,000 flaps a port stayed dead, which looked like a lost event. The script's own time limit had ended `ip` with the port down.
