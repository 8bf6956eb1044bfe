# Prometheus alerting rules for one pool. docs/operations.md describes the metrics.
groups:
  - name: allstop
    rules:
      - alert: AllstopNoSpareController
        expr: '(sum(allstop_controller_ready) or vector(0)) < 3'
        for: 2m
        labels: {severity: critical}
        annotations: {summary: 'Fewer than three controllers are in contact with a quorum.'}
      - alert: AllstopDeadNode
        expr: 'max(allstop_nodes{health="dead"}) > 0'
        for: 5m
        labels: {severity: warning}
        annotations: {summary: 'A node is dead. Start its agent, or run allstop nodes remove.'}
      - alert: AllstopImpairedNode
        expr: 'allstop_node_impaired > 0'
        for: 5m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} takes no work because of its {{ $labels.kind }}.'}
      - alert: AllstopPartialStop
        expr: 'increase(allstop_stop_duration_seconds_count{complete="false"}[1h]) > 0'
        labels: {severity: warning}
        annotations: {summary: 'A stop lacked a node or a thread.'}
      - alert: AllstopSlowStops
        expr: 'histogram_quantile(0.99, sum by (le) (rate(allstop_stop_duration_seconds_bucket[1h]))) > 0.3'
        labels: {severity: warning}
        annotations: {summary: 'The 99th percentile of stops is above 300 ms.'}
      - alert: AllstopInconsistentSnapshot
        expr: 'increase(allstop_cut_violations_total[1h]) > 0'
        labels: {severity: critical}
        annotations: {summary: 'A snapshot was not a consistent cut, which is a defect.'}
      - alert: AllstopLostArtifact
        expr: 'increase(allstop_artifact_lost_total[1h]) > 0'
        labels: {severity: critical}
        annotations: {summary: 'A read found no copy of an artifact.'}
      - alert: AllstopStalledRepair
        expr: 'allstop_artifact_pending_repairs > 0'
        for: 10m
        labels: {severity: warning}
        annotations: {summary: '{{ $labels.instance }} cannot confirm the replicas of its artifacts.'}
      - alert: AllstopExpiringCredentials
        expr: 'allstop_credentials_expiry_timestamp_seconds - time() < 30 * 86400'
        labels: {severity: warning}
        annotations: {summary: 'The credentials of {{ $labels.instance }} expire within 30 days.'}
      - alert: AllstopTooFewSlots
        expr: 'max(allstop_slot_demand{priority="normal"}) > max(allstop_slots)'
        for: 15m
        labels: {severity: warning}
        annotations: {summary: 'Builds of normal priority ask for more CPU slots than the pool has.'}
      - alert: AllstopLongQueue
        expr: 'max(allstop_build_queue_age_seconds{priority="normal"}) > 300'
        labels: {severity: warning}
        annotations: {summary: 'A build of normal priority has been queued for 5 minutes. allstop top shows who runs builds.'}
      - alert: AllstopLongQueueOfLowPriority
        expr: 'max(allstop_build_queue_age_seconds{priority="low"}) > 3600'
        labels: {severity: warning}
        annotations: {summary: 'A build of low priority has been queued for an hour.'}
