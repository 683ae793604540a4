# Bug 18: a server that was frozen for 11 minutes saves a waiting request again

State: partly fixed. Open for a machine whose clocks are paused with it

## How it showed

`checks/run --long documents/slow-thawed`: a move waited in the socket of a frozen server. Its client repeated it elsewhere, and moved the VM on.
When the server thawed, the key had been forgotten, and the VM went back.

## Cause

A request's 4 s count from when it is read. Nothing bounded how long it had waited before that.

## Fix

A server notices that it has not run for over a minute, by its monotonic clock or, as that stops in a suspended machine, by the date (`internal/control/uptime.go`).
It then answers 503 to writes on older connections, and closes them. A new connection needs a TLS handshake, so no request on it is older than the thaw.
Keys last 75 s beyond their 10 minutes, which covers a shorter freeze. A long freeze ages no key, in case all servers were frozen at once.

**What is left.** A hypervisor can pause a machine with both its clocks. The server then sees no gap. One way is left to try: a command could carry how far its server had seen keys age,
and be refused if the log has forgotten more since. That was not built. It cannot tell a paused server from one that is cut off or has a full disk, so it would refuse writes that those must forward,
and it misses a request that TCP delivers once the server has caught up.

## Test

`TestAThawedServerSavesNoWriteThatWaitedInIt`. With the fix taken out: `a write on a connection from before the freeze got <nil>`. `TestALongFreezeAgesNoKey` failed too. The check passed in its one run.
`TestAServerWhoseClocksStoodStillSavesNoWriteThatWaitedInIt` is expected to fail.

## Cost

After a freeze of over a minute, or a step of the date by that much, writes on each older connection get 503 until it has closed. The Go client sends them again.
That server also counts the ages of keys and markers afresh.
