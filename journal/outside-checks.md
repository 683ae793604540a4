# Every run of the check from outside

[checks/](../checks/README.md) holds Perch to [a numbered list of promises](../checks/PROMISES.md). This entry records each run, the bad ones too.
To add one, give it a row here, and a section at the end with its commands, its counts and every violation. Bugs are numbered as in [bugs.md](bugs/README.md); a P marks a case that no design can mend.

| Run | Commit | Check | Seed | Result |
|--:|---|---|--:|---|
| | `8e48481` | The quick audit, on 10 cores, before it had all of its workloads | 1105 | 27 of 55 workloads clean. Writes were lost, and hosts went back, after rollbacks |
| | `8e48481` | The full audit, 4,000 hosts | 89141 | 1 of 8 clean |
| | `8e48481` | The scripts | | 17 of 97 passed |
| [1](#run-1-the-quick-audit-at-08ac22b) | `08ac22b` | The quick audit | 17096 | 40 of 59 clean. Broken: B3, B10, B11, D3, D4, D10. One new bug, 105 |
| [2](#run-2-the-scripts-at-08ac22b) | `08ac22b` | The scripts | | 32 of 97 passed |
| [3](#run-3-the-scripts-at-a67f0b1) | `a67f0b1` | The scripts | | 94 of 97 passed. Failed: bugs 47, 87 and P1. No new bug |
| [4](#run-4-the-quick-audit-at-013a742) | `013a742` | The quick audit | 28103 | 44 of 59 clean. Broken: B1, B3, B4, B10, B11, D1, D3, D4, D6, D10, D14, D16. One new bug, 152 |
| [5](#runs-5-and-6-the-scripts-at-013a742-and-78ca911) | `013a742` | The scripts | | 94 of 97 passed, and one was stopped unfinished. Failed: bugs 47 and P1 |
| [6](#runs-5-and-6-the-scripts-at-013a742-and-78ca911) | `78ca911` | The scripts | | 95 of 97 passed. Failed: bugs 47 and P1. No new bug |
| [7](#run-7-the-full-audit-at-78ca911) | `78ca911` | The full audit, 4,000 hosts | 5678 | 2 of 8 clean. Broken: B3, B7, B8, B10, B11, B13, D4, D5, D10. One new bug, 186, in the audit itself |
| [8](#runs-8-and-10-the-scripts-at-6b15de6) | `6b15de6` | The 97 older scripts | | 96 of 97 passed. Failed: bug P1 |
| [9](#run-9-the-quick-audit-at-6b15de6) | `6b15de6` | The quick audit | 256199985 | 50 of 59 clean. Broken: D3, D10, by bugs P1 and P5. No new bug |
| [10](#runs-8-and-10-the-scripts-at-6b15de6) | `6b15de6` | 14 newer or changed scripts | | 12 of 14 passed. Failed: bug 191, and a script that is itself wrong |
| [11](#run-11-the-quick-audit-at-17af241) | `17af241` | The quick audit | 805216816 | 48 of 59 clean. Broken: D3, D10, by bugs P1 and P5. No new bug |
| [12](#run-12-the-scripts-at-17af241) | `17af241` | The 97 older scripts | | 96 of 97 passed. Failed: bug P1 |
| [13](#run-13-the-full-audit-at-718900a) | `718900a` | The full audit, 4,000 hosts | 90310 | 3 of 8 clean. Broken: B3, B7, B8, B10, B11, B13, D3, D4, D5, D10, D12, D13. Three new bugs: 318, 319, and one seen only on a starved machine |
| [14](#run-14-the-scripts-at-718900a) | `718900a` | The 97 older scripts | | 96 of 97 passed. Failed: bug P1 |
| [15](#run-15-the-workload-reflectors-alone-at-718900a) | `718900a` | Run 13's `reflectors`, alone | 90310 | Not clean. Broken: B3, B7, B8, B10, B11, B13, D4, D5, D9. No new bug |
| [16](#run-16-the-quick-audit-at-0335f00) | `0335f00` | The quick audit | 68812 | 48 of 59 clean. Broken: D3, D4, D10, by bugs P1, 151 and P5, and by one new bug |
| [17](#run-17-the-workloads-floods-and-five-servers-at-0335f00) | `0335f00` | Run 13's `floods` and `five-servers`, 4,000 hosts | 90310 | 0 of 2 clean. Broken: B3, B11, B13, D1, D4, D5, D10, D11, D13, D14. Bugs 318 and 319 broke nothing. New: one 408 on a starved machine |
| [18](#run-18-the-scripts-at-0335f00) | `0335f00` | The 97 older scripts | | 96 of 97 passed. Failed: bug P1 |
| | `0335f00` to `3b6ef07` | [The core tester's runs](#the-core-testers-runs): `churn.py` 66 times, 9 workloads of the audit, and 51 scripts | 46121, and others | Broken: B3, D3, D4, D10, D12, D21, D23, by bugs P1, P5, P7 and 151, and by five new ones: 412, 433, 434, 444 and 452 |
| [19](#run-19-the-full-audit-at-aade2c4) | `aade2c4` | The full audit, 4,000 hosts, after the round's last fixes | 29539 | 1 of 6 clean; two more did not finish. Broken: B3, B7, B8, B9, B10, B11, B13, D4, D5, D10, D12, by bugs 42, 151 and P5, and probably 55 and 186. Three schedules that had been clean missed the 3 s |

The runs at `8e48481` are the ones that the list of bugs was made from.

## Run 1: the quick audit at 08ac22b

    checks/audit/run.sh bin/perch OUT        # it drew seed 17096

12 minutes on 32 cores, with Linux 7.3, and nothing beside it but compilers and small unit tests. 59 workloads of 8 to 400 hosts, and 10,297,115 probes. All could run.
No write was lost, no host went back, no packet crossed tenants or looped, and no node crashed.

- **Broken,** with violations of checks made: B3 14,519 of 8,387,649; B10 497 of 2,472,494; B11 1,350 of 2,415,871; D3 39,850 of 294,913; D4 2,050 of 7,870,542; D10 411 of 568,991.
- **Held,** with checks made: B1 819,839; B2 27,782; B4 3,755,189; B5 10,295,897; B6 8,052,469; B7 45,996; B8 473,286; B9 253,766; B12 295; D1 836,236; D2 27,782; D5 3,133,168; D6 3,755,189; D7 10,295,897; D8 8,487,669; D9 40,250; D11 253,584; D12 417,941; D13 319,009; D14 14,893,344; D15 4,067,124; D16 6,408,625.
- **Not checked:** B13, which needs `--full`.

**Bug 105, new in this run: a VM is delivered at a host that it has left, after the 3 s (B3).** A VM moves to a host that has just been killed, frozen or cut from the reflectors, and the API acknowledges the move.
Connected hosts go on sending to its previous host, which delivers, for up to about 4 s after the acknowledgement. That was 457 probes in 7 workloads. The smallest is
`checks/traces/moved-away-and-back-unheard.jsonl`. Here is `small-tangle-17099`, where host-5 was killed at 13.96 s:

    18.410 probe blue/10.0.0.143 from host-14: [host-14 to host-3 #1208] [host-3 delivers #1208] {#1208 move host-3, acked 14.010} {#1234 move host-5, acked 14.526}

Three of the seven (that trace, `small-tangle-17099` and `unheard-stops`) were then run on `8e48481` with the same seed, and none delivered at a host that the VM had left.
P6 does not excuse it: the hosts that send and deliver are connected. In `tangle-17098` the previous host was frozen too, so there only the sender's choice was late.

Every violation follows. B10 and B11 count some of B3's probes again. Stall is the longest that the recorder itself was kept waiting. Bugs were assigned by symptom.

| Workload | Hosts | Stall, ms | Violations | What was seen | Bug |
|---|--:|--:|---|---|---|
| `cut-in-two-steps` | 48 | 47 | B3 102 | not delivered to a VM that was put on a host already cut off | P6 |
| `cuts` | 400 | 69 | B3 3,031 | not delivered to a VM that was put on a host already cut off | P6 |
| `cuts` | 400 | 69 | B3 17 | delivered on the right host, by an older placement | P6 |
| `cuts` | 400 | 69 | B3 62 | delivered at a host that the VM had left | 105 |
| `cuts` | 400 | 69 | D10 70 | took news through a one-way cut | P5 |
| `cuts` | 400 | 69 | D10 84 | changed its choice after a cut | P5 |
| `emptied-reflector` | 48 | 31 | D3 3,460 | a valid write got 503 | 49 |
| `floods` | 400 | 21 | B3 2,067 | not delivered to a VM that was put on a host already cut off | P6 |
| `hosts-lose-reflectors` | 48 | 43 | B3 446 | not delivered to a VM that was put on a host already cut off | P6 |
| `island-amid-moves` | 48 | 19 | B3 317 | not delivered to a VM that was put on a host already cut off | P6 |
| `late-news` | 48 | 22 | D10 124 | changed its choice after a cut | P5 |
| `late-news` | 48 | 22 | D10 132 | took news through a one-way cut | P5 |
| `reflectors` | 400 | 100 | D4 83 | sent by way of the VM's previous host | 34 |
| `restart-while-waiting` | 48 | 28 | B3 2,477; B10 295; B11 243; D4 993 | a restarted host is "not ready", or others have no route to it | 50 |
| `restart-while-waiting` | 48 | 28 | D3 1,932 | a valid write got 503 | 49 |
| `restart-while-waiting` | 48 | 28 | D3 14 | a valid write got 409: the host was not ready | 50 |
| `restart-without-majority` | 48 | 12 | B3 1,723; B10 117; B11 841 | a restarted host is "not ready", or others have no route to it | 50 |
| `small-tangle-17097` | 24 | 62 | B3 7 | delivered at a host that the VM had left | 105 |
| `small-tangle-17099` | 24 | 38 | B3 67 | delivered at a host that the VM had left | 105 |
| `tangle-17098` | 48 | 28 | B3 9 | delivered at a host that the VM had left | 105 |
| `tangle-17100` | 48 | 92 | B3 38 | delivered at a host that the VM had left | 105 |
| `tangle-17100` | 48 | 92 | B3 173 | not delivered to a VM that was put on a host already cut off | P6 |
| `trace-moved-away-and-back-unheard` | 24 | 7 | B3 261 | delivered at a host that the VM had left | 105 |
| `trace-moved-away-and-back-unheard` | 24 | 7 | B3 1,039 | not delivered to a VM that was put on a host already cut off | P6 |
| `trace-restart-with-one-away` | 24 | 13 | B3 1,283; B10 26; B11 98; D4 563 | a restarted host is "not ready", or others have no route to it | 50 |
| `trace-restart-with-one-away` | 24 | 13 | D3 211 | a valid write got 503 | 49 |
| `trace-saved-move-while-servers-wait` | 8 | 22 | D3 66 | a valid write got 503, with one server and two reflectors away | P1 |
| `unheard-stops` | 48 | 22 | B3 193 | not delivered to a VM that was put on a host already cut off | P6 |
| `unheard-stops` | 48 | 22 | B3 13 | delivered at a host that the VM had left | 105 |
| `waits` | 400 | 84 | B3 1,194; B10 59; B11 168; D4 411 | a restarted host is "not ready", or others have no route to it | 50 |
| `waits` | 400 | 84 | D10 1 | changed its choice after a pause | P5 |
| `waits` | 400 | 84 | D3 34,147 | a valid write got 503 | 49 |
| `waits` | 400 | 84 | D3 20 | a valid write got 409: the host was not ready | 50 |

Clean: `back-as-all-restart`, `death-in-the-dark`, `empty-tables`, `five-servers`, `hosts-lost`, `leader-lost`, `old-copies`, `old-copy`, `one-at-a-time`, `quarter-cut`, `reflector-found-again`, `reflectors-crash-often`, `reflectors-restart`, `reflectors-stutter`, `returns`, `rollback-all`, `rollback-all-but-one`, `rollback-all-but-one-cut`, `rollback-minority`, `rollback-minority-and-reflectors`, `rollback-single-server`, `small-tangle-17096`, `small-tangle-17098`, `small-tangle-17100`, `small-tangle-17101`, `tangle-17096`, `tangle-17097`, `tangle-17099`, `tangle-17101`, `trace-crash-while-reflectors-down`, `trace-cut-in-two-steps`, `trace-host-loses-only-reflectors`, `trace-island-drops-a-mover`, `trace-one-server-and-two-reflectors-away`, `trace-reflector-found-again`, `trace-two-halves`, `two-halves`, `two-reflectors`, `unheard-writes`, `unheard-writes-outlive-majority`.

## Run 2: the scripts at 08ac22b

    checks/run

5 minutes on the same machine, 8 at a time. 32 passed and 65 failed; none ended as `ERROR` or `HUNG`. The script of `--long` was not run.

| Bug | Script | What it printed |
|---|---|---|
| 1 | `known/minority-rollback-loses-nothing` | not within 20 s: reads, with every server back |
| 3 | `api/repeated-batch-does-nothing-more` | [stop, start] got [404, 200] and left web on host-2, its repeat got [200, 200] and left it on nowhere; [start, stop] got [409, 200] and left db on nowhere, its repeat ... |
| 3 | `documents/repeated-batch-undoes-nothing` | the repeat answered [200, 200, 200, 200], and removed the VM and the tenant that both answers confirm |
| 4 | `api/keys-and-markers-outlast-a-fast-clock` | a repeat 0.0 s later was applied again (seq 10, then 13), and took the VM from host-3 back to host-2; 4 s after a VM stopped on host-2, host-3 sends to its older place, ... |
| 4 | `documents/key-outlives-a-fast-clock` | on a server 1200 s ahead, the repeat of a saved start got 409, and that of a move took the VM from host-3 back to host-2 |
| 4 | `store/fast-clock-doubles-no-write` | the repeat of a move saved at seq 6 was carried out again: the VM went back from host-3 to host-2, at seq 9 |
| 5 | `store/survivor-keeps-its-history` | later term, control-2 ran on: control-2 confirmed a tenant's old CIDR; 3 s after it was back, control-3 read the VM at seq 7, and 21 was confirmed ; same term, control-3 ... |
| 7 | `known/single-server-keeps-its-word` | a confirmed write is gone (404), and the server answers as if nothing had happened |
| 8 | `known/unnoted-write-survives-rollback` | not within 20 s: reads, with every server back |
| 9 | `known/founder-with-old-disk-confirms-nothing` | one server of three confirmed a new admin's token and the old one's revocation; the old one still works |
| 12 | `store/failed-sync-is-not-trusted` | 6 pages whose sync had failed were never written again, and 101 writes were confirmed on top of them: the server never starts again |
| 13 | `store/read-error-sets-nothing-aside` | after one start with a read error the server has moved its log and snapshot away, and waits for ever: its disk is old: it ends at entry 0 of term 0 with version 0 of the ... |
| 14 | `store/copy-of-changed-files-is-noticed` | the copy went unnoticed, and 506 answers came from the older history: control-3 confirmed a start in a tenant whose deletion had been confirmed |
| 15 | `store/wiped-log-file-erases-nothing` | the server reported no damage and deleted 2 of its 3 log files, with the only copy of sound, confirmed entries |
| 16 | `store/wrong-bit-in-last-write-is-reported` | the server took one wrong bit for a torn write, and erased the entry: its disk is old: it ends at entry 10 of term 2 with version |
| 17 | `store/override-on-a-swapped-disk-keeps-its-word` | not within 10 s: the server is back |
| 20 | `security/tunnel-fragments-are-not-tracked` | 5,000 datagrams of 1436 bytes from one VM left 4331 entries in another host's table of connections |
| 20 | `security/tunnel-fragments-stay-in-their-tenant` | packets crossed tenants: at attempt 1, red's VM got a packet that ends in b'rrrrrrrrrrrrrrrrrrrr-SECRET BLUE-SECRET BLUE-SECRET BLUE-SEC' |
| 21 | `security/masquerade-cannot-enter-tunnel` | a packet crossed tenants, by host-2's second address: blue's VM got (b'from red', ('10.0.0.1', 1)) |
| 21 | `security/masquerade-is-closed-before-the-table` | a packet crossed tenants, 3 s after host-1's agent made its filter: blue's VM got (b'from red', ('10.0.0.1', 1)) |
| 22 | `routing/foreign-route-crosses-no-tenants` | packets crossed tenants: red reached blue's VMs ['near', 'far'], and status says: HEALTHY: every host is up and current |
| 24 | `security/empty-batch-is-answered` | 15 of 162 empty batches got no answer in 6 s |
| 26 | `store/tenant-cannot-make-a-full-disk-final` | with room again, 1 of 3 servers call their log damaged for good, and writes are saved |
| 30 | `known/revoked-token-reads-no-vms` | the revoked token still reads ['/v1/search?q=secret', '/v1/hosts/host-3/routes'] |
| 31 | `security/deleted-tenants-token-reads-nothing` | in round 6 the old tenant's token read the new tenant's VM: ... |
| 32 | `known/stopped-vm-cannot-send` | 40 packets from the stopped VM were delivered more than 10 s after its stop |
| 33 | `api/token-put-again-with-a-ttl` | the PUT with ttl_seconds 1 got 200, and 2.5 s later the token is still good |
| 33 | `documents/token-put-with-another-life` | a PUT with ttl_seconds 1 got 200, and the token never expires |
| 41 | `known/host-finds-a-new-reflector` | 15 s after the heal host-1 still sends to host 2, and the VM is on host 3 |
| 43 | `security/global-rp-filter-is-noticed` | 10 s later no packet passes, /readyz says ready, and status says: HEALTHY: every host is up and current |
| 43 | `security/tunnel-routes-come-back` | 3 s later no packet passes; host-1 has 0 routes into the tunnel, and status says: HEALTHY: every host is up and current |
| 45 | `routing/agent-at-another-address-is-noticed` | no packet reaches host-2, yet a move to it with wait=converged got 200, and status says: HEALTHY: every host is up and current, but with 3 stand-ins that can carry no ... |
| 47 | `known/release-is-no-step-back` | host-3 went from host-1 to host-2 to no route, and back to host-1 |
| 48 | `ci/slow-disks-elect-a-leader` | no write was saved in 10 s after the leader died, with 120 ms a sync: 73 answers, all of {503} |
| 48 | `store/slow-disk-still-elects` | a majority with intact disks and every reflector elect no leader in 25 s, if a sync takes 150 ms on one control server, or 450 ms on the reflectors |
| 49 | `known/emptied-reflector-stops-no-writes` | 503 after 10 s with a majority and every reflector up: b'{"title":"Service Unavailable","status":503,"detail":"not saved: no majority of the contro' |
| 49 | `known/restart-in-maintenance-stops-no-writes` | 10 s after the restart a write gets 503, and the host's VM is not reached |
| 50 | `known/restarted-agent-needs-no-leader` | 12 s after its restart host-1 answers [5] (5 is not ready), and its VM is not reached |
| 51 | `known/slow-link-catches-up` | after 40 s, in which the link could carry 640 KB, the host had not got a table of 12,000 routes |
| 51 | `routing/host-gets-ready-behind-slow-link` | behind 256 kbit/s the host was sent 1452 KB in 45 s and never got ready |
| 51 | `routing/reflector-starts-behind-slow-link` | behind 8 Mbit/s the reflector was sent 40 MB in 40 s and never got the intent: no host has the acknowledged move |
| 52 | `store/override-keeps-the-fleet` | with 1 server a move got 200 and reached no host: the members are ['control-1', 'reflector-1'], and reflector-2 has stopped itself ; with 3 servers the overrides ... |
| 53 | `store/override-outlives-the-reflectors` | the overrides ended with [0, 0], and two intact servers of three still read nothing; these fail too: backup, invite, member remove |
| 57 | `security/agent-recovers-from-netlink-error` | 16 s after read 2 failed, host-1 is headless; its log ends: n" error="rules in the nftables table perch: netlink validate: mismatched sequence in netlink reply" |
| 58 | `store/leaders-bad-snapshot-blocks-nobody` | after 30 s control-1 has still not been refilled, and the leader has not reported its damaged snapshot |
| 58 | `store/room-again-means-writes-again` | with room again it took 5.3 s to catch up, and 12 unfinished snapshots had piled up on the full disk |
| 59 | `api/removing-hosts-holds-up-no-write` | while three batches removed 3,000 empty hosts, a move took 4.0 s; failures: [504] |
| 60 | `api/highest-host-id-ends-no-joining` | after ids [262143, 262142, 262141] were registered and removed, no host can join: perch: host id 262143 has been used, and there is none higher: start another cluster |
| 61 | `documents/server-starts-with-a-slow-clock` | not within 10 s: control-3, whose clock is 20 minutes slow, starts and takes a write |
| 61 | `documents/unsaved-certificate-is-reported` | status was healthy throughout, and then host-1 could not start: perch-host: the certificate of host-1 expired at 2027-01-05T16:56:41Z: if this machine's clock is right, ... |
| 62 | `api/converged-move-to-a-restarted-host` | 200 came after 0.0 s, and half a second later the VM's host is up and still drops its packets as not ready |
| 62 | `api/converged-start-on-a-returned-host` | after 22 of 30 answers of 200, up to 7 of 10 untouched hosts still said no route |
| 62 | `known/wait-is-true-for-a-frozen-host` | wait=converged answered 200, and no host can reach the VM |
| 63 | `api/config-flag-wins-over-the-environment` | the VM of the cluster that --config does not name was stopped, with exit status 0 |
| 64 | `documents/seq-zero-is-no-match` | a VM whose seq is not 0 was stopped by "if_match": 0 and by --if-seq 0 |
| 65 | `api/status-sees-a-cut-between-followers` | status says healthy, with no problem, while control-1 and control-3 are cut apart; once the leader is lost, writes get [503, 503] |
| 65 | `documents/status-sees-a-cut-between-followers` | control-1 and control-3 have not heard each other for 6 s, so the loss of control-2 would stop all writes, yet status says healthy |
| 66 | `documents/ping-fails-at-the-wrong-host` | blue/web runs on host-2, and a packet from host-4 ends on host-1, yet perch ping exits with 0 in a lab and in an installed cluster |
| 66 | `documents/trace-is-right-beside-a-cut-off-server` | every host reaches the VM, yet perch trace says unreachable, with ['differs'] for reflector-1, reflector-2, reflector-3, host-2, host-4 |
| 68 | `api/deleting-a-tenant-ends-no-watch` | the watch ended: perch: the changes after seq 270004 are no longer all kept, only those after 273933: watch from now on, and then read the state afresh (410 Gone) |
| 69 | `api/batch-takes-a-key-of-255-bytes` | the op got {'title': 'Unprocessable Entity', 'status': 422, 'detail': 'the idempotency key has 257 bytes: use at most 255', 'code': 'invalid'} |
| 69 | `documents/batch-takes-any-valid-key` | with a key of 253 bytes, twelve valid starts got [200, 200, 200, 200, 200, 200, 200, 200, 200, 200, 422, 422] |
| 69 | `documents/joining-server-is-not-ready` | control-2 is joining and has no vote, yet its /readyz is 200 |
| 69 | `documents/lost-secret-is-a-failure` | with stdout on a full disk, these exit with 0: token create, invite host, token recover |
| none: see below | `documents/restore-goes-back-to-the-backup` | a token of the backup is not good |

`documents/restore-goes-back-to-the-backup` fails only because the interface changed: `perch restore` now revokes the backup's tokens unless it is given `--keep-tokens`, and `--revoke-tokens`,
which D48 names, is gone. A copy of the script with `--keep-tokens` on its first restore and no flag on its second passed. The script itself was not changed. That is [bug 87](bugs/87-restore-revokes-every-token.md).

Passed: `api/empty-batch-is-answered`, `documents/certificates-renew`, `documents/cli-does-it-once`, `documents/full-disk-loses-nothing`, `documents/hosts-and-tenants-come-and-go`, `documents/keys-and-stream-survive-faults`, `documents/marker-outlives-a-fast-clock`, `documents/members-change-through-crashes`, `documents/members-change-under-load`, `documents/override-loses-only-what-it-says`, `documents/readme-works-as-written`, `documents/status-and-trace-tell-the-truth`, `documents/tokens-end-when-they-should`, `documents/writes-and-lists-follow-the-api`, `earlier/headless-hosts-keep-traffic`, `earlier/hosts-keep-each-other`, `earlier/rollback-of-all-is-noticed`, `earlier/stalled-callers-keep-nobody-out`, `earlier/trace-agrees-with-real-packets`, `known/booted-host-ignores-removed-reflectors`, `known/saved-move-reaches-hosts`, `routing/deleted-tenant-does-not-go-back`, `routing/seven-reflectors-and-a-dead-rack`, `routing/stale-intent-drops-no-host`, `routing/stale-intent-drops-no-new-host`, `security/removed-reflector-costs-no-memory`, `security/request-with-no-body-is-ended`, `store/dead-reflectors-can-be-replaced`, `store/hosts-outweigh-one-rolled-back-holder`, `store/resumed-machine-snapshot-loses-nothing`, `store/rollback-beside-a-running-server`, `store/unwitnessed-writes-outlast-their-holders`.
`known/booted-host` passes only because its host never finds the new reflector, which is bug 41.

### What runs 1 and 2 say of each bug

Each check ran once, so a bug that shows only now and then can have been missed.

| Since `8e48481` | Bugs | Evidence |
|---|---|---|
| No longer shows | 25 | `earlier/stalled-callers`, `security/request-with-no-body` |
| | 36 | `earlier/hosts-keep`, `reflector-found-again`, its trace, `two-reflectors` |
| | 37, 38 | No violation of B8 or D5; `two-halves`, its trace and `reflectors-stutter` are clean |
| | 39 | `earlier/headless`, `trace-host-loses-only-reflectors`. Only P6 is left. Whether status says "down" for "headless" was not checked |
| | 67 | `earlier/trace-agrees`, which tries only the blocked tunnel and unusable CIDRs |
| | 29, 35, 42, 46, 56 | `security/removed-reflector`, both `routing/stale-intent`, `death-in-the-dark` and its trace, `routing/deleted-tenant`, `routing/seven` |
| Shows less | 2 | `store/resumed-machine` passes, but hosts hold its writes. A write that no host holds was not tried |
| | 5 | `store/rollback-beside` and `rollback-all-but-one-cut` pass. **`store/survivor` fails** |
| | 6 | `earlier/rollback-of-all`, `store/hosts-outweigh` and `rollback-all` pass. No check loses only a change of tokens or members |
| | 7 | `rollback-single-server` is clean. **`known/single-server` fails** |
| | 4, 24 | `documents/marker-outlives` and `api/empty-batch` pass. **The other scripts of both bugs fail** |
| | 34 | `known/saved-move` and `unheard-writes` pass. In `reflectors`, a move was acknowledged 2 ms before all servers were killed and rolled back, and hosts relayed by the previous host for 8 s |
| Shows in another way | 1, 8 | The server that has the write now keeps its log and answers 503. **The other two still answer 404 for it** |
| | 17 | A plain restart after the override now halts the cluster with `rolled_back` |
| Still shows | 49, and the others in the tables | |
| Not tried | 10, 11, 18, 19, 23, 27, 28, 40, 44, 54, 55, 70 to 74 | They have no check here, or need `--long` or `--full`. No stopped VM was reached in `floods` (40) |

### Smaller runs, to explain those two

All on 4 cores of a busy machine.

| Commit | What ran | Result |
|---|---|---|
| `8e48481` | Seed 17096: `trace-moved-away-and-back-unheard`, `unheard-stops`, `small-tangle-17099` | The first: B3 1,938, of which B11 and D4 570. The second: B3 313. All were bug 39, P6, or an older placement on the right host. The third: D10 1 (P5) |
| `8e48481` | `documents/restore-goes` | Passed |
| `8e48481` | `known/minority-rollback`, `known/unnoted`, `store/override-on`, `store/resumed`, both `routing/stale-intent`, `routing/seven`, `routing/deleted-tenant`, `documents/marker-outlives`, `api/empty-batch`, `security/removed-reflector`, `security/masquerade-is-closed` | All 12 failed |
| `08ac22b` | Copies of `known/minority-rollback`, `known/unnoted` and `store/override-on` that print the servers' answers | They failed, as told above for bugs 1, 8 and 17 |
| `dc52c68` | Seed 17096: `trace-moved-away-and-back-unheard` | B3 1,259: 228 of bug 105, and 1,031 of P6 |
| `dc52c68` | `documents/seq-zero`, `documents/readme` | The first failed (bug 64), and the second passed |

## Run 3: the scripts at a67f0b1

    taskset -c 8-11,16-19 checks/run -j 5

7 minutes on 8 cores, by someone who wrote none of the code. The machine was shared: other tests ran beside it, and the load average of its 32 cores reached 203.
94 passed and 3 failed; none ended as `ERROR` or `HUNG`. The script of `--long` was not run, nor was the audit. Each script ran once.
The scripts were a copy from outside the repository. Comments aside, it differed from that commit's `checks/` in one line: `documents/restore-goes` gave no `--keep-tokens`.

| Bug | Script | What it printed |
|---|---|---|
| 47 | `known/release-is-no-step-back` | host-3 went from host-1 to host-2 to no route, and back to host-1 |
| 87 | `documents/restore-goes-back-to-the-backup` | a token of the backup is not good |
| P1 | `documents/joining-server-is-not-ready` | perch join ... exited with 1: ... not saved: a reflector must note each write, and control-1 reaches none of [reflector-1] ... |

Bug 47 is open. Bug 87 was open at that commit, and has been fixed since.

`documents/joining-server-is-not-ready` fails while it sets up. It joins a control server with the only reflector dead, and no such write is taken any more, which is the cost recorded as P1.
So it never asks for `/readyz`, and no longer checks bug 69. The script itself was not changed.

### Smaller runs, to explain run 3

Each ran once, on the same cores.

| Commit | What ran | Result |
|---|---|---|
| `a67f0b1` | A copy of `documents/joining-server` that joins first, then kills the reflector, and then starts the new server | Passed: the server was `joining` and `/readyz` was 503, and it was 200 once the reflector was back |
| `a67f0b1` | `documents/restore-goes`, with `--keep-tokens` on its first restore | Passed |
| `6f577f7` | `documents/restore-goes`, as in run 3, after the fix of bug 87 | Passed |

## A script that was replaced

`documents/joining-server-is-not-ready` joined a server while the only reflector was dead. That write is now refused ([P1](bugs/P1-one-reflector-is-enough.md)), so the script never reached its check.
It now joins first, and starts the server once the reflector is dead. A second reader found it as strict: the server is still joining with no reflector, and both demands on `/readyz` are unchanged.

## Run 4: the quick audit at 013a742

    checks/audit/run.sh bin/perch OUT        # it drew seed 28103

14 minutes on 32 cores, by someone who wrote none of the code. 59 workloads of 8 to 400 hosts, and 10,822,388 probes. All could run. No packet crossed tenants or looped.

- **Broken,** with violations of checks made: B1 28,626 of 820,679; B3 5,522 of 8,868,381; B4 9,790 of 3,970,528; B10 7,373 of 2,586,025; B11 9 of 2,597,708; D1 28,626 of 837,946; D3 54,127 of 306,150;
  D4 9,879 of 8,307,004; D6 9,790 of 3,970,528; D10 333 of 535,228; D14 38,416 of 15,636,324; D16 38,416 of 6,788,152.
- **Held,** with checks made: B2 41,530; B5 10,821,790; B6 8,513,203; B7 33,744; B8 504,230; B9 259,622; B12 295; D2 41,530; D5 3,259,518; D7 10,821,790; D8 8,933,952; D9 23,250; D11 268,077; D12 430,447; D13 307,267; D15 4,662,408.
- **Not checked:** B13, which needs `--full`.

**Bug 152, new in this run: the cluster stayed halted after the newer disks were put back.** In `returns`, one control server was cut off, and the other two and all reflectors went back to snapshots.
The cluster halted, as it should. With the newer disks back it halted again, for the remaining 315 s, so 17,825 VMs could not be read at the end. Hosts also followed placements that the judge found no saved write for.

| Workload | Hosts | Stall, ms | Violations | What was seen | Bug |
|---|--:|--:|---|---|---|
| `cut-in-two-steps` | 48 | 12 | B3 244 | not delivered to a VM that was put on a host already cut off | 39 |
| `cuts` | 400 | 17 | B3 1,630 | the same | 39 |
| `cuts` | 400 | 24 | D10 75 | changed its choice after a cut | P5 |
| `cuts` | 400 | 5 | D10 29 | took news through a one-way cut | P5 |
| `floods` | 400 | 17 | B3 1,464 | not delivered to a VM that was put on a host already cut off | 39 |
| `island-amid-moves` | 48 | 3 | B3 173 | the same | 39 |
| `late-news` | 48 | 7 | D10 141 | changed its choice after a cut | P5 |
| `late-news` | 48 | 6 | D10 78 | took news through a one-way cut | P5 |
| `returns` | 400 | 44 | B1, D1 28,626; D3 52,500 | VMs could not be read at the end, packets met placements that were never saved, and valid writes got 503 | 152 |
| `returns` | 400 | 44 | B4, D6 9,790; B3 208; B10 7,373; B11 9; D4 9,879; D14, D16 38,416 | hosts went back to an older location, or sent to the wrong host | 152 |
| `small-tangle-28103` | 24 | 5 | D3 716 | a valid write got 503, with one server and two reflectors away | P1 |
| `small-tangle-28106` | 24 | 4 | B3 16 | not delivered to a VM that was put on a host already cut off | 39 |
| `small-tangle-28107` | 24 | 2 | B3 9 | the same | 39 |
| `tangle-28103` | 48 | 3 | D10 10 | took news through a one-way cut | P5 |
| `tangle-28106` | 48 | 3 | D3 624 | a valid write got 503, with one server and two reflectors away | P1 |
| `trace-moved-away-and-back-unheard` | 24 | 7 | B3 1,418 | not delivered to a VM that was put on a host already cut off | 39 |
| `trace-one-server-and-two-reflectors-away` | 8 | 36 | D3 212 | a valid write got 503, with one server and two reflectors away | P1 |
| `trace-saved-move-while-servers-wait` | 8 | 7 | D3 75 | the same | P1 |
| `unheard-stops` | 48 | 40 | B3 360 | not delivered to a VM that was put on a host already cut off | 39 |

The other 44 workloads were clean. Two known issues were worse than the README then said:

- **Bug 39** was said to last 1.5 s. In `cuts`, a placement was acknowledged 1.53 s after its host was cut off. Where all reflectors restarted just then, the latest was 2.5 s after.
- **Bug P5** was said to be news that was already on its way at the cut. In `late-news` and `cuts`, hosts took changes that were made up to 0.9 s after it, until the reflectors froze.
  The cut then healed, and the frozen reflectors' machines sent what had waited in their sockets. Through a one-way cut, hosts took changes that were made up to 0.2 s after it.

## Runs 5 and 6: the scripts at 013a742 and 78ca911

    checks/run

The two commits differ only in documents. Each script ran once in each run, on 32 cores, from the same copy as in run 3. The script of `--long` was not run.
Run 5 was stopped for lack of time, with `store/unwitnessed-writes-outlast-their-holders` unfinished. In run 6, which took 5 minutes, that passed in 80 s. The same two failed in both:

| Bug | Script | What it printed |
|---|---|---|
| 47 | `known/release-is-no-step-back` | host-3 went from host-1 to host-2 to no route, and back to host-1 |
| P1 | `documents/joining-server-is-not-ready` | perch join ... exited with 1: ... not saved: a reflector must note each write, and control-1 reaches none of [reflector-1] ... |

The second is the old script, which fails while it sets up, and not [its replacement](#a-script-that-was-replaced).

## Run 7: the full audit at 78ca911

    checks/audit/run.sh bin/perch OUT --full        # it drew seed 5678

26 minutes on 32 cores, with Linux 7.3, by someone who wrote none of the code. Beside it, only compilers, small unit tests and readers of its own records were allowed. The processors were 64 to 89% busy.
8 workloads of 4,000 hosts, each run once, and 14,319,061 probes. All could run. No write was lost, no host went back, no packet crossed tenants or looped, and no node crashed.

- **Broken,** with violations of checks made: B3 8,797 of 12,324,532; B7 1,488 of 33,561; B8 33 of 787,802; B10 115 of 3,990,699; B11 546 of 2,921,224; B13 10,318 of 47,586,303; D4 1,847 of 11,683,947; D5 685 of 4,125,224; D10 482 of 687,764.
- **Held,** with checks made: B1 2,077,012; B2 31,164; B4 5,322,982; B5 14,289,735; B6 12,719,475; B9 341,947; B12 40; D1 2,095,543; D2 31,164; D3 193,552; D6 5,322,982; D7 14,289,735; D8 13,991,377; D9 22,509; D11 341,900; D12 164,194; D13 593,162; D14 21,744,671; D15 5,735,461; D16 12,657,829.

B10, B11 and B13 count some of the others' probes again, and are left out of this table.

| Workload | Schedule | Stall, ms | Violations | What was seen | Bug |
|---|---|--:|---|---|---|
| `reflectors` | `death-in-the-dark` | 352 | B7 1,488 | forwarded to a dead host until 11 s after its death, and 4.1 s after the reflectors' return | 42, 55 |
| `reflectors` | `back-as-all-restart`, `rollback-all` | 250 | B3 699; B8 31; D4 697; D5 683 | the packet went the right way, but took over 1 s, and up to 2.7 s | 186, and perhaps 55 |
| `five-servers` | `rollback-minority-and-reflectors` | 514 | B8 2; D5 2 | the same, up to 1.07 s | 186 or 55 |
| `cuts` | `cut-in-two-steps`, `island-amid-moves`, `hosts-lose-reflectors`, `unheard-stops` | 126 | B3 7,097 | not delivered to a VM that was put on a host already cut off | 39 |
| `floods` | `past-the-history` | 31 | B3 1,001 | the same | 39 |
| `cuts` | `late-news` | 70 | D10 345 | took changes that were made up to 0.8 s after a cut, or 0.15 s after a one-way cut | P5 |
| `cuts` | `cut-in-two-steps`, `island-amid-moves` | 38 | D10 137 | took changes that were made just before the cut was complete | P5 |
| `returns` | `rollback-all-but-one-cut` | 45 | D4 152 | sent to a VM's previous host, and dropped, until the newer disks were back | 151 |
| `waits` | `old-copy` | 98 | D4 998 | sent by way of a VM's previous host, until a server that had the move was back | 151 |

Clean: `one-at-a-time` and `trace-reflectors-freeze-repeatedly`.

- **Bug 42 was worse than the README said,** which was 2.5 s after a reflector's return.
- **So was bug 39.** Placements were acknowledged up to 1.61 s after the cut, and 2.2 s after it where all reflectors restarted.
- **Bug 151 showed from outside for the first time.** Four moves were late, each acknowledged at most about 30 ms before the servers and reflectors that had it were killed. The hosts were wrong until 7 to 8.5 s after the answer.
  In `returns`, the VM's next move had reached its host too, so the packets would have needed a second relay.
- **The slow packets waited mostly in the recorder** (bug 186). Of 2,869 in `reflectors`, owed or not, 1,811 were overtaken by a later probe to the same host, and one of the recorder's eight sockets had 20 times as many as another.
  That does not clear the hosts. In `five-servers`, just after all reflectors had restarted, the kernel counted a wait of 1.09 s for a processor for one agent's thread, with up to 4,682 threads ready to run.
- **Not seen:** bug 152, although `returns` has its faults; and bug 54, as `overload` was clean, with no probe wrong later than 1.05 s after its answer.
- **Little room:** hosts were right only 2.4 s after the heal in `empty-tables`, and 2.8 s after it in `past-the-history`. They are allowed 3 (bug 55).

## Runs 8 and 10: the scripts at 6b15de6

    checks/run

Run 8 took 5 minutes on 32 cores, from the same copy as in run 3, without the script of `--long`. Only the old `documents/joining-server-is-not-ready` failed, as in run 6 (bug P1). Bug 47's script now passes.

Run 10 had the twelve scripts that this copy lacks, the replacement of that one, and the stricter `documents/status-and-trace-tell-the-truth`. It ran on 4 cores of a busy machine, with a load average of about 250.
Two failed, and each was run once more to see why:

| Script | First | Again | Bug |
|---|---|---|---|
| `documents/one-tenants-flood-holds-up-no-other` | could not run: that was no flood, with 14948 ops saved (it asks for over 15,000) | with 1, the quiet tenant queues: its writes took 0.28 s, and up to 0.50 s, where the flood's took 0.36 s | 191, which breaks D34 |
| `security/no-filter-lets-nobody-into-the-tunnel` | PermissionError | could not run: a host cannot send | The script's own |

The second sends its one lawful packet from an ordinary socket of root's, which the filter refuses since bug 103 was fixed. A copy whose senders pass for an agent passed in its one run, so D55 held there.

## Run 9: the quick audit at 6b15de6

    checks/audit/run.sh bin/perch OUT --seed 256199985        # drawn at random

12 minutes on 32 cores, by someone who wrote none of the code, with the recorder as it was before bug 186 was fixed. Beside it, only compilers, small unit tests and readers of its own records were allowed.
59 workloads of 8 to 400 hosts, each run once. All could run. Every promise of the brief that it judges held.

- **Broken,** with violations of checks made: D3 1,713 of 252,735; D10 393 of 513,249.
- **Held,** with checks made: B1 821,085; B2 41,084; B3 8,517,863; B4 3,878,310; B5 10,418,124; B6 8,200,933; B7 56,464; B8 464,998; B9 269,183; B10 2,530,188; B11 2,556,385; B12 295; D1 839,777; D2 41,084; D4 7,916,225; D5 3,199,926; D6 3,878,310; D7 10,418,124; D8 8,648,889; D9 48,294; D11 286,938; D12 421,956; D13 324,040; D14 15,142,358; D15 4,465,172; D16 6,349,931.
- **Not checked:** B13, which needs `--full`.

| Workload | Hosts | Stall, ms | Violations | What was seen | Bug |
|---|--:|--:|---|---|---|
| `cuts` | 400 | 5 | D10 143 | an island's hosts took changes that were made just as its reflector was cut from the control servers | P5 |
| `cuts` | 400 | 8 | D10 128 | took changes that were made after a cut, or a one-way cut | P5 |
| `late-news` | 48 | 42 | D10 97 | the same, in one example 0.8 s after the cut | P5 |
| `tangle-256199986` | 48 | 16 | D10 25 | took a change that was made 30 ms after a one-way cut | P5 |
| `tangle-256199987` | 48 | 4 | D3 446 | a valid write got 503, with one server and two reflectors dead, frozen or out of reach | P1 |
| `small-tangle-256199987` | 24 | 15 | D3 264 | the same | P1 |
| `small-tangle-256199988` | 24 | 2 | D3 345 | the same | P1 |
| `small-tangle-256199989` | 24 | 1 | D3 378 | the same | P1 |
| `trace-one-server-and-two-reflectors-away` | 8 | 18 | D3 209 | the same | P1 |
| `trace-saved-move-while-servers-wait` | 8 | 7 | D3 71 | the same | P1 |

Each was assigned by reading its faults beside its examples. In the first row the reflector may have sent the news after the cut, which P5's proof covers, and the README's words at the time did not quite.
Bugs 39 and 152, which broke B1, B3 and B4 in run 4, were not seen.

## Run 11: the quick audit at 17af241

    checks/audit/run.sh bin/perch OUT --seed 805216816        # drawn at random

12 minutes on 32 cores, by someone who wrote none of the code, with the same recorder as in run 9. For its first 80 s other labs and tests ran beside it, by mistake; after that, only builds and small tests.
59 workloads of 8 to 400 hosts, each run once. All could run. Every promise of the brief that it judges held.

- **Broken,** with violations of checks made: D3 12,814 of 269,352; D10 1,032 of 521,785.
- **Held,** with checks made: B1 820,331; B2 36,766; B3 8,492,789; B4 3,880,835; B5 10,383,841; B6 8,189,336; B7 33,471; B8 457,214; B9 225,926; B10 2,498,992; B11 2,662,327; B12 295; D1 838,227; D2 36,766; D4 7,968,217; D5 3,199,954; D6 3,880,835; D7 10,383,841; D8 8,686,426; D9 26,264; D11 246,655; D12 419,538; D13 326,367; D14 15,108,947; D15 5,045,057; D16 6,308,548.
- **Not checked:** B13, which needs `--full`.

| Workload | Hosts | Stall, ms | Violations | What was seen | Bug |
|---|--:|--:|---|---|---|
| `cuts` | 400 | 12 | D10 89 | took changes that were made up to 0.8 s after a cut, or 0.14 s after a one-way cut | P5 |
| `late-news` | 48 | 26 | D10 239 | the same, up to 0.9 s and 0.16 s | P5 |
| `island-amid-moves` | 48 | 10 | D10 3 | took a change that was made just as the island was cut off | P5 |
| `tangle-805216818` | 48 | 23 | D10 1 | took a change that was made just as the host was cut off | P5 |
| `small-tangle-805216821` | 24 | 2 | D10 700 | took changes for 1.5 s after the only reflector within reach was cut from two of the three control servers | P5 |
| `five-servers` | 400 | 11 | D3 10,035 | for 5.3 s valid writes got 503, and 415 of them 504, with one server of five cut off one way, and two reflectors of four cut off or frozen | P1 |
| `tangle-805216819` | 48 | 13 | D3 523 | a valid write got 503, with one server and two reflectors dead, frozen or out of reach | P1 |
| `tangle-805216820` | 48 | 9 | D3 1,893 | the same, until 0.5 s after the heal | P1 |
| `small-tangle-805216816` | 24 | 7 | D3 84 | the same | P1 |
| `trace-one-server-and-two-reflectors-away` | 8 | 9 | D3 208 | the same | P1 |
| `trace-saved-move-while-servers-wait` | 8 | 26 | D3 71 | the same | P1 |

Each was assigned by reading its faults beside its examples. The counts are above run 9's, but the seed draws other tangles. The two fixed traces gave 209 and 71 there. No workload was run on the older commit with this seed.

- **Bug P5 lasted longer than the README's example of 0.9 s.** The third server went on feeding the reflector, and the last change taken was acknowledged 1.5 s after the cut. That is the silence after which a reflector gives up a server, as it was at `6b15de6`.
  So P5's proof covers it. [The list of news that a host may take](../docs/promises.md#news-that-was-on-its-way) does not: it allows only what happened while the reflector was sound.
- **Bug P1 also gives 504,** after 4 s, to writes that come in its first second. The README names only 503.

## Run 12: the scripts at 17af241

    checks/run

5 minutes on 32 cores, from the same copy as in run 3, without the script of `--long`. Each ran once, with builds and small tests beside them.
Only the old `documents/joining-server-is-not-ready` failed, as in run 8: its join is not saved while the one reflector is out of reach (bug P1).
[Its replacement](#a-script-that-was-replaced) was then run once, and passed. The other scripts that this copy lacks were not run.

## Run 13: the full audit at 718900a

    checks/audit/run.sh bin/perch OUT --full        # it drew seed 90310

26 minutes on 32 cores, with Linux 7.3, by someone who wrote none of the code, with the recorder as it was before bug 186 was fixed. 8 workloads of 4,000 hosts, each run once. All could run.
No write was lost, no host went back, no packet crossed tenants or looped, and no node crashed.

**The machine was not quiet during `reflectors`.** Builds ran beside it under `nice`, and took up to 23% of the processors. Linux's `autogroup` scheduling was on, so `nice` did not make them yield to the lab.
The readers of the audit's own records ran beside the later workloads, at the lowest priority of that scheduling too.

- **Broken,** with violations of checks made: B3 12,124 of 12,054,094; B7 1,920 of 22,935; B8 5 of 838,368; B10 1,858 of 3,818,418; B11 9,783 of 2,785,915; B13 14,049 of 46,676,668; D3 1,125 of 196,330; D4 16,057 of 11,428,684; D5 11,445 of 3,908,318; D10 668 of 741,605; D12 3 of 131,502; D13 53 of 511,357.
- **Held,** with checks made: B1 2,075,175; B2 30,201; B4 5,162,550; B5 14,013,554; B6 12,479,751; B9 372,138; B12 40; D1 2,094,714; D2 30,201; D6 5,162,550; D7 14,013,554; D8 13,716,162; D9 13,551; D11 372,097; D14 21,307,186; D15 5,712,283; D16 12,308,367.

B10, B11 and B13 count some of the others' probes again, and are left out of this table.

| Workload | Schedule | Stall, ms | Violations | What was seen | Bug |
|---|---|--:|---|---|---|
| `reflectors` | `reflector-found-again` | 776 | B3 6,843; D4 8,936; D5 6,375; D12 2 | of B3's, 812 were delivered at an old location, 93 after a stop, 227 dropped, 11 lost, and 5,700 took over 1 s | New: see below |
| `reflectors` | `reflector-found-again` | 776 | D3 1,060; D13 53 | 1,007 valid writes got 409 for a host that ran and could reach a reflector, and 53 got 429 | The same |
| `reflectors` | `death-in-the-dark` | 794 | B7 1,920 | forwarded to a dead host until 11.3 s after its death, and 4.4 s after the reflectors' return | 42 |
| `reflectors` | `death-in-the-dark`, `back-as-all-restart`, `rollback-all` | 516 | B3 4,287; B8 5; D4 4,277; D5 4,090; D12 1 | the packet took over 1 s | Mostly 186 |
| `reflectors` | `rollback-all` | 948 | D4 1,412 | four changes that were acknowledged while every server and reflector was being killed did not reach the hosts until the newer disks were back | 151 |
| `waits` | `old-copy` | 211 | B3 961; D4 1,399; D5 947 | eight changes that were acknowledged at most 30 ms before their servers and all reflectors were killed did not reach the hosts until a server that had them was back. 748 probes were delivered at an old location | 151 |
| `waits` | `old-copies` | 33 | B3 3; D4 3; D5 3 | the packet took over 1 s | 186 |
| `five-servers` | `tangle` | 99 | B3 30; D4 30; D5 30 | the packet went to the right host, and was lost | 319, new |
| `floods` | `overload` | 140 | D3 65 | a valid write got 429, 1.0 to 1.13 s after the flood's end | 318, new |
| `cuts` | `cut-in-two-steps`, `island-amid-moves` | 11 | D10 204 | took changes that were acknowledged at most 7 ms after the cut was complete | P5 |
| `cuts` | `late-news` | 71 | D10 455 | took changes that were made up to 0.84 s after a cut, or 0.05 s after a one-way cut | P5 |
| `five-servers` | `tangle` | 63 | D10 9 | took changes that were made up to 0.33 s after a one-way cut | P5 |

Clean: `one-at-a-time`, `returns` and `trace-reflectors-freeze-repeatedly`. Bug P1 was not seen.

- **New: a fleet that had to change reflectors missed the 3 s, on a starved machine.** Hosts were wrong up to 5.9 s after the answer, live ones were called down or headless, and single writes got 429 ("the log has too many writes waiting") below 1,000 a second.
  The processors were 93% busy, and a cut took the recorder up to 0.77 s to make. Bugs 55 and P8 are the nearest, but neither names the 409 or the 429, and no server was catching up, as in bug 290.
  This schedule was clean in run 7, and [in run 15](#run-15-the-workload-reflectors-alone-at-718900a). That mends nothing, and the cause is not proved.
- **Bug 318, new: single writes get 429 after a flood has ended.** The flood's last batch was answered within 0.2 s of its end. For another second most single writes, nearly all of the three busiest tenants, were refused
  because "the hosts have yet to confirm the changes before these". The audit excuses the first second.
- **Bug 319, new: part of a burst to one VM is lost between healthy hosts.** One address was probed up to 9,600 times a second, and 85 probes were lost within 0.2 s, while the kernel counted drops at full sockets.
  The 30 that count were repeats of probes lost in the same way, and are not repeated again. The UDP data plane leaves its socket's buffer at the default size.
- **Bug 151 broke the brief's 3 s this time.** In run 7 the old host had the move and relayed the packets. Here, for one move, it did not have it, and delivered them until 6.9 s after the answer.
- **The slow packets.** A probe that is overtaken by one sent to the same host 100 ms later has waited in the recorder (bug 186). Of those that took over 1 s, owed or not, that was so for 7 of 7 in `old-copies`, 9,443 of 12,042 in `rollback-all`,
  and 2,674 of 4,152 in `back-as-all-restart`. It was so for only 4,996 of 13,443 in `reflector-found-again`, and 66 of 369 in `death-in-the-dark`. The record does not clear the hosts of the rest.
- **All 668 violations of D10 were read by a script.** 667 follow a newer placement, and one a newer stop.
- **Little room:** hosts were right only 2.9 s after the heal in `past-the-history`. They are allowed 3 (bug 55).

## Run 14: the scripts at 718900a

    checks/run

5 minutes on 32 cores, from the same copy as in run 3, without the script of `--long`. Each ran once. 96 passed, and none ended as `ERROR` or `HUNG`.
Only the old `documents/joining-server-is-not-ready` failed, as in run 12: "a reflector must note each write, and control-1 reaches none of [reflector-1]" (bug P1).
[Its replacement](#a-script-that-was-replaced), and the other scripts that this copy lacks, were not run.

## Run 15: the workload reflectors, alone, at 718900a

    checks/audit/run.sh bin/perch OUT --full --seed 90310 reflectors

The audit's guide asks for a workload with a large stall to be repeated alone, and for both runs to be recorded. 4 minutes on 32 cores, with the program and recorder of run 13, and no builds beside it. 2,662,476 probes.

- **Broken,** with violations of checks made: B3 2 of 2,037,149; B7 2,202 of 21,729; B8 1 of 266,720; B10 1 of 733,003; B11 2 of 851,611; B13 2,205 of 8,732,157; D4 49 of 2,025,756; D5 3 of 997,866; D9 1 of 13,181.
- **Held,** with checks made: B1 316,073; B4 1,035,112; B5 2,662,464; B6 2,392,905; B12 5; D1 317,232; D3 32,440; D6 1,035,112; D7 2,662,464; D8 2,594,645; D10 136,326; D12 18,596; D13 1,159; D14 4,018,929; D16 4,014,808.
- **Not checked:** B2, B9, D2, D11, D15.

| Schedule | Stall, ms | Violations | What was seen | Bug |
|---|--:|---|---|---|
| `death-in-the-dark` | 686 | B7 2,201 | forwarded to a dead host until 11.1 s after its death, and 4.1 s after the reflectors' return | 42 |
| `back-as-all-restart` | 528 | B7 1; D9 1 | a host that was frozen while another died forwarded to that one 3.4 s after it thawed, while the whole fleet was returning to restarted reflectors | 55, by its symptom alone |
| `rollback-all` | 155 | D4 47 | two moves that were acknowledged while every server and reflector was being killed were relayed by the previous host until the newer disks were back | 151 |
| `rollback-all` | 155 | B3 2; B8 1; D4 2; D5 3 | the packet went the right way, but took up to 1.07 s | 186 or 55 |

- **`reflector-found-again` was clean:** no write was refused, and no probe was wrong later than 1.44 s after its answer. So what run 13 saw there needs a machine that is short of processors, or bad luck.
- **Bug 42 is no effect of the builds.** It broke B7 in runs 7, 13 and 15.

## Run 16: the quick audit at 0335f00

    checks/audit/run.sh bin/perch OUT        # it drew seed 68812

12 minutes on 32 cores, with Linux 7.3, by someone who wrote none of the code, with the recorder as it was before bug 186 was fixed. Beside it, only builds, small tests and readers of its own records were allowed.
59 workloads of 8 to 400 hosts, each run once. All could run. Every promise of the brief that it judges held.

- **Broken,** with violations of checks made: D3 20,391 of 281,383; D4 8 of 8,020,645; D10 293 of 528,877.
- **Held,** with checks made: B1 824,474; B2 36,599; B3 8,550,192; B4 3,887,142; B5 10,473,231; B6 8,250,401; B7 30,493; B8 463,044; B9 260,742; B10 2,518,375; B11 2,667,007; B12 295; D1 841,946; D2 36,599; D5 3,222,609; D6 3,887,142; D7 10,473,231; D8 8,745,921; D9 23,332; D11 267,128; D12 423,031; D13 327,360; D14 15,208,362; D15 4,319,562; D16 6,296,334.
- **Not checked:** B13, which needs `--full`.

| Workload | Hosts | Stall, ms | Violations | What was seen | Bug |
|---|--:|--:|---|---|---|
| `small-tangle-68815` | 24 | 27 | D10 29 | gave up the earlier route of a pending move, and dropped its packets, with no sound reflector | New: see below |
| `small-tangle-68815` | 24 | 27 | D10 7 | took changes that were made up to 1.3 s after the only reflector within reach lost the control majority | P5 |
| `cuts` | 400 | 12 | D10 131 | took changes that were made up to 0.9 s after a cut, or 0.12 s after a one-way cut | P5 |
| `late-news` | 48 | 29 | D10 126 | the same, up to 0.75 s and 0.37 s | P5 |
| `waits` | 400 | 25 | D4 8 | a move that was acknowledged 3 ms before every server and reflector was killed, to return with an old disk, was relayed by the previous host | 151 |
| `five-servers` | 400 | 19 | D3 18,482 | valid writes got 503, and 7 of them 504, in two periods with one server of five and two reflectors of four away | P1 |
| `tangle-68813` | 48 | 6 | D3 79 | a valid write got 503, with one server and two reflectors dead, frozen or out of reach | P1 |
| `tangle-68814` | 48 | 7 | D3 447 | the same | P1 |
| `small-tangle-68816` | 24 | 1 | D3 664 | the same | P1 |
| `small-tangle-68817` | 24 | 1 | D3 438 | the same | P1 |
| `trace-one-server-and-two-reflectors-away` | 8 | 10 | D3 211 | the same | P1 |
| `trace-saved-move-while-servers-wait` | 8 | 11 | D3 70 | the same, and until 2.5 s after they returned | P1 |

Every violation of D4 and D10 was read, by eye or by a script. Those of D3 were assigned by their times and the faults in force.

- **New: hosts gave up routes after their reflector knew that it was not sound (D10).** Six hosts had only one reflector. At 22.26 s it was left with one control server of three, and at 23.79 s it logged `sound=false`.
  A VM had been moved at 23.49 s to a host that had no reflector. Its previous host still delivered at 24.86 s, and had no route at 25.53 s. P5 covers only what a reflector sends before it can know of the fault.
  By reading: the reflector passes on the one server's answer to a barrier, and [the host takes that to mean that it is connected](bugs/105-old-host-after-move.md). For some of the 29, the probes leave open whether the change came before 23.79 s.
- **Bug P1's refusals can outlast the absence.** In the last row, writes that were sent up to 0.53 s after the nodes returned waited 2 s for the start-up check, and then got 503. The README says only "while" they are away.

## Run 17: the workloads floods and five-servers at 0335f00

    checks/audit/run.sh bin/perch OUT --full --seed 90310 floods five-servers

These first showed bugs 318 and 319. 6 minutes on 32 cores, with 4,000 hosts and the recorder of run 16. Each ran once. Builds, small tests and readers of run 16's records were allowed beside them, at the lowest priority.
No write was lost, no host went back, no packet crossed tenants or looped, and no node crashed.

- **Broken,** with violations of checks made: B3 1 of 2,969,635; B11 1 of 467,050; B13 1 of 10,802,585; D1 1 of 580,191; D4 11 of 2,871,560; D5 1 of 989,068; D10 70 of 151,485; D11 10 of 69,623; D13 8 of 517,274; D14 1 of 4,868,556.
- **Held,** with checks made: B1 576,299; B4 1,094,474; B5 3,185,860; B6 2,851,896; B8 124,411; B9 69,623; B10 805,912; B12 10; D3 59,092; D6 1,094,474; D7 3,185,860; D8 3,235,754; D12 42,756; D16 2,029,806.
- **Not checked:** B2, B7, D2, D9, D15.

B11, B13, D13 and D14 count some of the others' violations again, and are left out of this table.

| Workload | Schedule | Stall, ms | Violations | What was seen | Bug |
|---|---|--:|---|---|---|
| `floods` | `past-the-history` | 2,146 | D4 10; D11 10 | hosts sent by way of a VM's earlier host until 4.0 s after the heal, while 1,000 returned from a cut and all reflectors had just restarted | 55 |
| `floods` | `past-the-history` | 2,146 | B3 1; D4 1; D5 1 | in the same seconds, a packet went the right way, but took 1.06 s | 186 or 55 |
| `floods` | `past-the-history` | 85 | D1 1 | in the same seconds, a repeat of a saved write got 408 | New: see below |
| `five-servers` | `tangle` | 84 | D10 70 | took changes that were made up to 0.5 s after a one-way cut | P5 |

- **Bug 318 was not seen:** D3 held, and `overload` broke nothing.
- **Bug 319 broke nothing,** but the kernel still dropped packets at full sockets: 3,534 in `five-servers` and 7,446 in `floods`. 3,526 and 6,976 probes were lost and repeated, and no repeat counted as lost. The audit cannot tell whose sockets those were.
- **New: a repeat of a saved write got 408, with the advice to correct the request (D1).** Two other attempts with that key got 200 and the same seq. A server waits 2 s for a body, and the recorder stalled for 2.1 s in those seconds, with the processors 91% busy.
  So the recorder may have sent the body late. The record cannot tell that from a server that read it late. No known issue names a 408.
- **`past-the-history` was right after 2.9 s in run 13, and after 4.0 s here.** Whether the code or the stall made that difference is not known. The audit's guide asks for a repeat after such a stall, and none was made.

## Run 18: the scripts at 0335f00

    checks/run

5 minutes on 32 cores, from the same copy as in run 3, without the script of `--long`. Each ran once. 96 passed, and none ended as `ERROR` or `HUNG`.
Only the old `documents/joining-server-is-not-ready` failed, as in run 14: "a reflector must note each write, and control-1 reaches none of [reflector-1]" (bug P1).
[Its replacement](#a-script-that-was-replaced), and the other scripts that this copy lacks, were not run.

## The core tester's runs

A tester who wrote none of the code judged real processes against each promise, on 8 cores, with three records:

- **`checks/documents/churn.py`:** 66 runs with faults, 10 hosts each, 100,688 changes and 14,630,698 probes. Seeds under 2000 ran at `0335f00`, 2000 to 2399 at `2036c30`, and 3000 and up at `3b6ef07`.
  It had kills, freezes, cuts, loss, resets, refused connections, dropped large packets, emptied disks, losses of power, and replaced members and hosts. It caught each of seven kinds of damage to a record.
  It excuses a host for 5 s after its start, where the promise allows 10. It judges D3 only where a majority reaches most reflectors, or all after a restart, and so leaves bug P1 to the audit.
- **The audit:** 9 workloads at `3b6ef07`, with seed 46121. Five were clean. Two of the others ran again alone.
- **51 scripts** at `3b6ef07`, of which 50 passed. Each covers what its first lines say, and most run with no load.

B13 was not judged, as it needs 32 cores. Nor were bug P4, and the known issues of snapshots of memory, restores, Linux, and floods at 4,000 hosts provoked. Bug 42 did not show with 48 hosts.

| Broken | By |
|---|---|
| B3 | Bug 433, since fixed; bug P7; and the limit in the fourth row below |
| D3 | Bugs 412, 434 and 444, whose scripts passed after their fixes; bugs 452 and P1; and overload |
| D4 | Bugs 151 and P7, and the same limit |
| D10 | Bug P5 |
| D12 | Bug 434 |
| D21, D23 | Bugs 444 and 412 |

Every other promise held where it was judged, and so did `headless`, in 3,996 checks. No write was lost, no host went back, and no packet crossed tenants or looped. These are all the runs that raised a flag:

| Run | Violations | Cause, as the tester read it |
|---|---|---|
| `churn.py` 3 | D3 4 | The check: it took its own timeout of 0.3 s for the server's. That was corrected before the later runs |
| `churn.py` 1301 | D3 10; D4 6 | After two losses of power, servers on full cores took 3 s or more to start, and were killed again. Two moves were relayed for 11 s. Bugs 151 and P8, by the logs. It was not repeated alone |
| `churn.py` 1401 | D3 16 | New: [bug 452](bugs/452-link-that-drops-large-packets.md) |
| `churn.py` 2300 | B3 and D4 9 | Two hosts were cut from every member that they knew, and a reflector then joined. They counted as connected, but nothing could tell them of it: [a known limit](../docs/limits.md) |
| `churn.py` 1602, 3102 | B3 and D4 92, and 305 | Bug P7: new or booted hosts were not ready while there was no leader |
| `churn.py` 2102 | B3 and D4 6 | The check: a new host was not ready 8 s after its start, which the promise allows |
| `late-news`, `rollback-minority` | D3 759, and 219 | Three other labs shared the cores: bugs 54 and P8. Alone, with the same seed, neither broke D3 |
| `late-news` | D10 5; alone, 150 | Bug P5, by the report's examples |
| `trace-one-server-and-two-reflectors-away` | D3 207 | Bug P1 |
| `rollback-all` | D4 45 | Bug 151, by the report's examples |
| `documents/one-tenants-flood-holds-up-no-other` | "that was no flood" | It lacked processors beside other labs. Alone it passed |

## Run 19: the full audit at aade2c4

    checks/audit/run.sh bin/perch OUT --full        # it drew seed 29539

On 32 cores, with Linux 7.3, after the round's last fixes, by someone who wrote none of the code, with the recorder as it was before bug 186 was fixed. It began as a run of CI ended. Beside it, only readers of its own records were allowed.
6 workloads of 4,000 hosts were judged, each run once, with 11,571,273 probes. No write was lost, no host went back, no packet crossed tenants or looped, and no node crashed.

**The run was cut short, for lack of time.** It was ended after 26 minutes, during `five-servers`, which is not counted here. `trace-reflectors-freeze-repeatedly` never began. The quick audit and the scripts were not part of it.

- **Broken,** with violations of checks made: B3 442 of 10,022,529; B7 629 of 42,195; B8 5 of 655,302; B9 15 of 345,577; B10 56 of 3,001,706; B11 386 of 2,249,385; B13 1,076 of 38,415,112; D4 2,582 of 9,417,742; D5 408 of 3,158,972; D10 461 of 539,407; D12 1 of 96,806.
- **Held,** with checks made: B1 1,786,194; B2 28,573; B4 4,057,523; B5 11,539,607; B6 10,283,159; B12 30; D1 1,804,641; D2 28,573; D3 165,546; D6 4,057,523; D7 11,539,607; D8 11,497,258; D9 36,360; D11 334,407; D13 512,322; D14 17,430,110; D15 5,256,220; D16 9,463,609.

B10, B11 and B13 count some of the others' probes again, and are left out of this table.

| Workload | Schedule | Stall, ms | Violations | What was seen | Bug |
|---|---|--:|---|---|---|
| `one-at-a-time` | `reflectors-restart` | 445 | B3 5; D4 8; D5 5 | changes that were acknowledged as all reflectors were being killed were wrong on a few hosts until 3.13 s after their return. 3 probes were delivered at an old location | 55, by its symptom alone |
| `reflectors` | `reflectors-stutter` | 124 | B3 1; D4 35 | hosts sent to an earlier place until 3.17 s after the reflectors' ninth and last thaw. One probe was delivered there | 55, by its symptom alone |
| `reflectors` | `death-in-the-dark` | 1,132 | B7 629 | forwarded to a dead host until 11.6 s after its death, and 4.7 s after the reflectors' return | 42 |
| `reflectors` | `rollback-all` | 793 | B3 14; B8 4; D4 2,132; D5 18 | seven changes that were acknowledged as every server and reflector was being killed did not reach the hosts until the newer disks were back. Six moves were relayed, and a start was not reached | 151 |
| `reflectors` | `death-in-the-dark`, `back-as-all-restart`, `rollback-all` | 1,132 | B3 359; B8 1; D4 359; D5 340; D12 1 | the packet took over 1 s, and up to 2.8 s | 186 or 55: a guess |
| `cuts` | `cut-in-two-steps`, `island-amid-moves` | 24 | D10 316 | took changes that were acknowledged before the cut was complete, or as it was | P5 |
| `cuts` | `late-news` | 61 | D10 145 | took changes that were made after a cut and before the reflectors froze 0.9 s later, or up to 0.36 s after a one-way cut | P5 |
| `returns` | `empty-tables` | 56 | B3 15; B9 15 | after every agent had restarted behind a cut, some hosts had no route until 3.4 s after the heal | 55 |
| `waits` | `old-copy`, `old-copies` | 83 | B3 48; D4 48; D5 45 | the packet took over 1 s | 186 or 55: a guess |

Clean: `floods`. Bugs 318, P1 and the 408 of run 17 were not seen.

- **Worse than before: a plain restart of all reflectors missed the 3 s.** This workload was clean in runs 7 and 13. All three reflectors loaded the intent only 2.8 s after their start, where run 17 took 0.6 to 0.7 s.
  Meanwhile the control servers, which no fault had touched, lost their leader and elected it again. The processors were 83% busy. That the servers lacked processors is a guess, and a fault of the newer code is not ruled out.
- **Worse than before: `reflectors-stutter` missed the 3 s.** It was clean in runs 7, 13 and 15. The reflectors began to feed about 2.1 s after the last thaw, with the processors 89% busy. The symptom is the second case in [bug 55](bugs/55-a-whole-fleet-at-once.md), whose cause is not established.
- **Bug 42 lasted longer:** 4.7 s after the reflectors' return, where runs 7, 13 and 15 had 4.1 to 4.4 s. The recorder stalled for 1.1 s in those seconds.
- **`reflector-found-again` broke nothing,** as in run 15 and unlike run 13.
- **The slow packets were not sorted** into those that waited in the recorder (bug 186) and the rest, as in run 13. So this record does not clear the hosts. In `waits` there were 48, and 3 in run 13.
- **The 461 violations of D10 in `cuts` were read by a script,** and eight of them by eye. Each follows a newer placement or stop.
- **Worse than before: `empty-tables` missed the 3 s.** It took 2.4 s in run 7, and was clean in run 13. This is the fourth case of bug 55, which the README names.
- **Little room in `floods`:** hosts were right only 2.9 s after the heal in `past-the-history`. `overload` had 101,000 and 40,500 changes acknowledged, where run 17 had 220,000 and 65,500. No promise sets those figures, and why they fell is not known.
- **No workload was repeated,** though the audit's guide asks for that after a large stall. Nor was an older commit run beside this one, so the record cannot say whether the code, the seed or the machine made the worse results.

## Run 20: half of the full audit, just before 26925e3

Four of the eight workloads ran at 4,000 hosts, with seed 1203. **All four were void:** the recorder sent deadlines' probes 0.4 to 6 s late. The full reports were not kept.
They showed no lost write and no crossing. In `cuts` some changes took 3.27 s, for a cause that was not found, and there were 44% fewer checks of waits than in run 19.
`floods`, `waits`, `five-servers` and nearly all of the quick audit were not run.

## Run 21: `cuts` at 26925e3, on a crowded machine

`checks/audit/run.sh bin/perch OUT --full --seed 1203 cuts`, to try the mended recorder. Builds and tests ran beside it: the load was about 100, and the processors 89 to 99% busy in all but one episode.

- **The recorder now keeps time,** but for one deadline whose probes left 541 ms late, which makes the run void. Its longest stall was 20 ms.
  It had been one process among 4,000 of equal priority, and its pacing added up the delay of every sleep.
- It also gave each node that it restarted a session of its own. Where Linux shares processors out by session, 4,000 restarted agents then each got as much as all the servers and reflectors together. Earlier runs had that flaw.
- **Held:** B1, B4, B5, B6, B12, D1, D6, D7, D8, D12, D14 and D16.
- **Broken:** B3 259,260 of 3,399,693; B8 2,231; B9 7,387; B10 39,149; B11 5; D3 2; D4 392,519; D5 17,560; D10 2,542; D11 15,365.
  From the heal of `island-amid-moves` at 41 s until the reflectors' freeze at 71 s, writes took up to 5.5 s and changes up to 17 s. One control server dropped reflectors twice in that time.
  Hosts answered probes within a few ms meanwhile. That a reflector's loop lacked a processor is a guess (bugs 55 and P8); no profile was taken.

## Run 22: edges, prefixes, parking and atomic batches, on a crowded machine

The audit gained pods, nine schedules for edges, and prefixes, parks and atomic batches in every workload. It found a crash of agents, a hole in prefixes, and late changes behind edges that flicker.
**No run lost a write, reverted a route, crossed tenants, looped, or split a batch.** Deadlines could hardly be judged: the load was 130 to 570 on 32 cores, and from part E on, eight busy cores were shared with CI.

Each part is `checks/audit/run.sh bin/perch OUT --seed 63462` with these arguments. Labs had 48 hosts or 24, unless it says otherwise.

| Part | Code | Workloads | Result |
|---|---|---|---|
| A | `5b34b50`, the older recorder | Nine with old or emptied disks, `reflectors-restart`, `empty-tables`, `back-as-all-restart` | 11 clean. The last broke D3 twice: 409 for hosts that had thawed 3.2 s before |
| B | `0f97c69` | `hosts-lost`, `edges-lost`, `pods-fall-back`, `pod-cut-off` | D10 once (bug P5). D106 5 times, by a wrong rule: see below |
| C | `0f97c69` | `--pods 4`, 33 workloads: the other schedules, but for the floods, `calm` and `tangle` | 20 clean. D3 in 9, D10 in 7, D4 in 4, B3 in 3 |
| D | `0f97c69` | `--hosts 100 overload+past-the-history`, without and with pods; `pods` at 400 hosts | **[Bug 780](bugs/780-prefix-changes-under-a-copy.md):** 9, 11 and 158 panics of agents, which spoil all deadlines there, and D12 too: dead hosts did not answer. The first also had 192 answers of 408, which count against D1 |
| | `659fa8f`, with the fix | The first of those | No crash. D3 554: 429 for 1.9 s after a flood. D105 72: **[bug 781](bugs/781-prefix-changes-behind-a-headless-host.md)** |
| E | `ba5dbd2` | `edges-stutter`, `pods-fall-back`, `pod-cut-off` | The last was clean. The others had a few packets that took over 1 s |
| | | `edges-flicker`; without pods `leader-lost`, `rollback-minority`, `old-copy`, `rollback-all-but-one-cut`, `two-halves`, `cut-in-two-steps`, `quarter-cut`, `restart-without-majority` | Starved. Only `cut-in-two-steps` was clean; the rest broke B3, D4 and D5, and most D3 and D105. Four more were stopped for lack of time |
| F | `8addf16` | `edges-flicker`, `hosts-lose-reflectors`; `--seed 7 --hosts 30 hosts-lose-reflectors+hosts-lost` | Starved: writes took 15 s or more, and most deadlines were missed |
| | | `edges-flicker` again, with no other lab of the audit | B3, B10, D3, D4 and D5: see below |

In C, 267,758 checks of B1, 991,166 of B4, 3,389,940 of B5, 100,916 of D12, 618,539 of D106, 239,460 of D107 and 59,912 of D111 found nothing.
Its D4 in `old-copy` and `old-copies` looks like bug 151, and its D10 like bug P5, by the reports' examples. Its D3 came with answers that took seconds, in one run before any fault.

**Edges that flicker make changes late. This is open, and has no Go test yet.** With all edges frozen for 900 ms and running for 5 ms, four times, changes took up to 3.4 s, and a running host got `host_down`.
Every host could have dialled a reflector. All three runs missed the deadline in that phase, and in the last the API was well: 99% of writes were answered in 201 ms.
A fourth run, at `5eaacd7` with the fixes of bugs 752 and 753, still broke D4 there: 9 probes were relayed up to 3.5 s after the answer, while 99% of writes took 21 ms. No host was called down.
That hosts hear just enough not to fall back is a guess. `edges-stutter` had changes 3.0 to 3.2 s late in C and D, and at most 1.4 s in E.

**Beside `26925e3`.** Both ran at the same time, with `--plain`. The load came and went, so this neither shows a regression nor rules one out.

| Workload | `26925e3` | Newer |
|---|---|---|
| `quarter-cut` | clean | clean |
| `rollback-minority` | B3, B10, D3, D4, D5 | the same |
| `back-as-all-restart` | clean | B3, B10, B11, D3, D4, D5 |
| the same, at `8addf16` | B3, B8, B10, B11, D3, D4, D5 | those, and B7 and D9 twice: thawed hosts sent to a dead one for 3.5 s |

`back-as-all-restart` was never clean on the newer code, in four runs. Repeat it first on a quiet machine.

**D107 is a deadline.** It binds hosts that have had their 3 s, so a starved host that is late with a change, or takes a member's host for down, breaks it. D106 is the rule that holds at all times.
The author of bug 781's fix saw "one flow went to two VMs" twice, in a starved run of F's workload with seed 7. That record was not kept, so its cause is not established.
The repeat had only lost packets under D107. The starved `edges-flicker` had 86 such flows, while hosts were over 10 s behind.

**The scripts.** All 74 that name the Linux data plane passed, at `5b34b50` or `0f97c69`. A first try ended when the machine could start no more processes, with five failures, which passed in the second.
Of 215 runs of the others, 214 passed, and the one for bug 450 failed as it is known to. Three scripts are new.

**The checks themselves.**

- `audit corrupt` has 16 new kinds of damage. On five records it caught 39 of its 41 kinds, and missed none. The two that need a flood were not tried.
- A first rule under D106 let no packet go to a host that had never had a member. Nothing promises that: a sender can learn of a stopped member's heir before the new prefix, and the heir's host then relays to a true member. The rule now allows that detour.
- The recorder noticed only 2 of the first 9 crashes, probably because other processes had taken the dead agents' ids. It now checks a process's command line, also before it sends a signal.
- The fix of bug 781 made the judge accept a 409 for a prefix that names or uncovers a VM on a host that is not connected. That is as it treats a move. It is wider than the fix: it would also accept one for a member that stays, on a dead host.

**Not run:** the full audit; the long workloads at 400 hosts, but for `pods` before the fix; the traces in `checks/traces`; the tangles, but for `pod-tangle`; about half of the schedules without pods; the five long scripts; `churn.py`; and `make systemd-check`.

## Run 23: `cuts` at 4,000 hosts, with bug 740's fix

`checks/audit/run.sh bin/perch OUT --full --seed 1203 cuts`, on a quiet machine. It is **void** by 5 ms: one deadline's probes left 255 ms late. No change was late, unlike in runs 20 and 21.

- D10: 792 of 145,196 changed their choice after a cut, as in bug P5.
- D105: 55 of 159,129 packets for a prefix were dropped by way of a host that was not connected, in `cut-in-two-steps` and `island-amid-moves`. Not diagnosed.

## Run 24: the scripts at c31facf1, on a crowded machine

`checks/run -j 7`, at load averages of 120 to 200: 315 passed, and 8 failed. The audit was not run.

| Script | What it showed |
|---|---|
| `documents/hung-server-forwards-to-a-new-leader` | Bug 450 |
| `documents/restore-keeps-prefixes-parks-and-pods` | Its host's token moved another host's VM, which now takes a ticket. The script shows one now |
| `security/groups-hold-under-faults` | Seed 44175 lost 36 packets. That was before the fixes of flows |
| `documents/kernel-is-never-disturbed`, `routing/blocked-tunnel-is-named` | A wait ran out. Not traced |
| `routing/devices-come-and-go-during-a-listing` | A host turned headless: [bug 1481](bugs/1481-restart-waits-for-every-port.md) |
| `routing/scattered-vacant-addresses-hold-up-no-host` | A move took 6.9 s after a restart. Not traced |
| `routing/networkd-reconfigures-a-device` | networkd did not configure the script's own device in time |

The scripts `kernel-is-never-disturbed`, `scattered-vacant-addresses-hold-up-no-host` and `networkd-reconfigures-a-device` later passed one run each, at load averages of 16 to 92, with no fix for them.

## Run 25: the scripts at 6c5a81fc, beside a whole run of CI

`checks/run -j 5`, at a low priority and load averages of 60 to 190: 378 passed, and 8 failed. The audit was not run.

| Script | What it showed |
|---|---|
| `api/full-server-refuses-a-headless-hosts-prefix` | The first fix of bug 1312 had dropped N76's 409, which is back |
| `documents/status-and-trace-tell-the-truth` | It read a VM with no reflector, which gets 503 since bug 132's fix |
| `documents/members-change-under-load`, `store/restore-over-a-long-round-trip` | Faults of the scripts |
| `routing/slow-edges-delay-no-catch-up` | Bug 1263 |
| `security/flows-of-a-whole-host-move-with-its-vms` | Bug 1126: 1,481 of 3,000 flows had no reply after 3 s. All had after 10 s |
| `api/heavy-floods-stop-no-other-tenant` | The flood of refused combinations harmed another tenant. Not traced |
| `routing/devices-come-and-go-during-a-listing` | A new VM was not reached in 3 s. Not traced |

A tester ran the steps of `make systemd-check` at f3440660, and they passed.

## Run 26: the scripts of the finds at 87a1b11d, on the code of 0fb26777

Nine at a time: 51 passed, and 3 failed.

- `flows-of-a-whole-host-move-with-its-vms` showed bug 1126: 1,647 of 3,000 flows had no reply after 3 s, and all had after 10 s.
- `late-move-takes-no-vm` could not set up, as its migrations took 23 s. It then passed on a quiet machine.
- In `prefix-cuts-no-gateway-from-the-api`, a new prefix was not announced within 5 s. It then passed on a quiet machine, and the failure was not traced.
  Two other scripts of gateways have each timed out once under load since the fixes of bugs 1550 to 1554.

## Run 27: the audit's `pods` at 4,000 hosts, on 54f1d9a9

**Void**, with seed 58260. It ran at a lowered priority beside other labs, at load averages of about 250, and the kernel dropped 2.7 million datagrams. So it shows nothing about deadlines.
It broke B3, B8 to B11, B13, D3 to D5, D10, D11, D100, D105, D107 and D110. Among those are 65 changes of a cut-off host's forwarding, and 642 flows that went to two members, which nobody has traced.
It lost no write, and none of 9.8 million probes crossed tenants, went back or looped.

## Run 28: the scripts at 89aa79b9, beside a whole run of CI

Eight at a time, at load averages of up to 270: 421 passed, and 4 failed.

- `members-change-with-slow-disks` showed bug 1643.
- `guard-outlasts-a-flush` was wrong. It counted every datagram that the host refused, and the control servers send some to an agent that is away. It failed 3 more runs of 12.
  It now looks for the port's own datagram, which came in none of 18 runs with the guard, and in all without it.
- `slow-edges-delay-no-catch-up`: one host of 15 took 3.3 s.
- `address-is-used-again` read a frame for another MAC. It passed six more runs, and the failure was not traced.

## Run 29: `record/run.sh`

Twelve runs on 54f1d9a9 showed no lost write, old read or crossing. Seed 12 had [504s that are not explained](leads.md), and in seed 10 a wait got 202 beside two very slow disks.
One run on the code of 04f15e99, with seed 21 and at idle priority beside CI, had 61 of 2,744 answers take over 5 s, and nothing else wrong.

## Run 30: five workloads of the full audit, on fed3fe0a

    checks/audit/run.sh bin/perch OUT --full --seed 41739

**All five were void, and none was clean.** Builds, tests and small labs ran beside it at idle priority. It was stopped after 21 minutes, before `floods`, `five-servers`, `pods` and `trace-reflectors-freeze-repeatedly`.
No write was lost, and no probe crossed tenants, went back or looped.

| Promise | Checks | Violations | Where |
|---|--:|--:|---|
| B1 saved | 1,563,494 | 0 |  |
| B2 no-majority | 30,143 | 0 |  |
| B3 3-seconds | 14,731,682 | 1,338,822 | `one-at-a-time` 7, `reflectors` 986,594, `returns` 346,741, `waits` 5,480 |
| B4 no-revert | 7,143,285 | 0 |  |
| B5 no-crossing | 17,649,730 | 0 |  |
| B6 no-loop | 15,823,578 | 0 |  |
| B7 crash-10s | 134,757 | 5,985 | `reflectors` 5,985 |
| B8 cut-off | 588,842 | 4,504 | `reflectors` 2,206, `returns` 1,239, `waits` 1,059 |
| B9 catch-up | 549,341 | 33,527 | `one-at-a-time` 4, `returns` 33,523 |
| B10 move-race | 4,170,674 | 99,322 | `reflectors` 87,848, `returns` 10,482, `waits` 992 |
| B11 resync | 4,931,867 | 975,886 | `reflectors` 671,770, `returns` 298,636, `waits` 5,480 |
| B12 blocks | 25 | 0 |  |
| B13 full-scale | 57,665,536 | 1,349,311 | `one-at-a-time` 7, `reflectors` 994,785, `returns` 347,980, `waits` 6,539 |
| D1 saved | 1,582,195 | 0 |  |
| D2 majority | 30,143 | 0 |  |
| D3 available | 217,619 | 43,386 | `reflectors` 42,064, `returns` 1,322 |
| D4 converged | 13,968,053 | 1,595,957 | `one-at-a-time` 7, `reflectors` 1,140,093, `returns` 447,320, `waits` 8,537 |
| D5 steady | 4,194,300 | 870,390 | `one-at-a-time` 3, `reflectors` 866,557, `waits` 3,830 |
| D6 no-revert | 7,143,285 | 0 |  |
| D7 isolated | 17,649,730 | 0 |  |
| D8 loop-free | 18,474,444 | 0 |  |
| D9 withdrawn | 121,149 | 32 | `reflectors` 32 |
| D10 static | 476,303 | 1,952 | `reflectors` 18, `cuts` 695, `returns` 1,239 |
| D11 caught-up | 549,166 | 33,530 | `one-at-a-time` 4, `returns` 33,526 |
| D12 wait | 75,778 | 0 |  |
| D13 overload | 4,584 | 0 |  |
| D14 right-answer | 26,399,540 | 1 | `returns` 1 |
| D15 copied-disks | 7,996,370 | 0 |  |
| D16 rollback | 18,378,840 | 0 |  |
| D100 edges | 0 | 0 |  |
| D105 prefix | 678,360 | 6,633 | `reflectors` 3,590, `returns` 3,034, `waits` 9 |
| D106 members | 882,929 | 0 |  |
| D107 flows | 316,535 | 625 | `reflectors` 286, `returns` 338, `waits` 1 |
| D110 parked | 131,054 | 1,382 | `reflectors` 801, `returns` 581 |
| D111 atomic | 42,005 | 0 |  |

| Workload; how late a deadline's probes left | Schedule | What was seen | Bug |
|---|---|---|---|
| `one-at-a-time`; 319 ms | `leader-lost`, `hosts-lost` | Seven probes were lost at two hosts that the recorder was flooding | [1860](bugs/1860-audit-chases-flood-a-host.md) |
| `reflectors`; 1,707 ms | `reflectors-stutter` to `back-as-all-restart` | After the last thaw the lab did not catch up for over a minute, while more faults came. Changes took up to 21 s after their answer, writes up to 75 s, and live hosts were called down | 55, P8, 1860 |
| | `death-in-the-dark` | B7: hosts that died with the reflectors were still sent to 10 s after those had restarted. Run 19 had 4.7 s | 42, 55 |
| | `back-as-all-restart` | D9: a dead host was sent to 6 s after the restart. One reflector's log has it wait 5 s for the intent | 55 |
| | `rollback-all` | D4, D10, D105: in the examples, hosts lacked writes that were confirmed under 80 ms before every server and reflector was killed | 151 |
| `cuts`; 421 ms | `cut-in-two-steps`, `island-amid-moves`, `late-news` | D10: 594 probes followed a change from before the fault, 100 one from the 3 s after it, and one a block. No pair of probes differed unless the first was within 3 s of the fault | P5 |
| `returns`; 501 ms | `empty-tables` | 4,000 emptied agents were ready only 7.4 s after the heal | 55 |
| | `rollback-minority`, `rollback-all-but-one-cut` | Once writes went on again, changes took up to 15 s. D10: 1,227 probes went by a route older than was owed, and 12 met a withdrawal from before the fault | 55, P8, 1860 |
| | `rollback-all-but-one-cut` | D14: a reflector that was started 2 ms after a kill found its port held for 3 s, and gave up. By reading, the recorder waits only for a killed process's first thread | P8 |
| `waits`; 402 ms | `old-copy`, `old-copies` | In the examples, hosts lacked writes that were confirmed just before their holders were killed. So did the one flow of D107. Two probes were lost in a flood | 151, 1860 |

`cuts` had no late change and no dropped packet of a prefix, so leads 643, U46 and U14 did not repeat.

**Processors were measured** during `returns` and `waits`, from each thread's `schedstat`. While `returns` was behind, the three reflectors together mostly got 1.1 to 2.0 cores, with 13 to 19 of their threads waiting for one.
The recorder took 3.2 to 6.7 cores. Earlier in that run, with changes on time, the reflectors got 4.0 to 4.2 with 9 to 14 waiting, and the recorder took 2.0 to 3.4.
So the reflectors get less just when they have most to do. Whether they would recover with cores of their own was not tried.

**Flows (D107)** were sorted by a script, here and in run 27. For each pair of probes that disagreed, it looked in the record for other signs that one of them came from a host that had not converged.
The last column shows how often a single flow of run 27, of every twentieth, had that sign.

| The first sign that applied | `reflectors` | `returns` | Run 27 | Of 6,371 flows |
|---|--:|--:|--:|--:|
| Then or later, the sender lacked a change no newer than the prefix's or its members' | 97 | 167 | 293 | 430 |
| Hosts lacked a route to the member's host that was as old | 7 | 22 | 42 | 39 |
| Within 2 s, the member's host had no routes, or was called down | 53 | 69 | 109 | 233 |
| Within 2 s, the sender was late with another change | 66 | 59 | 172 | 1,313 |
| None | 63 | 21 | 26 | 4,356 |

Seventeen of those with no sign were read. In 14, one probe left 3.0 s after a change of the prefix, and went to a VM of its previous version. Two came while emptied agents were getting ready, and one as the lab fell behind.
So none shows converged hosts that disagree, though that is not proved of each. One late probe counts many times, as others are compared with it.

**Run 27's 65 violations of D10** were lateness too. In 58 the host had a route older than it was owed when it was cut off, in five a withdrawal without the new route, and in two it took news from before the cut (P5).

## Run 31: three schedules of pods at 400 hosts, on a crowded machine

`--seed 58260 --hosts 400 edges-lost+edges-flicker+pod-cut-off`, with the fixes of bugs 1263 and 1860, at a lowered priority and load averages of 180 to 290. It was not void. A try of all of `pods` before it ran out of time.

- `edges-lost` was clean, and no flow broke D107.
- `edges-flicker` broke B3, B10, D4, D5, D100 and D105. Of D4's, 784 were late changes, all seen within 2 s, as the last phase ended. Around then 547 packets took over 1 s from host to host, so the hosts lacked processors too.
- `pod-cut-off` broke D10 four times, by bug P5.

`edges-flicker` was then run alone, at load averages of over 300, and was void. Requests took over 5 s before its first fault. It broke B3, B10, D3, D4, D5, D100, D105 and D107.

## Run 32: the scripts and the packages at 67602299, on a crowded machine

`make systemd-check` passed, and lost none of 27,781 pings in the install and 161,587 in the upgrade.

The scripts ran seven at a time, at load averages of up to 870: 440 passed, and 11 failed.

- Four showed bugs that were then open: 1706, 1707, 1708 and 1643.
- `keys-and-stream-survive-faults`, `members-change-under-load` and `member-is-cloned` failed at the highest load.
- `one-tenants-flood-holds-up-no-other` could not make its flood. In `devices-come-and-go-during-a-listing` a start got 409, and in `sctp-path-follows-its-association` a wait ran out.
- `redeployed-domain-comes-back-after-a-restore` got one of two VMs back.

## Run 33: tenants and groups at 8f3af2f0, at load averages of up to 100

- `changes-of-ports-cross-no-tenants` passed ten runs in a row, each with all four kinds of change.
- `groups-hold-under-faults` passed seed 71636 and nine fresh ones. It **failed** 68945 and 15566: see [bug 2020](bugs/2020-changes-wait-for-the-lock-on-devices.md). In another series at that commit, 68945, 71636 and ten others passed.
- Of the 54 scripts of the finds at 87a1b11d, 52 passed. One gateway's script could not set itself up. In `flows-of-a-whole-host-move-with-its-vms`, 995 of 3,000 flows had no reply after 3 s, and all had one after 10 s (bug 1126).

## The record at 1cb57323, at idle priority and load averages of 48 to 85

Five of the eight runs of `checks/record` were read: `mixed` (seed 10777), `deposed` (1976), `diskmember` (30505), `web` (19372) and `cache` (15081).
All five failed, with 61 to 80 violations, as the judge's model lacks a prefix's `emptied_by`. It must still learn that.
Judged again without that field, four were clean. In `deposed`, 5 of 4,497 reads were not available; the four examples were traces that got 503 after 0.5 s.
