# Example Prometheus alerts. They expect the scrape jobs crest-hub and crest-cloudlet;
# docs/monitoring.md shows how to set those up.
groups:
  - name: crest-hubs
    rules:
      - alert: CrestHubDown
        expr: up{job="crest-hub"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Hub {{ $labels.instance }} does not answer. Check that it runs, and that the scrape's token is valid."
      - alert: CrestRankingStale
        expr: min(crest_hub_ranking_age_seconds - crest_hub_epoch_seconds) > 30
        labels: {severity: critical}
        annotations:
          summary: "The next ranking is {{ $value | humanizeDuration }} overdue at every hub. Read the leading hub's log."
      - alert: CrestCallsWaiting
        expr: max by (cloudlet) (crest_hub_cloudlet_waiting_calls) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} life-safety calls wait at {{ $labels.cloudlet }}. Raise its budget, or mute a device that floods."
      - alert: CrestPleasOrCallsAtRisk
        expr: max by (node, kind) (crest_hub_troubles{grave="true"}) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.node }} may refuse pleas or hold up calls ({{ $labels.kind }}). `crest status` names the remedy."
      - alert: CrestNoLeader
        expr: max(crest_hub_leader) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No hub leads. Bring a majority of the hubs back, and check the network between them.
      - alert: CrestHubOutOfTouch
        expr: crest_hub_fresh == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Hub {{ $labels.instance }} may serve old rankings. Check its network to the other hubs."
      - alert: CrestLedgerUnwritable
        expr: crest_hub_ledger_writable == 0
        labels: {severity: critical}
        annotations:
          summary: "Hub {{ $labels.instance }} cannot write its ledger. Check its disk."
      - alert: CrestLedgerDamaged
        expr: crest_hub_ledger_damaged == 1
        labels: {severity: critical}
        annotations:
          summary: "The ledger of hub {{ $labels.instance }} is damaged, so it gives no backup. `crest status` names the remedy."
      - alert: CrestHubDiskLow
        expr: crest_hub_disk_free_bytes / crest_hub_disk_size_bytes < 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Hub {{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk free. Free some space."
      - alert: CrestHubClockWrong
        expr: abs(crest_hub_clock_skew_seconds) > 5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The clock of hub {{ $labels.instance }} is {{ $value | humanizeDuration }} from the fleet's. Set it."
      - alert: CrestManyCloudletsMissing
        expr: min(crest_hub_ranking_missing / (crest_hub_ranking_missing + crest_hub_ranking_producers)) > 0.1
        labels: {severity: critical}
        annotations:
          summary: "The ranking lacks {{ $value | humanizePercentage }} of the cloudlets. Tell the commanders, and check the hubs' uplink."
      - alert: CrestCloudletMissing
        expr: max by (cloudlet, reason) (crest_hub_cloudlet_backlog_epochs{reason!~"data-lost|revoked"}) >= 3
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cloudlet }} has missed {{ $value }} rankings ({{ $labels.reason }}). Check its power, link and budget."
      - alert: CrestCloudletLostData
        expr: max by (cloudlet) (crest_hub_cloudlet_backlog_epochs{reason="data-lost"})
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.cloudlet }} has lost saved reports. Restore its disk, or run `crest accept-loss`."
      - alert: CrestLinkBudgetSpent
        # A hub keeps an eighth of a large budget unused, so it is at its limit sooner.
        expr: >-
          (max by (cloudlet) (crest_hub_link_epoch_bytes) / max by (cloudlet) (crest_hub_link_budget_bytes) > 0.95
          or max by (cloudlet) (crest_hub_link_epoch_bytes{direction="sent"}) / max by (cloudlet) (crest_hub_link_budget_bytes) > 0.8)
          and on (cloudlet) crest_hub_cloudlet_backlog_epochs
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.cloudlet }} is missing, and its link's budget is spent. Give it a larger one."

  - name: crest-cloudlets
    rules:
      - alert: CrestCloudletLinkDown
        expr: crest_cloudlet_link_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches no hub. It keeps taking reports. Check its uplink."
      - alert: CrestCloudletBacklog
        expr: crest_cloudlet_backlog_overdue == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} holds reports that no ranking has counted. Run `crest status` on it."
      - alert: CrestCloudletNotReady
        expr: crest_cloudlet_ready == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot do its job. Its /readyz says why."
      - alert: CrestCloudletDiskLow
        expr: crest_cloudlet_disk_low == 1 or crest_mirror_disk_low == 1
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is filling up. Free space before photos are refused."
      - alert: CrestCloudletDiskRefusing
        expr: crest_cloudlet_disk_refusing == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses photos or reports for lack of space. Free some."
      - alert: CrestCloudletSavesFailing
        expr: increase(crest_cloudlet_reports_total{status=~"500|507"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} could not save reports. Check its disk and its log."
      - alert: CrestCloudletReportsLost
        expr: delta(crest_cloudlet_lost_reports[1h]) > 0 or crest_cloudlet_lost_reports > last_over_time(crest_cloudlet_lost_reports[15d] offset 1h)
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has lost saved reports. Check its disk and its mirror."
      - alert: CrestMirrorBehind
        expr: crest_cloudlet_mirror_in_step == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "New reports at {{ $labels.instance }} are on one disk only. Check its mirror."
      - alert: CrestDailyBudgetNearlySpent
        expr: crest_cloudlet_day_sent_bytes > 0.9 * (crest_cloudlet_day_budget_bytes > 0)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has sent nine tenths of its daily cap. Raise the cap if the link allows."
      - alert: CrestCloudletClockWrong
        expr: abs(crest_cloudlet_clock_skew_seconds) > 60
        labels: {severity: info}
        annotations:
          summary: "The clock of {{ $labels.instance }} is {{ $value | humanizeDuration }} from the fleet's. Rankings do not depend on it."
      - alert: CrestReporterFlood
        expr: delta(crest_cloudlet_limited_reports[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "One address keeps inventing reporters at {{ $labels.instance }}. If it is a gateway, enrol it as one."
