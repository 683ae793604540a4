# Run with: promtool test rules alerts_test.yml
#
# Each test lists all the alerts that fire, so it also shows that no other does.
rule_files: [alerts.yml]
evaluation_interval: 15s

tests:
  - name: a healthy cluster, through an election, a restart and the crash of a host
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x20 0x60}
      - {series: 'perch_is_leader{instance="b"}', values: 0x21 1x60}
      - {series: 'perch_api_requests_total{operation="move-vm",status="503"}', values: 0x20 900x60}
      - {series: 'perch_api_requests_total{operation="get-summary",status="503"}', values: 0+100x80}
      - {series: 'perch_time_to_last_host_seconds_count{instance="b"}', values: 0+15x80}
      - {series: 'perch_time_to_last_host_seconds_bucket{instance="b",le="3"}', values: 0+15x30 461+15x50}
      - {series: 'perch_reflectors_heard{instance="a"}', values: 0x80}
      - {series: 'perch_reflectors_heard{instance="b"}', values: 3x80}
      - {series: 'perch_hosts_unknown{instance="a"}', values: 4000x80}
      - {series: 'perch_hosts_down{instance="b"}', values: 0x30 1 1 0x50}
      - {series: 'perch_hosts_up{instance="a"}', values: 0x80}
      - {series: 'perch_hosts_up{instance="b"}', values: 4000x80}
      - {series: 'up{job="perch-control",instance="a"}', values: 1x20 0 0 1x60}
      - {series: 'process_start_time_seconds{job="perch-control",instance="a"}', values: 1x20 300x60}
      - {series: 'perch_reflector_sessions{instance="r",role="reflector"}', values: 2x80}
      - {series: 'perch_members{instance="r",role="reflector"}', values: 3x80}
      - {series: 'perch_certificate_renewal_timestamp_seconds{instance="r"}', values: 0x80}
      - {series: 'perch_certificate_expiry_timestamp_seconds{instance="r"}', values: 6000x80}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[20m])
        eval_time: 20m
        exp_samples: []

  - name: the servers were rolled back
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x4}
      - {series: 'perch_rolled_back{instance="a"}', values: 0 1x3}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30s
        exp_samples:
          - {labels: '{alertname="PerchRolledBack"}', value: 1}

  - name: the majority is lost, and so are the reflectors
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 0x40}
      - {series: 'perch_ready{instance="a"}', values: 0x40}
      - {series: 'perch_reflectors_heard{instance="a"}', values: 0x40}
      - {series: 'perch_hosts_unknown{instance="a"}', values: 4000x40}
      - {series: 'perch_api_requests_total{operation="move-vm",status="503"}', values: 0+4500x40}
      - {series: 'up{job="perch-control",instance="b"}', values: 0x40}
    promql_expr_test:
      - expr: &firing group by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - {labels: '{alertname="PerchNoLeader"}', value: 1}
          - {labels: '{alertname="PerchNoReflector"}', value: 1}
          - {labels: '{alertname="PerchNodeNotReady"}', value: 1}
          - {labels: '{alertname="PerchServerDown"}', value: 1}
          - {labels: '{alertname="PerchWritesFailing"}', value: 1}

  - name: a control server and a reflector are down, and then the reflector returns
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x20}
      - {series: 'perch_restart_would_wait{instance="a"}', values: 0 1x4 0x15}
    promql_expr_test:
      - expr: *firing
        eval_time: 15s
        exp_samples:
          - {labels: '{alertname="PerchRestartWouldWait"}', value: 1}
      - expr: *firing
        eval_time: 2m
        exp_samples: []

  - name: overload, with a rack down
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x60}
      - {series: 'perch_time_to_last_host_seconds_count{instance="a"}', values: 0+15x60}
      - {series: 'perch_time_to_last_host_seconds_bucket{instance="a",le="3"}', values: 0+14x60}
      - {series: 'perch_api_requests_total{operation="batch",status="429"}', values: 0+100x60}
      - {series: 'perch_commit_seconds_bucket{le="0.512"}', values: 0+10x60}
      - {series: 'perch_commit_seconds_bucket{le="1.024"}', values: 0+20x60}
      - {series: 'perch_commit_seconds_bucket{le="+Inf"}', values: 0+20x60}
      - {series: 'perch_reflectors_heard{instance="a"}', values: 3x60}
      - {series: 'perch_hosts_down{instance="a"}', values: 400x60}
      - {series: 'perch_hosts_up{instance="a"}', values: 3600x60}
      - {series: 'perch_hosts_headless{instance="a"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PerchChangesSlow"}', value: 1}
          - {labels: '{alertname="PerchCommitsSlow"}', value: 1}
          - {labels: '{alertname="PerchHostsDown"}', value: 1}
          - {labels: '{alertname="PerchManyHostsDown"}', value: 1}
          - {labels: '{alertname="PerchWritesThrottled"}', value: 1}

  - name: every host has lost the reflectors
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x60}
      - {series: 'perch_reflectors_heard{instance="a"}', values: 3x60}
      - {series: 'perch_hosts_up{instance="a"}', values: 0x60}
      - {series: 'perch_hosts_down{instance="a"}', values: 0x60}
      - {series: 'perch_hosts_unknown{instance="a"}', values: 4000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PerchHostsUnknown"}', value: 1}

  - name: a rack is headless, and not down
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x60}
      - {series: 'perch_reflectors_heard{instance="a"}', values: 3x60}
      - {series: 'perch_hosts_up{instance="a"}', values: 3600x60}
      - {series: 'perch_hosts_headless{instance="a"}', values: 400x60}
      - {series: 'perch_hosts_down{instance="a"}', values: 0x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PerchHostsHeadless"}', value: 1}

  - name: every host is up, and packets are lost all the same
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x60}
      - {series: 'perch_hosts_not_forwarding{instance="a",fault="input_blocked"}', values: 1x60}
      - {series: 'perch_hosts_not_forwarding{instance="b",fault="input_blocked"}', values: 0x60}
      - {series: 'perch_hosts_not_forwarding{instance="a",fault="output_blocked"}', values: 0x60}
      - {series: 'perch_ports_missing{instance="a"}', values: 1x60}
      - {series: 'perch_ports_without_carrier{instance="a"}', values: 1x60}
      - {series: 'perch_tunnel_paths_failing{instance="a",fault="hosts_cut_apart"}', values: 8x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 3m
        exp_samples:
          - {labels: '{alertname="PerchHostsNotForwarding"}', value: 1}
          - {labels: '{alertname="PerchPortsMissing"}', value: 1}
          - {labels: '{alertname="PerchPortsWithoutCarrier"}', value: 1}
          - {labels: '{alertname="PerchTunnelPathsFailing"}', value: 1}

  - name: a reflector with every trouble that leaves it running
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x60}
      - {series: 'perch_reflector_sessions{instance="r",role="reflector"}', values: 1x60}
      - {series: 'perch_members{instance="r",role="reflector"}', values: 3x60}
      - {series: 'perch_reflector_table_repairs_total{instance="r"}', values: 0x10 1x50}
      - {series: 'perch_reflector_forged_announcements_total{instance="r"}', values: 0x10 1x50}
      - {series: 'process_start_time_seconds{job="perch-reflector",instance="r"}', values: 0+15x60}
      - {series: 'perch_certificate_renewal_timestamp_seconds{instance="r"}', values: 0x60}
      - {series: 'perch_certificate_expiry_timestamp_seconds{instance="r"}', values: 1000x60}
    promql_expr_test:
      - expr: *firing
        eval_time: 15m
        exp_samples:
          - {labels: '{alertname="PerchCertificateNotRenewed"}', value: 1}
          - {labels: '{alertname="PerchForgedAnnouncement"}', value: 1}
          - {labels: '{alertname="PerchLinksMissing"}', value: 1}
          - {labels: '{alertname="PerchNodeRestarting"}', value: 1}
          - {labels: '{alertname="PerchTableDiffered"}', value: 1}

  - name: an edge restarts, hosts move to a pod, and a reflector turns a crowd away once
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x60}
      - {series: 'perch_edges_down{instance="a"}', values: 0x4 1 1 0x54}
      - {series: 'perch_edges_lacking{instance="a"}', values: 0x10 2x20 0x29}
      - {series: 'perch_hosts_on_fallback{instance="a"}', values: 0x30 2000 0x29}
      - {series: 'perch_reflector_refused_fallbacks_total{instance="r"}', values: 0x40 9000x19}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertstate="firing"}[15m])
        eval_time: 15m
        exp_samples: []

  - name: many pods have lost their edges, and one never had all
    interval: 15s
    input_series:
      - {series: 'perch_is_leader{instance="a"}', values: 1x250}
      - {series: 'perch_edges_down{instance="a"}', values: 21x250}
      - {series: 'perch_edges_lacking{instance="a"}', values: 1x250}
      - {series: 'perch_hosts_on_fallback{instance="a"}', values: 12288x250}
      - {series: 'perch_reflector_refused_fallbacks_total{instance="r"}', values: 0+9000x250}
    promql_expr_test:
      - expr: *firing
        eval_time: 61m
        exp_samples:
          - {labels: '{alertname="PerchEdgesDown"}', value: 1}
          - {labels: '{alertname="PerchEdgesLacking"}', value: 1}
          - {labels: '{alertname="PerchFallbacksRefused"}', value: 1}
          - {labels: '{alertname="PerchHostsOnFallback"}', value: 1}
