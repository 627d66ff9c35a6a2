# Prometheus rules for a cluster whose nodes are scraped under the job name "holdfast".
# Each has a section of the same name in docs/runbook.md. A page needs someone now; a ticket can wait for the morning.
groups:
  - name: holdfast
    rules:
      # Every other page needs a node that reports. A node has this metric once it has joined.
      - alert: HoldfastClusterDown
        expr: absent(holdfast_shards{job="holdfast"})
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "No node of the cluster is running, or none can be scraped."
          runbook: docs/runbook.md#holdfastclusterdown

      # An owner keeps a shard sealed until its data is restored and converted.
      - alert: HoldfastShardsShut
        expr: max by (job) (holdfast_shards) - sum by (job) (holdfast_owned_shards - holdfast_sealed_shards) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards have no owner that serves them."
          runbook: docs/runbook.md#holdfastshardsshut

      - alert: HoldfastLossAccepted
        expr: sum by (job) (increase(holdfast_accepted_losses_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "An operator has accepted a loss, and the application's data needs reconciling."
          runbook: docs/runbook.md#holdfastlossaccepted

      - alert: HoldfastRequestsUnanswered
        expr: sum by (job) (rate(holdfast_unavailable_requests_total[1m])) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Clients are getting 503."
          runbook: docs/runbook.md#holdfastrequestsunanswered

      - alert: HoldfastNodeDown
        expr: up{job="holdfast"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
          runbook: docs/runbook.md#holdfastnodedown

      - alert: HoldfastShardsShortOfACopy
        expr: sum by (job) (holdfast_under_replicated_shards) > 0
        for: 15m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} shards are short of a copy, and repair has not finished."
          runbook: docs/runbook.md#holdfastshardsshortofacopy

      - alert: HoldfastMajorityInOnePlace
        expr: sum by (job) (holdfast_shards_with_majority_in_one_zone) > 0 or sum by (job) (holdfast_shards_with_majority_on_one_machine) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} shards have most of their copies in one zone or on one machine."
          runbook: docs/runbook.md#holdfastmajorityinoneplace

      - alert: HoldfastCoordinatorUnreachable
        expr: holdfast_coordinator_connected == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot reach the coordinator."
          runbook: docs/runbook.md#holdfastcoordinatorunreachable

      - alert: HoldfastOwnersChanging
        expr: sum by (job) (increase(holdfast_takeovers_total[5m])) > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "Shards have kept changing owners for a quarter of an hour."
          runbook: docs/runbook.md#holdfastownerschanging

      - alert: HoldfastGateWaitHigh
        expr: >-
          sum by (job, instance) (rate(holdfast_gate_wait_seconds_bucket{le="0.025"}[2m]))
          / sum by (job, instance) (rate(holdfast_gate_wait_seconds_count[2m])) < 0.99
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "Over 1% of turns on {{ $labels.instance }} wait more than 25 ms for a majority."
          runbook: docs/runbook.md#holdfastgatewaithigh

      - alert: HoldfastDiskSlow
        expr: rate(holdfast_log_sync_seconds_total[5m]) / rate(holdfast_log_syncs_total[5m]) > 0.01
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A sync on {{ $labels.instance }} takes {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#holdfastdiskslow

      - alert: HoldfastDiskFilling
        expr: holdfast_disk_free_bytes / holdfast_disk_bytes < 0.15
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} left."
          runbook: docs/runbook.md#holdfastdiskfilling

      - alert: HoldfastOverloaded
        expr: sum by (job) (rate(holdfast_overloaded_requests_total[1m])) > 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value | humanize }} requests a second are refused with 429."
          runbook: docs/runbook.md#holdfastoverloaded

      - alert: HoldfastObjectQuarantined
        expr: sum by (job) (holdfast_quarantined_objects) > 0
        for: 0m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} objects are stopped, because an event of theirs killed its owners."
          runbook: docs/runbook.md#holdfastobjectquarantined

      - alert: HoldfastObjectSuspended
        expr: sum by (job) (holdfast_suspended_objects) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} objects are suspended."
          runbook: docs/runbook.md#holdfastobjectsuspended

      - alert: HoldfastTurnsStuck
        expr: holdfast_stuck_turns > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "A handler on {{ $labels.instance }} blocks or loops."
          runbook: docs/runbook.md#holdfastturnsstuck

      - alert: HoldfastHandlersThrowing
        expr: sum by (job) (rate(holdfast_failed_turns_total[2m])) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The application's handlers keep throwing."
          runbook: docs/runbook.md#holdfasthandlersthrowing

      - alert: HoldfastObjectsWaiting
        expr: sum by (job) (holdfast_waiting_objects) > 0
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} objects wait for a jar that knows all of their values."
          runbook: docs/runbook.md#holdfastobjectswaiting

      - alert: HoldfastEventsParked
        expr: sum by (job) (holdfast_parked_events) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} messages, timers or answers are parked."
          runbook: docs/runbook.md#holdfasteventsparked

      - alert: HoldfastCallsFailing
        expr: >-
          sum by (job) (rate(holdfast_failed_call_attempts_total[2m]))
          / sum by (job) (rate(holdfast_call_attempts_total[2m])) > 0.5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Most calls to an outside service fail."
          runbook: docs/runbook.md#holdfastcallsfailing

      - alert: HoldfastCallsInDoubt
        expr: sum by (job) (holdfast_calls_in_doubt) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} outside calls are in doubt, and the timers that guard them wait."
          runbook: docs/runbook.md#holdfastcallsindoubt

      - alert: HoldfastOutOfSockets
        expr: process_open_fds{job="holdfast"} / process_max_fds > 0.85
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is near its limit of open files."
          runbook: docs/runbook.md#holdfastoutofsockets

      # A restore needs every shard, so one node that uploads nothing holds it back too.
      - alert: HoldfastBackupBehind
        expr: >
          max by (job) (holdfast_backup_lag_seconds) > 60
          or count by (job) (holdfast_backup_lag_seconds) < count by (job) (holdfast_shards)
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "The continuous backup lacks the last minute's writes, or more."
          runbook: docs/runbook.md#holdfastbackupbehind

      - alert: HoldfastCertificateExpiring
        expr: holdfast_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }} runs out in {{ $value | humanizeDuration }}."
          runbook: docs/runbook.md#holdfastcertificateexpiring
