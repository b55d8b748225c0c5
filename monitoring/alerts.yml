# Prometheus alert rules for one cluster, whose nodes are scraped under the job name "groupstore".
groups:
  - name: groupstore
    rules:
      # Every index node derives these gauges from the report of `groupstore status`. Taking the
      # minimum ignores a node that is starting or cut off, and needs only one node to be scraped.
      - alert: GroupstoreUnavailable
        expr: min(groupstore_state{name="cluster_health"}) == 2 or absent(groupstore_state{name="cluster_health"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Requests fail. `groupstore status` names the cause.

      - alert: GroupstoreDegraded
        expr: min(groupstore_state{name="cluster_health"}) == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: Data is at risk, or a node needs attention. `groupstore status` names the cause.

      - alert: GroupstoreShardWithoutQuorum
        expr: min(groupstore_state{name="cluster_groups_without_quorum"} >= 0) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} Raft groups have no quorum. `groupstore status` names what they wait for."

      - alert: GroupstoreUnreadableData
        expr: sum(groupstore_state{name="unreadable_chunks"}) > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} chunks cannot be read. `groupstore admin fsck --read-data` lists their keys."

      - alert: GroupstoreIndexArchiveLag
        expr: max(groupstore_state{name="index_archive_lag_ms"}) > 5000
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "A restore of the index from its archive or its mirror would lose the last {{ $value }} ms, and reclamation waits. `groupstore status` names the cause."

      - alert: GroupstoreNodeProblem
        expr: groupstore_problems > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.name }}. `groupstore status` has the details."

      - alert: GroupstoreFailingRequests
        expr: max(groupstore_state{name="cluster_failing_operations"}) > 0
        for: 2m
        labels: { severity: critical }
        annotations:
          summary: "Over 1% of the requests of {{ $value }} operations fail. `groupstore status` has the reasons."

      - alert: GroupstoreRepairSuspended
        expr: max(groupstore_state{name="cluster_is_repair_suspended"}) == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: Too many storage nodes are down for automatic repair. Restore them, or drain them.

      - alert: GroupstoreNodeDown
        expr: max(groupstore_state{name="cluster_down_nodes"}) > 0
        for: 3m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} nodes send no heartbeats."

      - alert: GroupstoreDiskFailed
        expr: max(groupstore_state{name="cluster_failed_disks"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} disks fail I/O or are missing from their nodes."

      - alert: GroupstoreDiskFull
        expr: max(groupstore_state{name="cluster_full_disks"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} disks are full. `groupstore status` names them."

      - alert: GroupstoreRepairOverdue
        expr: max(groupstore_state{name="cluster_lost_disks"}) > 0
        for: 12h
        labels: { severity: warning }
        annotations:
          summary: Objects have been below full redundancy for 12 hours.

      - alert: GroupstoreLowSpace
        expr: min(groupstore_state{name="cluster_free_bytes"}) / max(groupstore_state{name="cluster_capacity_bytes"}) < 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the capacity is free."

      - alert: GroupstoreLowIndexSpace
        expr: groupstore_state{name="index_free_bytes"} / ignoring (name) groupstore_state{name="index_capacity_bytes"} < 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of the index disk on {{ $labels.instance }} is free."

      - alert: GroupstoreReclamationHeld
        expr: max(groupstore_state{name="cluster_is_reclamation_held"}) == 1
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: Deleted objects are not erased until `groupstore admin release-reclamation` runs.

      - alert: GroupstoreFeedLag
        expr: max by (bucket, target, kind) (groupstore_feed_lag_seconds) > 60
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The {{ $labels.kind }} of {{ $labels.bucket }} to {{ $labels.target }} is {{ $value | humanizeDuration }} behind."

      - alert: GroupstoreFeedDeadLetters
        expr: max by (bucket, target, kind) (groupstore_feed_dead_letters) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.target }} keeps refusing changes of {{ $labels.bucket }}; see `groupstore admin list-dead-letters`."

      - alert: GroupstoreFeedGap
        expr: max by (bucket, target, kind) (delta(groupstore_feed_gaps[1h])) > 0
        labels: { severity: critical }
        annotations:
          summary: "The {{ $labels.kind }} of {{ $labels.bucket }} to {{ $labels.target }} fell behind --feed-retention, and has missed changes."

      - alert: GroupstoreSlowStage
        expr: >-
          histogram_quantile(0.99, sum by (stage, le) (
            rate(groupstore_stage_seconds_bucket{stage="gateway_append"}[1m])
            or rate(groupstore_stage_seconds_bucket{stage="gateway_index_commit"}[1m])
          )) > 0.128
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The p99 of {{ $labels.stage }} is {{ $value | humanizeDuration }}."

      - alert: GroupstoreErasureOverdue
        expr: max(groupstore_state{name="cluster_overdue_erasures"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} erasures are past their deadline. `groupstore status` says why."

      - alert: GroupstoreSlowDisk
        expr: max(groupstore_state{name="cluster_slow_disks"}) > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} disks are slow. `groupstore status` names them."
