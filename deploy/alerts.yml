# Prometheus alert rules for sidelog. They expect the scrape job to be named "sidelog".
# The description of each alert says what to do.
groups:
  - name: sidelog
    rules:
      - alert: SidelogNodeDown
        expr: up{job="sidelog"} == 0 or sidelog_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is unreachable or has not finished recovery."
          description: "Restart the node. After '--dead-after', its replicas are rebuilt on other nodes."

      - alert: SidelogGroupsWithoutLeader
        expr: sidelog_leaderless_replicas > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} know no leader."
          description: "'sidelog status' names the groups, the nodes and the next step."

      # Every node exports the cluster's counts, so max() gives one alert for the cluster.
      - alert: SidelogGroupsUnavailable
        expr: max by (job) (sidelog_unavailable_groups) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have no leader, or no majority that stores entries."
          description: "'sidelog status' names the groups, the nodes and the next step."

      - alert: SidelogMetaGroupUnavailable
        expr: max by (job) (sidelog_meta_group_available) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The meta group has no majority, so no group can be created or repaired."
          description: "'sidelog status' names the groups, the nodes and the next step."

      - alert: SidelogWritesFailing
        expr: sum by (job, code) (rate(sidelog_failed_writes_total{code=~"disk_full|retention_limit|overloaded|unavailable|not_leader|timeout"}[1m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} write attempts per second fail with {{ $labels.code }}."
          description: "'sidelog status' names the groups, the nodes and the next step."

      - alert: SidelogConsumerLagging
        expr: max by (job) (sidelog_cursor_max_lag_seconds) > 900
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The oldest record that a cursor has not read is {{ $value | humanizeDuration }} old."
          description: "'sidelog status' names the cursor. Check its consumer, or delete a retired one's cursor."

      # The counter catches a consumer that has moved its cursor before the next scrape.
      - alert: SidelogCursorPassed
        expr: max by (job) (sidelog_passed_cursors) > 0 or sum by (job) (increase(sidelog_cursor_passes_total[15m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Retention or a forced truncation has dropped records that a consumer had not read."
          description: "Restart the consumer from a snapshot or the first offset, and consider a longer retention."

      - alert: SidelogGroupsUnderReplicated
        expr: max by (job) (sidelog_under_replicated_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have fewer healthy voters than their replica count."
          description: "'sidelog status' names the groups, the nodes and the next step."

      - alert: SidelogMetaGroupUnhealthy
        expr: max by (job) (sidelog_meta_group_healthy) == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The meta group has no leader, or too few healthy voters."
          description: "'sidelog status' names the groups, the nodes and the next step."

      - alert: SidelogZoneViolation
        expr: max by (job) (sidelog_zone_violation_groups) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have too many voters in one zone."
          description: "Restart the zone's nodes, or add some. Replicas move back automatically."

      - alert: SidelogGroupsLagging
        expr: sidelog_lagging_groups > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups led by {{ $labels.instance }} have a member that is unreachable or behind."
          description: "'sidelog status' names the groups, the nodes and the next step."

      - alert: SidelogFrequentElections
        expr: rate(sidelog_elections_total[5m]) - rate(sidelog_leader_transfers_total[5m]) > 0.1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} keeps winning elections that were not leadership transfers."
          description: "Check disk sync latency, CPU saturation and packet loss."

      - alert: SidelogSlowAppends
        expr: histogram_quantile(0.99, rate(sidelog_request_duration_seconds_bucket{operation="append"}[5m])) > 0.025
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Append p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
          description: "Check disk sync latency, CPU saturation and packet loss."

      - alert: SidelogDiskFilling
        expr: sidelog_disk_available_bytes / (sidelog_disk_available_bytes + sidelog_disk_used_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left."
          description: "Truncate, set a retention policy or add space. Writes resume automatically. See docs/runbooks/full-disk.md."

      - alert: SidelogDiskFull
        expr: sidelog_space_level{level!="ok"} == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at space level {{ $labels.level }}."
          description: "Truncate, set a retention policy or add space. Writes resume automatically. See docs/runbooks/full-disk.md."

      - alert: SidelogHaltedReplicas
        expr: sidelog_halted_replicas > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} replicas that have stopped applying entries."
          description: "'sidelog verify' and the node's log name the cause. See docs/runbooks/damaged-data.md#halted-replicas."

      - alert: SidelogDamagedEntries
        expr: sidelog_damaged_entries + sidelog_damaged_index_tables > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged entries or index tables that no peer has replaced."
          description: "Check the disk. Replace a node with a damaged index table. See docs/runbooks/damaged-data.md."

      - alert: SidelogEntriesRepaired
        expr: increase(sidelog_repaired_entries_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged entries, so its disk may be failing."
          description: "Check the disk. Replace a node with a damaged index table. See docs/runbooks/damaged-data.md."

      - alert: SidelogDamagedFiles
        expr: sidelog_damaged_side_files > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has {{ $value }} damaged side files that no peer has replaced."
          description: "Run 'sidelog verify' for the details, and check the disk."

      - alert: SidelogVerificationFailed
        expr: max by (job) (sidelog_verification_errors) > 0
        labels: {severity: critical}
        annotations:
          summary: "Verification found {{ $value }} errors that no later run has cleared."
          description: "Run 'sidelog verify' for the details, and check the disk. A run that passes clears this alert."

      - alert: SidelogNodeDegraded
        expr: max_over_time(sidelog_degraded[1m]) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is degraded ({{ $labels.cause }}), and has handed over its leaderships."
          description: "'sidelog status' shows the evidence. Repair the link, disk or host, or decommission the node. See docs/runbooks/slow-node.md."

      - alert: SidelogClockSkew
        expr: abs(sidelog_clock_skew_seconds) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The clock of {{ $labels.instance }} differs from its peers' by {{ $value | humanizeDuration }}."
          description: "Correct the node's time service. No data expires early while a majority of each group's clocks is right."

      - alert: SidelogInternalErrors
        expr: increase(sidelog_request_errors_total{code="internal"}[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answered requests with internal errors."
          description: "Read the node's log."

      - alert: SidelogNearLimit
        expr: sidelog_limit_used / sidelog_limit_capacity > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its {{ $labels.resource }}."
          description: "Look for a client that leaks connections or streams, or raise the limit. See docs/reference/limits.md."

      - alert: SidelogCertificateExpiring
        expr: sidelog_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}."
          description: "Renew the certificate. See docs/operations/security.md#renew-and-revoke."
