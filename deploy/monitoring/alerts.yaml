# Every query node reports the tidemark_cluster_* series, so the rules take their maximum.
groups:
  - name: tidemark
    rules:
      # The other rules are silent once their series have gone. With several cells, begin each
      # job's name with "tidemark".
      - alert: TidemarkDown
        expr: >-
          max by (job) (up{job=~"tidemark.*"}) == 0
          or (absent(up{job=~"tidemark.*"}) and absent(tidemark_leader_reachable))
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No process of the cluster answers a scrape.
          description: It is down, or Prometheus cannot find it or has lost its token.
      - alert: TidemarkNoQueryNode
        expr: >-
          max by (job) (up{job=~"tidemark.*"}) == 1
          and on (job) count by (job) (last_over_time(tidemark_leader_reachable[1d]))
          unless on (job) count by (job) (tidemark_leader_reachable)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No query node answers a scrape.
          description: Searches and writes fail. Start the query nodes.
      - alert: TidemarkNoLeader
        expr: max by (job) (tidemark_leader_reachable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No query node reaches a leading coordinator.
          description: Writes and searches without min_version fail. Start a majority of coordinators.

      - alert: TidemarkSearchesRefused
        expr: >-
          sum by (job) (rate(tidemark_refusals_total{call=~"search|searches|query",retryable="true"}[5m]))
          / sum by (job) (rate(tidemark_http_request_seconds_count{call=~"search|searches|query"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of searches are refused.
          description: The code label of tidemark_refusals_total says why.

      - alert: TidemarkWritesFailing
        expr: max by (job) (max_over_time(tidemark_cluster_problems{kind="writes_failing"}[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Clients keep seeing writes fail.
          description: tidemark status names the collections, and gives the last error.
      - alert: TidemarkWritesRefused
        expr: max by (job) (tidemark_cluster_problems{kind="no_room"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: Writes are refused for lack of memory.
          description: tidemark status names the collections and the nodes.
      - alert: TidemarkOverQuota
        expr: max by (job) (tidemark_cluster_problems{kind="over_quota"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A collection's writes are refused for its quota.
          description: tidemark status names it. Delete rows, or raise its quota.
      - alert: TidemarkWritersHeldUp
        expr: max by (job) (tidemark_cluster_problems{kind=~"backlog|writes_unanswered"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: Writes keep arriving faster than they can be served or compacted.
          description: tidemark status names the collections, and says what would help.
      - alert: TidemarkCopyMissing
        expr: max by (job) (tidemark_cluster_problems{kind="copy_missing"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: Collections have fewer copies in service than they ask for.
          description: tidemark status names them. Start or add a node with room.
      - alert: TidemarkPromotionBlocked
        expr: max by (job, cause) (tidemark_cluster_blocked) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Collections are blocked by {{ $labels.cause }}."
          description: tidemark status lists them, and tidemark explain says what would help.
      - alert: TidemarkDraftBlocked
        # The problems count collections and drafts, and tidemark_cluster_blocked only collections.
        expr: >-
          max by (job) (tidemark_cluster_problems{kind="blocked"})
          > sum by (job) (max by (job, cause) (tidemark_cluster_blocked))
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: A draft is blocked.
          description: tidemark status names it, and tidemark explain says what would help.
      - alert: TidemarkArchiveLagging
        expr: max by (job) (tidemark_cluster_problems{kind="archive_lagging"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Recent changes are only on the coordinators' disks, and no file is deleted.
          description: tidemark status says why the archive cannot be written to the store.
      - alert: TidemarkJobsFailing
        expr: max by (job) (tidemark_cluster_problems{kind="jobs_failing"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Compactions or index builds keep failing.
          description: tidemark status names the collection, the worker and the error.

      - alert: TidemarkLagging
        expr: max by (job) (tidemark_cluster_lag_seconds) > 120
        labels: {severity: page}
        annotations:
          summary: A saved change has waited over two minutes to be served.
          description: tidemark status shows which collection lags.

      - alert: TidemarkNoWorker
        expr: max by (job) (tidemark_cluster_workers) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No worker is running.
          description: Writes fail and compaction has stopped.

      - alert: TidemarkFreshnessSlow
        expr: max by (job) (tidemark_cluster_problems{kind="slow_freshness"}) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of some collection's writes take more than a second to be served.
          description: The console and GET /v1/changes/slow show where they spent their time.
      - alert: TidemarkCoordinatorDown
        expr: max by (job) (tidemark_cluster_coordinators{state="down"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A coordinator is down.
          description: Start or replace it before another one restarts.

      - alert: TidemarkNodeDown
        expr: max by (job) (tidemark_cluster_nodes{state="down"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: A query node is down.
          description: Start it again, or have the cluster forget it.

      - alert: TidemarkOldPin
        expr: tidemark_oldest_pin_seconds > 60
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} pins a version that was replaced over a minute ago."
          description: No search should last so long. Restarting the node frees the data.

      - alert: TidemarkFreesFailing
        expr: tidemark_failed_frees > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot free superseded objects."
          description: They still count against its budget. Its log has the cause.

      - alert: TidemarkMemoryTight
        expr: >-
          tidemark_resident_bytes{use="current"} / ignoring (use) tidemark_budget_bytes > 0.9
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "Current data takes over 90% of {{ $labels.instance }}'s budget."
          description: Add a node before growth is blocked.

      - alert: TidemarkWarning
        expr: max by (job) (tidemark_cluster_problems{kind="warning"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A process warns of a certificate, its store or its token file.
          description: "`tidemark status` lists the warnings."
