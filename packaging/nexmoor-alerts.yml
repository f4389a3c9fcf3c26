# Prometheus alert rules for the metrics of `nexmoor record --metrics-address`. docs/guides/monitoring.md is their guide.
# Each series changes at most once in a cycle, so only the rules that ignore a single bad cycle have a `for`.
groups:
  - name: nexmoor
    rules:
      - alert: NexmoorRecorderDown
        expr: absent(nexmoor_fleet_period_seconds)
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: No recorder serves the fleet's metrics, so the other alerts cannot fire.
      - alert: NexmoorNoCycleRecorded
        expr: abs(time() - nexmoor_fleet_cycle_start_timestamp_seconds) > 3 * nexmoor_fleet_period_seconds
        labels: { severity: critical }
        annotations:
          summary: No cycle has been recorded for three periods, or the clocks are wrong. Run `nexmoor status` at the recorder's agent.
      - alert: NexmoorNoCycleRecorded
        expr: nexmoor_fleet_period_seconds unless nexmoor_fleet_cycle_start_timestamp_seconds
        for: 15m
        labels: { severity: critical, ledger: empty }
        annotations:
          summary: The ledger holds no cycle. Run `nexmoor status` at the recorder's agent.
      - alert: NexmoorCycleFailed
        expr: nexmoor_fleet_cycle_outcome{outcome="failed"} == 1
        labels: { severity: critical }
        annotations:
          summary: A stage of the latest cycle has no result. Run `nexmoor explain` on the ledger.
      - alert: NexmoorCycleLate
        expr: >-
          sum without (outcome) (nexmoor_fleet_cycle_outcome{outcome="late"}) == 1
          or nexmoor_fleet_traced_cycle_late == 1
        labels: { severity: warning }
        annotations:
          summary: The latest cycle, or the latest with steps, has missed its deadline. Run `nexmoor explain` on the ledger.
      - alert: NexmoorLinkDegraded
        expr: nexmoor_fleet_link_fault{condition="degraded"}
        labels: { severity: warning }
        annotations:
          summary: The link from {{ $labels.node_a }} to {{ $labels.node_b }} has far more loss or delay than planned.
      - alert: NexmoorLinkDown
        expr: sum without (condition) (nexmoor_fleet_link_fault{condition=~"failed|interrupted"})
        for: 11m
        labels: { severity: warning }
        annotations:
          summary: The link from {{ $labels.node_a }} to {{ $labels.node_b }} has failed, or fails in every round.
      - alert: NexmoorDevicesCutOff
        expr: sum without (state) (nexmoor_fleet_devices{state="absent"}) > 0.1 * sum without (state) (nexmoor_fleet_devices)
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} devices, over a tenth of the fleet, were absent from the latest cycle."
      - alert: NexmoorDeviceUnsettled
        expr: sum without (state) (nexmoor_fleet_device_unsettled{state!="suspended"})
        for: 11m
        labels: { severity: warning }
        annotations:
          summary: Device {{ $labels.device }} of farm {{ $labels.farm }} is absent, partial or excluded.
      - alert: NexmoorDeviceProblem
        expr: nexmoor_fleet_device_problem{code!="suspended"}
        labels: { severity: warning }
        annotations:
          summary: Device {{ $labels.device }} of farm {{ $labels.farm }} reports {{ $labels.code }}.
