# Run by `promtool test rules`. These are the rules that are easy to get wrong.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: a rebuild is noticed although its counter has only just appeared, and is then forgotten
    interval: 1m
    input_series:
      - series: reprise_events_total{event="rebuilding", world="ember", instance="a"}
        values: _ _ 1x30
    alert_rule_test:
      - { eval_time: 1m, alertname: CopyRebuilt }
      - eval_time: 3m
        alertname: CopyRebuilt
        exp_alerts:
          - exp_labels: { severity: warning, event: rebuilding, world: ember, instance: a }
            exp_annotations: { summary: a had to rebuild its copy of ember }
      - { eval_time: 25m, alertname: CopyRebuilt }

  - name: an outbox rings once its oldest request has waited ten minutes, and an empty one never does
    interval: 1m
    input_series:
      - { series: 'reprise_world_outbox_oldest_timestamp_seconds{world="ember"}', values: 60x20 }
      - { series: 'reprise_world_outbox_oldest_timestamp_seconds{world="frost"}', values: 0x20 }
    alert_rule_test:
      - { eval_time: 10m, alertname: OutboxStalled }
      - eval_time: 15m
        alertname: OutboxStalled
        exp_alerts:
          - exp_labels: { severity: warning, world: ember }
            exp_annotations: { summary: "Something has waited for ten minutes in the outbox of ember" }

  - name: discarded timers ring for a while, and a copy that replays its log does not ring again
    interval: 1m
    input_series:
      - { series: 'reprise_world_failed_timers_discarded_total{world="ember", instance="a"}', values: 0x20 5x20 0x2 5x20 }
    alert_rule_test:
      - { eval_time: 19m, alertname: TimersDiscarded }
      - eval_time: 23m
        alertname: TimersDiscarded
        exp_alerts:
          - exp_labels: { severity: critical, world: ember }
            exp_annotations: { summary: "ember has no room for more failed timers, and is discarding the oldest" }
      - { eval_time: 58m, alertname: TimersDiscarded }

  - name: a world is down only once its last copy is
    interval: 1m
    input_series:
      - { series: 'reprise_world_serving{world="ember", instance="a"}', values: 0x10 }
      - { series: 'reprise_world_serving{world="ember", instance="b"}', values: 1x4 0x5 }
    alert_rule_test:
      - { eval_time: 4m, alertname: WorldDown }
      - eval_time: 7m
        alertname: WorldDown
        exp_alerts:
          - exp_labels: { severity: critical, world: ember }
            exp_annotations: { summary: No copy of ember is serving }

  - name: an idle world needs no checks of its hashes, and a busy one does
    input_series:
      - { series: 'reprise_world_position{world="idle", instance="a"}', values: 7x10 }
      - { series: 'reprise_world_agreed_position{world="idle", instance="a"}', values: 7x10 }
      - { series: 'reprise_world_position{world="busy", instance="a"}', values: 7+100x60 }
      - { series: 'reprise_world_agreed_position{world="busy", instance="a"}', values: 7x60 }
    interval: 15s
    alert_rule_test:
      - eval_time: 6m
        alertname: HashesUnchecked
        exp_alerts:
          - exp_labels: { severity: warning, world: busy, instance: a }
            exp_annotations: { summary: Nothing bears out the hashes of busy on a }

  - name: a world is down when the nodes of all its copies are, and every world is when no node is left
    interval: 1m
    input_series:
      - { series: 'reprise_world_serving{world="ember", instance="a"}', values: 1x2 stale }
      - { series: 'reprise_world_listed{world="ember", instance="a"}', values: 1x2 stale }
      - { series: 'reprise_world_listed{world="ember", instance="b"}', values: 1x6 stale }
      - { series: 'reprise_world_serving{world="deleted", instance="b"}', values: 1x2 stale }
      - { series: 'reprise_world_listed{world="deleted", instance="b"}', values: 1x2 stale }
      - { series: 'up{job="reprise", instance="a"}', values: 1x2 0x8 }
      - { series: 'up{job="reprise", instance="b"}', values: 1x6 0x4 }
    alert_rule_test:
      - { eval_time: 2m, alertname: WorldDown }
      - eval_time: 5m
        alertname: WorldDown
        exp_alerts:
          - exp_labels: { severity: critical, world: ember }
            exp_annotations: { summary: No copy of ember is serving }
      - eval_time: 9m
        alertname: WorldDown
        exp_alerts:
          - exp_labels: { severity: critical }
            exp_annotations: { summary: No copy of any world is serving }

  - name: a read copy does not make up for a voter
    interval: 1m
    input_series:
      - { series: 'reprise_world_serving{world="ember", instance="a"}', values: 1x30 }
      - { series: 'reprise_world_serving{world="ember", instance="b"}', values: 1x30 }
      - { series: 'reprise_world_serving{world="ember", instance="c"}', values: 1x14 0x15 }
      - { series: 'reprise_world_serving{world="ember", instance="d"}', values: 1x30 }
      - { series: 'reprise_world_votes{world="ember", instance="a"}', values: 1x30 }
      - { series: 'reprise_world_votes{world="ember", instance="b"}', values: 1x30 }
      - { series: 'reprise_world_votes{world="ember", instance="c"}', values: 1x30 }
      - { series: 'reprise_world_votes{world="ember", instance="d"}', values: 0x30 }
    alert_rule_test:
      - { eval_time: 14m, alertname: WorldShortOfCopies }
      - eval_time: 28m
        alertname: WorldShortOfCopies
        exp_alerts:
          - exp_labels: { severity: warning, world: ember }
            exp_annotations: { summary: Only 2 voters of ember are serving }

  - name: voters that stay in one zone are reported, and a repair that parts them soon is not
    interval: 1m
    input_series:
      - { series: 'reprise_worlds_sharing_a_zone{instance="a"}', values: 0 600 40 0 0 7x10 }
      - { series: 'reprise_worlds_sharing_a_zone{instance="b"}', values: 0 600 30 0 0 7x10 }
    alert_rule_test:
      - { eval_time: 7m, alertname: VotersShareAZone }
      - eval_time: 11m
        alertname: VotersShareAZone
        exp_alerts:
          - exp_labels: { severity: warning }
            exp_annotations: { summary: The loss of one zone would stop up to 7 worlds }

  - name: a node that can read no sign of a restore is named
    interval: 1m
    input_series:
      - { series: 'reprise_restore_detection{instance="a"}', values: 1x5 }
      - { series: 'reprise_restore_detection{instance="b"}', values: 0x5 }
    alert_rule_test:
      - eval_time: 1m
        alertname: NoRestoreDetection
        exp_alerts:
          - exp_labels: { severity: warning, instance: b }
            exp_annotations: { summary: b would not notice being restored with its memory }

  - name: a leap of the epoch is one election, and hides no others
    interval: 1m
    input_series:
      - { series: 'reprise_world_epoch{world="rebooted", instance="a"}', values: 1244544x5 2900117x10 }
      - { series: 'reprise_world_epoch{world="burst", instance="a"}', values: 1244544x5 1244552x10 }
      - { series: 'reprise_world_epoch{world="both", instance="a"}', values: 1244544x5 2900117+1x10 }
    alert_rule_test:
      - eval_time: 15m
        alertname: FrequentElections
        exp_alerts:
          - exp_labels: { severity: warning, world: burst }
            exp_annotations: { summary: burst keeps changing its primary }
          - exp_labels: { severity: warning, world: both }
            exp_annotations: { summary: both keeps changing its primary }

  - name: a tick that keeps failing pages within a minute, and one that failed for a moment does not
    interval: 15s
    input_series:
      - { series: 'reprise_world_failing_timers{world="west", instance="a"}', values: 0x4 1x8 }
      - { series: 'reprise_world_failing_timers{world="east", instance="a"}', values: 0x7 1 0 }
    alert_rule_test:
      - eval_time: 2m
        alertname: TimerKeepsFailing
        exp_alerts:
          - exp_labels: { severity: critical, world: west }
            exp_annotations: { summary: A repeating timer keeps failing in west }
