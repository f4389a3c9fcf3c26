# Run with `promtool test rules packaging/nexmoor-alerts-test.yml`. The cluster tests check these names against the recorder.
rule_files: [nexmoor-alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: nexmoor_fleet_period_seconds, values: 300x30 }
      - { series: nexmoor_fleet_cycle_start_timestamp_seconds, values: 0+60x10 600x20 }
      - { series: 'nexmoor_fleet_cycle_outcome{outcome="late"}', values: 0x30 }
      - { series: nexmoor_fleet_traced_cycle_late, values: 0x4 1x4 0x20 }
      - { series: 'nexmoor_fleet_link_fault{node_a="25",node_b="31",condition="degraded"}', values: _x5 1x4 stale }
      - { series: 'nexmoor_fleet_link_fault{node_a="1",node_b="2",condition="interrupted"}', values: 1x4 stale }
      - { series: 'nexmoor_fleet_link_fault{node_a="1",node_b="2",condition="failed"}', values: _x5 1x9 stale }
      - { series: 'nexmoor_fleet_devices{state="absent"}', values: 1x4 7x4 0x20 }
      - { series: 'nexmoor_fleet_devices{state="settled"}', values: 59x4 53x4 60x20 }
      - { series: 'nexmoor_fleet_device_unsettled{device="2",farm="North",state="absent"}', values: 1x14 stale }
      - { series: 'nexmoor_fleet_device_problem{device="3",farm="North",code="write_failed"}', values: _x12 1x2 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="NexmoorCycleLate"}', value: 1 }
          - { labels: '{alertname="NexmoorLinkDegraded"}', value: 1 }
          - { labels: '{alertname="NexmoorDevicesCutOff"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - { labels: '{alertname="NexmoorLinkDown"}', value: 1 }
          - { labels: '{alertname="NexmoorDeviceUnsettled"}', value: 1 }
          - { labels: '{alertname="NexmoorDeviceProblem"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 28m
        exp_samples:
          - { labels: '{alertname="NexmoorNoCycleRecorded"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 45m
        exp_samples:
          - { labels: '{alertname="NexmoorRecorderDown"}', value: 1 }
  - name: a device alternates between absent and partial, in a late and then a failed cycle
    interval: 1m
    input_series:
      - { series: nexmoor_fleet_period_seconds, values: 300x20 }
      - { series: nexmoor_fleet_cycle_start_timestamp_seconds, values: 0+60x20 }
      - { series: 'nexmoor_fleet_cycle_outcome{outcome="late"}', values: 1x9 0x10 }
      - { series: 'nexmoor_fleet_cycle_outcome{outcome="failed"}', values: 0x9 1x10 }
      - { series: 'nexmoor_fleet_device_unsettled{device="2",farm="North",state="absent"}', values: 1x4 stale _x4 1x4 }
      - { series: 'nexmoor_fleet_device_unsettled{device="2",farm="North",state="partial"}', values: _x5 1x4 stale }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="NexmoorCycleLate"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 13m
        exp_samples:
          - { labels: '{alertname="NexmoorCycleFailed"}', value: 1 }
          - { labels: '{alertname="NexmoorDeviceUnsettled"}', value: 1 }
  - name: the ledger is empty, and then its latest cycle is a day ahead
    interval: 1m
    input_series:
      - { series: nexmoor_fleet_period_seconds, values: 300x30 }
      - { series: nexmoor_fleet_cycle_start_timestamp_seconds, values: _x20 86400x10 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 10m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 16m
        exp_samples:
          - { labels: '{alertname="NexmoorNoCycleRecorded"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 22m
        exp_samples:
          - { labels: '{alertname="NexmoorNoCycleRecorded"}', value: 1 }
