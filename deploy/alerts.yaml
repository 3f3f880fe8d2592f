# Prometheus alert rules. docs/operations/alerts.md has a runbook entry under each name.
# The severities "page" and "ticket" are for the operator, and "tenant" is for a queue's owner.
groups:
  - name: tideq
    rules:
      - alert: TideqNodeDown
        expr: up{job="tideq"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          runbook: docs/operations/alerts.md#tideqnodedown
      # The other zones' nodes still name it.
      - alert: TideqZoneIsLost
        expr: max by (zone) (tideq_in_zone{zone!=""} * on (instance) group_left tideq_ready) == 0
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "No node of zone {{ $labels.zone }} is ready, so one more failure stops shards"
          runbook: docs/operations/alerts.md#tideqzoneislost
      - alert: TideqNodeNotReady
        expr: tideq_ready == 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, or is cut off"
          runbook: docs/operations/alerts.md#tideqnodenotready
      - alert: TideqNodesAreNotScraped
        expr: count(up{job="tideq"}) < max(tideq_nodes)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has nodes that Prometheus does not know"
          runbook: docs/operations/alerts.md#tideqnodesarenotscraped
      # Followers count too, so a leader that is not scraped pages nobody.
      - alert: TideqShardHasNoLeader
        expr: max by (shard, store) (tideq_group_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Shard {{ $labels.shard }} has no leader for its {{ $labels.store }}"
          runbook: docs/operations/alerts.md#tideqshardhasnoleader
      # A shard whose nodes are all down has no series, so the rule above cannot see it.
      - alert: TideqShardsAreMissing
        expr: count(count by (shard) (tideq_group_leading)) < max(tideq_shards) + 1 or absent(tideq_group_leading)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Some shards have no running replica"
          runbook: docs/operations/alerts.md#tideqshardsaremissing
      # A cluster of one node misses no replica.
      - alert: TideqShardHasOneVoter
        expr: max by (shard) (tideq_group_voters{store="stream"} == 1 and tideq_group_missing_replicas > 0)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Only one replica of shard {{ $labels.shard }} votes, which stops its sends"
          runbook: docs/operations/alerts.md#tideqshardhasonevoter
      - alert: TideqShardLacksAReplica
        expr: max by (shard) (tideq_group_missing_replicas) > 0
        for: 20m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} is one failure from an outage"
          runbook: docs/operations/alerts.md#tideqshardlacksareplica
      - alert: TideqReplicaLags
        expr: max by (shard) (tideq_group_lag_entries) > 100000
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A replica of shard {{ $labels.shard }} is far behind"
          runbook: docs/operations/alerts.md#tideqreplicalags
      - alert: TideqLeadersKeepChanging
        expr: max by (shard) (delta(tideq_group_term[15m])) > 10
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Shard {{ $labels.shard }} keeps holding elections"
          runbook: docs/operations/alerts.md#tideqleaderskeepchanging
      # The second part spares a certificate that lasts only days, and is renewed in time.
      - alert: TideqClockIsWrong
        expr: abs(tideq_clock_error_seconds) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} off"
          runbook: docs/operations/alerts.md#tideqclockiswrong
      - alert: TideqCertificateRunsOut
        expr: >-
          tideq_certificate_left_seconds < 14 * 86400
          and tideq_certificate_left_seconds < tideq_certificate_lifetime_seconds / 4
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} for {{ $labels.use }} has {{ $value | humanizeDuration }} left"
          runbook: docs/operations/alerts.md#tideqcertificaterunsout
      - alert: TideqBackupIsOld
        expr: min(tideq_backup_age_seconds >= 0) > 60
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The backup has stored no cut for {{ $value | humanizeDuration }}"
          runbook: docs/operations/alerts.md#tideqbackupisold
      - alert: TideqCallsFail
        expr: sum(rate(tideq_call_errors_total{fault="server"}[5m])) > 0.01 * sum(rate(tideq_call_duration_seconds_count[5m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of calls fail with a server error"
          runbook: docs/operations/alerts.md#tideqcallsfail
      # Calls that never reach a node fail no check of its own.
      - alert: TideqCallsHaveStopped
        expr: >-
          20 * sum(rate(tideq_call_duration_seconds_count[1m]))
          < (sum(rate(tideq_call_duration_seconds_count[30m] offset 2m)) > 10)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "The nodes serve under a twentieth of their usual calls"
          runbook: docs/operations/alerts.md#tideqcallshavestopped
      - alert: TideqSendsAreSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tideq_call_duration_seconds_bucket{action="send"}[5m]))) > 0.25
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of sends take over 250 ms"
          runbook: docs/operations/alerts.md#tideqsendsareslow
      - alert: TideqDedupWindowFillsUp
        expr: tideq_dedup_used_bytes > 0.7 * tideq_dedup_limit_bytes
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is nearly out of memory for dedup keys"
          runbook: docs/operations/alerts.md#tideqdedupwindowfillsup
      - alert: TideqCatalogFillsUp
        expr: max(tideq_catalog_used_bytes) > 0.7 * min(tideq_catalog_limit_bytes)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The catalog is nearly out of memory for queues, tags and keys"
          runbook: docs/operations/alerts.md#tideqcatalogfillsup
      # The largest tenant can be refused with a quarter left.
      - alert: TideqDiskFillsUp
        expr: tideq_disk_room_bytes < 0.3 * (tideq_disk_room_bytes + tideq_disk_used_bytes)
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has under 30% of its disk left"
          runbook: docs/operations/alerts.md#tideqdiskfillsup
      - alert: TideqDiskIsFull
        expr: tideq_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is full, so its replicas fall behind or its shards refuse sends"
          runbook: docs/operations/alerts.md#tideqdiskisfull
      - alert: TideqDiskStalls
        expr: tideq_log_stall_seconds > 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not finish its writes"
          runbook: docs/operations/alerts.md#tideqdiskstalls
      - alert: TideqOutputIsStuck
        expr: tideq_output_stall_seconds > 2 or increase(tideq_output_dropped_lines_total[5m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write its log lines, so it drops them and refuses audited calls"
          runbook: docs/operations/alerts.md#tideqoutputisstuck
      - alert: TideqBodiesAreMissing
        expr: tideq_bodies_missing > tideq_bodies_lost
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} lacks message bodies of shard {{ $labels.shard }}"
          runbook: docs/operations/alerts.md#tideqbodiesaremissing
      - alert: TideqBodiesAreLost
        expr: max by (shard) (tideq_bodies_lost) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No replica has the bodies of {{ $value }} messages of shard {{ $labels.shard }}"
          runbook: docs/operations/alerts.md#tideqbodiesarelost
      - alert: TideqDiskIsUnproven
        expr: tideq_unproven_replicas > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards wait for proof that the disk of {{ $labels.instance }} is current. Start their other nodes, or see 'tideq nodes vouch --help'"
          runbook: docs/operations/alerts.md#tideqdiskisunproven
      - alert: TideqReplicaHasDiverged
        expr: tideq_diverged_replicas > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds acknowledged changes that its shards have lost"
          runbook: docs/operations/alerts.md#tideqreplicahasdiverged
      - alert: TideqLogIsDamaged
        expr: tideq_log_damaged_segments > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has damage that it has not repaired"
          runbook: docs/operations/alerts.md#tideqlogisdamaged
      - alert: TideqQueueMetricsAreMissing
        expr: max(up{job="tideq"}) == 1 unless max(up{job="tideq-queues"}) == 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "No node gives its per-queue metrics, so no alert about a queue can fire"
          runbook: docs/operations/alerts.md#tideqqueuemetricsaremissing
      # One alert for each queue, so that it can be routed by tenant, and silenced without hiding the others.
      - alert: TideqLeasesLapse
        expr: sum by (tenant, queue) (increase(tideq_queue_lapsed_leases_total[15m])) > 100
        for: 15m
        labels: {severity: tenant}
        annotations:
          summary: "Workers of {{ $labels.tenant }}/{{ $labels.queue }} keep taking messages without deleting them"
          runbook: docs/operations/alerts.md#tideqleaseslapse
      - alert: TideqReceiptsAreRefused
        expr: sum by (tenant, queue) (increase(tideq_queue_refused_receipts_total[15m])) > 10
        for: 5m
        labels: {severity: tenant}
        annotations:
          summary: "Workers of {{ $labels.tenant }}/{{ $labels.queue }} finish jobs that were already handed to others"
          runbook: docs/operations/alerts.md#tideqreceiptsarerefused
      # When a lead moves, the old series ends before the new one is scraped. These two look across that gap.
      - alert: TideqMessagesNearRetention
        expr: max_over_time(sum by (tenant, queue) (tideq_queue_nearing_retention_messages)[2m:15s]) > 0
        for: 5m
        labels: {severity: tenant}
        annotations:
          summary: "Messages in {{ $labels.tenant }}/{{ $labels.queue }} will soon expire unprocessed: {{ $value }} so far"
          runbook: docs/operations/alerts.md#tideqmessagesnearretention
      - alert: TideqDeadLetters
        expr: max_over_time(sum by (tenant, queue) (tideq_queue_dead_letters)[2m:15s]) > 0
        for: 5m
        labels: {severity: tenant}
        annotations:
          summary: "{{ $labels.tenant }}/{{ $labels.queue }} holds {{ $value }} dead letters"
          runbook: docs/operations/alerts.md#tideqdeadletters
      # For the whole cluster, since a queue's series may begin with its first loss, which increase() would miss.
      - alert: TideqMessagesExpired
        expr: sum(increase(tideq_expired_messages_total[15m])) > 0
        labels: {severity: tenant}
        annotations:
          summary: "Retention has destroyed messages that no worker had finished"
          runbook: docs/operations/alerts.md#tideqmessagesexpired
