# Run with `promtool test rules alerts_test.yml`. Each case checks that an alert is silent at first and fires later.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_healthy{instance="c1"}', values: '1 1 stale'}
      - {series: 'cowstore_cluster_healthy{instance="c2"}', values: '_ _ 1 0 0 stale'}
    alert_rule_test:
      - {alertname: CowstoreNoLeader, eval_time: 4m}
      - alertname: CowstoreNoLeader
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: No catalog leader has a quorum, so reads and commits are refused. Run `cowstore status`.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_alerts{alert="block_server_down"}', values: '1x10'}
      - {series: 'cowstore_cluster_alerts{alert="catalog_state_mismatch"}', values: '_x5 1x5'}
    alert_rule_test:
      - {alertname: CowstoreDataAtRisk, eval_time: 4m}
      - alertname: CowstoreDataAtRisk
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, alert: catalog_state_mismatch}
            exp_annotations:
              summary: The cluster reports catalog_state_mismatch. `cowstore status` shows the remedy.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_alerts{alert="cluster_nearly_full"}', values: '1x10'}
      - {series: 'cowstore_cluster_alerts{alert="cluster_full"}', values: '_x5 1x5'}
    alert_rule_test:
      - {alertname: CowstoreUploadsRefused, eval_time: 4m}
      - alertname: CowstoreUploadsRefused
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, alert: cluster_full}
            exp_annotations:
              summary: Uploads are refused because of cluster_full. `cowstore status` shows the remedy.

  # A short outage is silent, and a change of leader does not restart the delay.
  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_healthy{instance="c1"}', values: '0x10 1 0x7 stale'}
      - {series: 'cowstore_cluster_healthy{instance="c2"}', values: '_x20 0x10'}
    alert_rule_test:
      - {alertname: CowstoreUnhealthy, eval_time: 26m}
      - alertname: CowstoreUnhealthy
        eval_time: 27m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster has been unhealthy for 15 minutes. `cowstore status` shows the cause and the remedy.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_node_up{instance="c1", name="b1", role="block-server"}', values: '1 0 1 0 0 stale'}
      - {series: 'cowstore_cluster_node_up{instance="c2", name="b1", role="block-server"}', values: '_x5 0x5'}
    alert_rule_test:
      - {alertname: CowstoreNodeDown, eval_time: 7m}
      - alertname: CowstoreNodeDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, name: b1, role: block-server}
            exp_annotations:
              summary: Node b1 is down. Start it.

  - interval: 1m
    input_series:
      - {series: 'cowstore_store_online{instance="b1", directory="/srv/disk1"}', values: '1 1 0'}
    alert_rule_test:
      - {alertname: CowstoreStoreOffline, eval_time: 1m}
      - alertname: CowstoreStoreOffline
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b1, directory: /srv/disk1}
            exp_annotations:
              summary: Store /srv/disk1 on b1 has failed. Replace the disk with `cowstore store remove` and `store add`.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_under_replicated_blocks', values: '9x10 0x10 7x40'}
    alert_rule_test:
      - {alertname: CowstoreUnderReplicated, eval_time: 40m}
      - alertname: CowstoreUnderReplicated
        eval_time: 60m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Up to 7 blocks have fewer than three copies. Run `cowstore server ls`.

  - interval: 5m
    input_series:
      - {series: 'cowstore_cluster_capacity_bytes', values: '9000x600'}
      - {series: 'cowstore_cluster_used_bytes', values: '0+1x600'}
    alert_rule_test:
      - {alertname: CowstoreFillingUp, eval_time: 30h}
      - alertname: CowstoreFillingUp
        eval_time: 2d
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster will be full in 29 days. Add block servers or delete files.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_alerts{alert="cluster_nearly_full"}', values: '1x20'}
    alert_rule_test:
      - {alertname: CowstoreNearlyFull, eval_time: 10m}
      - alertname: CowstoreNearlyFull
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The stores are nearly full or fill within 30 days. Add block servers or delete files.

  - interval: 5m
    input_series:
      - {series: 'cowstore_gc_garbage_age_seconds', values: '0+300x260'}
    alert_rule_test:
      - {alertname: CowstoreGarbageTooOld, eval_time: 19h}
      - alertname: CowstoreGarbageTooOld
        eval_time: 21h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Deleted space may not return within 24 hours. Run `cowstore gc status`.

  - interval: 1m
    input_series:
      - {series: 'cowstore_gc_skipped_families', values: '0x20 2x20'}
    alert_rule_test:
      - {alertname: CowstoreFamiliesSkipped, eval_time: 20m}
      - alertname: CowstoreFamiliesSkipped
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Garbage collection cannot read 2 file families. Run `cowstore verify`.

  - interval: 1m
    input_series:
      - {series: 'cowstore_raft_commit_index{instance="c1"}', values: '1000+1000x40'}
      - {series: 'cowstore_raft_applied_index{instance="c2"}', values: '0+1000x40'}
      - {series: 'cowstore_raft_applied_index{instance="c3"}', values: '1000+1000x20 21000x20'}
    alert_rule_test:
      - {alertname: CowstoreCatalogLagging, eval_time: 20m}
      - alertname: CowstoreCatalogLagging
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning, instance: c3}
            exp_annotations:
              summary: Catalog replica c3 is minutes behind. Run `cowstore catalog ls`, and check its disk and network.

  - interval: 5m
    input_series:
      - {series: 'cowstore_cluster_state_check{name="c1", result="match"}', values: '1x20'}
      - {series: 'cowstore_cluster_state_check{name="c2", result="unknown"}', values: '1x20'}
    alert_rule_test:
      - {alertname: CowstoreCatalogNotCompared, eval_time: 50m}
      - alertname: CowstoreCatalogNotCompared
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning, name: c2}
            exp_annotations:
              summary: The state of catalog replica c2 has not been compared for an hour. Run `cowstore catalog ls`.

  - interval: 5m
    input_series:
      - {series: 'cowstore_backup_interval_seconds', values: '3600x40'}
      - {series: 'cowstore_backup_age_seconds', values: '0+300x40'}
    alert_rule_test:
      - {alertname: CowstoreBackupMissing, eval_time: 2h}
      - alertname: CowstoreBackupMissing
        eval_time: 3h
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The catalog has no recent backup. Run `cowstore catalog backup-schedule`.

  - interval: 5m
    input_series:
      - {series: 'cowstore_backup_interval_seconds', values: '0x10'}
    alert_rule_test:
      - {alertname: CowstoreBackupMissing, eval_time: 20m}
      - alertname: CowstoreBackupMissing
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The catalog has no recent backup. Run `cowstore catalog backup-schedule`.

  - interval: 1m
    input_series:
      - {series: 'cowstore_certificate_expiry_timestamp_seconds{instance="b1"}', values: '31536000 864000'}
    alert_rule_test:
      - {alertname: CowstoreCertificateExpiring, eval_time: 0m}
      - alertname: CowstoreCertificateExpiring
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b1}
            exp_annotations:
              summary: The certificate of b1 expires in 10 days. Run `cowstore renew-certificate` with its node.toml.

  # Maintenance does not silence a critical alert.
  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_node_maintenance{name="b1", role="block-server"}', values: '1x20'}
      - {series: 'cowstore_cluster_healthy', values: '0x20'}
      - {series: 'cowstore_cluster_critical', values: '1x20'}
    alert_rule_test:
      - alertname: CowstoreUnhealthy
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: The cluster has been unhealthy for 15 minutes. `cowstore status` shows the cause and the remedy.

  # Maintenance silences its own node, and the alerts that any stopped node raises, until it ends.
  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_node_up{name="b1", role="block-server"}', values: '0x60'}
      - {series: 'cowstore_cluster_node_maintenance{name="b1", role="block-server"}', values: '1x40 0x20'}
      - {series: 'cowstore_cluster_node_up{name="b2", role="block-server"}', values: '0x35 1x25'}
      - {series: 'cowstore_cluster_node_maintenance{name="b2", role="block-server"}', values: '0x60'}
      - {series: 'cowstore_cluster_healthy', values: '0x60'}
      - {series: 'cowstore_cluster_under_replicated_blocks', values: '5x60'}
    alert_rule_test:
      - {alertname: CowstoreUnhealthy, eval_time: 35m}
      - {alertname: CowstoreUnderReplicated, eval_time: 35m}
      - alertname: CowstoreNodeDown
        eval_time: 35m
        exp_alerts:
          - exp_labels: {severity: warning, name: b2, role: block-server}
            exp_annotations:
              summary: Node b2 is down. Start it.
      - alertname: CowstoreNodeDown
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, name: b1, role: block-server}
            exp_annotations:
              summary: Node b1 is down. Start it.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_alerts{alert="store_slow"}', values: '1x400'}
      - {series: 'cowstore_cluster_alerts{alert="repair_paused"}', values: '1x400'}
    alert_rule_test:
      - {alertname: CowstoreStoreSlow, eval_time: 20m}
      - alertname: CowstoreStoreSlow
        eval_time: 40m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A disk is much slower than the others. `cowstore store ls` names it.
      - {alertname: CowstoreRepairPaused, eval_time: 5h}
      - alertname: CowstoreRepairPaused
        eval_time: 370m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Repair has been paused for six hours. Run `cowstore repair resume`.

  - interval: 1m
    input_series:
      - {series: 'cowstore_cluster_alerts{alert="mirror_lagging"}', values: '_ 1'}
    alert_rule_test:
      - {alertname: CowstoreMirrorBehind, eval_time: 0m}
      - alertname: CowstoreMirrorBehind
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, alert: mirror_lagging}
            exp_annotations:
              summary: A mirror into this cluster is behind (mirror_lagging). Run `cowstore mirror status`.
