# Bugs

Every known bug has a file here: who found it, how it showed, its cause, the fix, the test, and what the fix cost.
Bugs 1 to 74 were known at `8e48481`, and are numbered worst first. Higher numbers were found while those were mended, and are in no order; some numbers are unused.
A number with P is a limit that no design avoids, and its file has the argument.

What is not wholly fixed is among [the known faults](../../docs/promises.md#known-faults), with a test that is expected to fail.
[outside-checks.md](../outside-checks.md) records the runs of the outside checks, and [whole-runs.md](../whole-runs.md) those of CI.
`go test ./docs -update` writes this table from the files.

| Bug | What happened | State |
|--:|---|---|
| [01](01-one-server-and-one-reflector-go-back.md) | one control server and one reflector go back to snapshots, and a confirmed write is lost | partly fixed |
| [02](02-resumed-machine.md) | one server of three is resumed from a snapshot of its running machine, and a confirmed write is lost | fixed |
| [03](03-repeated-batch.md) | a batch that is sent again undoes what it saved | fixed |
| [04](04-fast-clock.md) | one server's wrong clock ends idempotency keys and markers early | fixed |
| [05](05-survivor-joins-older-history.md) | two servers and all reflectors go back, and the third passes on their answers | fixed |
| [06](06-only-hosts-know.md) | every server goes back, only the hosts know, and they cannot show a lost change of tokens or members | fixed |
| [07](07-single-server-forgets.md) | a single control server confirms a write that only its disk has, and returns with a copy of that disk | fixed |
| [08](08-unnoted-write.md) | no reflector has noted a write, two control servers go back, and the write is lost | fixed |
| [09](09-founder-goes-back.md) | the founder returns with its first disk, and confirms a revocation that is then lost | partly fixed |
| [10](10-older-command-skipped.md) | a committed command of an older version is skipped | fixed |
| [11](11-restore.md) | after a restore old servers confirm writes, revoked tokens work, host ids repeat, and two restores both pass | fixed |
| [12](12-failed-sync-is-trusted.md) | a sync that failed is later trusted | fixed |
| [13](13-read-error-sets-the-log-aside.md) | one failed read sets the whole log aside, and the next such move deletes it | fixed |
| [14](14-copy-of-changed-files.md) | a copy of only the files that differ goes unnoticed | fixed |
| [15](15-wiped-log-file.md) | a log file of zeros makes the server delete the files behind it | fixed |
| [16](16-wrong-bit-in-the-last-write.md) | one wrong bit in the last write erases it | fixed |
| [17](17-override-on-a-swapped-disk.md) | after an override on a disk that was swapped under a running server, a restart changes what was confirmed | fixed |
| [18](18-thawed-server.md) | a server that was frozen for 11 minutes saves a waiting request again | fixed |
| [19](19-flood-ends-keys.md) | one tenant's million writes end the others' idempotency keys early | fixed |
| [20](20-tunnel-fragments.md) | a VM reads bytes of another tenant's packets, by fragments of the tunnel | fixed |
| [21](21-second-interface.md) | a guest's masqueraded second interface sends into any tenant | fixed |
| [22](22-foreign-route.md) | a foreign route in a tenant's table leads to another tenant | fixed |
| [23](23-no-filter.md) | with no filter and no agent, or just after a boot, a VM reaches its host and other tenants | fixed |
| [24](24-empty-batch.md) | empty batches with a tenant's token end all batches on a server | fixed |
| [25](25-callers-who-hold-on.md) | callers who never read, or never send, lock the admins out, and idle connections use up the store's files | fixed |
| [26](26-data-passes-for-entries.md) | a tenant's idempotency keys turn a full disk into a log that is damaged for good | fixed |
| [27](27-forged-roster.md) | a reflector's key or invitation forges a roster, and stops every control server | fixed |
| [28](28-unbounded-input.md) | VMs without ports take a host down; huge ops and answers; escape codes from nodes | fixed |
| [29](29-removed-reflectors-key.md) | a removed reflector's key takes a control server's memory | fixed |
| [30](30-revoked-token-on-a-cut-off-server.md) | a revoked token reads every tenant's VMs on a control server that is cut off | fixed |
| [31](31-deleted-tenants-token.md) | a deleted tenant's token reads the next tenant of that name | fixed |
| [32](32-stopped-vm.md) | a VM that was stopped on a cut-off host goes on sending, from an address that may be another's | fixed |
| [33](33-token-put-again.md) | a token that is put again with a life gets 200, and never expires | fixed |
| [34](34-saved-change-does-not-reach-hosts.md) | a confirmed move or stop does not reach the hosts while restarted servers wait | fixed |
| [35](35-stale-intent.md) | with no leader, a reflector with an old intent took healthy hosts off the air | fixed |
| [36](36-hosts-that-find-a-reflector.md) | hosts that found a reflector again dropped each other, and the API called them down | fixed |
| [37](37-island-loses-routes.md) | an island lost routes that worked | fixed |
| [38](38-two-halves.md) | two halves of the fleet dropped each other, and so did healthy hosts when reflectors kept freezing | fixed |
| [39](39-host-loses-its-reflectors.md) | a host that lost only its reflectors got no packets | fixed |
| [40](40-stop-past-the-history.md) | past the history, a stopped VM was reached after 3 s, and `wait=converged` was early | fixed |
| [41](41-replaced-reflectors.md) | a host that missed the replacement of its reflectors sent to old places for good | fixed |
| [42](42-death-with-no-reflector.md) | a host that dies while no reflector runs keeps its routes beyond 10 s | partly fixed |
| [43](43-silent-black-holes.md) | the tunnel's routes vanish, or `all.rp_filter` cuts off all VMs, and status says HEALTHY | fixed |
| [44](44-set-listing.md) | a listing of an nftables set can miss hundreds of peers | fixed |
| [45](45-another-address.md) | an agent at another address than its registered one, or on IPv6, is a black hole that looks healthy | fixed |
| [46](46-deleted-tenant.md) | deleting a tenant sent its packets to an older host for 100 ms | fixed |
| [47](47-release-goes-back.md) | after a release, hosts sent to the VM's first host again, which dropped the packets | fixed |
| [48](48-slow-disks-elect-nobody.md) | with 100 ms for a sync, no leader is ever elected | partly fixed |
| [49](49-restart-stops-writes.md) | with a majority up, writes wait without end after a restart | partly fixed |
| [50](50-restarted-agent-waits.md) | a restarted agent stayed "not ready" while there was no leader | fixed |
| [51](51-slow-link.md) | behind a slow link, a reflector or a host began its download again for ever | fixed |
| [52](52-override-throws-out-members.md) | an override throws out the reflectors that the hosts use | fixed |
| [53](53-override-needs-a-reflector.md) | with one server and all reflectors gone, two intact servers can never be used again | fixed |
| [54](54-floods.md) | in a flood, changes are late, and control servers that lack processors stop taking writes | partly fixed |
| [55](55-a-whole-fleet-at-once.md) | deadlines are missed when thousands of hosts come back at once | partly fixed |
| [56](56-summaries-on-every-path.md) | five of seven reflectors hung, as summaries went along every path | fixed |
| [57](57-unread-answer.md) | one failed read from nftables takes a host down until its agent restarts | fixed |
| [58](58-snapshots-that-cannot-be-read-or-stored.md) | a leader with a damaged snapshot refills nobody, and a full disk piles up pieces of snapshots | fixed |
| [59](59-removing-hosts.md) | removing hosts in a batch stops every control server for seconds | fixed |
| [60](60-highest-host-id.md) | one host with the highest id ends all joining for good | fixed |
| [61](61-unsaved-certificate.md) | a certificate that cannot be saved is never reported; a control server with a slow clock does not start | fixed |
| [62](62-wait-converged-too-early.md) | `wait=converged` says 200 while the VM's host has just returned, is not ready, or is frozen | fixed |
| [63](63-config-flag.md) | with PERCH_LAB set, --config is ignored, and a change goes to the other cluster | fixed |
| [64](64-seq-zero.md) | an if_match of 0 stops a VM whatever its seq | fixed |
| [65](65-cut-between-control-servers.md) | status says HEALTHY while two control servers are cut apart | fixed |
| [66](66-trace-and-ping.md) | `perch trace` blames healthy nodes beside a cut-off server, and `perch ping` passes at a host that the VM has left | fixed |
| [67](67-false-reports.md) | `trace` says REACHABLE with the tunnel blocked, and other false reports | fixed |
| [68](68-watch-ends.md) | a watch ends when another tenant is deleted, or before it has asked every server | fixed |
| [69](69-false-success.md) | a lost secret exits with 0, a joining server is ready, and a batch refuses a long key | fixed |
| [70](70-kernel-notice.md) | a test fails every time on Linux 6.18 | fixed |
| [71](71-tests-that-depend-on-speed.md) | tests starve each other, or depend on their speed | fixed |
| [72](72-offline-build.md) | tests in a network of their own cannot build the programs from an empty module cache | fixed |
| [73](73-the-checker-excused-too-much.md) | the checker missed a bug, excused three, and left cases out | partly fixed |
| [74](74-random-wedges-its-lab.md) | `random` could wedge its own lab, and then never ended | fixed |
| [75](75-moves-prolong-the-old-route.md) | further moves kept a VM's packets going to the host that it had left | fixed |
| [76](76-headless-host-and-a-new-sender.md) | a headless host dropped the packets of a host that joined after the cut | fixed |
| [77](77-old-host-with-no-leader.md) | if the leader was lost just after a move to a silent host, packets were delivered at the old one beyond 3 s | fixed |
| [78](78-slow-confirmations.md) | a fleet that takes half a second to confirm is given fewer writes than it could take | open |
| [80](80-two-or-four-reflectors.md) | with two or four reflectors, two sets of notes can miss each other | fixed |
| [81](81-reflector-cannot-write.md) | while the reflectors' disks are full, every write gets 504 after 4 s | fixed |
| [85](85-answer-from-a-lost-life.md) | a resumed server can answer a write with the result of another | fixed |
| [86](86-death-at-the-first-stamp.md) | a restored server that dies at its first start takes its own disk for a copy | fixed |
| [87](87-restore-revokes-every-token.md) | a restore revokes every token, even those that nobody had revoked | fixed |
| [88](88-only-witness-hides-a-revocation.md) | a stolen reflector that alone noted a revocation can hide it from a restore | cannot be fixed |
| [89](89-revocations-hold-up-writes.md) | with one slow reflector, a stream of revocations held up every write | fixed |
| [90](90-write-waits-for-a-removed-server.md) | a write that is saved while a control server is removed gets 504 | fixed |
| [91](91-hung-disk-holds-writes.md) | every write through a server whose disk hangs fails, although the others have a leader | fixed |
| [92](92-foreign-disk-under-a-running-server.md) | a running server takes another node's data directory, or one of another format | fixed |
| [95](95-revocations-key.md) | a revocation with an old key gets 200, and the token stays good | fixed |
| [96](96-clock-hides-writes.md) | a server whose clock is 4 s ahead does not count the others' writes | fixed |
| [100](100-audit-within-trust.md) | a test audits a restarted host while that rightly keeps an owed route | fixed |
| [101](101-foreign-rule.md) | root on a host can still route one tenant's packets to another | partly fixed |
| [102](102-forged-path-mtu.md) | one forged ICMP error loses every tenant's large packets between two hosts | fixed |
| [103](103-user-networking.md) | a guest with QEMU's user networking sends into any tenant | fixed |
| [105](105-old-host-after-move.md) | after a move to a silent host, packets were delivered at the old one beyond 3 s | fixed |
| [110](110-lists-starve-a-handshake.md) | one token's lists keep an admin's handshake from a processor | fixed |
| [111](111-reflector-that-no-host-reaches.md) | status says HEALTHY while no host can reach one of the reflectors | fixed |
| [112](112-announcements-hold-up-other-hosts.md) | one host's huge announcements hold up the messages of others | fixed |
| [115](115-keys-outlive-restarts.md) | while control servers keep restarting, no idempotency key or marker ever ends | fixed |
| [116](116-batch-with-one-valid-op.md) | a batch with only one valid op does not get its first answer again | fixed |
| [117](117-stale-share-of-keys.md) | a server that is far behind refuses a tenant whose keys have long ended | fixed |
| [120](120-headless-host-keeps-its-doubts.md) | a headless host does not hear a VM that moved to a host which has come back | fixed |
| [121](121-a-packet-behind-a-probe.md) | any user's program on a host sends into any tenant, behind a probe | fixed |
| [122](122-many-hosts-cut-off.md) | with most of a fleet cut off, an agent stalls on each verdict and for seconds on a reading | fixed |
| [125](125-death-in-mid-write-passes-for-a-copy.md) | a node that dies in the middle of a write takes its own disk for a copy | partly fixed |
| [130](130-witness-is-outvoted.md) | one server and one reflector are resumed, and a confirmed write is lost although another reflector says so | partly fixed |
| [131](131-all-resumed.md) | every server and reflector is resumed, and a host that holds a lost write cannot show it | partly fixed |
| [132](132-resumed-single-server.md) | a single server that is resumed answers old reads, although a reflector is in reach | partly fixed |
| [133](133-removal-that-hosts-cannot-show.md) | a member's removal is confirmed although no host could show its loss | fixed |
| [134](134-override-ends-at-a-restart.md) | after an override that did without the reflectors, a restart makes the servers wait again | cannot be fixed |
| [135](135-restarted-agent-hides-a-rollback.md) | agents that restarted went back with the servers' disks, although they recalled more | fixed |
| [136](136-run-directory-is-believed.md) | an agent believed a run directory that was old, shared, or another user's | fixed |
| [137](137-new-reflectors-are-found-late.md) | in a large fleet, a host can take 15 s to find the reflectors that replaced its own | fixed |
| [140](140-revoked-admin-on-the-servers-machine.md) | a revoked admin's token reads VMs on a cut-off server, from its own machine or through a proxy there | partly fixed |
| [141](141-idle-connections-block-health-checks.md) | idle connections keep health checks and Prometheus from a reflector or a host | fixed |
| [142](142-a-host-takes-back-its-confirmations.md) | a stolen host stays up, and keeps every change from counting as converged | fixed |
| [143](143-handshakes-hold-up-the-leader.md) | one machine's flood of handshakes slows every write, and can unseat the leader | fixed |
| [144](144-a-lone-liar-revives-dead-hosts.md) | a stolen host that is alone at a reflector has others send to dead hosts for a few seconds | fixed |
| [145](145-long-unconfirmed-ends.md) | after a few lost leaders under load, no write is confirmed for minutes | fixed |
| [146](146-narrow-links.md) | the peak load overruns a reflector's link that carries few packets | partly fixed |
| [147](147-judge-and-unanswered-vms.md) | the judge calls `saved` broken if a VM's start and stop both go unanswered | fixed |
| [150](150-a-copy-is-sealed.md) | a node vouches for a copy that was put back while it ran | fixed |
| [151](151-late-change-with-its-holders-lost.md) | a confirmed change does not reach the hosts while all that have it are away | cannot be fixed |
| [152](152-newer-disks-halt-too.md) | after a rollback, the cluster halted again for good when the newer disks were put back | fixed |
| [160](160-kept-reflector-stops-the-rescue.md) | a reflector that had not gone back made the servers wait for good, once their newer disks were back | fixed |
| [165](165-later-term-vouches-for-a-read.md) | a single server that is resumed answers old reads, although a reflector shows it a later term | fixed |
| [170](170-port-of-a-deleted-tenant.md) | after a failed update of the kernel, deleting a tenant could send its packets to another host for a moment | fixed |
| [171](171-kernel-shares-a-given-vm.md) | with Linux, a headless host's own VMs start to reach a VM that its helpers bring it | open |
| [175](175-restart-forgets-who-is-headless.md) | an agent that restarts takes headless hosts for up, and hears their stopped VMs again | fixed |
| [176](176-copy-of-a-disk-being-stamped.md) | a copy of a restored server's disk, made as it got its first stamp, is trusted | fixed |
| [180](180-a-laggard-outlasts-its-limit.md) | a stolen host holds up `wait=converged` for more than 13 s, or for good while a reflector is away | fixed |
| [185](185-one-slow-sync-stops-writes.md) | one slow sync and a moment's stall leave the servers without a leader for seconds | fixed |
| [186](186-probes-queue-in-the-recorder.md) | the audit's probes wait in its own recorder, and the wait is counted against the hosts | fixed |
| [190](190-trace-with-no-host-heard.md) | with the whole fleet cut from the reflectors, a trace said that running hosts were down | fixed |
| [191](191-quiet-tenants-queue.md) | tenants that write under 10 times a second in all queue behind another's flood | partly fixed |
| [192](192-restore-dies-at-its-end.md) | the guide's way to repeat a restore failed if that had died at its very end | fixed |
| [200](200-catching-up-in-a-halt.md) | a server that caught up during a halt passed on a change that only the rollback had committed | fixed |
| [201](201-late-write-refused-twice.md) | a write that was refused as too late was refused again on the same connection | fixed |
| [202](202-three-tests-fail-now-and-then.md) | three tests failed now and then, because of how they set themselves up | fixed |
| [210](210-joined-server-never-counts.md) | a control server that joined before another's removal, and started after it, never counts | fixed |
| [211](211-removal-counts-on-a-hung-disk.md) | a removal counts on a member whose disk hangs, and stops all writes | fixed |
| [212](212-override-forgets-keys.md) | an override forgets every idempotency key, and repeats undo later writes | fixed |
| [213](213-repeated-revocation.md) | the repeat of a revocation revokes the next token of that name | fixed |
| [214](214-saved-batch-called-refused.md) | the Go client calls the saved ops of a batch refused | fixed |
| [215](215-converged-batch.md) | the ops of a batch say 200 although the wait for them ran out | fixed |
| [216](216-founder-confirms-a-limit.md) | a founder on its first day's disk confirms a limit, which is then lost | fixed |
| [217](217-quota-with-no-number.md) | in a batch, a quota with no number shuts the tenant out | fixed |
| [218](218-ignored-write-options.md) | an empty If-Match is ignored, and the limits' endpoints take no wait | fixed |
| [220](220-backup-over-a-slow-link.md) | a backup fails over a slow link, and says that no server answers | fixed |
| [221](221-batch-sent-twice.md) | the Go client sends a large batch twice, and the tenant's single writes get 429 | fixed |
| [222](222-vanished-readers.md) | a stream whose reader has vanished is kept for minutes | fixed |
| [223](223-route-list-hides-vacancies.md) | a host's list of routes leaves out its vacant addresses | fixed |
| [230](230-portless-vm-hides-later-ones.md) | a VM with no port hid every later VM of a headless host | fixed |
| [231](231-late-port-on-a-headless-host.md) | a VM whose port appeared on a headless host was never reached | fixed |
| [232](232-machine-that-joined-afresh.md) | a headless host dropped the packets of a machine that had joined afresh at its old address | fixed |
| [233](233-headless-host-in-a-new-epoch.md) | a restore or an override took every VM of a headless host off the air | fixed |
| [234](234-stopped-vm-of-a-rejoined-machine.md) | a stopped VM is heard again when its removed host's machine joined afresh | fixed |
| [240](240-copy-of-a-restored-disk.md) | a copy of a restored disk, made before its first start, is trusted and loses writes | fixed |
| [241](241-status-and-reflectors-that-cannot-write.md) | status says HEALTHY while no reflector can write, and every write is refused | fixed |
| [242](242-second-hello-takes-no-turn.md) | a stranger's second TLS hellos take no turn, and stop writes | fixed |
| [243](243-override-gives-a-false-reason.md) | a refused override gives a false reason, if the server does not run as root | fixed |
| [244](244-rollback-commits-a-roster.md) | a rollback commits a change of members, and the newer disks then pass for old ones | fixed |
| [245](245-every-reflector-has-expired.md) | once every reflector's certificate has expired, restarted servers can invite none of them | fixed |
| [250](250-hosts-never-find-a-restore.md) | if the reflectors are lost with the control servers, no host follows the restore | fixed |
| [251](251-restored-server-starts-late.md) | a restored server's first start erases what the old servers confirmed after the restore | fixed |
| [252](252-second-host-at-one-ip.md) | a second host at a running host's IP makes every kernel drop the first one's packets | fixed |
| [253](253-hosts-since-uses-up-the-ids.md) | a generous `--hosts-since` ends all joining of hosts for good | fixed |
| [254](254-init-overwrites-a-key.md) | `perch init` overwrites the keys of a control server that has lost its certificate | fixed |
| [255](255-verdict-on-an-earlier-host.md) | a server whose disk has failed calls a replaced host down | fixed |
| [256](256-first-connection-after-a-restart.md) | after a plain restart, a write on a server's first connections gets 503 | fixed |
| [257](257-server-behind-a-slow-link.md) | a control server behind a link of 1 Mbit/s never catches up | fixed |
| [258](258-candidate-waits-out-a-round.md) | after a slow spell of its disk and a short cut, a former leader waits up to 4 s to stand again | fixed |
| [259](259-second-restore-repeats-the-epoch.md) | a second restore that forgets every reflector begins the same epoch again | fixed |
| [260](260-many-ports-hold-up-a-host.md) | hundreds of VMs that came to one Linux host at once held up every other change there | fixed |
| [261](261-vacant-addresses-hold-up-a-host.md) | one VM of a tenant with very many vacant addresses held up every other change on its Linux host | partly fixed |
| [262](262-trace-help-lacks-vacant.md) | the help of `perch trace` did not explain "vacant" | fixed |
| [270](270-batches-under-the-assured-rate.md) | beside batches, single writes got 429 at under 1,000 writes a second | fixed |
| [275](275-failed-restore-deletes-the-settings.md) | a restore that fails deletes the admin's old `client.json` | fixed |
| [276](276-withheld-removal-stops-writes.md) | a loss of power in the middle of a control server's removal stops all writes for good | fixed |
| [277](277-restored-server-asks-too-few.md) | a restored server starts although forgotten reflectors, or the hosts, know that the old cluster went on | fixed |
| [278](278-forgotten-reflector-hides-a-restore.md) | a forgotten reflector that runs again makes a second restore repeat the epoch | fixed |
| [280](280-backup-and-a-frozen-server.md) | a backup over a slow link failed if the server that was sending froze | fixed |
| [281](281-waiting-write-sent-again.md) | the Go client sent a batch again while it waited for convergence, and the tenant's single writes got 429 | fixed |
| [282](282-joined-afresh-with-another-port.md) | a headless host dropped the packets of a machine that had joined afresh to correct its port | fixed |
| [283](283-copy-that-lacks-a-file.md) | a copy of a restored disk is trusted if it lacks the file `restored` | fixed |
| [284](284-long-roster.md) | no host follows a restore once 250 members have been removed | fixed |
| [285](285-init-overwrites-any-node.md) | `perch init` overwrites the key of a reflector or a host that has lost its certificate | fixed |
| [286](286-empty-key-or-wait.md) | an empty Idempotency-Key or `?wait=` counts as none | fixed |
| [287](287-all-forgotten-reflectors-run-again.md) | a second restore repeats the epoch if every forgotten reflector runs again | fixed |
| [288](288-restored-server-has-a-namesake.md) | a restored server that was never started takes over a healthy cluster that has a server of its name | fixed |
| [289](289-restored-server-asks-no-host.md) | a restored server starts beside a later restore that only the hosts know of | fixed |
| [290](290-catching-up-counts-as-a-flood.md) | a control server that catches up takes the writes that it missed for a flood | fixed |
| [291](291-restored-server-lacks-its-note.md) | a restored server that lacks `restored.json` takes over a healthy cluster | fixed |
| [292](292-empty-key-on-the-command-line.md) | `perch vm` takes an empty `--key` for none | fixed |
| [300](300-restored-server-is-cut-off.md) | a restored server that is cut off as it begins erases, at its next boot, what the old servers confirmed | fixed |
| [301](301-old-server-finds-a-restore.md) | an old server that starts on a restore's data directory stops a healthy cluster | fixed |
| [302](302-restored-server-cannot-note-its-start.md) | a restored server that could not write `started` never starts again | fixed |
| [303](303-joined-server-finds-a-restore.md) | a server that has joined takes over from a restore in its data directory | fixed |
| [304](304-restored-server-goes-back.md) | a restored server that is put back to its disk from before its first start is not refilled | fixed |
| [310](310-the-machine-stood-still.md) | `perch check` holds against Perch the time in which the machine stood still | fixed |
| [315](315-stalling-reflector-keeps-a-dead-host.md) | one reflector that keeps stalling keeps a dead host's routes on every host | fixed |
| [316](316-host-that-returns-headless.md) | a host that comes back headless is reached late by some hosts | fixed |
| [317](317-snapshot-over-the-limit.md) | a host that restarts never gets ready if the table is over 32 MB | fixed |
| [318](318-refusals-after-a-flood.md) | single writes get 429 for over a second after a flood has ended | fixed |
| [319](319-burst-at-a-stand-in.md) | a host with the UDP data plane loses part of a burst of packets | fixed |
| [320](320-listing-skips-a-rule.md) | a VM loses packets when another program deletes an ip rule just as the agent lists the rules | fixed |
| [321](321-flushed-neighbour.md) | the agent does not put back a flushed neighbour, or its tunnel's group | fixed |
| [322](322-host-passes-for-a-restored-one.md) | after a restore, a host that joined since the backup passes for the one that had its address | fixed |
| [325](325-snapshot-gives-away-a-roster.md) | a snapshot of the log gives away a roster that is withheld | fixed |
| [326](326-override-counts-the-dead.md) | an override counts servers and reflectors that have died since they answered | fixed |
| [327](327-override-that-a-restore-cannot-see.md) | after an override that no reflector saw, the old server confirms writes beside a restored one | partly fixed |
| [328](328-overrides-at-once.md) | overrides on all servers at once erase the cluster | fixed |
| [329](329-founders-only-log.md) | a founder sets the only log aside, and an override then erases the cluster | fixed |
| [330](330-override-drops-joining-members.md) | an override drops the members that are joining | fixed |
| [335](335-local-rule-behind-the-hosts-own.md) | starting a VM takes its host off the network, if the host has an `ip rule` with no priority | fixed |
| [336](336-early-rule-hides-the-gateway.md) | a host's own `ip rule` below priority 100 keeps its VMs from their gateway | fixed |
| [337](337-rules-with-no-priority.md) | a host's own rules with no priority come in the order of adding | fixed |
| [338](338-empty-flag-or-variable.md) | an empty flag or variable sends a command to the usual cluster, as its admin | fixed |
| [339](339-settings-lose-their-owner.md) | a command under sudo locks others out of the client settings | fixed |
| [340](340-key-of-a-batch.md) | a batch's key is taken for another write | fixed |
| [341](341-ipsec-policy-drops-tenants.md) | a host's own IPsec policy cuts its VMs off | fixed |
| [342](342-arp-settings-noticed-late.md) | a global ARP setting cuts VMs off for minutes before anyone is told | fixed |
| [343](343-body-of-a-delete.md) | a stop ignores an `if_match` in its body | fixed |
| [344](344-expired-token-created-again.md) | creating an expired token again gets 200 | fixed |
| [345](345-removal-counts-on-a-detour.md) | a control server is removed though the others reach each other only through it | fixed |
| [346](346-last-serving-reflector-is-removed.md) | the last reflector that serves hosts is removed in favour of one that cannot | fixed |
| [347](347-leader-with-a-slow-disk.md) | a leader with a slow disk keeps the lead for good | partly fixed |
| [348](348-script-places-a-vm-on-a-thawed-host.md) | four scenarios fail in a small fleet, by a fault of their script | fixed |
| [350](350-reflectors-from-snapshots-revive-a-token.md) | a restore revives a revoked token, if the reflectors came back from snapshots | partly fixed |
| [351](351-founder-cannot-join-again.md) | the first control server cannot join again after losing its certificate | fixed |
| [352](352-refused-join-spends-its-invitation.md) | a join that finds no room spends its invitation | fixed |
| [353](353-old-servers-have-a-joining-reflector.md) | after a restore, old servers confirm writes with a reflector that was still joining | fixed |
| [354](354-only-member-that-can-be-dialled.md) | the only server that reflectors can dial is removed, and so is the only reflector that hosts can dial | fixed |
| [360](360-batch-is-done-again-after-an-upgrade.md) | a batch that is repeated across an upgrade is done again | fixed |
| [361](361-settings-of-another-group.md) | client settings that root has handed over never follow the control servers | partly fixed |
| [362](362-host-with-a-hung-disk.md) | a host whose disk hangs dials no new reflector | fixed |
| [365](365-override-beside-a-stalled-server.md) | an override erases the cluster while the only server with a log stalls | fixed |
| [366](366-overrides-in-turn-and-endless-elections.md) | overrides that are run in turn cause endless elections | fixed |
| [370](370-slow-refusal-fails-a-test.md) | a test of random faults fails if two refusals in a row take over 100 ms | fixed |
| [371](371-reflector-that-hardly-runs.md) | a reflector that hardly runs between long stalls still keeps a dead host's routes | fixed |
| [372](372-table-too-large-to-list.md) | listing a very large table costs the host its sessions, and blames the host | fixed |
| [399](399-client-takes-408-as-final.md) | the Go client gives up after a 408 | fixed |
| [400](400-two-overrides-at-once.md) | of two overrides at once on one server, the second reports success though nothing was done | fixed |
| [401](401-hung-disk-and-a-new-roster.md) | a member whose disk hangs loses all its links at the next change of members | fixed |
| [402](402-given-up-restore-stops-a-cluster.md) | one host that heard of a restore that was given up stops all control servers | fixed |
| [410](410-witness-that-cannot-be-dialled.md) | status says HEALTHY while the control servers cannot dial any reflector | fixed |
| [412](412-leader-that-lacks-connections.md) | a leader that cannot dial, or be dialled, keeps the lead and stops all writes | fixed |
| [420](420-one-ports-arp-settings.md) | one port's own ARP setting cuts its VM off, for minutes or for good | fixed |
| [421](421-new-agent-and-a-regrouped-tunnel.md) | an agent does not start if its tunnel's group was changed while it was away | fixed |
| [422](422-agent-moves-a-hosts-rules.md) | the agent moves a host's own `ip rule`s | fixed |
| [423](423-new-cluster-reuses-port-names.md) | a new cluster wires an old cluster's guests into other tenants | fixed |
| [424](424-retuned-tunnel.md) | a tunnel that was retuned takes no packet, and the host looks healthy | fixed |
| [425](425-largest-segmented-send.md) | a guest's largest segmented UDP sends are dropped | fixed |
| [430](430-dead-nameserver.md) | with a dead or slow nameserver, no member that has a DNS name is ever dialled | fixed |
| [431](431-two-address-families.md) | a node with an IPv4 address never reaches a member with an IPv6 one, nor the reverse | fixed |
| [432](432-unsound-reflector-answers-a-barrier.md) | hosts give up routes on the word of a reflector that knows that it is not sound | fixed |
| [433](433-slow-barrier-is-dropped.md) | a host that boots never gets ready while the control servers' disks are slow | fixed |
| [434](434-reflector-with-no-majority-calls-a-host-down.md) | a control server takes a connected host for down, on the word of a reflector that reaches no majority | fixed |
| [435](435-one-high-id-slows-every-round.md) | one host with a very high id delays the news of which hosts are up | fixed |
| [436](436-converged-stop-on-a-cut-off-host.md) | `wait=converged` says 200 for a stop, while other hosts still take that VM's packets | fixed |
| [440](440-paused-server-blames-the-caller.md) | a server that stood still calls a good request malformed | fixed |
| [441](441-status-beside-hung-disks.md) | status says that changes are saved, while hung disks stop every write | fixed |
| [442](442-reflector-joined-since-the-backup.md) | after a restore, a reflector that joined since the backup cannot join again | fixed |
| [443](443-query-that-cannot-be-read.md) | a query that cannot be read is ignored | fixed |
| [444](444-no-join-beside-slow-witnesses.md) | no member can join while the reflectors' disks are slow | fixed |
| [445](445-refusals-in-plain-text.md) | a request that is no good HTTP is refused in plain text | fixed |
| [446](446-join-overwrites-another-clusters-key.md) | a join overwrites the CA's key of another cluster | fixed |
| [447](447-rival-joins.md) | a join that loses to a rival has spent its invitation | partly fixed |
| [448](448-status-with-a-dead-nameserver.md) | with a dead nameserver, status says that no control server answers | fixed |
| [449](449-noted-servers-replace-the-settings.md) | a noted list of servers replaces those of read-only settings | fixed |
| [450](450-hung-disk-and-a-new-leader.md) | a control server whose disk hangs cannot forward writes to a leader that has joined since | fixed |
| [451](451-many-leavers-hold-up-a-host.md) | stopping thousands of a Linux host's VMs at once holds up its other changes | fixed |
| [452](452-link-that-drops-large-packets.md) | a link between control servers that drops only large packets gets no detour | fixed |
| [460](460-lead-goes-to-and-fro.md) | the lead is handed to and fro without end | fixed |
| [461](461-backup-is-given-away.md) | root's backup is given to the owner of its directory | fixed |
| [462](462-follower-that-cannot-dial.md) | status is healthy while a follower that cannot dial the reflectors refuses every write | fixed |
| [464](464-agent-restarts-behind-a-cut.md) | the VMs of a host whose agent restarts with no sound reflector in reach are cut off | fixed |
| [500](500-probe-waits-for-the-devices-lock.md) | while another program held Linux's lock on devices, a trace named a wrong MTU | fixed |
| [501](501-tcx-waits-for-each-port.md) | on stock kernels, ports that appear at once are wired one RCU grace period apart | open |
| [520](520-a-server-that-knows-nothing.md) | a control server that hears no reflector answers as if it knew who is alive | fixed |
| [530](530-a-million-writes-end-a-key.md) | a million writes end an idempotency key before its 10 minutes | fixed |
| [531](531-restore-cuts-off-newer-guests.md) | after a restore, a guest that was started since the backup stays cut off | fixed |
| [540](540-hangup-ends-a-node.md) | SIGHUP, or the loss of the log's reader, ends a node for good | fixed |
| [541](541-input-is-misread.md) | a zero, a leading zero or an empty value is silently taken for something else | fixed |
| [600](600-finish-goes-by-memory.md) | an upgrade is finished by what hosts last ran | fixed |
| [601](601-bench-misjudges-owed-writes.md) | the benchmark misjudges when writes are owed | fixed |
| [620](620-checksum-changes-the-source.md) | a guest sends from another's address, by a checksum that it leaves to its host | fixed |
| [621](621-index-is-reused.md) | while no agent runs, a device that takes a deleted port's index gets its packets | fixed |
| [622](622-takeover-waits-for-each-port.md) | a host with many VMs is called down while it takes over from release 9c4be32 | fixed |
| [623](623-renamed-port.md) | while no agent runs, a port that is renamed stays wired for its old VM | fixed |
| [624](624-segments-just-too-big.md) | datagrams that are up to 8 bytes too big get no answer, if the host is to cut them | fixed |
| [625](625-another-tools-maps.md) | another tool's program on a port makes a takeover begin with empty maps | fixed |
| [626](626-slow-transaction.md) | a slow nftables transaction is taken for one that failed | fixed |
| [627](627-waiting-port-skips-its-limit.md) | a port that waits its turn for the program skips its rate limit | fixed |
| [628](628-guard-refuses-a-saved-ruleset.md) | with the guard, a restart of the nftables service leaves a host with no firewall | fixed |
| [629](629-trace-after-a-restart.md) | after an agent's restart, status is healthy and a trace has no answer | fixed |
| [640](640-server-that-only-forwards-waits-for-decisions.md) | a server that only forwards writes waits for decisions that it never sees | fixed |
| [641](641-wait-leaves-out-a-host-that-is-up.md) | a wait leaves out a host that its own server calls up | fixed |
| [642](642-reflectors-take-back-absent-hosts.md) | reflectors take back the absent hosts on which a wait has ended | fixed |
| [740](740-refusal-loses-its-reason.md) | a session that is refused for a frame's header can close before its reason is sent | fixed |
| [750](750-removed-edge-runs-on.md) | an edge that was removed runs on | fixed |
| [751](751-stale-knock.md) | a host waits for its edges because of an outage that is long over | fixed |
| [752](752-no-time-to-fall-back.md) | a host in a pod is called headless before it has had time to fall back | fixed |
| [753](753-silent-new-feed.md) | a host that is behind stays with a feed that has fallen silent | fixed |
| [760](760-named-port-passes-for-a-member.md) | a new VM with a named port gets a stopped member's flows | fixed |
| [761](761-late-move-takes-a-vm.md) | a late move takes the VMs of a libvirt domain that has migrated back | fixed |
| [762](762-parked-vms-have-no-bound.md) | parked VMs have no bound | fixed |
| [770](770-more-hosts-fall-back-than-a-reflector-takes.md) | more hosts fall back than a reflector takes | partly fixed |
| [771](771-restore-revives-a-removed-edge.md) | a restore revives an edge that was removed | fixed |
| [772](772-one-address-keeps-hosts-from-falling-back.md) | one address keeps all hosts from falling back | fixed |
| [773](773-edge-fills-its-reflector.md) | a stolen edge fills its reflector's memory | fixed |
| [774](774-trunk-ended-for-the-reflectors-delay.md) | a reflector ends a trunk for its own delay | fixed |
| [780](780-prefix-changes-under-a-copy.md) | an agent crashed if a prefix changed while it saved its table | fixed |
| [781](781-prefix-changes-behind-a-headless-host.md) | a prefix changes behind a headless host, which then loses its flows | partly fixed |
| [782](782-edges-that-flicker.md) | edges that are slow but never silent make changes late | partly fixed |
| [790](790-a-lease-fails-on-the-previous-release.md) | a guest's lease fails on a host of the previous release | fixed |
| [791](791-a-stopped-gateway-is-still-heard.md) | the next VM at a stopped gateway's address passes for a gateway | fixed |
| [800](800-seats-refuse-a-burst.md) | a burst that the log keeps up with is refused for want of seats | fixed |
| [801](801-copies-of-slow-writes.md) | the client copies every write when the log is slow | fixed |
| [810](810-pings-starve-a-fleet.md) | pings starve the hosts that they look for | fixed |
| [830](830-clocks-read-too-late.md) | on many machines the bench's times were too short | fixed |
| [840](840-a-reflector-that-is-behind-stays-behind.md) | a reflector that is behind with its reading never catches up | fixed |
| [841](841-override-revives-an-edge.md) | an override revives an edge that was removed | fixed |
| [842](842-hosts-that-fall-back-keep-their-edges-out.md) | hosts that fall back keep their own edges from the reflector | fixed |
| [850](850-starting-region-is-called-down.md) | a region that starts is called down while it waits for its servers | fixed |
| [870](870-a-batch-loses-its-pace-between-sites.md) | between sites, a batch loses most of its tenant's pace | fixed |
| [871](871-downgrade-between-parts.md) | a follower that is downgraded between the parts of an entry takes its end for the whole | fixed |
| [872](872-restore-revokes-a-large-fleets-tokens.md) | a restore revokes every token of a fleet with over 25,000 | fixed |
| [873](873-too-few-streams-for-gateways.md) | a server has too few streams and connections for a large cloud's gateways and hosts | fixed |
| [890](890-checksum-changes-a-port.md) | a checksum that is left to the host changes a port | fixed |
| [891](891-new-combination-is-unknown.md) | a host that lacks a sender's set takes it to be in no group | partly fixed |
| [920](920-segmented-fragment.md) | a later fragment that the host cuts up reaches a closed port | fixed |
| [921](921-fragment-names-another-protocol.md) | a later IPv6 fragment passes by naming another protocol | fixed |
| [922](922-port-is-read-as-a-protocol.md) | the command line reads a port as a protocol | fixed |
| [970](970-program-is-refused-on-an-older-kernel.md) | an older kernel refuses the program of an agent that has only its unit's capabilities | fixed |
| [971](971-forbidden-packets-under-faults.md) | forbidden packets pass while groups change under faults | fixed |
| [1000](1000-emulated-guest-panics.md) | the emulated guest now and then panics, and fails CI | fixed |
| [1002](1002-needless-dial-when-one-edge-is-lost.md) | a host dials a reflector though one of its edges works | fixed |
| [1100](1100-packets-cross-tenants.md) | a packet goes on with another port's tenant | fixed |
| [1101](1101-late-checksum-behind-an-extension-header.md) | a port in a group drops honest SCTP and ICMPv6 that have an extension header | fixed |
| [1102](1102-saved-ruleset-turns-ids-round.md) | loading a saved ruleset lets a stopped VM be heard again | fixed |
| [1103](1103-too-big-for-a-port.md) | a packet that is too big for a veth is lost, with no answer | fixed |
| [1104](1104-too-big-about-a-fragment.md) | "packet too big" about a fragment goes to the wrong member of a prefix | fixed |
| [1105](1105-sctp-fragments-reach-another-member.md) | fragments of an SCTP association reach another member of a prefix | fixed |
| [1106](1106-guests-own-tunnel-is-not-answered.md) | a guest at 1,500 bytes loses every large packet of its own overlay | fixed |
| [1107](1107-host-never-fragments.md) | a socket that ignores the path's MTU loses every packet that is too big | fixed |
| [1108](1108-tunnel-set-protodown.md) | a tunnel that is set `protodown` is never put right | fixed |
| [1109](1109-unwired-port-is-forgotten.md) | a port that another program has unwired can stay so | fixed |
| [1110](1110-wiring-waits-for-a-crowd-of-programs.md) | a port that has many other programs holds up its host | fixed |
| [1120](1120-first-group-keeps-a-forbidden-connection.md) | a VM that joins its first group keeps a connection that the group forbids | fixed |
| [1121](1121-udp-flow-outlives-its-rule.md) | a busy UDP flow outlives its rule | fixed |
| [1122](1122-replies-reach-a-stranger.md) | replies reach a VM that has left its group, or the next VM at an address | fixed |
| [1123](1123-flows-go-with-the-ports-name.md) | a VM that takes over a port inherits its flows, in any tenant | fixed |
| [1124](1124-server-that-speaks-first-gets-no-replies-out.md) | a server's connections die when it joins its first group, or is parked | fixed |
| [1125](1125-stray-reset-shortens-a-connection.md) | one stray reset cuts a connection's life to 3 minutes | fixed |
| [1126](1126-flows-of-a-whole-host-are-lost.md) | most flows are lost when a host's VMs move at once | partly fixed |
| [1127](1127-flows-give-up-on-a-late-port.md) | a VM whose port comes late loses its flows | fixed |
| [1128](1128-low-default-ttl-drops-all.md) | a host's low default TTL drops its VMs' packets | fixed |
| [1129](1129-rule-out-to-a-group-drops-errors.md) | a rule out to a gateway's group drops routers' ICMP errors | fixed |
| [1130](1130-connection-that-no-host-knows.md) | a connection that no host knows gets no replies under a rule with no port | open |
| [1131](1131-udp-flow-cannot-be-reversed-at-once.md) | a UDP flow whose rule has gone cannot be opened from its other end at once | open |
| [1132](1132-open-vm-on-a-headless-host-gets-no-replies.md) | an open VM that lacks a flow gets no replies by a rule that its host lacks | fixed |
| [1133](1133-second-upgrade-drops-replies.md) | after an upgrade, the way back and another upgrade, an open VM gets no replies | fixed |
| [1150](1150-port-runs-ahead-of-its-rules.md) | a VM that joins a group is for a moment under rules that the group no longer has | fixed |
| [1151](1151-combination-is-deleted-while-in-use.md) | a combination of groups is deleted while packets and flows still name it | fixed |
| [1152](1152-change-of-groups-withdraws-a-route.md) | a change of a VM's groups, saved as its agent goes away, cuts the VM off | fixed |
| [1153](1153-edit-of-a-group-holds-up-a-host.md) | an edit of one security group makes a host headless | fixed |
| [1154](1154-headless-host-keeps-lost-prefixes.md) | after a restore, a headless host keeps the prefixes of the lost history | fixed |
| [1155](1155-prefixes-swamp-a-headless-host.md) | with many prefixes, one new prefix swamps a headless host | fixed |
| [1156](1156-headless-host-keeps-lost-groups.md) | after a restore, a headless host's VMs keep the groups of the lost history | fixed |
| [1157](1157-senders-groups-meet-other-rules.md) | a sender's new groups meet its receiver's old rules, or the reverse | partly fixed |
| [1158](1158-two-hosts-share-one-verdict.md) | two hosts judge one packet by two versions of the rules | fixed |
| [1180](1180-old-copy-takes-the-vms.md) | an old copy of a libvirt domain takes the VMs from the one that runs | fixed |
| [1181](1181-libvirt-undoes-a-park.md) | `perch libvirt` undoes a confirmed park | fixed |
| [1182](1182-late-move-to-a-host-that-was-left.md) | a late move points a VM at the host that its domain has left | fixed |
| [1183](1183-lost-interface-is-not-parked.md) | what ends while `perch libvirt` is away is never parked | fixed |
| [1184](1184-own-tap-is-not-parked.md) | a destroyed domain whose tap was made beforehand is often not parked | fixed |
| [1185](1185-half-a-domain-comes-back.md) | after a restore, half of a redeployed domain comes back | fixed |
| [1186](1186-guest-on-a-drained-host.md) | a guest that has migrated to a drained or full host is cut off | fixed |
| [1187](1187-lost-vm-comes-back-open.md) | `perch libvirt` brings a lost VM back in the groups of stale metadata | fixed |
| [1188](1188-hosts-token-takes-any-vm.md) | a host's token can draw any tenant's VM to its host | fixed |
| [1189](1189-hosts-token-stops-every-start.md) | a host's token can stop every start in the cluster | fixed |
| [1190](1190-hosts-token-lists-tenants.md) | a host's token can learn the tenants' names | fixed |
| [1191](1191-hosts-token-and-the-version.md) | a host's token gets 403 for the version | fixed |
| [1192](1192-arrival-before-the-first-run.md) | a domain that arrives before `perch libvirt` first keeps records is cut off | fixed |
| [1193](1193-upgrade-cuts-a-domain-off.md) | the upgrade cuts off a domain that has no ticket | fixed |
| [1194](1194-earlier-start-wins-after-an-outage.md) | of two starts during an outage, the one that is saved first keeps the VMs | fixed |
| [1220](1220-restore-revives-the-edges-of-an-ended-pod.md) | a restore revives the edges of a pod that has ended | fixed |
| [1221](1221-refused-batches-stall-every-server.md) | one tenant's small, refused batches stall every control server | fixed |
| [1222](1222-large-groups-make-other-tenants-late.md) | one tenant's edits of a large group make other tenants' changes late | fixed |
| [1223](1223-returning-hosts-get-every-old-version.md) | a host that returns is sent every old version of a group | fixed |
| [1224](1224-lost-vm-comes-back-open.md) | a VM that a restore has lost comes back more open than it was | fixed |
| [1225](1225-restore-brings-back-old-rules.md) | a restore gives the backup's VMs the backup's rules, so what was closed since is open | partly fixed |
| [1226](1226-no-dial-over-a-long-round-trip.md) | no dial succeeds over a round trip of more than 500 ms | fixed |
| [1227](1227-elections-with-most-reflectors-away.md) | with most reflectors away, an election among all the servers can take 13 s | fixed |
| [1228](1228-second-restore-drops-edges.md) | a second restore drops its backup's edges, and says that they were removed | fixed |
| [1229](1229-slow-disks-fail-a-batch.md) | on slow disks a large batch gets 504 on an idle cluster | fixed |
| [1230](1230-full-server-misleads-a-headless-host.md) | a server that is behind saves a change of a headless host's prefix, which every other refuses | fixed |
| [1231](1231-wait-through-a-full-server.md) | every wait through a server with a full or hung disk gets 202 | fixed |
| [1250](1250-missing-value-passes-for-none.md) | a value that is missing, null or repeated empties a list or widens a rule | fixed |
| [1251](1251-list-of-several-lines.md) | a list with an item on each line keeps only the first | fixed |
| [1252](1252-key-of-one-move-for-several.md) | a key that is used again moves some VMs, and reports all | fixed |
| [1253](1253-large-start-gets-422.md) | a start of 5 kB gets 422, and not 413 | fixed |
| [1254](1254-stream-of-an-empty-tenant.md) | a stream of changes for an empty tenant has every tenant | fixed |
| [1255](1255-headless-host-misses-its-pod.md) | a host that reaches no reflector never hears of its new pod | fixed |
| [1256](1256-edge-of-a-removed-reflector.md) | the edges of a removed reflector never stop | fixed |
| [1257](1257-lab-with-pods-and-real-packets.md) | a lab with pods and real packets does not start | fixed |
| [1258](1258-drain-disables-the-filter.md) | the guide's drain disables the filter, and the host boots with open ports | fixed |
| [1259](1259-restore-from-a-socket.md) | perch restore - cannot read a socket, or another user's pipe | fixed |
| [1260](1260-client-hides-a-202.md) | the Go client hides that the wait for a tenant's /64 ran out | fixed |
| [1261](1261-gaps-in-openapi.md) | the OpenAPI document lacks /v1/ca, and a null if_match | fixed |
| [1262](1262-console-traces-another-prefix.md) | the console traces another prefix than the one that was chosen | fixed |
| [1263](1263-large-frame-keeps-a-host-on-slow-edges.md) | hosts stay on slow edges while a large frame trickles in | partly fixed |
| [1300](1300-no-bird-after-a-boot.md) | a gateway that is set up from the package has no BIRD after any boot | fixed |
| [1301](1301-hangup-ends-a-gateway.md) | SIGHUP ends `perch gateway` | fixed |
| [1302](1302-gateway-overrides-birds-operator.md) | `perch gateway` undoes `birdc disable`, and cancels BIRD's undo timer | fixed |
| [1303](1303-gateway-with-an-unreachable-route.md) | a gateway whose only route is unreachable joins the prefix | fixed |
| [1304](1304-stopped-gateway-announces.md) | a gateway that is stopped or parked goes on announcing, and one whose interface is down stays in | fixed |
| [1305](1305-prefix-cuts-gateways-from-the-api.md) | a prefix that covers the API's address cuts all gateways from the API for good | fixed |
| [1306](1306-gateway-with-no-router-stays-in.md) | a gateway with no router and no API is not taken out, or only once | fixed |
| [1307](1307-gateway-stays-in-other-prefixes.md) | a gateway that loses its router stays in every other prefix that leads out | fixed |
| [1308](1308-gateway-restarts-with-no-api.md) | a restart of `perch gateway` while the API is away ends all incoming traffic | fixed |
| [1309](1309-gateway-stops-in-an-outage.md) | a gateway that is stopped while the API is away stays in for good | fixed |
| [1310](1310-hung-gateway-keeps-its-share.md) | a gateway whose guest hangs keeps its share of the traffic | fixed |
| [1311](1311-gateway-on-a-cut-off-host.md) | a gateway whose host has lost the underlay goes on announcing | fixed |
| [1312](1312-gateways-share-a-headless-host.md) | a gateway that shares a headless host with another cannot leave | fixed |
| [1400](1400-round-of-another-term.md) | a write can be confirmed by the round of an entry of another term | fixed |
| [1401](1401-invitation-with-no-note.md) | a copy of a single server's disk loses an invitation that was confirmed with no reflector in reach | cannot be fixed |
| [1402](1402-override-allows-no-read.md) | after an override that does without the reflectors, reads get 503 unless that server leads | fixed |
| [1420](1420-restore-dials-once.md) | over a round trip of more than 500 ms, a restore reaches no member | fixed |
| [1421](1421-no-free-inodes.md) | a control server with no free inodes exits at its start | fixed |
| [1422](1422-won-round-holds-up-an-election.md) | a leader that loses its lease soon after its election waits for that election's result | fixed |
| [1423](1423-slow-disks-fail-reads.md) | with slow disks, reads get 503 while writes succeed | fixed |
| [1440](1440-untracked-vm-drops-replies.md) | an untracked VM on a headless host drops the replies that a new rule allows | partly fixed |
| [1441](1441-headless-host-believes-a-new-set.md) | a new set's wider rule out meets a headless host's former rule in | fixed |
| [1442](1442-stray-reset-is-believed.md) | one stray reset in 128 shortens a connection's life | fixed |
| [1443](1443-staged-batch-runs-out-of-time.md) | on slow links, a batch that changes eight VMs' groups gets 504 | fixed |
| [1444](1444-moved-server-takes-a-request-for-a-reply.md) | a server that has just moved takes a forbidden request for a reply | fixed |
| [1460](1460-move-to-own-host.md) | a move of a VM to its own host, just as that agent goes away, cuts it off | fixed |
| [1461](1461-tunnel-fails-in-part.md) | a tunnel that fails between some hosts, or for large packets, is not noticed | fixed |
| [1462](1462-parked-prefix-is-announced.md) | a prefix whose VMs are all parked is still announced | fixed |
| [1463](1463-server-with-no-verdicts-misleads-a-host.md) | a server with no verdicts confirms a change of a prefix that a headless host cannot follow | fixed |
| [1464](1464-stop-of-a-parked-member.md) | the wait for a parked member's stop leaves out a headless host | fixed |
| [1465](1465-host-with-no-server-misses-its-pod.md) | a host that reaches no reflector and no control server never hears of its new pod | fixed |
| [1480](1480-going-back-deletes-rules-in-use.md) | on a host that goes back to 87a1b11d, VMs in groups lose all packets for seconds | partly fixed |
| [1481](1481-restart-waits-for-every-port.md) | a restarted agent follows no change until it has replaced every port's program | fixed |
| [1500](1500-saved-op-is-called-aborted.md) | an atomic batch with an invalid op calls a saved op aborted | fixed |
| [1501](1501-repeated-drain-reports-an-old-state.md) | a repeated drain says that an open host can be switched off | fixed |
| [1502](1502-untimed-arrival-undoes-a-park.md) | a domain's arrival that nobody timed undoes a later park | fixed |
| [1503](1503-stall-passes-for-a-flood.md) | writes below the assured rate get 429 after a stall | fixed |
| [1504](1504-host-behind-the-backup-takes-vms.md) | a host that is behind the backup undoes a move, a park and a stop after a restore | partly fixed |
| [1505](1505-held-up-arrival-undoes-a-stop.md) | an arrival that was held up undoes a later stop | fixed |
| [1506](1506-held-up-claim-outlasts-the-history.md) | a claim that is held up for longer than the history takes a VM back | fixed |
| [1507](1507-held-up-start-undoes-a-second-park.md) | a start that was held up undoes the park of a VM that was parked already | fixed |
| [1508](1508-change-of-groups-ends-a-wait-for-a-port.md) | a change of a VM's groups ends the wait for its port | fixed |
| [1509](1509-edges-tests-meet-its-own-keepalive.md) | two of the edge's tests fail if the reflector's first frame takes half a second | fixed |
| [1550](1550-gateway-announces-anothers-exit.md) | a gateway announces a prefix that leads out by another, and its packets circle | fixed |
| [1551](1551-crashed-gateway-undoes-a-write.md) | a gateway that boots after a crash goes back into a prefix that the operator took it out of | fixed |
| [1552](1552-stopped-last-gateway-stays-in.md) | a gateway that is stopped as the last VM of a second prefix stays in it | fixed |
| [1553](1553-restarted-gateway-misses-a-hang.md) | a gateway that has restarted does not pass over one that hangs | fixed |
| [1554](1554-gateway-parked-with-no-api.md) | a gateway that is parked while it has no API goes on announcing | fixed |
| [1555](1555-gateway-on-a-headless-host-stays-out.md) | a gateway on a headless host cannot come back | fixed |
| [1556](1556-no-bird-after-the-way-back.md) | the changelog's way back leaves a gateway with no BIRD | fixed |
| [1570](1570-two-ways-round-more-open.md) | a lost VM comes back more open by a port that it had taken over, or by a second new group | fixed |
| [1571](1571-restore-cuts-off-an-old-host.md) | a restore cuts off every VM of an old host that missed the end of an upgrade | fixed |
| [1572](1572-restore-to-a-deleted-group.md) | a restore cuts off a headless host's VM whose group has been deleted since the backup | partly fixed |
| [1573](1573-wait-forgets-a-wider-rule.md) | after a finish or a restore, a wait for a rule that lets more out passes over a headless host | fixed |
| [1574](1574-parts-outlast-a-restore.md) | after a restore to level 11, a host that goes back drops allowed packets | fixed |
| [1600](1600-parked-vm-returns-to-old-rules.md) | a parked VM returns to a right that its group has just lost | fixed |
| [1601](1601-repeat-of-a-half-saved-batch.md) | the repeat of a heavy batch that was half saved gets 413, "Nothing was saved" | fixed |
| [1602](1602-limits-on-groups-at-each-op.md) | an atomic batch that ends within the limits on groups is refused | fixed |
| [1620](1620-udp-fragments-miss-their-member.md) | a UDP flow with some fragments reaches two members of a prefix | open |
| [1621](1621-move-loses-flows-of-a-crowded-port.md) | a VM with tens of thousands of flows loses some at each move | fixed |
| [1622](1622-open-vms-answers-are-dropped.md) | an open VM that has lost a flow cannot answer a VM that has just moved | fixed |
| [1623](1623-second-sctp-path-never-comes-up.md) | the second path of an SCTP association never comes up under rules with no port | partly fixed |
| [1624](1624-untracked-vm-answers-by-no-rule.md) | an untracked VM with a rule out to a group answers VMs that are not in it | fixed |
| [1640](1640-frozen-reflectors-use-up-the-hearing.md) | frozen reflectors use up the time in which a host can show a rollback | fixed |
| [1641](1641-full-disk-knows-no-new-token.md) | a server with a full disk forwards no write of a token that was made since | fixed |
| [1642](1642-reads-give-up-before-slow-disks.md) | traces, and reads on a slow follower, give up while writes succeed | fixed |
| [1643](1643-members-do-not-change-on-slow-disks.md) | with syncs of 0.4 s, no member can join, and no removal is confirmed | partly fixed |
| [1660](1660-cut-off-gateway-with-no-api-draws-packets.md) | a gateway that has lost both the underlay and the API draws packets | fixed |
| [1661](1661-gateway-is-not-left-with-no-servers.md) | a gateway that loses its router is not left while the control servers are away | open |
| [1662](1662-ended-transient-domain-after-a-restore.md) | a transient domain that ended after a backup is not parked after the restore | fixed |
| [1663](1663-untimed-arrival-undoes-a-move.md) | a domain whose start nobody timed takes its VM from a later copy | fixed |
| [1664](1664-returning-gateway-misjudges-a-second-prefix.md) | a gateway that returns misjudges its part in a second prefix | fixed |
| [1665](1665-restored-server-gives-a-headless-host-a-vm.md) | a restored server starts a VM on a host that it calls headless | fixed |
| [1666](1666-wait-after-a-park-misses-the-old-host.md) | a wait for a parked VM's stop or move does not wait for the host that it left | fixed |
| [1667](1667-wait-for-a-member-that-left-in-two-steps.md) | a wait leaves out the headless host that a member left in two steps | fixed |
| [1668](1668-gateway-is-not-passed-over.md) | a gateway that cannot carry packets is not passed over, after a restore or in a prefix of its own | fixed |
| [1669](1669-parked-gateway-announces-after-a-restart.md) | a parked gateway with no API announces again when its service restarts | fixed |
| [1670](1670-gateway-announces-another-first-exit.md) | packets circle when a tenant has a gateway with another `--prefix` | fixed |
| [1671](1671-gateway-leaves-many-prefixes-slowly.md) | a gateway with hundreds of prefixes that lead out takes many seconds to leave them | fixed |
| [1672](1672-emptied-reflectors-lack-an-absent-agents-routes.md) | after all reflectors lose their disks, a host that starts lacks an absent agent's routes | fixed |
| [1673](1673-restore-cuts-off-a-host-with-no-agent.md) | a restore cuts off the VMs of a host that has no ready agent | open |
| [1680](1680-a-fleet-changes-feeds-all-at-once.md) | when one pod loses its edges, the whole fleet changes feeds at once | fixed |
| [1681](1681-cleared-dscp-keeps-a-reflector-down.md) | where the network clears the DSCP, hosts that fall back keep a slow reflector down | fixed |
| [1700](1700-leaver-mixes-groups-and-rules.md) | the host that a VM is leaving gives it its old groups with newer rules | fixed |
| [1701](1701-pod-is-not-always-brought.md) | a host with no server misses its new pod if its agent has restarted, or the pod's ids are scattered | fixed |
| [1702](1702-stopped-open-vm-regains-a-group.md) | a VM that was stopped in no group comes back in the groups of its domain's metadata | fixed |
| [1703](1703-first-stage-costs-a-commit.md) | over slow links, a batch that puts VMs in new combinations gets 504 from a follower | fixed |
| [1704](1704-restart-erases-arrivals.md) | an agent's restart erases the times at which domains arrived | fixed |
| [1705](1705-helpers-vouch-for-a-move-home.md) | helpers vouch for a move home that its host never had | fixed |
| [1706](1706-first-group-answers-by-no-rule.md) | an untracked VM that joins its first group beside a headless host answers by no rule | fixed |
| [1707](1707-untracked-packet-passes-for-a-reply.md) | a headless host takes an untracked VM's packet for a reply | fixed |
| [1708](1708-sctp-path-under-a-rule-out-to-a-group.md) | a second SCTP path never comes up if the server has a rule out to the client's group | fixed |
| [1709](1709-fragments-part-from-their-first.md) | since bug 1620's fix, a prefix's fragments can part from their first | fixed |
| [1710](1710-plain-vm-passes-for-a-gateway.md) | a gateway with another `--prefix` withdraws the prefixes of a plain VM in a default route | fixed |
| [1800](1800-answer-that-no-port-vouches-for.md) | a port with no flow drops an answer that its sender's host cannot call a reply | open |
| [1801](1801-reply-judged-by-two-states.md) | each end of a reply is judged by another state | fixed |
| [1802](1802-restore-reopens-a-deleted-group.md) | a restore gives a group that was deleted, or made again, the backup's wider rules | fixed |
| [1803](1803-restore-returns-a-parked-vm-to-its-group.md) | a restore puts a VM back in the only group that it left while parked | fixed |
| [1804](1804-restore-of-a-later-backup-reopens.md) | after the restore of an older backup, that of a later one reopens closed rules | fixed |
| [1805](1805-new-reflector-lacks-regrouped-vms.md) | a restore reopens a VM that was closed long before the reflectors were upgraded | fixed |
| [1806](1806-kernel-with-no-agent-refuses-a-new-host.md) | a kernel with no agent takes no packets from a host that has joined or returned since | open |
| [1807](1807-replies-by-a-passing-group.md) | a VM that returns to its first group still gets replies by its second | fixed |
| [1808](1808-untracked-answer-takes-a-flow-over.md) | under a rule out to a group, the wrong end can count as a UDP flow's opener | partly fixed |
| [1820](1820-gateway-rejoins-a-prefix-of-standbys.md) | a gateway rejoins a prefix that was given to a plain standby alone | fixed |
| [1821](1821-stop-after-a-restore-blocks-a-domain.md) | a domain cannot start a VM that was stopped after a restore | fixed |
| [1822](1822-service-says-it-watched-what-it-missed.md) | an arrival that `perch libvirt` has missed twice undoes a park | fixed |
| [1823](1823-qdisc-on-the-tunnel.md) | a qdisc on `perch0` drops tenants' packets, and nothing notices | fixed |
| [1824](1824-replaced-vm-is-heard.md) | a stopped VM is still heard if its successor is started on its host, just as that agent goes | fixed |
| [1825](1825-restarted-agent-sends-to-a-replaced-vm.md) | a restarted agent sends to a stopped VM for 5 s | fixed |
| [1826](1826-host-with-no-agent-stays-down.md) | a host with no agent stays down after a cut, if the other agents have restarted | fixed |
| [1827](1827-way-out-inside-a-vms-prefix.md) | a prefix that leads out loses its packets if it lies inside a plain VM's prefix | fixed |
| [1828](1828-gateway-undoes-a-drop.md) | a returning gateway undoes a `--drop`, and stays out of a second prefix after a restore | fixed |
| [1829](1829-held-up-arrivals-lose-their-order.md) | held-up arrivals undo an operator's move, or give a VM to the older copy of its domain | fixed |
| [1830](1830-aborted-migration-undoes-a-park.md) | an aborted migration undoes a park or a stop | fixed |
| [1831](1831-repeated-move-says-converged.md) | a repeated move of a prefix's member says that it has converged | fixed |
| [1832](1832-new-gateway-knows-none-that-has-ended.md) | a gateway with an empty disk announces the prefix of one that has ended | cannot be fixed |
| [1833](1833-gateway-stalls-on-a-slow-api.md) | a gateway does nothing while the API is slow | fixed |
| [1834](1834-long-stopped-vm-is-not-started.md) | a domain cannot start a VM whose stop has left the history | open |
| [1835](1835-namesakes-park-ends-a-claim.md) | after a restore, a redeployed domain's VM sometimes does not come back | fixed |
| [1840](1840-second-reset-is-ignored.md) | a resumed leader does not wait for a reflector whose connection was also reset just before the snapshot | fixed |
| [1841](1841-link-times-out-before-the-new-dial.md) | a resumed leader does not wait for a reflector whose old connection times out early | fixed |
| [1842](1842-running-server-lacks-the-overrides-waivers.md) | after an override with most reflectors away, a server that kept running stops all writes | fixed |
| [1843](1843-late-reflector-halts-nothing.md) | a reflector that alone holds a lost write halts nothing, if it returns 131,072 changes later | fixed |
| [1844](1844-witness-was-down-at-the-snapshot.md) | a resumed leader does not wait for a reflector that was out of its reach at the snapshot | open |
| [1860](1860-audit-chases-flood-a-host.md) | the audit's chases keep a slow host flooded | fixed |
| [1900](1900-advertisement-changes-a-tests-mtu.md) | a router advertisement changes a test's MTU, and fails CI | fixed |
| [1901](1901-vm-groups-undoes-a-rivals-untracked.md) | `perch vm groups` undoes a change of `untracked` that is made at the same moment | partly fixed |
| [1902](1902-hosts-cut-apart-fire-no-alert.md) | a tunnel that fails between two racks is in no metric, so no alert fires | fixed |
| [1903](1903-batch-takes-a-null-despite-headless.md) | a batch takes `"despite_headless": null`, which alone gets 422 | fixed |
| [1904](1904-move-to-the-senders-host-loses-packets.md) | a VM that moves to its sender's host loses that sender's packets for a moment | fixed |
| [1905](1905-newly-untracked-vm-sends-by-a-narrowed-rule.md) | a VM that becomes untracked sends by a rule in that was narrowed | fixed |
| [1906](1906-late-untracked-answer-revives-a-flow.md) | an untracked server's first answer revives a UDP flow that a change of groups has closed | partly fixed |
| [1907](1907-tracked-successor-is-read-as-untracked.md) | the tracked successor of a VM that became untracked cannot answer a host with no agent | fixed |
| [1908](1908-server-that-spoke-first-and-was-edited.md) | a server that spoke first cannot answer an untracked client, once any of its rules has changed | partly fixed |
| [1909](1909-newly-untracked-vm-loses-its-errors.md) | a VM that becomes untracked loses its ICMP errors to a host with no agent | fixed |
| [2000](2000-returned-vm-gets-no-untracked-answers.md) | a VM that awaits its flows gets no answers from an untracked server | partly fixed |
| [2001](2001-returned-vm-gets-its-predecessors-stream.md) | after a park or a port's reset, a VM gets its predecessor's stream | fixed |
| [2002](2002-fragments-evict-flows.md) | one flow of fragmented datagrams evicts a port's other flows | fixed |
| [2003](2003-edit-drops-a-fragment.md) | any edit of a VM's rules drops the fragmented datagram that is passing | fixed |
| [2004](2004-successor-cannot-answer-on-used-ports.md) | a new VM at a used address cannot exchange answers on its predecessor's UDP ports | partly fixed |
| [2020](2020-changes-wait-for-the-lock-on-devices.md) | a host kept its old rules and routes while Linux held its lock on all devices | partly fixed |
| [2021](2021-refused-source-hides-the-gateway.md) | a guest that also sent from an address which it may not use could not find its gateway | fixed |
| [2022](2022-filter-on-the-tunnel.md) | a tc filter at the tunnel's egress took a host's packets, and status exited 0 | fixed |
| [2023](2023-shared-tc-block-is-skipped.md) | a filter in a port's shared tc block was skipped | fixed |
| [2060](2060-repeat-passes-for-the-present.md) | a command that is repeated with its key passes its first answer off as the present state | fixed |
| [2061](2061-watch-stays-on-a-founder-that-went-back.md) | a watch stays on a first server whose disk has gone back, and misses every change | fixed |
| [2062](2062-aborted-migration-undoes-a-move.md) | an aborted migration undoes a move | fixed |
| [2063](2063-routers-default-route-cuts-a-gateway-from-the-api.md) | a router's default route cuts a gateway from an API that only its own default route reaches | fixed |
| [2064](2064-gateway-that-goes-back-keeps-its-holes.md) | a gateway that goes back to 87a1b11d with no boot keeps the routes of deleted prefixes | fixed |
| [2065](2065-wait-for-a-second-change-misses-the-old-host.md) | a wait for a VM's second change gets 200 while hosts still take its old copy's packets | fixed |
| [2066](2066-gateway-with-a-new-prefix-is-thrown-out.md) | a gateway that is restarted with another `--prefix` is taken out of it without end | fixed |
| [2067](2067-gateway-that-goes-back-loses-a-second-prefix.md) | a gateway that goes back to 87a1b11d stays out of a second prefix | open |
| [2068](2068-standby-gateways-send-packets-back.md) | gateways that stand in for a plain VM send its packets back, if its prefix lies inside another VM's | fixed |
| [2069](2069-running-flawed-domain-cuts-another-off.md) | a domain with flawed metadata that starts leaves another's VM parked | fixed |
| [2070](2070-rejoined-host-forgets-its-domains-vms.md) | after a restore, the guide has a host that joined since lose its domains' VMs | fixed |
| [2071](2071-return-through-a-lagging-server-meets-old-rules.md) | a parked VM that returns through a lagging server has a right that its group has just lost | partly fixed |
| [2072](2072-aborted-migration-gives-way-to-a-backups-park.md) | after a restore, a domain whose migration was aborted gives way to the backup's old park | fixed |
| [2073](2073-domain-that-migrates-in-an-outage-loses-its-vm.md) | a domain that migrates between the servers' loss and the restore does not get its lost VM back | open |
| [2074](2074-plain-vm-in-the-gateways-prefix-loses-its-pool.md) | gateways withdraw the prefixes of a plain VM that is in their own `--prefix` | open |
| [2080](2080-failed-write-hides-the-peers-reason.md) | a failed write hides why the peer ended the session | fixed |
| [2100](2100-edits-read-every-label.md) | beside one dead host, a tenant's batch of rules stalls every control server | fixed |
| [2101](2101-small-ops-stall-the-servers.md) | a batch of small ops stalls every control server, or is answered after 30 s | partly fixed |
| [2102](2102-labels-pile-up-beside-a-dead-host.md) | beside one dead host, the labels of stopped VMs pile up until Linux hosts are late | open |
| [P1](P1-one-reflector-is-enough.md) | one reflector is not enough while a control server is away, and no write is taken with none | cannot be fixed |
| [P3](P3-nobody-knows.md) | a write is lost without notice if every node that knew of it has gone back or is silent | partly fixed |
| [P4](P4-cut-off-host-and-a-dead-one.md) | a host that is wholly cut off goes on sending to one that has died | cannot be fixed |
| [P5](P5-news-on-its-way.md) | a host takes news that was on its way as it was cut off | cannot be fixed |
| [P6](P6-cut-off-host-and-its-vms.md) | a host that is cut off does not know that a VM has left it, or that it was given one | cannot be fixed |
| [P7](P7-booted-host-waits.md) | after a boot, a host forwards nothing until there is a leader | cannot be fixed |
| [P8](P8-no-deadline-without-processors.md) | no deadline holds on machines that lack processors | cannot be fixed |
| [P9](P9-old-site-with-a-forgotten-reflector.md) | old servers that return with a reflector that a restore forgot confirm writes, while they are cut off | cannot be fixed |
