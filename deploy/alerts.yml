# Prometheus alert rules for Catena. They expect the scrape jobs "catena-node"
# and "catena-membership", and one cluster. See docs/operate/monitoring.md.
groups:
  - name: catena
    rules:
      - alert: CatenaShardsUnavailable
        expr: max(catena_cluster_shards{condition="unavailable"}) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards take no writes"
          description: "catena status names the nodes that they wait for."
      - alert: CatenaRangesLost
        expr: max(catena_cluster_lost_ranges) > 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} ranges have no shard, so their partitions serve no call"
          description: "catena status names them, and the command that opens them."
      - alert: CatenaShardsOnLastCopy
        expr: max(catena_cluster_shards{condition="last_copy"}) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have only one full copy"
          description: "One more failure makes them unavailable. Restart nothing that runs."
      - alert: CatenaShardsInOneRack
        # Longer than the grace period, after which a stand-in of another rack takes a full copy.
        expr: max(catena_cluster_shards{condition="one_rack"}) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have all their full copies in one rack"
          description: "The loss of that rack can lose writes. Start the nodes of the other racks, with their folders."
      - alert: CatenaNoMembershipLeader
        expr: absent(catena_membership_leader == 1)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The membership service has no leader"
          description: "No chain can be repaired, and the alerts on shards are blind. Start every member."
      - alert: CatenaMembershipNeedsRebuild
        expr: max(catena_cluster_needs_rebuild) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The membership service has lost its state, or has an older one"
          description: "No chain can be repaired, and the alerts on shards are blind. catena status says what to do."
      - alert: CatenaCommitsStuck
        expr: max by (instance) (catena_shard_commit_wait_seconds) > 5
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Writes at {{ $labels.instance }} do not commit"
      - alert: CatenaKeysHeld
        # A standby's holds end only as it replays, and keep no call waiting.
        expr: max(catena_shard_oldest_hold_seconds) > 10 unless on () (max(catena_standby_timestamp_seconds) > 0 and max(catena_cluster_restricted_shards{access="restoring"}) > 0)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Calls over several partitions have held keys for {{ $value | humanizeDuration }}"
          description: "Calls on those keys wait until the holds' homes answer. catena status names the shards."
      - alert: CatenaPartitionClosed
        expr: sum(catena_shard_closed_partitions) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "A restore keeps {{ $value }} partitions closed"
          description: "If no catena restore --partition is at work, catena reopen names them and says what to do."
      - alert: CatenaReplicaAlarm
        expr: max by (node) (catena_cluster_kept_copies) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.node }} holds writes that {{ $value }} shards lack, and that may have been acknowledged"
          description: "Save its data folder, and then run catena discard. catena status names the shards."
      - alert: CatenaOverloaded
        expr: sum by (instance) (rate(catena_calls_turned_away_total{reason=~"overloaded|deadline"}[2m])) > 1
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} turns calls away"
          description: "The status page shows the hottest shards."
      - alert: CatenaDiskFull
        expr: catena_disk_full == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full"
          description: "Its chains refuse writes that add data. Delete data, or add space or a node. catena status says if an archive is the cause."
      - alert: CatenaDiskFillsSoon
        expr: catena_disk_low == 1 and catena_disk_full == 0 and predict_linear(catena_disk_room_bytes[1h], 6 * 3600) < 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "At this rate the disk of {{ $labels.instance }} is full within six hours"

      - alert: CatenaShardsDegraded
        expr: max(catena_cluster_shards{condition="degraded"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards still lack a full copy"
      - alert: CatenaShardsRestricted
        # A standby is closed for good, and has a rule of its own.
        expr: max by (access) (catena_cluster_restricted_shards) > 0 unless on () (max(catena_standby_timestamp_seconds) > 0 and max(catena_cluster_restricted_shards{access="restoring"}) > 0)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards still turn writes away: {{ $labels.access }}"
          description: "Unless a freeze or a restore is under way, catena status names the command that opens them."
      - alert: CatenaArchiveBehind
        # A node forgets these times at a restart. One of release 0.8.0 shows only the last, for all archives together.
        expr: >-
          time() - (
            max by (archive) (max_over_time(catena_archive_lacks_since_timestamp_seconds[1d])) > 0
            unless max by (archive) (max_over_time(catena_archive_lacks_since_timestamp_seconds[1d]))
              < max by (archive) (max_over_time(catena_archive_released_timestamp_seconds[1d]))
            or max(max_over_time(catena_archive_timestamp_seconds[1d])) > 0
              unless on () max_over_time(catena_archive_lacks_since_timestamp_seconds{archive!=""}[1d])
          ) > 120
        labels: {severity: page}
        annotations:
          summary: "The archive {{ $labels.archive }} lacks the last {{ $value | humanizeDuration }}"
          description: "See what catena backup --follow says, or start it again. catena feed --release gives the archive up."
      - alert: CatenaArchiveBacklog
        expr: max(catena_cluster_archives_behind) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disks fill with changes that an archive lacks"
          description: "Writes stop when a disk is full. Bring catena backup --follow back. catena feed lists the archives, and the command that gives one up."
      - alert: CatenaArchiveDamaged
        expr: time() - (max(max_over_time(catena_archive_damage_timestamp_seconds[1d])) > 0) < 86400
        labels: {severity: ticket}
        annotations:
          summary: "The archive was found damaged, or got a gap, {{ $value | humanizeDuration }} ago"
          description: "catena backup --follow says where, and takes a full backup. Some earlier times cannot be restored."
      - alert: CatenaStandbyBehind
        expr: time() - (max(catena_standby_timestamp_seconds) > 0) > 120 and on () max(catena_cluster_restricted_shards{access="restoring"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The standby lacks the last {{ $value | humanizeDuration }}"
      - alert: CatenaShardsCrowded
        expr: max(catena_cluster_crowded_shards) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards span fewer racks than they should"
          description: "They spread by themselves once every rack has a node that is up and has room."
      - alert: CatenaNodesDown
        expr: sum by (rack) (max by (rack, node) (catena_cluster_node_state{state="down"})) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} nodes of rack {{ $labels.rack }} are down"
      - alert: CatenaNodeSlow
        expr: max by (node, cause) (catena_cluster_node_slow) == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Node {{ $labels.node }} is much slower than its peers: {{ $labels.cause }}"
          description: "Other nodes take its place where they can. It returns by itself once it is well."
      - alert: CatenaMemberDown
        expr: max by (member) (catena_cluster_member_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Membership member {{ $labels.member }} is down"
          description: "Start it or replace it before any other member restarts."
      - alert: CatenaDiskLow
        expr: catena_disk_low == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full"
          description: "Delete data, or add space or a node."
      - alert: CatenaDiskStalled
        expr: catena_disk_stall_seconds > 10
        labels: {severity: ticket}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not answer"
      - alert: CatenaSlowCommits
        expr: histogram_quantile(0.99, rate(catena_commit_duration_seconds_bucket[5m])) > 0.064
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest 1% of commits at {{ $labels.instance }} take over 64 ms"
      - alert: CatenaErrorsLogged
        # Damage that is found at the start is counted before the first scrape.
        expr: |
          increase(catena_log_messages_total{level="error"}[15m]) > 0
            or (catena_log_messages_total{level="error"} > 0 and on (instance) time() - process_start_time_seconds < 900)
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has logged errors, such as damaged data or replicas that differ"
      - alert: CatenaCertificateExpiring
        expr: catena_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} ends within 14 days"
      - alert: CatenaScrapeFailing
        expr: up{job=~"catena-node|catena-membership"} == 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}"
