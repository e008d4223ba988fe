package api

import (
	"context"
	"net/http"
	"slices"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"crest/internal/model/health"
	"crest/internal/model/ranking"
)

// scrapesAtOnce is enough for a pair of Prometheus servers and a person.
const scrapesAtOnce = 3

func (s *server) newMetrics() http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), collector{s})
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: scrapesAtOnce})
}

func (s *server) getMetrics(w http.ResponseWriter, r *http.Request) error {
	s.metrics.ServeHTTP(w, r)
	return nil
}

// collector reads the hub at each scrape, so that nothing is kept up to date in between.
type collector struct{ *server }

// Describe names nothing, since which metrics exist depends on the hub's state.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(out chan<- prometheus.Metric) {
	g, hubState, latest := gauges(out), c.hubState(), c.Ledger.Latest()
	g.set("fresh", "1 if the hub held everything committed in the last 3 s.", oneIf(hubState.fresh()))
	g.set("leader", "1 if the hub leads, or is alone.", oneIf(hubState.Leader == c.Hub))
	troubles := c.troubles()
	hangs := slices.ContainsFunc(troubles, func(t health.Trouble) bool { return t.Node == c.Hub && t.Kind == health.DiskHung })
	g.set("ledger_writable", "0 if the last write to the ledger failed, or the hub's disk hangs.", oneIf(c.Ledger.Err() == nil && !hangs))
	g.set("ledger_damaged", "1 while the ledger has damage that no other hub has mended.", oneIf(c.Ledger.Damage() != nil))
	g.set("clock_skew_seconds", "How far the machine's clock is ahead of the fleet's.", c.clockSkew().Seconds())
	g.set("clock_jumps", "The jumps of the machine's wall clock since the hub started.", float64(c.clockState().Jumps))
	g.set("clock_ignored", "1 while the machine's wall clock is being ignored.", oneIf(c.clockState().Warning != ""))
	g.set("epoch_seconds", "The length of an epoch.", c.Ledger.FirstRules().Settings.Epoch().Seconds())
	if d := c.disk(); d != nil {
		g.set("disk_free_bytes", "Free space on the disk of the hub's state.", float64(d.FreeBytes))
		g.set("disk_size_bytes", "The size of that disk.", float64(d.TotalBytes))
	}
	g.set("late_events", "The events announced as late that no commander has dismissed.", float64(len(c.Ledger.OpenLate())))
	if latest != nil {
		c.collectRanking(g, latest)
	}
	g.setCloudlets(c.cloudlets(latest))
	c.collectCalls(g)
	g.setTroubles(c.Hub, troubles)
	backlog := c.backlog()
	g.set("backlog_epochs", "The past epochs that wait for a first ranking, or for a revision that counts reports which no ranking has.", float64(backlog.Epochs))
	uncounted := g.family("cloudlet_uncounted_reports", "The saved reports that no ranking has counted, as far as the hubs know.", "cloudlet")
	for _, owing := range backlog.Cloudlets {
		uncounted(float64(owing.Reports), owing.ID)
	}
}

func (c collector) collectCalls(g gauges) {
	c.awaitCounts(context.Background())
	counts, waiting := c.countCalls()
	scenes := g.family("calls", "The scenes of life-safety calls.", "state")
	scenes(float64(counts.Open), "open")
	scenes(float64(counts.Acknowledged), "acknowledged")
	scenes(float64(counts.Closed), "closed")
	scenes(float64(counts.Unread), "unread")
	scenes(float64(counts.Doubtful), "doubtful")
	g.set("call_reports", "The reports behind those scenes.", float64(counts.Calls))
	queued := g.family("cloudlet_waiting_calls", "The calls that wait at a cloudlet for its link.", "cloudlet")
	queues := map[string]int{}
	for _, w := range waiting {
		queues[w.Producer] = w.Count
	}
	for _, member := range c.Ledger.Fleet() {
		if !c.hasLeft(member) {
			queued(float64(queues[member.ID]), member.ID)
		}
	}
}

func (c collector) collectRanking(g gauges, r *ranking.Ranking) {
	g.set("ranking_epoch", "The latest ranking's epoch.", float64(r.Epoch))
	g.set("ranking_revision", "Its revision.", float64(r.Revision))
	g.set("ranking_age_seconds", "The time since its epoch ended.", c.Now().Sub(r.EndsAt).Seconds())
	g.set("ranking_delay_seconds", "The time from its epoch's end to its publication.", r.PublishedAt.Sub(r.EndsAt).Seconds())
	g.set("ranking_events", "The events in it.", float64(len(r.Events)))
	g.set("ranking_unresolved", "The heavy groups of reports that it could not tell apart.", float64(len(r.Unresolved)))
	g.set("ranking_producers", "The cloudlets that it counts.", float64(len(r.Producers)))
	g.set("ranking_missing", "The cloudlets that it lacks.", float64(len(r.Missing)))
}

// gauges takes a scrape's values.
type gauges chan<- prometheus.Metric

func (g gauges) set(name, help string, value float64) { g.family(name, help)(value) }

// family returns a function that sets one value of a gauge with labels.
func (g gauges) family(name, help string, labels ...string) func(float64, ...string) {
	description := prometheus.NewDesc("crest_hub_"+name, help, labels, nil)
	return func(value float64, labelValues ...string) {
		g <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labelValues...)
	}
}

func (g gauges) setCloudlets(cloudlets []cloudletStatus) {
	backlog := g.family("cloudlet_backlog_epochs", "The epochs that have ended since a missing cloudlet last counted.", "cloudlet", "reason")
	up := g.family("link_up", "1 if the cloudlet is connected. Only the leader has the links' metrics.", "cloudlet")
	silent := g.family("link_silent_seconds", "The time since a connected cloudlet was heard.", "cloudlet")
	used := g.family("link_epoch_bytes", "The IP bytes of this epoch.", "cloudlet", "direction")
	budget := g.family("link_budget_bytes", "The limit on an epoch's bytes, each way.", "cloudlet")
	limited := g.family("cloudlet_limited_reports", "The reports of the last ten minutes that met a limit at the cloudlet.", "cloudlet")
	for _, c := range cloudlets {
		if c.State == retired {
			continue
		}
		if c.BacklogEpochs > 0 {
			backlog(float64(c.BacklogEpochs), c.ID, c.State)
		}
		if l := c.Link; l != nil {
			up(oneIf(l.Up), c.ID)
			silent(float64(l.SilentMs)/1000, c.ID)
			used(float64(l.SentEpoch), c.ID, "sent")
			used(float64(l.ReceivedEpoch), c.ID, "received")
			limited(float64(l.Limited), c.ID)
			budget(float64(c.BudgetBytes), c.ID)
		}
	}
}

func (g gauges) setTroubles(hub string, troubles []health.Trouble) {
	counts := map[health.Trouble]float64{health.DiskHung.At(hub, ""): 0, health.CallsStuck.At(hub, ""): 0}
	for _, t := range troubles {
		t.Text = ""
		counts[t]++
	}
	set := g.family("troubles", "What is wrong with a hub or cloudlet. With a grave one, pleas may be refused or calls stuck.", "node", "kind", "grave")
	for t, count := range counts {
		set(count, t.Node, string(t.Kind), strconv.FormatBool(t.Grave))
	}
}

func oneIf(holds bool) float64 {
	if holds {
		return 1
	}
	return 0
}
