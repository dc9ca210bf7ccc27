groups:
  - name: lockstep
    rules:
      - alert: LockstepViewDrift
        expr: increase(lockstep_audits_total{outcome="different"}[15m]) > 0
        labels: { severity: critical }
        annotations: { summary: "An audit found a wrong row and is repairing it. See lockstep.audits, and check the hardware." }
      - alert: LockstepShardWithoutLeader
        expr: max(lockstep_cluster_shards_leaderless) > 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} shards accept no writes." }
      - alert: LockstepControllerUnreachable
        expr: lockstep_cluster_connected == 0
        for: 30s
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} receives no cuts." }
      - alert: LockstepViewLag
        expr: lockstep_view_lag_seconds > 1
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "A view on {{ $labels.instance }} lags by {{ $value }} s. See lockstep.view_positions." }
      - alert: LockstepNodeDown
        expr: max by (state) (lockstep_cluster_nodes{state=~"down|dead"}) > 0
        for: 1m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} nodes are {{ $labels.state }}. Restart no other node meanwhile." }
      - alert: LockstepAuditFailing
        expr: max(lockstep_audit_failing_views) > 0
        labels: { severity: warning }
        annotations: { summary: "The audit of {{ $value }} views fails. lockstep.audit_status says why." }
      - alert: LockstepAuditOverdue
        expr: max(lockstep_audit_overdue_views) > 0
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} views have not been audited for twice audit_pass_seconds. See lockstep.audit_status." }
      - alert: LockstepRefusals
        expr: sum by (sqlstate) (rate(lockstep_gateway_errors_total{sqlstate=~"53000|55P03|57P03|08007"}[5m])) > 1
        for: 2m
        labels: { severity: warning }
        annotations: { summary: "Clients get {{ $value }} errors {{ $labels.sqlstate }} per second." }
      - alert: LockstepDiskFilling
        expr: disk_free_bytes / disk_total_bytes < 0.15
        labels: { severity: warning }
        annotations: { summary: "The data disk of {{ $labels.instance }} is more than 85% full." }
