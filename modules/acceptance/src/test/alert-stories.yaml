# For `promtool test rules`. A series is 'start+step x minutes', and each story lists all the alerts that fire.
rule_files: [../../../../deploy/alerts.yaml]
tests:
  - name: a healthy cluster, whose queue had trouble long ago
    interval: 1m
    input_series:
      - &up {series: 'up{job="tideq", instance="a"}', values: 1x60}
      - &queues {series: 'up{job="tideq-queues", instance="a"}', values: 1x60}
      - &shards {series: 'tideq_shards{instance="a"}', values: 1x60}
      - &catalog {series: 'tideq_group_leading{shard="catalog", store="catalog"}', values: 1x60}
      - &shard {series: 'tideq_group_leading{shard="0", store="state"}', values: 1x60}
      - {series: 'tideq_group_has_leader{shard="0", store="state"}', values: 1x60}
      - {series: 'tideq_nodes', values: 1x60}
      - {series: 'tideq_expired_messages_total{shard="0"}', values: 0x5 500x55}
      - {series: 'tideq_ready', values: 1x60}
      - {series: 'tideq_backup_age_seconds', values: -1x60}
      - {series: 'tideq_group_term{shard="0"}', values: 500x60}
      - {series: 'tideq_group_missing_replicas{shard="0", store="stream"}', values: 0x60}
      - {series: 'tideq_group_voters{shard="0", store="stream"}', values: 1x60}
      - {series: 'tideq_group_lag_entries{shard="0"}', values: 900x60}
      - {series: 'tideq_call_duration_seconds_count{action="send"}', values: 0+6000x60}
      - {series: 'tideq_call_duration_seconds_bucket{action="send", le="0.02"}', values: 0+6000x60}
      - {series: 'tideq_call_duration_seconds_bucket{action="send", le="+Inf"}', values: 0+6000x60}
      - {series: 'tideq_call_errors_total{fault="client"}', values: 0+6000x60}
      - {series: 'tideq_call_errors_total{fault="server"}', values: 0+6x60}
      - {series: 'tideq_dedup_used_bytes', values: 65x60}
      - {series: 'tideq_catalog_used_bytes', values: 65x60}
      - {series: 'tideq_catalog_limit_bytes', values: 100x60}
      - {series: 'tideq_dedup_limit_bytes', values: 100x60}
      - {series: 'tideq_disk_used_bytes', values: 70x60}
      - {series: 'tideq_disk_room_bytes', values: 30x60}
      - {series: 'tideq_disk_full', values: 0x60}
      - {series: 'tideq_log_stall_seconds', values: 0.01x60}
      - {series: 'tideq_log_damaged_segments', values: 0x60}
      - {series: 'tideq_unproven_replicas', values: 0x39 3 0x20}
      - {series: 'tideq_diverged_replicas', values: 0x60}
      - {series: 'tideq_bodies_missing', values: 0x39 5 0x20}
      - {series: 'tideq_bodies_lost', values: 0x60}
      - {series: 'tideq_queue_lapsed_leases_total{tenant="acme", queue="jobs"}', values: _x30 9000x30}
      - {series: 'tideq_queue_refused_receipts_total{tenant="acme", queue="jobs"}', values: _x30 9000x30}
      - {series: 'tideq_queue_nearing_retention_messages{tenant="acme", queue="jobs"}', values: 0x60}
    promql_expr_test:
      - &firing {expr: 'group by (alertname, queue) (ALERTS{alertstate="firing"})', eval_time: 40m, exp_samples: []}

  - name: a node dies
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'up{job="tideq", instance="b"}', values: 1x5 0x55}
      - {series: 'tideq_group_missing_replicas{shard="0"}', values: 0x5 1x55}
      - {series: 'tideq_group_lag_entries{shard="0"}', values: 0+10000x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqNodeDown"}', value: 1}
          - {labels: '{alertname="TideqShardLacksAReplica"}', value: 1}
          - {labels: '{alertname="TideqReplicaLags"}', value: 1}

  - name: a zone dies, another is cut off, a third loses one node, and an unread queue pages nobody
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_ready{instance="a"}', values: 1x60}
      - {series: 'tideq_ready{instance="b"}', values: 1x35 0x25}
      - {series: 'tideq_ready{instance="c"}', values: 1x35 stale}
      - {series: 'tideq_ready{instance="d"}', values: 1x35 stale}
      - {series: 'tideq_in_zone{instance="a", zone="east"}', values: 1x60}
      - {series: 'tideq_in_zone{instance="a", zone="west"}', values: 0x60}
      - {series: 'tideq_in_zone{instance="a", zone="north"}', values: 0x60}
      - {series: 'tideq_in_zone{instance="b", zone="west"}', values: 1x60}
      - {series: 'tideq_in_zone{instance="c", zone="north"}', values: 1x35 stale}
      - {series: 'tideq_in_zone{instance="d", zone="east"}', values: 1x35 stale}
      - {series: 'tideq_queue_nearing_retention_messages{tenant="acme", queue="pings"}', values: 9x60}
    promql_expr_test:
      - expr: group by (alertname, severity, zone) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - {labels: '{alertname="TideqZoneIsLost", severity="page", zone="west"}', value: 1}
          - {labels: '{alertname="TideqZoneIsLost", severity="page", zone="north"}', value: 1}
          - {labels: '{alertname="TideqMessagesNearRetention", severity="tenant"}', value: 1}

  - name: one tenant has filled a disk as far as it may
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_disk_used_bytes', values: 75x60}
      - {series: 'tideq_disk_room_bytes', values: 25x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqDiskFillsUp"}', value: 1}

  - name: the load balancer stops
    interval: 15s
    input_series:
      - {series: 'tideq_call_duration_seconds_count{action="send"}', values: 0+1500x152 228000x20}
    promql_expr_test:
      - <<: *firing
        expr: group by (alertname) (ALERTS{alertstate="firing", alertname=~"TideqCalls.*"})
        exp_samples:
          - {labels: '{alertname="TideqCallsHaveStopped"}', value: 1}

  - name: a loss is accepted, and no second replica comes
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_group_missing_replicas{shard="0", store="stream"}', values: 0x30 2x30}
      - {series: 'tideq_group_voters{shard="0", store="stream"}', values: 3x30 1x30}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqShardHasOneVoter"}', value: 1}

  - name: a shard loses its majority, and every call fails
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - {series: 'tideq_group_leading{shard="0", store="state"}', values: 1x5 0x55}
      - {series: 'tideq_group_has_leader{shard="0", store="state"}', values: 1x5 0x55}
      - {series: 'tideq_ready', values: 1x5 0x55}
      - {series: 'tideq_call_duration_seconds_count{action="send"}', values: 500x60}
      - {series: 'tideq_call_errors_total{fault="server"}', values: 0+60x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqShardHasNoLeader"}', value: 1}
          - {labels: '{alertname="TideqNodeNotReady"}', value: 1}
          - {labels: '{alertname="TideqCallsFail"}', value: 1}

  - name: a new node that Prometheus does not know takes a lead, and nobody is paged
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - {series: 'tideq_nodes', values: 1x5 2x55}
      - {series: 'tideq_group_leading{shard="0", store="state"}', values: 1x5 0x55}
      - {series: 'tideq_group_has_leader{shard="0", store="state"}', values: 1x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqNodesAreNotScraped"}', value: 1}

  - name: a shard has no series, and nobody scrapes the queues
    interval: 1m
    input_series: [*up, *shards, *catalog]
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqShardsAreMissing"}', value: 1}
          - {labels: '{alertname="TideqQueueMetricsAreMissing"}', value: 1}

  - name: a node is full, on a failing disk
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_group_term{shard="0"}', values: 0+1x60}
      - {series: 'tideq_call_duration_seconds_bucket{action="send", le="0.5"}', values: 0+90x60}
      - {series: 'tideq_call_duration_seconds_bucket{action="send", le="+Inf"}', values: 0+100x60}
      - {series: 'tideq_dedup_used_bytes', values: 75x60}
      - {series: 'tideq_catalog_used_bytes', values: 75x60}
      - {series: 'tideq_catalog_limit_bytes', values: 100x60}
      - {series: 'tideq_dedup_limit_bytes', values: 100x60}
      - {series: 'tideq_disk_used_bytes', values: 90x60}
      - {series: 'tideq_disk_room_bytes', values: 10x60}
      - {series: 'tideq_disk_full', values: 1x60}
      - {series: 'tideq_log_stall_seconds', values: 3x60}
      - {series: 'tideq_output_stall_seconds', values: 3x60}
      - {series: 'tideq_log_damaged_segments', values: 1x60}
      - {series: 'tideq_unproven_replicas', values: 1x60}
      - {series: 'tideq_diverged_replicas', values: 1x60}
      - {series: 'tideq_bodies_missing{shard="0"}', values: 2x60}
      - {series: 'tideq_bodies_lost{shard="0"}', values: 0x60}
      - {series: 'tideq_bodies_missing{shard="1"}', values: 1x60}
      - {series: 'tideq_bodies_lost{shard="1"}', values: 1x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqLeadersKeepChanging"}', value: 1}
          - {labels: '{alertname="TideqSendsAreSlow"}', value: 1}
          - {labels: '{alertname="TideqDedupWindowFillsUp"}', value: 1}
          - {labels: '{alertname="TideqCatalogFillsUp"}', value: 1}
          - {labels: '{alertname="TideqDiskFillsUp"}', value: 1}
          - {labels: '{alertname="TideqDiskIsFull"}', value: 1}
          - {labels: '{alertname="TideqDiskStalls"}', value: 1}
          - {labels: '{alertname="TideqOutputIsStuck"}', value: 1}
          - {labels: '{alertname="TideqLogIsDamaged"}', value: 1}
          - {labels: '{alertname="TideqDiskIsUnproven"}', value: 1}
          - {labels: '{alertname="TideqReplicaHasDiverged"}', value: 1}
          - {labels: '{alertname="TideqBodiesAreMissing"}', value: 1}
          - {labels: '{alertname="TideqBodiesAreLost"}', value: 1}

  - name: each queue in trouble has its own alert, and those with a few lapses have none
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_queue_lapsed_leases_total{queue="slow", instance="a"}', values: 0+10x30 300x30}
      - {series: 'tideq_queue_lapsed_leases_total{queue="slow", instance="b"}', values: _x30 0+10x30}
      - {series: 'tideq_queue_refused_receipts_total{queue="slow"}', values: 0+1x60}
      - {series: 'tideq_queue_lapsed_leases_total{queue="pings"}', values: 0+5x60}
      - {series: 'tideq_queue_lapsed_leases_total{queue="routes"}', values: 0+5x60}
      - {series: 'tideq_queue_nearing_retention_messages{queue="forgotten"}', values: 4x60}
      - {series: 'tideq_queue_dead_letters{queue="failed"}', values: _x30 77x30}
      - {series: 'tideq_expired_messages_total{shard="0"}', values: 0x35 1x25}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqLeasesLapse", queue="slow"}', value: 1}
          - {labels: '{alertname="TideqReceiptsAreRefused", queue="slow"}', value: 1}
          - {labels: '{alertname="TideqMessagesNearRetention", queue="forgotten"}', value: 1}
          - {labels: '{alertname="TideqDeadLetters", queue="failed"}', value: 1}
          - {labels: '{alertname="TideqMessagesExpired"}', value: 1}

  - name: a queue's alerts outlast the move of its lead
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_queue_dead_letters{queue="failed", instance="a"}', values: 77x36 stale}
      - {series: 'tideq_queue_dead_letters{queue="failed", instance="b"}', values: _x38 77x22}
      - {series: 'tideq_queue_nearing_retention_messages{queue="forgotten", instance="a"}', values: 4x36 stale}
      - {series: 'tideq_queue_nearing_retention_messages{queue="forgotten", instance="b"}', values: _x38 4x22}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqMessagesNearRetention", queue="forgotten"}', value: 1}
          - {labels: '{alertname="TideqDeadLetters", queue="failed"}', value: 1}

  - name: a clock that stays behind raises an alert, and one that is soon set right does not
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_clock_error_seconds{instance="a"}', values: -600x60}
      - {series: 'tideq_clock_error_seconds{instance="b"}', values: 600x2 0x58}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqClockIsWrong"}', value: 1}

  - name: a certificate that is overdue raises an alert, and one that is short-lived or has weeks left does not
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_certificate_left_seconds{use="clients"}', values: 1000000x60}
      - {series: 'tideq_certificate_lifetime_seconds{use="clients"}', values: 7776000x60}
      - {series: 'tideq_certificate_left_seconds{use="peers"}', values: 170000x60}
      - {series: 'tideq_certificate_lifetime_seconds{use="peers"}', values: 518400x60}
      - {series: 'tideq_certificate_left_seconds{use="authority"}', values: 1500000x60}
      - {series: 'tideq_certificate_lifetime_seconds{use="authority"}', values: 630720000x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqCertificateRunsOut"}', value: 1}

  - name: a backup that stores no cut raises an alert, whatever a node that is cut off has heard
    interval: 1m
    input_series:
      - *up
      - *queues
      - *shards
      - *catalog
      - *shard
      - {series: 'tideq_backup_age_seconds{instance="a"}', values: 5+60x60}
      - {series: 'tideq_backup_age_seconds{instance="b"}', values: 9000+60x60}
    promql_expr_test:
      - <<: *firing
        exp_samples:
          - {labels: '{alertname="TideqBackupIsOld"}', value: 1}
