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
        expr: time() - nexmoor_fleet_cycle_start_timestamp_seconds > 3 * nexmoor_fleet_period_seconds
        labels: { severity: critical }
        annotations:
          summary: No cycle has been recorded for three periods. Run `nexmoor status` at the recorder's agent.
      - alert: NexmoorCycleLate
        expr: >-
          nexmoor_fleet_cycle_duration_seconds > nexmoor_fleet_deadline_seconds
          or nexmoor_fleet_cycle_settling_seconds > nexmoor_fleet_deadline_seconds
        labels: { severity: warning }
        annotations:
          summary: The latest cycle has missed its deadline. Run `nexmoor explain` on the ledger.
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
        expr: nexmoor_fleet_device_unsettled{state!="suspended"}
        for: 11m
        labels: { severity: warning }
        annotations:
          summary: Device {{ $labels.device }} of farm {{ $labels.farm }} is {{ $labels.state }}.
      - alert: NexmoorDeviceProblem
        expr: nexmoor_fleet_device_problem{code!="suspended"}
        labels: { severity: warning }
        annotations:
          summary: Device {{ $labels.device }} of farm {{ $labels.farm }} reports {{ $labels.code }}.
