# Prometheus alert rules for one cluster, scraped as the job "qgraph". See docs/runbook.md.
groups:
  - name: qgraph
    rules:
      - alert: QgraphShardsUnavailable
        expr: qgraph_leaderless_shards > 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} shards on {{ $labels.instance }} have no leader. `qgraph status` names the servers that they wait for."

      - alert: QgraphPendingAttempts
        expr: qgraph_pending_attempts > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Undecided commits hold locks on {{ $labels.instance }}. They end when their shards have a majority again."

      - alert: QgraphSeveralServersDown
        expr: count(up{job="qgraph"} == 0) >= 2
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} servers are down. With fault tolerance 2, one more failure can stop shards."

      - alert: QgraphServerDown
        expr: up{job="qgraph"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Its replicas are rebuilt elsewhere after --replace-after."

      - alert: QgraphServerNotReady
        expr: qgraph_ready == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not vote in all its shards, or one has no leader. `qgraph status` gives the reason."

      - alert: QgraphLinksCut
        expr: qgraph_relayed_servers > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} reaches {{ $value }} servers only through others, so the cluster survives fewer failures."

      - alert: QgraphServerDegraded
        expr: qgraph_degraded == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} takes no leadership, because its disk, CPU or network is slow."

      - alert: QgraphServerRestarting
        expr: changes(process_start_time_seconds{job="qgraph"}[15m]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} keeps restarting. Its log has the cause, such as a full disk."

      - alert: QgraphCorruptData
        expr: qgraph_damaged_blocks_total + qgraph_restored_log_sectors_total + qgraph_corruption_rebuilds_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has found corrupt data since its start. Check its disk."

      - alert: QgraphReplicaNotRepaired
        expr: qgraph_damaged_replicas > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has damaged replicas that no peer has repaired. See `qgraph status`."

      - alert: QgraphSlowCommits
        expr: histogram_quantile(0.99, sum by (le) (rate(qgraph_commit_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The 99th percentile of commit latency is {{ $value | humanizeDuration }}."

      - alert: QgraphSlowDisk
        expr: histogram_quantile(0.99, rate(qgraph_log_sync_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The 99th percentile of log syncs on {{ $labels.instance }} is {{ $value | humanizeDuration }}."

      - alert: QgraphFrequentAborts
        expr: sum(rate(qgraph_aborts_coordinated_total[5m])) > 10 + 0.2 * sum(rate(qgraph_commits_coordinated_total[5m]))
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanize }} attempts abort per second. `qgraph status` lists the hot keys."

      - alert: QgraphOverloaded
        expr: rate(qgraph_overload_refusals_total[5m]) + rate(qgraph_queue_refusals_total[5m]) + rate(qgraph_refused_connections_total[5m]) > 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} refuses {{ $value | humanize }} requests or connections per second."

      - alert: QgraphConsumerBehind
        expr: qgraph_consumer_lag_seconds > 300
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A consumer of the change feed, or a continuous backup, is {{ $value | humanizeDuration }} behind. `qgraph status` names it."

      - alert: QgraphStandbyBehind
        expr: max(qgraph_standby_lag_seconds) > 10
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The standby is {{ $value | humanizeDuration }} behind its primary. `qgraph status` shows the follower's last error."

      - alert: QgraphStandbyNotFollowing
        expr: max(qgraph_standby) == 1 and max(qgraph_standby_lag_seconds) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "The standby reports no lag. `qgraph standby follow` has not started, or a shard has no leader."

      - alert: QgraphWritesPaused
        expr: max(qgraph_writes_paused) == 1
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "A switch to the standby is unfinished, so writes fail. Run `qgraph cluster promote --address STANDBY_ADDRESS` again."

      - alert: QgraphFormerPrimaryUnfenced
        expr: max(qgraph_former_primary_unfenced) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "The former primary has not confirmed its fence, so a client that reaches it may commit there."

      - alert: QgraphClusterFenced
        expr: max(qgraph_fenced) == 1
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "This cluster has been replaced, and is no standby of its successor yet."

      - alert: QgraphTLSFileUnusable
        expr: qgraph_tls_unusable_files > 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} cannot reload {{ $value }} of its TLS files."

      - alert: QgraphCertificateExpiring
        expr: qgraph_certificate_expiry_seconds - time() < 21 * 86400
        labels: { severity: warning }
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
