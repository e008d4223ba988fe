package status

import "github.com/prometheus/client_golang/prometheus"

// gauge has no value while it is unknown.
type gauge struct {
	name, help string
	value      *float64
}

func number[N int64 | uint64](n N) *float64 { return new(float64(n)) }

func flag(set bool) *float64 {
	if set {
		return new(1.0)
	}
	return new(0.0)
}

func (l Log) gauges(node string) []gauge {
	return []gauge{
		{node + "saved_reports", "The log's last seq.", number(l.Saved)},
		{node + "lost_reports", "Seqs given up as damaged or lost.", number(l.Lost)},
		{node + "disk_free_bytes", "Free space on the store's volume.", number(l.Disk.FreeBytes)},
		{node + "disk_low", "1 if the disk is filling up, or worse.", flag(l.Disk.State != "ok")},
		{node + "disk_refusing", "1 if photos or reports are refused for want of space.", flag(l.Disk.Line().Level == Fault)},
	}
}

func (c Cloudlet) gauges() []gauge {
	trouble, _ := c.Disk.Trouble()
	gauges := append(c.Log.gauges("cloudlet_"), []gauge{
		{"cloudlet_ready", "1 if new reports are saved and ranked.", flag(c.Reports == "saved" && !trouble.Grave())},
		{"cloudlet_waiting_calls", "Life-safety calls that wait for the link.", number(int64(c.WaitingCalls))},
		{"cloudlet_link_up", "1 if a hub is connected.", flag(c.Link.Up)},
		{"cloudlet_link_silent_seconds", "Time since a hub was heard.", c.Link.SilentS},
		{"cloudlet_clock_skew_seconds", "How far the machine's clock is ahead of the hub's.", c.Clock.SkewS},
		{"cloudlet_backlog_reports", "Reports that no hub has counted yet.", number(c.Backlog.Reports)},
		{"cloudlet_backlog_overdue", "1 if a report has waited for more than two epochs.", flag(c.Backlog.Overdue)},
		{"cloudlet_epoch_sent_bytes", "IP bytes sent in the last epoch.", number(c.Budget.SentEpoch)},
		{"cloudlet_epoch_received_bytes", "IP bytes received in the last epoch.", number(c.Budget.ReceivedEpoch)},
		{"cloudlet_epoch_budget_bytes", "The limit on an epoch's bytes, each way.", number(c.Budget.BudgetBytes)},
		{"cloudlet_day_sent_bytes", "IP bytes sent in the last day.", number(c.Budget.SentDay)},
		{"cloudlet_day_budget_bytes", "The limit on a day's bytes, or 0 for none.", number(c.Budget.DailyBytes)},
		{"cloudlet_limited_reports", "Reports that have met the limit on new reporters since the start.", number(c.Limited.Reports)},
		{"cloudlet_refused_requests", "Requests from outside the local network since the start.", number(c.Refused.Requests)},
	}...)
	if m := c.Mirror; m != nil {
		gauges = append(gauges,
			gauge{"cloudlet_mirror_in_step", "1 if receipts wait for the mirror.", flag(m.State == "in-step")},
			gauge{"cloudlet_unmirrored_reports", "Reports that the mirror is not known to have.", number(m.Unmirrored)})
	}
	return gauges
}

func (m Mirror) gauges() []gauge {
	return append(m.Log.gauges("mirror_"), gauge{"mirror_linked", "1 if the cloudlet is connected.", flag(m.Linked)})
}

// collector describes a node once for each scrape.
type collector func() Node

// Describe announces nothing, since which gauges there are depends on the moment.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (describe collector) Collect(out chan<- prometheus.Metric) {
	for _, g := range describe().gauges() {
		if g.value != nil {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("crest_"+g.name, g.help, nil, nil), prometheus.GaugeValue, *g.value)
		}
	}
}
