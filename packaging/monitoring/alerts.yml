# Prometheus rules for the nodes of a scrape job named coppice. Delete CoppiceBackupBehind if the cluster has no backup.
groups:
  - name: coppice
    rules:
      - alert: CoppiceNodeDown
        expr: up{job="coppice"} == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node does not answer. Its groups have two replicas until it returns or is replaced."
      - alert: CoppiceGroupUnavailable
        expr: coppice_unavailable_groups > 0
        labels: { severity: critical }
        annotations:
          summary: "A group with a replica on this node has no quorum, so requests for its keys fail."
      - alert: CoppiceRequestsFail
        expr: increase(coppice_request_errors_total{type=~"ThrottlingException|InternalServerError"}[15m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "Clients have had to retry because of overload, contention or a failure."
      - alert: CoppiceNodeDegraded
        expr: coppice_degraded > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node is far slower than its peers. `coppice status` names the cause."
      - alert: CoppiceNodeSaturated
        expr: rate(coppice_turn_duration_seconds_sum[5m]) / coppice_shards > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The node's shards are nearly saturated. Add nodes."
      - alert: CoppiceDiskFilling
        expr: coppice_disk_free_bytes / (coppice_disk_free_bytes + coppice_disk_used_bytes) < 0.2
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Less than a fifth of the space that the node can use is free. Add nodes or disk space."
      - alert: CoppiceBackupBehind
        expr: time() - coppice_latest_restorable_time_seconds > 120
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The backup is stopped, unavailable or behind. `coppice backup status` says why."
      - alert: CoppiceCertificateExpiring
        expr: coppice_tls_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of the API expires within two weeks."
      - alert: CoppicePeersRelayed
        expr: coppice_relayed_peers > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node reaches some peers only through a relay. Check the network."
      - alert: CoppiceItemLocked
        expr: coppice_oldest_intent_milliseconds > 10000
        labels: { severity: warning }
        annotations:
          summary: "A transaction has locked an item for over 10 s. One of its groups lacks a quorum or is overloaded."
      - alert: CoppiceClockUnsynchronized
        expr: coppice_clock_unsynchronized > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "No time service has synchronized the node's clock, so expired items can remain."
      - alert: CoppiceDataDamaged
        expr: increase(coppice_damaged_ranges_total[1d]) > 0
        labels: { severity: warning }
        annotations:
          summary: "The disk has returned damaged data. The node copies it from its peers; replace the disk."
      - alert: CoppiceNodeNotReady
        expr: coppice_ready == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "The node runs, but is in no cluster or reaches no quorum. Its /health names the cause."
      - alert: CoppiceNotFullyReplicated
        expr: coppice_fully_replicated == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "A group lacks a healthy replica, or replicas are still moving. `coppice status` names the groups."
      - alert: CoppiceIndexBehind
        expr: coppice_index_lag_milliseconds > 30000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "An index is over 30 s behind its table, whose writes are throttled once its queue is full."
      - alert: CoppiceStreamBehind
        expr: coppice_stream_lag_milliseconds > 30000
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "A stream is over 30 s behind its table, whose writes are throttled once its queue is full."
      - alert: CoppiceStreamArchiveFails
        expr: coppice_stream_archive_failing > 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "The node cannot use the stream archive, so records stay on the disks. `coppice status` says why."
