# Alert rules for one cowstore cluster. See docs/operations/monitoring.md.
# The cluster's metrics move with the catalog leader, so every rule aggregates the instance away.
groups:
  - name: cowstore
    rules:
      - alert: CowstoreNoLeader
        expr: absent(cowstore_cluster_healthy)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No catalog leader has a quorum, so reads and commits are refused. Run `cowstore status`.

      - alert: CowstoreDataAtRisk
        expr: >-
          max by (alert) (cowstore_cluster_alerts{alert=~"blocks_unavailable|partitions_lost|catalog_state_mismatch|catalog_disk_(full|unverified)"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The cluster reports {{ $labels.alert }}. `cowstore status` shows the remedy.

      - alert: CowstoreUploadsRefused
        expr: max by (alert) (cowstore_cluster_alerts{alert=~"cluster_full|no_writable_partition"})
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Uploads are refused because of {{ $labels.alert }}. `cowstore status` shows the remedy.

      # This covers every cause that no other rule names. The delay outlasts the restart of a machine.
      - alert: CowstoreUnhealthy
        expr: >-
          (max(cowstore_cluster_healthy) == 0 unless max(cowstore_cluster_node_maintenance) == 1)
          or max(cowstore_cluster_critical) == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cluster has been unhealthy for 15 minutes. `cowstore status` shows the cause and the remedy.

      - alert: CowstoreNodeDown
        expr: max by (name, role) (cowstore_cluster_node_up) == 0 unless max by (name, role) (cowstore_cluster_node_maintenance) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Node {{ $labels.name }} is down. Start it.

      - alert: CowstoreStoreOffline
        expr: cowstore_store_online == 0
        labels: {severity: warning}
        annotations:
          summary: Store {{ $labels.directory }} on {{ $labels.instance }} has failed. Replace the disk with `cowstore store remove` and `store add`.

      - alert: CowstoreStoreSlow
        expr: max(cowstore_cluster_alerts{alert="store_slow"})
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A disk is much slower than the others. `cowstore store ls` names it.

      - alert: CowstoreRepairPaused
        expr: max(cowstore_cluster_alerts{alert="repair_paused"})
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: Repair has been paused for six hours. Run `cowstore repair resume`.

      - alert: CowstoreUnderReplicated
        expr: max(cowstore_cluster_under_replicated_blocks) > 0 unless max(cowstore_cluster_node_maintenance) == 1
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Up to {{ $value }} blocks have fewer than three copies. Run `cowstore server ls`.

      - record: cowstore:days_until_full
        expr: >-
          (max(cowstore_cluster_capacity_bytes) - max(cowstore_cluster_used_bytes))
          / (deriv(max(cowstore_cluster_used_bytes)[3d:5m]) > 0) / 86400

      - alert: CowstoreFillingUp
        expr: cowstore:days_until_full < 30
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: The cluster will be full in {{ $value | printf "%.0f" }} days. Add block servers or delete files.

      - alert: CowstoreNearlyFull
        expr: max(cowstore_cluster_alerts{alert="cluster_nearly_full"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The stores are nearly full or fill within 30 days. Add block servers or delete files.

      # A server that returns from a long outage needs one cycle to catch up, which the delay allows for.
      - alert: CowstoreGarbageTooOld
        expr: max(cowstore_gc_garbage_age_seconds) > 16 * 3600 or max(cowstore_cluster_alerts{alert="purge_backlog"})
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: Deleted space may not return within 24 hours. Run `cowstore gc status`.

      - alert: CowstoreFamiliesSkipped
        expr: max(cowstore_gc_skipped_families) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Garbage collection cannot read {{ $value }} file families. Run `cowstore verify`.

      # Replicas are scraped at different moments, so each is compared with what was committed two minutes earlier.
      - alert: CowstoreCatalogLagging
        expr: cowstore_raft_applied_index < scalar(max(cowstore_raft_commit_index offset 2m))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Catalog replica {{ $labels.instance }} is minutes behind. Run `cowstore catalog ls`, and check its disk and network.

      - alert: CowstoreCatalogNotCompared
        expr: max by (name) (cowstore_cluster_state_check{result="unknown"})
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The state of catalog replica {{ $labels.name }} has not been compared for an hour. Run `cowstore catalog ls`.

      - alert: CowstoreBackupMissing
        expr: >-
          max(cowstore_backup_interval_seconds)
          unless max(cowstore_backup_age_seconds) < 2 * max(cowstore_backup_interval_seconds)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The catalog has no recent backup. Run `cowstore catalog backup-schedule`.

      - alert: CowstoreMirrorBehind
        expr: max by (alert) (cowstore_cluster_alerts{alert=~"mirror_lagging|mirror_stopped"})
        labels: {severity: warning}
        annotations:
          summary: A mirror into this cluster is behind ({{ $labels.alert }}). Run `cowstore mirror status`.

      - alert: CowstoreCertificateExpiring
        expr: (cowstore_certificate_expiry_timestamp_seconds - time()) / 86400 < 30
        labels: {severity: warning}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | printf "%.0f" }} days. Run `cowstore renew-certificate` with its node.toml.
