# "critical" is worth waking someone for: writes fail, or a promise is broken.
# "warning" means that slack is used up. The rules are for one cluster; for
# several, add "by (cluster)" to each sum, count and max.
groups:
  - name: perch-cluster
    rules:
      - alert: PerchNoLeader
        expr: absent(perch_is_leader == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No control server leads, so no VM can be started, moved or stopped.
          advice: >-
            Packets still flow. Run 'perch status': it says which servers are missing, and whom the
            others wait for. Bring those back. If they are gone for good, read docs/internals/store.md first.
            If it says that all is well, Prometheus cannot scrape them: check its token.

      - alert: PerchRolledBack
        expr: max(perch_rolled_back) == 1
        labels: {severity: critical}
        annotations:
          summary: The servers' disks went back behind what hosts hold, so the cluster has halted.
          advice: >-
            Packets still flow, so do not restart hosts. Run 'perch status', and read
            docs/rollback.md: put the newer disks back, restore a backup, or override.

      - alert: PerchNoReflector
        expr: max(perch_reflectors_heard) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No control server reaches a reflector, so no change reaches a host.
          advice: >-
            Writes are refused, and hosts forward by the routes that they last had. Start any one reflector, or
            mend the network between it and port 7401 of the control servers.

      - alert: PerchRestartWouldWait
        expr: max(perch_restart_would_wait and on (instance) perch_is_leader == 1) == 1
        labels: {severity: warning}
        annotations:
          summary: If one more control server restarts, writes will wait for a reflector that is down.
          advice: >-
            Restart no control server yet. 'perch status' names the reflector. Start it, or the control
            server that is down.

      - alert: PerchChangesSlow
        # The crash of a host holds up a few timed changes until it is noticed, so it takes over ten.
        expr: |
          max(
            increase(perch_time_to_last_host_seconds_count[5m])
            - ignoring (le) increase(perch_time_to_last_host_seconds_bucket{le=~"3|3.0"}[5m])
            and on (instance) perch_is_leader == 1
          ) > 10
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Changes take more than the promised 3 s to reach the last host.
          advice: >-
            'perch status' names the hosts that are behind. If there are many, look at the
            reflectors' processors and links, and at perch_reflector_pace_seconds.

      - alert: PerchWritesFailing
        expr: sum(rate(perch_api_requests_total{status=~"5..", operation=~"start-vm|move-vm|stop-vm|batch"}[2m])) > 1
        for: 3m # longer than an election stays in the window
        labels: {severity: critical}
        annotations:
          summary: Writes have been failing for minutes.
          advice: >-
            Run 'perch status'. A server that is cut off refuses writes, and a client that names
            only that one cannot go to another. A full disk shows in the server's log.

      - alert: PerchWritesThrottled
        expr: sum(rate(perch_api_requests_total{status="429"}[2m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Clients send more than the hosts can confirm, and get 429.
          advice: The refusals name the tenant, if it is one. 'perch watch' shows who makes the changes.

      - alert: PerchCommitsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(perch_commit_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Saving a write takes over half a second.
          advice: Look at how long fsync takes on the control servers, and at the links between them.

      - alert: PerchHostsDown
        expr: min(perch_hosts_down and on (instance) perch_reflectors_heard > 0 unless on (instance) perch_hosts_up == 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Hosts are down ({{ $value }}), and their VMs cannot be reached.
          advice: >-
            'perch status' names them. Start perch-host there, or move their VMs. Take a host
            that is gone for good out with 'perch host remove'.

      - alert: PerchManyHostsDown
        expr: min(perch_hosts_down / (perch_hosts_up + perch_hosts_headless + perch_hosts_down) and on (instance) perch_reflectors_heard > 0 unless on (instance) perch_hosts_up == 0) > 0.05
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the hosts are down."
          advice: >-
            'perch status' names them. If they share a rack or a switch, look there first.
            They need to reach port 7410 of any one reflector.

      - alert: PerchHostsUnknown
        expr: max(perch_hosts_unknown and on (instance) perch_reflectors_heard > 0) > 0 unless on () perch_hosts_up > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No control server knows whether the hosts run ({{ $value }}), and no change reaches them.
          advice: >-
            Run 'perch status'. Check that perch-host runs, and reaches port 7410 of the reflectors.
            Do not start their VMs elsewhere: they may all still run.

      - alert: PerchHostsHeadless
        expr: min(perch_hosts_headless and on (instance) perch_reflectors_heard > 0 unless on (instance) perch_hosts_up == 0) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Hosts are headless ({{ $value }}). Their VMs still get packets, but no change reaches them.
          advice: >-
            'perch status' names them. Check that perch-host runs there, and its path to port 7410 of the reflectors.
            Do not start their VMs elsewhere: they still run.

      - alert: PerchEdgesDown
        expr: max(perch_edges_down) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Edges have no trunk to their reflectors ({{ $value }}), so their pods have fewer paths for changes.
          advice: >-
            'perch status' names them. Restart no other edge of those pods. See 'journalctl -u perch-edge' there,
            and the path to port 7410 of the reflector. If a machine is lost, run 'perch edge remove', and join a new one.

      - alert: PerchEdgesLacking
        expr: max(perch_edges_lacking) > 0
        for: 1h # time to join the edges of a new pod or reflector
        labels: {severity: warning}
        annotations:
          summary: Pods have no edge for some reflector ({{ $value }} are missing).
          advice: >-
            'perch pod list' shows which. Join them with tokens from 'perch invite edge'.

      - alert: PerchHostsOnFallback
        expr: max(perch_hosts_on_fallback) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Hosts have had to dial a reflector in place of their edges ({{ $value }}).
          advice: >-
            'perch pod list' shows their pods. If the edges are up, check the path from those hosts to port 7420.
            The hosts return by themselves.

      - alert: PerchFallbacksRefused
        expr: sum(rate(perch_reflector_refused_fallbacks_total[1m])) > 0
        for: 90s # longer than one burst stays in the window
        labels: {severity: critical}
        annotations:
          summary: More hosts have lost their edges than the reflectors can take, so some may get no changes.
          advice: Bring back any one edge of each pod that 'perch pod list' shows with none up.

      - alert: PerchHostsNotForwarding
        expr: max by (fault) (perch_hosts_not_forwarding) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Hosts exchange no packets with other hosts ({{ $value }}, {{ $labels.fault }}), so their VMs are cut off.
          advice: >-
            'perch status' names them, and says what to do. Most often a firewall drops UDP 4790,
            or accepts it only by a rule that asks for a connection's state.

      - alert: PerchTunnelPathsFailing
        expr: max by (fault) (perch_tunnel_paths_failing) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: The tunnel fails between some hosts ({{ $value }}, {{ $labels.fault }}), so their VMs lose packets.
          advice: >-
            'perch status' names them, and says what to do. Most often a firewall between racks drops UDP 4790,
            or a link has a lower MTU than the hosts.

      - alert: PerchPortsMissing
        expr: max(perch_ports_missing) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: VMs have no port on their hosts ({{ $value }}), and cannot be reached.
          advice: >-
            'perch status' names them. Whatever runs a VM must create its port and set it up.
            If the VM runs elsewhere or not at all, move or stop it in Perch.

      - alert: PerchPortsWithoutCarrier
        expr: max(perch_ports_without_carrier) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: VMs' ports have no carrier ({{ $value }}), as when a QEMU has died.
          advice: >-
            'perch status' names them. Start those VMs again, or stop them in Perch.

  - name: perch-nodes
    rules:
      - alert: PerchServerDown
        expr: up{job=~"perch-control|perch-reflector"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} does not answer."
          advice: >-
            Restart no other until it is back. See 'journalctl -u {{ $labels.job }}' there. If its
            machine is lost, run 'perch member remove', and join a new one.

      - alert: PerchNodeNotReady
        expr: perch_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} runs, but cannot do its job."
          advice: Its /readyz says why, and its log says more.

      - alert: PerchNodeRestarting
        expr: changes(process_start_time_seconds{job=~"perch-.+"}[15m]) > 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.job }} at {{ $labels.instance }} keeps restarting."
          advice: See 'journalctl -u {{ $labels.job }}' there, and whether the machine is out of memory.

      - alert: PerchLinksMissing
        expr: |
          perch_reflector_sessions{role="control"} < on (instance) perch_members{role="control"}
          or perch_reflector_sessions{role="reflector"} < on (instance) perch_members{role="reflector"} - 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The reflector at {{ $labels.instance }} does not reach every {{ $labels.role }}.
          advice: Its log says which. If that one runs, look for a firewall before ports 7401 and 7410.

      - alert: PerchTableDiffered
        expr: increase(perch_reflector_table_repairs_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A host's table was wrong, and the reflector at {{ $labels.instance }} has sent it a new one.
          advice: The reflector's log names the host. If it is always the same, test its memory; otherwise report a bug.

      - alert: PerchForgedAnnouncement
        expr: increase(perch_reflector_forged_announcements_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A host announced an address that is not its own, and was refused.
          advice: >-
            The log of the reflector at {{ $labels.instance }} names the host. Take it as broken
            into: move its VMs, and run 'perch host remove'.

      - alert: PerchCertificateNotRenewed
        # Renewal begins at a third of a certificate's life. This is at half.
        expr: |
          time() - perch_certificate_renewal_timestamp_seconds
          > (perch_certificate_expiry_timestamp_seconds - perch_certificate_renewal_timestamp_seconds) / 4
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The certificate at {{ $labels.instance }} should have been renewed by now.
          advice: The node's log says why it was not. Once it has expired, run 'perch join' there with a new invitation.
