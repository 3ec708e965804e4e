# Every query node reports the tidemark_cluster_* series, so the rules take their maximum.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNoLeader
        expr: max by (job) (tidemark_leader_reachable) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No query node reaches a leading coordinator.
          description: Writes and searches without min_version fail. Start a majority of coordinators.

      - alert: TidemarkSearchesRefused
        expr: >-
          sum by (job) (rate(tidemark_refusals_total{call="search",retryable="true"}[5m]))
          / sum by (job) (rate(tidemark_http_request_seconds_count{call="search"}[5m])) > 0.01
        for: 5m
        labels: {severity: page}
        annotations:
          summary: Over 1% of searches are refused.
          description: The code label of tidemark_refusals_total says why.

      - alert: TidemarkPromotionBlocked
        expr: max by (job, cause) (tidemark_cluster_blocked) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Collections are blocked by {{ $labels.cause }}."
          description: tidemark status lists them, and tidemark explain says what would help.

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
        expr: >-
          histogram_quantile(0.99,
          max by (job, le) (rate(tidemark_cluster_freshness_seconds_bucket[5m]))) > 1
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: Over 1% of seals take more than a second to be served.
          description: Look for a slow store, a slow node, or nodes near their budgets.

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
        expr: max by (job) (tidemark_cluster_warnings) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: A process warns of a certificate, its store or its token file.
          description: "`tidemark status` lists the warnings."
