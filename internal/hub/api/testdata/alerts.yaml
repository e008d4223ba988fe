# For `promtool test rules`: one hub that lags raises no alarm about the ranking, and all of them do.
rule_files: [../../../../deploy/alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'crest_hub_epoch_seconds{instance="h0"}', values: 300x2}
      - {series: 'crest_hub_epoch_seconds{instance="h1"}', values: 300x2}
      - {series: 'crest_hub_ranking_age_seconds{instance="h0"}', values: 240 300 360}
      - {series: 'crest_hub_ranking_age_seconds{instance="h1"}', values: 840 900 960}
      - {series: 'crest_hub_cloudlet_backlog_epochs{instance="h0",cloudlet="p1",reason="late"}', values: 1 2 3}
      - {series: 'crest_hub_cloudlet_backlog_epochs{instance="h1",cloudlet="p1",reason="late"}', values: 1 2 3}
    alert_rule_test:
      - {eval_time: 1m, alertname: CrestRankingStale, exp_alerts: []}
      - {eval_time: 1m, alertname: CrestCloudletMissing, exp_alerts: []}
      - eval_time: 2m
        alertname: CrestRankingStale
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: The next ranking is 1m 0s overdue at every hub. Read the leading hub's log.}
      - eval_time: 2m
        alertname: CrestCloudletMissing
        exp_alerts:
          - exp_labels: {severity: warning, cloudlet: p1, reason: late}
            exp_annotations: {summary: "p1 has missed 3 rankings (late). Check its power, link and budget."}
  # A hub sends at most seven eighths of a large budget.
  - interval: 1m
    input_series:
      - {series: 'crest_hub_link_epoch_bytes{cloudlet="p1",direction="sent"}', values: 20000 54000 20000}
      - {series: 'crest_hub_link_epoch_bytes{cloudlet="p1",direction="received"}', values: 54000 2000 62000}
      - {series: 'crest_hub_link_budget_bytes{cloudlet="p1"}', values: 64000x2}
      - {series: 'crest_hub_cloudlet_backlog_epochs{cloudlet="p1",reason="budget"}', values: 1x2}
    alert_rule_test:
      - {eval_time: 0m, alertname: CrestLinkBudgetSpent, exp_alerts: []}
      - eval_time: 1m
        alertname: CrestLinkBudgetSpent
        exp_alerts: &spent
          - exp_labels: {severity: warning, cloudlet: p1}
            exp_annotations: {summary: "p1 is missing, and its link's budget is spent. Give it a larger one."}
      - {eval_time: 2m, alertname: CrestLinkBudgetSpent, exp_alerts: *spent}
  # A loss is found after an outage of over an hour.
  - interval: 1m
    input_series:
      - {series: 'crest_cloudlet_lost_reports{instance="p1"}', values: 0 _x90 3x90}
    alert_rule_test:
      - eval_time: 95m
        alertname: CrestCloudletReportsLost
        exp_alerts:
          - exp_labels: {severity: critical, instance: p1}
            exp_annotations: {summary: p1 has lost saved reports. Check its disk and its mirror.}
      - {eval_time: 170m, alertname: CrestCloudletReportsLost, exp_alerts: []}
