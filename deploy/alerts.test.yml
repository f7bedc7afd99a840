# Run by `promtool test rules`. These are the rules that are easy to get wrong.
rule_files: [alerts.yml]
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
