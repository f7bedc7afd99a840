# Alert rules for Prometheus. docs/operate/monitoring.md says what to do about each.
groups:
  - name: reprise
    interval: 15s
    rules:
      - alert: NodeDown
        expr: up{job="reprise"} == 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} does not answer" }

      - alert: WorldDown
        # A dead node exports nothing, so the living say which worlds there are.
        expr: |
          max by (world) (reprise_world_serving or 0 * reprise_world_listed) == 0
            or max(up{job="reprise"}) == 0
        for: 15s
        labels: { severity: critical }
        annotations: { summary: 'No copy of {{ or $labels.world "any world" }} is serving' }

      - alert: WorldShortOfCopies
        expr: sum by (world) (reprise_world_serving * reprise_world_votes) < 3
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Only {{ $value }} voters of {{ $labels.world }} are serving" }

      - alert: VotersShareAZone
        expr: max(reprise_worlds_sharing_a_zone) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "The loss of one zone would stop up to {{ $value }} worlds" }

      - alert: CopyStopped
        expr: reprise_world_role{role="stopped"} == 1
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has stopped its copy of {{ $labels.world }}" }

      - alert: ClockLeap
        expr: reprise_clock_leap_seconds > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The clock of {{ $labels.instance }} has leapt ahead, and its worlds do not follow it" }

      - alert: CopyRebuilt
        expr: |
          reprise_events_total{event="rebuilding"}
            unless reprise_events_total{event="rebuilding"} == reprise_events_total offset 15m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} had to rebuild its copy of {{ $labels.world }}" }

      - alert: HashesUnchecked
        expr: changes(reprise_world_position[5m]) > 5 and changes(reprise_world_agreed_position[5m]) == 0
        labels: { severity: warning }
        annotations: { summary: "Nothing bears out the hashes of {{ $labels.world }} on {{ $labels.instance }}" }

      # An epoch leaps when a lone voter reboots, and when a loss is accepted.
      - alert: FrequentElections
        expr: max by (world) (delta(reprise_world_epoch[15m]) > 5 < 1000 or changes(reprise_world_epoch[15m]) > 5)
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.world }} keeps changing its primary" }

      - alert: CopyLagging
        expr: reprise_world_lag_seconds > 0.5
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot keep up with {{ $labels.world }}" }

      - alert: SlowCalls
        expr: histogram_quantile(0.99, sum by (world, le) (rate(reprise_world_call_seconds_bucket[2m]))) > 0.05
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "One call in a hundred to {{ $labels.world }} takes over 50 ms" }

      - alert: Overloaded
        expr: sum by (world) (rate(reprise_world_refusals_total{code="overloaded"}[1m])) > 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.world }} is refusing calls that it has no time for" }

      - alert: ReducerThrottled
        expr: max by (world, reducer) (rate(reprise_reducer_throttles_total[2m])) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "`{{ $labels.reducer }}` is being throttled in {{ $labels.world }}" }

      - alert: CallerThrottled
        expr: max by (world, reducer, caller) (rate(reprise_caller_throttles_total[2m])) > 0
        for: 5m
        labels: { severity: info }
        annotations: { summary: "{{ $labels.caller }} is being throttled in `{{ $labels.reducer }}` in {{ $labels.world }}" }

      - alert: SlowDisk
        expr: reprise_log_flushing_seconds > 1 or histogram_quantile(0.99, rate(reprise_log_flush_seconds_bucket[5m])) > 0.025
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "The disk of {{ $labels.instance }} is slow to flush" }

      - alert: DiskFilling
        expr: reprise_disk_free_bytes / reprise_disk_size_bytes < 0.15
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "The disk of {{ $labels.instance }} is nearly full" }

      - alert: ArchiveFailing
        expr: reprise_world_archive_failing == 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} cannot archive {{ $labels.world }}" }

      - alert: ArchiveGap
        expr: increase(reprise_world_archive_forsaken_total[15m]) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} has dropped log of {{ $labels.world }} that may not be archived" }

      - alert: OutcomesFailed
        expr: max by (world) (reprise_world_failed_outcomes) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.world }} keeps {{ $value }} outcomes whose reducers failed" }

      - alert: OutboxStalled
        expr: time() - max by (world) (reprise_world_outbox_oldest_timestamp_seconds > 0) > 600
        labels: { severity: warning }
        annotations: { summary: "Something has waited for ten minutes in the outbox of {{ $labels.world }}" }

      # With a scrape and an evaluation every 15 s, this rings within 45 s.
      - alert: TimerKeepsFailing
        expr: max by (world) (reprise_world_failing_timers) > 0
        for: 15s
        labels: { severity: critical }
        annotations: { summary: "A repeating timer keeps failing in {{ $labels.world }}" }

      - alert: TimersFailed
        expr: max by (world) (reprise_world_failed_timers) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.world }} keeps {{ $value }} timers whose reducers failed" }

      # The count is part of the world's state, so a copy that restarts may show a lower one until it has caught up.
      - alert: TimersDiscarded
        expr: >
          max by (world) (reprise_world_failed_timers_discarded_total)
          > max by (world) (max_over_time(reprise_world_failed_timers_discarded_total[1h] offset 15m))
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.world }} has no room for more failed timers, and is discarding the oldest" }

      - alert: NoRestoreDetection
        expr: reprise_restore_detection == 0
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} would not notice being restored with its memory" }

      - alert: NearConnectionLimit
        expr: reprise_connections / reprise_connections_limit > 0.8
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} will soon refuse connections" }

      - alert: UpgradeUnfinished
        expr: max(reprise_newest_revision) > min(reprise_world_revision)
        for: 1d
        labels: { severity: info }
        annotations: { summary: "Some world has yet to reach revision {{ $value }}" }

      - alert: CertificateExpiring
        expr: reprise_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: { severity: critical }
        annotations: { summary: "A certificate of {{ $labels.instance }} expires within two weeks" }
