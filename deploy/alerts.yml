# Prometheus alert rules for nodes that are scraped as job "domicile". See docs/monitoring.md.
groups:
  - name: domicile
    rules:
      - alert: DomicileNodeDown
        expr: >-
          up{job="domicile"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The node does not answer scrapes, so its jurisdiction may not survive a region loss."
          action: "Restart the node. Run domicile status."

      - alert: DomicileShardStalled
        expr: >-
          domicile_shard_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The thread of shard {{ $labels.shard }} does not respond."
          action: "Check the disk, CPU and memory of the machine, then restart the node."

      - alert: DomicileGroupsLeaderless
        expr: >-
          sum without (shard, state) (domicile_groups{state="leaderless"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups on the node have no leader."
          action: "Run domicile status. Either the node is isolated, or two regions are down."

      - alert: DomicileReplicasBehind
        expr: >-
          sum without (shard, state) (domicile_groups{state=~"behind|recovering"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups on the node are behind or recovering."
          action: "Restart no other node. Recovery needs both other regions."

      - alert: DomicileFrequentElections
        expr: >-
          sum without (shard, event) (increase(domicile_shard_events_total{event="elections_won"}[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The node keeps winning elections, each after an outage of its groups."
          action: "Look for packet loss, pauses or slow disks on its peers."

      - alert: DomicileDiskStalls
        expr: >-
          sum without (shard, event) (increase(domicile_shard_events_total{event="disk_stalls"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A sync of the write-ahead log stalled."
          action: "Check the disk. Drain the node if this recurs."

      - alert: DomicileNodeSlow
        expr: max without (shard) (domicile_shard_slow) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The node is far slower than its peers, so other regions lead its groups."
          action: "Its log says whether the CPU or the disk is slow. Repair the machine, or drain the node."

      - alert: DomicileDiskDamaged
        expr: >-
          sum without (shard) (domicile_shard_events_total{event="damaged_disks"}) > 0
        labels: {severity: warning}
        annotations:
          summary: "The node started from a damaged disk."
          action: "The node repairs itself from its peers. Replace the disk."

      - alert: DomicileRequestsShed
        expr: >-
          sum without (shard, event) (rate(domicile_shard_events_total{event="requests_shed"}[2m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node refuses requests as overloaded."
          action: "Reduce the load, or add nodes."

      - alert: DomicileSlowWrites
        expr: >-
          histogram_quantile(0.99, sum without (shard) (rate(domicile_request_duration_seconds_bucket{kind="write"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 of writes is above 100 ms."
          action: "Check the disks, and the network between the regions."

      - alert: DomicileMovesStuck
        expr: >-
          (domicile_unfinished_moves > 0 unless sum without (event) (increase(domicile_shard_events_total{event=~"moves_done|moves_aborted"}[10m])) > 0)
          or domicile_oldest_move_age_seconds > 1200
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} finishes no move, or has one that is unfinished after 30 minutes."
          action: "Run domicile move list, which names what each move waits for."

      - alert: DomicileBorderLinksFailing
        expr: >-
          sum without (shard, event) (rate(domicile_shard_events_total{event="border_link_dropped_frames"}[2m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Frames to another jurisdiction are dropped."
          action: "The log names the unreachable node. Check its border port and foreign_ca_files."

      - alert: DomicileDiskFilling
        expr: >-
          domicile_disk_free_bytes / domicile_disk_size_bytes < 0.2
          or predict_linear(domicile_disk_free_bytes[1h], 4 * 3600) < 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The data volume has less than 20% free space, or will be full within 4 hours."
          action: "Enlarge the volume, or add a node to the region. Never delete files in the data directory."

      - alert: DomicileIndexFilling
        expr: >-
          domicile_index_bytes{kind="used"} / ignoring (kind) domicile_index_bytes{kind="limit"} > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The customer index uses over 80% of its memory. At 100% the shard creates no customer."
          action: "Raise memory_mib, or add a node to the region."

      - alert: DomicileMapOutdated
        expr: >-
          domicile_map_version < on (job, map) group_left () max by (job, map) (domicile_map_version offset 2m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node has an old map of jurisdiction {{ $labels.map }}."
          action: "Check its log, its free disk space and its connections to other nodes."

      - alert: DomicileCertificateExpiring
        expr: >-
          domicile_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "Certificate {{ $labels.certificate }} expires within 30 days."
          action: "Replace its file. No restart is needed."

      - alert: DomicileCertificateFilesRejected
        expr: >-
          domicile_certificate_files_rejected == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "The certificate files are invalid, so the node could not restart."
          action: "Correct the file that the log names."

      - alert: DomicileAuditLogFailing
        expr: >-
          increase(domicile_audit_write_failures_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The node cannot write its audit log, and refuses moves and erasures."
          action: "Free space in audit_directory, or correct its permissions."

      - alert: DomicileCustomersQuarantined
        expr: domicile_quarantined_customers > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} refuses customers who wait for an operator."
          action: "Run domicile customer list --quarantined, and release, restore or erase each."

      - alert: DomicileCustomersDamaged
        expr: >-
          domicile_damaged_customers > 0
          or increase(domicile_shard_events_total{event="scrub_mismatches_without_majority"}[10m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Shard {{ $labels.shard }} has customers that it cannot repair from another replica."
          action: "Run domicile status, and start any node that is down. The log names each customer's digest."

      - alert: DomicileBackupBehind
        expr: domicile_backup_lag_seconds > 60
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A backup agent lacks recent writes. While it is down, no move or erasure is done."
          action: "Run domicile backup list. Start the agent, or enlarge its volume."
