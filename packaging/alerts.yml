# Example Prometheus alerts for Neap. They assume a scrape job called "neap".
groups:
  - name: neap
    rules:
      - alert: NeapDown
        expr: up{job="neap"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Neap on {{ $labels.instance }} does not answer"
      - alert: NeapIsolated
        expr: neap_reachable_nodes == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no other node"
      - alert: NeapDuplicateId
        expr: increase(neap_duplicate_id_alarms_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Another node uses the id of {{ $labels.instance }}"
      - alert: NeapPrefixRefused
        expr: neap_contested_prefixes{kind="refused"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a prefix that is not its announcer's; see neap status"
      - alert: NeapNetworkLost
        expr: neap_suspended_prefixes > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has lost its way to a network that it announces"
      - alert: NeapRuleMissing
        expr: neap_table_in_use == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "No rule on {{ $labels.instance }} looks in Neap's table"
      - alert: NeapUnsealed
        expr: neap_sealed == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its seal to nftables"
      - alert: NeapTenantsDiffer
        expr: max(neap_nodes_with_other_tenants) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Not all nodes enforce the same tenants; `neap map` names them"
      - alert: NeapRuleDrops
        expr: rate(neap_rule_dropped_packets_total[2m]) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.class }} {{ $labels.tenant }} from {{ $labels.instance }} has no path that its rule allows; see neap status"
      - alert: NeapPartitioned
        expr: neap_reachable_nodes > 0 and neap_reachable_nodes < scalar(max(neap_reachable_nodes))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches fewer nodes than others do"
      - alert: NeapPeerDown
        expr: neap_peer_up == 0 and neap_peer_drained == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} on {{ $labels.instance }} is down"
      - alert: NeapPeerFlapping
        expr: increase(neap_peer_downs_total[15m]) > 3 or neap_peer_shunned == 1 or neap_peer_relapsing == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} on {{ $labels.instance }} keeps dropping, stalling or failing"
      - alert: NeapTunnelLossy
        expr: neap_peer_loss_ratio > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} on {{ $labels.instance }} loses {{ $value | humanizePercentage }}"
      - alert: NeapTunnelFull
        expr: avg_over_time(neap_peer_used_ratio[5m]) > 0.8
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.peer }} on {{ $labels.instance }} is over 80% full"
      # Set `le` to the one-way delay that you promise.
      - alert: NeapPathSlow
        expr: rate(neap_sla_delay_seconds_bucket{le="0.2"}[5m]) / ignoring (le) rate(neap_sla_delay_seconds_count[5m]) < 0.99
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.class }} from {{ $labels.instance }} to {{ $labels.far_site }} has a p99 of over 200 ms; see neap sla"
      - alert: NeapPathLossy
        expr: rate(neap_sla_lost_packets_total[5m]) / rate(neap_sla_packets_total[5m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.class }} from {{ $labels.instance }} to {{ $labels.far_site }} loses over 1%; see neap sla"
      - alert: NeapPathCut
        expr: neap_sla_lost_destinations > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a node that it was sending to; see neap sla"
      - alert: NeapUndelivered
        expr: neap_sla_undelivered_networks > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sends to a network that its node has no way to; see neap map"
      - alert: NeapPathUnmeasured
        expr: rate(neap_sla_unknown_packets_total[5m]) > rate(neap_sla_packets_total[5m])
        for: 10m
        labels: {severity: info}
        annotations:
          summary: "Most of {{ $labels.class }} from {{ $labels.instance }} to {{ $labels.far_site }} goes unmeasured; see neap sla"
      - alert: NeapOverloaded
        expr: rate(neap_dropped_packets_total{reason=~"overload|device"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the CPU to forward all that arrives"
      - alert: NeapReloadRefused
        expr: neap_last_reload_successful == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refused its configuration file; see neap status"
      - alert: NeapPolicyBehind
        expr: neap_policy_version < scalar(max(neap_policy_version)) or neap_policy_sound == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks the fleet's policy, or cannot store it; see neap status"
      - alert: NeapLeftDrained
        expr: neap_drained == 1 or neap_peer_drained == 1
        for: 12h
        labels: {severity: info}
        annotations:
          summary: "Something on {{ $labels.instance }} is still drained"
