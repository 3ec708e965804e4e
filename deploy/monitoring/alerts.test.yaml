# promtool test rules deploy/monitoring/alerts.test.yaml
# Each check names every alert that fires, so a wrong one fails it too.
rule_files: [alerts.yaml]
evaluation_interval: 1m
tests:
  - name: a dead cluster
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x4 0+0x10
      - series: 'up{job="tidemark",instance="n2"}'
        values: 0+0x15
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkDown"}', value: 1}]

  - name: a cluster that has left service discovery
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x4 stale
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkDown"}', value: 1}]

  - name: every query node is dead, and a coordinator is not
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="c1"}'
        values: 1+0x20
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x4 0+0x10
      - series: 'tidemark_leader_reachable{job="tidemark",instance="n1"}'
        values: 1+0x4 stale
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkNoQueryNode"}', value: 1}]

  - name: a lost majority
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_leader_reachable{job="tidemark",instance="n1"}'
        values: 1+0x4 0+0x10
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkNoLeader"}', value: 1}]

  - name: writes that are refused for memory
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="no_room"}'
        values: 0+0x4 1+0x5 0+0x5
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="TidemarkWritesRefused"}', value: 1}]
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples: []

  - name: writes that fail now and then, but not those of one failover
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="writes_failing"}'
        values: 1 0+0x8 1 0 1 0 1 0 1 0
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="TidemarkWritesFailing"}', value: 1}]

  - name: writes that are refused for a quota
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="over_quota"}'
        values: 0+0x4 1+0x5
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{alertname="TidemarkOverQuota"}', value: 1}]

  - name: writers that are held up for longer than a bulk load takes
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="backlog"}'
        values: 1+0x40
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 32m
        exp_samples: [{labels: '{alertname="TidemarkWritersHeldUp"}', value: 1}]

  - name: a missing copy, unless it is soon replaced
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="copy_missing"}'
        values: 40+0x3 0+0x2 3+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 18m
        exp_samples: [{labels: '{alertname="TidemarkCopyMissing"}', value: 1}]

  - name: slow freshness
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="slow_freshness"}'
        values: 1+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples: [{labels: '{alertname="TidemarkFreshnessSlow"}', value: 1}]

  - name: refusals of /search
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_http_request_seconds_count{job="tidemark",instance="n1",call="search"}'
        values: 0+100x20
      - series: 'tidemark_refusals_total{job="tidemark",instance="n1",call="search",retryable="true"}'
        values: 0+5x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidemarkSearchesRefused"}', value: 1}]

  - name: refusals of /searches
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_http_request_seconds_count{job="tidemark",instance="n1",call="searches"}'
        values: 0+100x20
      - series: 'tidemark_refusals_total{job="tidemark",instance="n1",call="searches",retryable="true"}'
        values: 0+5x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidemarkSearchesRefused"}', value: 1}]

  - name: refusals of /query
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x40
      - series: 'tidemark_http_request_seconds_count{job="tidemark",instance="n1",call="query"}'
        values: 0+100x20
      - series: 'tidemark_refusals_total{job="tidemark",instance="n1",call="query",retryable="true"}'
        values: 0+5x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{alertname="TidemarkSearchesRefused"}', value: 1}]

  - name: a blocked draft
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_leader_reachable{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="blocked"}'
        values: 1+0x20
      - series: 'tidemark_cluster_blocked{job="tidemark",instance="n1",cause="memory"}'
        values: 0+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkDraftBlocked"}', value: 1}]

  - name: a blocked collection
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_leader_reachable{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="blocked"}'
        values: 1+0x20
      - series: 'tidemark_cluster_blocked{job="tidemark",instance="n1",cause="memory"}'
        values: 1+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkPromotionBlocked"}', value: 1}]

  - name: an archive that cannot be written
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="archive_lagging"}'
        values: 1+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkArchiveLagging"}', value: 1}]

  - name: a job that keeps failing
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_leader_reachable{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="jobs_failing"}'
        values: 1+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkJobsFailing"}', value: 1}]

  - name: a failed sweep
    interval: 1m
    input_series:
      - series: 'up{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_leader_reachable{job="tidemark",instance="n1"}'
        values: 1+0x20
      - series: 'tidemark_cluster_problems{job="tidemark",instance="n1",kind="warning"}'
        values: 1+0x20
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{alertname="TidemarkWarning"}', value: 1}]
