# For `promtool test rules`.
rule_files: [../../../../deploy/alerts.yml]
evaluation_interval: 15s
tests:
  - name: a failover and an election wake nobody, and an outage does
    interval: 15s
    input_series:
      - {series: 'catena_membership_leader{instance="a"}', values: 1 1 1 0x40}
      - {series: 'catena_membership_leader{instance="b"}', values: 0 0 0 0 1x20 0x20}
      - {series: 'catena_cluster_shards{instance="b",condition="unavailable"}', values: _x4 150 0x7 3x11 stale}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[3m])', eval_time: 3m, exp_samples: []}
      - expr: ALERTS{alertstate="firing"}
        eval_time: 5m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaShardsUnavailable",alertstate="firing",severity="page"}', value: 1}]
      - expr: ALERTS{alertstate="firing"}
        eval_time: 9m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaNoMembershipLeader",alertstate="firing",severity="page"}', value: 1}]
  - name: chains in one rack page after the grace period, and crowded ones get a ticket
    interval: 1m
    input_series:
      - {series: 'catena_cluster_shards{instance="a",condition="one_rack"}', values: 4x20 0x50}
      - {series: 'catena_cluster_crowded_shards{instance="a"}', values: 9x70}
    promql_expr_test:
      - {expr: 'ALERTS{alertname=~"CatenaShards.*",alertstate="firing"}', eval_time: 6m, exp_samples: []}
      - expr: ALERTS{alertname=~"CatenaShards.*",alertstate="firing"}
        eval_time: 11m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaShardsInOneRack",alertstate="firing",severity="page"}', value: 1}]
      - expr: ALERTS{alertname=~"CatenaShards.*",alertstate="firing"}
        eval_time: 61m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaShardsCrowded",alertstate="firing",severity="ticket"}', value: 1}]
  - name: shards that stay frozen get a ticket, and a short restore does not
    interval: 1m
    input_series:
      - {series: 'catena_cluster_restricted_shards{instance="a",access="frozen"}', values: 3x20}
      - {series: 'catena_cluster_restricted_shards{instance="a",access="restoring"}', values: 8x10 0x9}
    promql_expr_test:
      - expr: count_over_time(ALERTS{alertname="CatenaShardsRestricted",alertstate="firing"}[20m]) > bool 0
        eval_time: 20m
        exp_samples: [{labels: '{access="frozen",alertname="CatenaShardsRestricted",alertstate="firing",severity="ticket"}', value: 1}]
  - name: holds that outlast a failover wake nobody, and one that stays does
    interval: 15s
    input_series:
      - {series: 'catena_shard_oldest_hold_seconds{instance="a",shard="1"}', values: 0 12 0 0 0+15x8}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="CatenaKeysHeld",alertstate="firing"}[1m])', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="CatenaKeysHeld",alertstate="firing"})', eval_time: 2m, exp_samples: [{value: 1}]}
  - name: a partition that stays closed pages
    interval: 15s
    input_series:
      - {series: 'catena_shard_closed_partitions{instance="a",shard="1"}', values: 0 1 0 0 1x12}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertname="CatenaPartitionClosed",alertstate="firing"}[1m])', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="CatenaPartitionClosed",alertstate="firing"})', eval_time: 3m, exp_samples: [{value: 1}]}
  - name: a kept copy pages at once
    interval: 1m
    input_series:
      - {series: 'catena_cluster_kept_copies{instance="a",node="n1"}', values: 0 2}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="CatenaReplicaAlarm",alertstate="firing",node="n1"})', eval_time: 1m, exp_samples: [{value: 1}]}
  - name: a rack is one alert, and an error before the first scrape counts
    interval: 1m
    input_series:
      - {series: 'catena_cluster_node_state{node="n1",rack="r",state="down"}', values: 1x10}
      - {series: 'catena_cluster_node_state{node="n2",rack="r",state="down"}', values: 1x10}
      - {series: 'catena_log_messages_total{instance="n3",level="error"}', values: 1x30}
      - {series: 'process_start_time_seconds{instance="n3"}', values: 0x30}
    alert_rule_test:
      - eval_time: 6m
        alertname: CatenaNodesDown
        exp_alerts: [{exp_labels: {rack: r, severity: ticket}, exp_annotations: {summary: 2 nodes of rack r are down}}]
      - {eval_time: 20m, alertname: CatenaErrorsLogged, exp_alerts: []}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="CatenaErrorsLogged"})', eval_time: 6m, exp_samples: [{value: 1}]}
  - name: a disk that fills pages before it is full, and one that is merely low does not
    interval: 1m
    input_series:
      - {series: 'catena_disk_room_bytes{instance="filling"}', values: 1000-10x30}
      - {series: 'catena_disk_room_bytes{instance="steady"}', values: 1000x30}
      - {series: 'catena_disk_low{instance="filling"}', values: 1x30}
      - {series: 'catena_disk_low{instance="steady"}', values: 1x30}
      - {series: 'catena_disk_full{instance="filling"}', values: 0x20 1x10}
      - {series: 'catena_disk_full{instance="steady"}', values: 0x30}
    promql_expr_test:
      - expr: ALERTS{alertname=~"CatenaDisk.*",alertstate="firing",severity="page"}
        eval_time: 15m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaDiskFillsSoon",alertstate="firing",instance="filling",severity="page"}', value: 1}]
      - expr: ALERTS{alertname=~"CatenaDisk.*",alertstate="firing",severity="page"}
        eval_time: 25m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaDiskFull",alertstate="firing",instance="filling",severity="page"}', value: 1}]
      - {expr: 'count(ALERTS{alertname="CatenaDiskLow",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 2}]}
  - name: a range without a shard pages
    interval: 1m
    input_series:
      - {series: 'catena_cluster_lost_ranges{instance="m1"}', values: 0x4 1x5}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="CatenaRangesLost"})', eval_time: 3m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="CatenaRangesLost",alertstate="firing"})', eval_time: 8m, exp_samples: [{value: 1}]}
  - name: damage in an archive gets a ticket that outlasts its healing and a restart
    interval: 1m
    input_series:
      - {series: 'catena_archive_damage_timestamp_seconds{instance="n1"}', values: 0x4 300x5 0x60}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="CatenaArchiveDamaged"})', eval_time: 3m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="CatenaArchiveDamaged",alertstate="firing"})', eval_time: 60m, exp_samples: [{value: 1}]}
  - name: an archive that stops pages beside nodes of release 0.8.0, and a new one that has not heard of it
    interval: 1m
    input_series:
      - {series: 'catena_archive_timestamp_seconds{instance="old"}', values: 0+60x10 600x10}
      - {series: 'catena_archive_timestamp_seconds{instance="new"}', values: 0x20}
      - {series: 'catena_archive_lacks_since_timestamp_seconds{instance="new"}', values: 0x20}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="CatenaArchiveBehind"})', eval_time: 11m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="CatenaArchiveBehind",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}
  - name: an archive that stops pages through restarts, and a standby gets a ticket only when it lags
    interval: 1m
    input_series:
      - {series: 'catena_archive_lacks_since_timestamp_seconds{instance="n1",archive="stopped"}', values: _x3 180+60x7 stale}
      - {series: 'catena_archive_lacks_since_timestamp_seconds{instance="n1",archive="running"}', values: 0+60x210}
      - {series: 'catena_archive_lacks_since_timestamp_seconds{instance="n1",archive="released"}', values: 0+60x10 0x200}
      - {series: 'catena_archive_released_timestamp_seconds{instance="n1",archive="released"}', values: 0x10 630x200}
      - {series: 'catena_archive_timestamp_seconds{instance="n2"}', values: 60x210}
      - {series: 'catena_shard_oldest_hold_seconds{instance="s1",shard="1"}', values: 0+60x210}
      - {series: 'catena_standby_timestamp_seconds{instance="s1"}', values: 0+60x180 10800x30}
      - {series: 'catena_cluster_restricted_shards{instance="m1",access="restoring"}', values: 8x210}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertstate="firing",alertname=~".*Behind"})', eval_time: 11m, exp_samples: []}
      - expr: ALERTS{alertstate="firing",alertname=~".*(Behind|Shards.*|Held)"}
        eval_time: 170m
        exp_samples: [{labels: 'ALERTS{alertname="CatenaArchiveBehind",alertstate="firing",archive="stopped",severity="page"}', value: 1}]
      - {expr: 'count(ALERTS{alertname="CatenaStandbyBehind",alertstate="firing"})', eval_time: 200m, exp_samples: [{value: 1}]}
