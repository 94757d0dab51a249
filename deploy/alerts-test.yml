# Run with: promtool test rules deploy/alerts-test.yml
# Instance "ok" has only transient problems and must fire no alert. Instance "bad" must fire every one.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="domicile",instance="ok"}', values: '1x60'}
      - {series: 'up{job="domicile",instance="bad"}', values: '0x60'}
      - {series: 'domicile_shard_up{job="domicile",instance="ok",shard="0"}', values: '1x60'}
      - {series: 'domicile_shard_up{job="domicile",instance="bad",shard="0"}', values: '0x60'}
      - {series: 'domicile_groups{job="domicile",instance="ok",shard="0",state="leaderless"}', values: '0x60'}
      - {series: 'domicile_groups{job="domicile",instance="bad",shard="0",state="leaderless"}', values: '3x60'}
      - {series: 'domicile_groups{job="domicile",instance="ok",shard="0",state="behind"}', values: '3x5 0x54'}
      - {series: 'domicile_groups{job="domicile",instance="bad",shard="0",state="behind"}', values: '3x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="ok",shard="0",event="elections_won"}', values: '0 4x59'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="bad",shard="0",event="elections_won"}', values: '0+1x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="ok",shard="0",event="disk_stalls"}', values: '0x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="bad",shard="0",event="disk_stalls"}', values: '0+1x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="ok",shard="0",event="damaged_disks"}', values: '0x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="bad",shard="0",event="damaged_disks"}', values: '0+1x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="ok",shard="0",event="requests_shed"}', values: '0 9x59'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="bad",shard="0",event="requests_shed"}', values: '0+1x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="ok",shard="0",event="border_link_dropped_frames"}', values: '0 9x59'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="bad",shard="0",event="border_link_dropped_frames"}', values: '0+1x60'}
      - {series: 'domicile_unfinished_moves{job="domicile",instance="ok",shard="0"}', values: '5x60'}
      - {series: 'domicile_unfinished_moves{job="domicile",instance="bad",shard="0"}', values: '5x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="ok",shard="0",event="moves_done"}', values: '0+1x60'}
      - {series: 'domicile_shard_events_total{job="domicile",instance="bad",shard="0",event="moves_done"}', values: '0x60'}
      - {series: 'domicile_request_duration_seconds_bucket{job="domicile",instance="ok",kind="write",le="0.05"}', values: '0+9x60'}
      - {series: 'domicile_request_duration_seconds_bucket{job="domicile",instance="bad",kind="write",le="0.05"}', values: '0x60'}
      - {series: 'domicile_request_duration_seconds_bucket{job="domicile",instance="ok",kind="write",le="0.5"}', values: '0+9x60'}
      - {series: 'domicile_request_duration_seconds_bucket{job="domicile",instance="bad",kind="write",le="0.5"}', values: '0+9x60'}
      - {series: 'domicile_request_duration_seconds_bucket{job="domicile",instance="ok",kind="write",le="+Inf"}', values: '0+9x60'}
      - {series: 'domicile_request_duration_seconds_bucket{job="domicile",instance="bad",kind="write",le="+Inf"}', values: '0+9x60'}
      - {series: 'domicile_disk_size_bytes{job="domicile",instance="ok"}', values: '1000x60'}
      - {series: 'domicile_disk_size_bytes{job="domicile",instance="bad"}', values: '1000x60'}
      - {series: 'domicile_disk_free_bytes{job="domicile",instance="ok"}', values: '900x60'}
      - {series: 'domicile_disk_free_bytes{job="domicile",instance="bad"}', values: '900-5x60'}
      - {series: 'domicile_index_bytes{job="domicile",instance="ok",shard="0",kind="limit"}', values: '1000x60'}
      - {series: 'domicile_index_bytes{job="domicile",instance="bad",shard="0",kind="limit"}', values: '1000x60'}
      - {series: 'domicile_index_bytes{job="domicile",instance="ok",shard="0",kind="used"}', values: '700x60'}
      - {series: 'domicile_index_bytes{job="domicile",instance="bad",shard="0",kind="used"}', values: '900x60'}
      - {series: 'domicile_map_version{job="domicile",instance="ok",map="eu"}', values: '2x60'}
      - {series: 'domicile_map_version{job="domicile",instance="bad",map="eu"}', values: '1x60'}
      - {series: 'domicile_certificate_expiry_timestamp_seconds{job="domicile",instance="ok",certificate="node"}', values: '9000000x60'}
      - {series: 'domicile_certificate_expiry_timestamp_seconds{job="domicile",instance="bad",certificate="node"}', values: '900000x60'}
      - {series: 'domicile_certificate_files_rejected{job="domicile",instance="ok"}', values: '0x60'}
      - {series: 'domicile_certificate_files_rejected{job="domicile",instance="bad"}', values: '1x60'}
      - {series: 'domicile_audit_write_failures_total{job="domicile",instance="ok"}', values: '0x60'}
      - {series: 'domicile_audit_write_failures_total{job="domicile",instance="bad"}', values: '0+1x60'}
      - {series: 'domicile_damaged_customers{job="domicile",instance="ok",shard="0"}', values: '0 1 0x58'}
      - {series: 'domicile_damaged_customers{job="domicile",instance="bad",shard="0"}', values: '1x60'}
      - {series: 'domicile_quarantined_customers{job="domicile",instance="ok",shard="0"}', values: '0 1 0x58'}
      - {series: 'domicile_quarantined_customers{job="domicile",instance="bad",shard="0"}', values: '1x60'}
      - {series: 'domicile_backup_lag_seconds{job="domicile",instance="ok",shard="0"}', values: '3x60'}
      - {series: 'domicile_backup_lag_seconds{job="domicile",instance="bad",shard="0"}', values: '3+60x60'}
      - {series: 'domicile_shard_slow{job="domicile",instance="ok",shard="0"}', values: '1x3 0x56'}
      - {series: 'domicile_shard_slow{job="domicile",instance="bad",shard="0"}', values: '1x60'}
    promql_expr_test:
      - expr: count by (instance) (count by (instance, alertname) (ALERTS{alertstate="firing"}))
        eval_time: 40m
        exp_samples: [{labels: '{instance="bad"}', value: 21}]
  - name: one erasure is stuck while other moves finish
    interval: 1m
    input_series:
      - {series: 'domicile_unfinished_moves{instance="bad",shard="0"}', values: '1x60'}
      - {series: 'domicile_oldest_move_age_seconds{instance="bad",shard="0"}', values: '0+60x60'}
      - {series: 'domicile_shard_events_total{instance="bad",shard="0",event="moves_done"}', values: '0+1x60'}
    promql_expr_test:
      - expr: count(ALERTS{alertname="DomicileMovesStuck",alertstate="firing"})
        eval_time: 40m
        exp_samples: [{labels: '{}', value: 1}]
