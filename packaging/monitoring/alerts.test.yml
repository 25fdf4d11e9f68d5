# `promtool test rules` checks that each alert fires for the node `bad`, and not for the node `good`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="coppice", instance="bad"}', values: 0x30 }
      - { series: 'up{job="coppice", instance="good"}', values: 1x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceNodeDown", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_unavailable_groups{job="coppice", instance="bad"}', values: 1x30 }
      - { series: 'coppice_unavailable_groups{job="coppice", instance="good"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceGroupUnavailable", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_request_errors_total{job="coppice", instance="bad", type="InternalServerError"}', values: 0x15 18x15 }
      - { series: 'coppice_request_errors_total{job="coppice", instance="good", type="InternalServerError"}', values: 18x30 }
      - { series: 'coppice_request_errors_total{job="coppice", instance="good", type="ConditionalCheckFailedException"}', values: 0+5x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceRequestsFail", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_degraded{job="coppice", instance="bad"}', values: 1x30 }
      - { series: 'coppice_degraded{job="coppice", instance="good"}', values: 0x18 1x12 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceNodeDegraded", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_turn_duration_seconds_sum{job="coppice", instance="bad"}', values: 0+108x30 }
      - { series: 'coppice_shards{job="coppice", instance="bad"}', values: 2x30 }
      - { series: 'coppice_turn_duration_seconds_sum{job="coppice", instance="good"}', values: 0+60x30 }
      - { series: 'coppice_shards{job="coppice", instance="good"}', values: 2x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceNodeSaturated", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_disk_free_bytes{job="coppice", instance="bad"}', values: 10x30 }
      - { series: 'coppice_disk_used_bytes{job="coppice", instance="bad"}', values: 90x30 }
      - { series: 'coppice_disk_free_bytes{job="coppice", instance="good"}', values: 30x30 }
      - { series: 'coppice_disk_used_bytes{job="coppice", instance="good"}', values: 70x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceDiskFilling", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_latest_restorable_time_seconds{job="coppice", instance="bad"}', values: 0x30 }
      - { series: 'coppice_latest_restorable_time_seconds{job="coppice", instance="good"}', values: 0+60x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceBackupBehind", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_tls_certificate_expiry_time_seconds{job="coppice", instance="bad"}', values: 86400x30 }
      - { series: 'coppice_tls_certificate_expiry_time_seconds{job="coppice", instance="good"}', values: 8640000x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceCertificateExpiring", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_relayed_peers{job="coppice", instance="bad"}', values: 1x30 }
      - { series: 'coppice_relayed_peers{job="coppice", instance="good"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppicePeersRelayed", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_oldest_intent_milliseconds{job="coppice", instance="bad"}', values: 20000x30 }
      - { series: 'coppice_oldest_intent_milliseconds{job="coppice", instance="good"}', values: 900x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceItemLocked", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_clock_unsynchronized{job="coppice", instance="bad"}', values: 1x30 }
      - { series: 'coppice_clock_unsynchronized{job="coppice", instance="good"}', values: 1x5 0x25 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceClockUnsynchronized", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_damaged_ranges_total{job="coppice", instance="bad"}', values: 0x10 1x20 }
      - { series: 'coppice_damaged_ranges_total{job="coppice", instance="good"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceDataDamaged", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_ready{job="coppice", instance="bad"}', values: 0x30 }
      - { series: 'coppice_ready{job="coppice", instance="good"}', values: 0x1 1x29 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceNodeNotReady", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_fully_replicated{job="coppice", instance="bad"}', values: 0x30 }
      - { series: 'coppice_fully_replicated{job="coppice", instance="good"}', values: 1x10 0x20 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceNotFullyReplicated", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_index_lag_milliseconds{job="coppice", instance="bad"}', values: 60000x30 }
      - { series: 'coppice_index_lag_milliseconds{job="coppice", instance="good"}', values: 900x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceIndexBehind", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_stream_lag_milliseconds{job="coppice", instance="bad"}', values: 60000x30 }
      - { series: 'coppice_stream_lag_milliseconds{job="coppice", instance="good"}', values: 900x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceStreamBehind", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
  - interval: 1m
    input_series:
      - { series: 'coppice_stream_archive_failing{job="coppice", instance="bad"}', values: 1x30 }
      - { series: 'coppice_stream_archive_failing{job="coppice", instance="good"}', values: 0x30 }
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="CoppiceStreamArchiveFails", alertstate="firing"})
        eval_time: 20m
        exp_samples: [{ labels: '{instance="bad"}', value: 1 }]
