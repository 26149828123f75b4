# For `promtool test rules`. Of four sites, one is slow, one loses packets, one sends no reports, and one is sound.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'neap_sla_delay_seconds_count{instance="a",far_site="slow",class="games"}', values: 0+1000x20}
      - {series: 'neap_sla_delay_seconds_bucket{instance="a",far_site="slow",class="games",le="0.2"}', values: 0+980x20}
      - {series: 'neap_sla_delay_seconds_count{instance="a",far_site="sound",class="games"}', values: 0+1000x20}
      - {series: 'neap_sla_delay_seconds_bucket{instance="a",far_site="sound",class="games",le="0.2"}', values: 0+995x20}
      - {series: 'neap_sla_packets_total{instance="a",far_site="sound",class="games"}', values: 0+1000x20}
      - {series: 'neap_sla_lost_packets_total{instance="a",far_site="sound",class="games"}', values: 0+5x20}
      - {series: 'neap_sla_unknown_packets_total{instance="a",far_site="sound",class="games"}', values: 0+5x20}
      - {series: 'neap_sla_packets_total{instance="a",far_site="lossy",class="games"}', values: 0+1000x20}
      - {series: 'neap_sla_lost_packets_total{instance="a",far_site="lossy",class="games"}', values: 0+20x20}
      - {series: 'neap_sla_packets_total{instance="a",far_site="mute",class="games"}', values: 0x20}
      - {series: 'neap_sla_unknown_packets_total{instance="a",far_site="mute",class="games"}', values: 0+1000x20}
      - {series: 'neap_sla_lost_destinations{instance="a"}', values: 0x20}
      - {series: 'neap_sla_lost_destinations{instance="b"}', values: 1x20}
      - {series: 'neap_sla_undelivered_networks{instance="a"}', values: 0x20}
      - {series: 'neap_sla_undelivered_networks{instance="b"}', values: 1x20}
      - {series: 'neap_rule_dropped_packets_total{instance="a",class="backup",tenant="acme"}', values: 0+100x20}
      - {series: 'neap_rule_dropped_packets_total{instance="b",class="backup",tenant="acme"}', values: 0x18 100x2}
    alert_rule_test:
      - eval_time: 20m
        alertname: NeapRuleDrops
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, class: backup, tenant: acme}
            exp_annotations: {summary: "backup acme from a has no path that its rule allows; see neap status"}
      - eval_time: 20m
        alertname: NeapUndelivered
        exp_alerts:
          - exp_labels: {severity: critical, instance: b}
            exp_annotations: {summary: "b sends to a network that its node has no way to; see neap map"}
      - eval_time: 20m
        alertname: NeapPathCut
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b cannot reach a node that it was sending to; see neap sla"}
      - eval_time: 20m
        alertname: NeapPathSlow
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, far_site: slow, class: games}
            exp_annotations: {summary: "games from a to slow has a p99 of over 200 ms; see neap sla"}
      - eval_time: 20m
        alertname: NeapPathLossy
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, far_site: lossy, class: games}
            exp_annotations: {summary: "games from a to lossy loses over 1%; see neap sla"}
      - eval_time: 20m
        alertname: NeapPathUnmeasured
        exp_alerts:
          - exp_labels: {severity: info, instance: a, far_site: mute, class: games}
            exp_annotations: {summary: "Most of games from a to mute goes unmeasured; see neap sla"}
