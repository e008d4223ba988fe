package custody

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/hub/ledger"
	"crest/internal/model/report"
)

const home, reports = "p0", 6

func nth(counter int) report.OriginID {
	return report.OriginID{Producer: home, Boot: 7, Counter: uint64(counter)}
}

// world is a plain model of a fleet: each cloudlet's reports, with the epoch in which it saved them.
type world struct {
	window int64
	epoch  int64
	logs   map[string]map[report.OriginID]int64
	// up are the cloudlets with a link, and listed those in the latest ranking.
	up, listed map[string]bool
	settled    []ledger.Custody
	// counted has the epochs in which each report has counted.
	counted map[report.OriginID][]int64
	// gathers is false while every errand fails.
	gathers bool
	// cameBack has the reports that the first cloudlet has saved anew. Each has the last epoch of the window in which its first log counted it, or zero.
	cameBack map[report.OriginID]int64
	// latest has each report's part in the latest ranking.
	latest map[report.OriginID]share
}

type share struct {
	counter string
	value   int64
}

// decide runs the leader until it has heard all that it asks.
func (w *world) decide() {
	for range 3 {
		s, asked := situation{map[string]cloudlet{}, w.epoch - 1, w.epoch, int(w.window)}, runsBy(w.settled, func(ledger.Custody) string { return home })
		for id, log := range w.logs {
			c := cloudlet{listed: w.listed[id], caughtUp: w.listed[id], present: w.up[id], asked: asked[id]}
			for origin := range log {
				if w.up[id] && (id != home || c.asked.Has(origin)) {
					c.held.Add(origin)
				}
				if last, cameBack := w.cameBack[origin]; w.up[id] && id == home && cameBack {
					if c.returned = append(c.returned, returned{report.Runs{{First: origin, Count: 1}}, log[origin], last}); last != 0 {
						c.held.Add(origin)
					}
				}
			}
			s.fleet[id] = c
		}
		w.settled = s.decide(w.settled)
		for way, runs := range s.errands(w.settled) {
			if w.gathers {
				w.run(way, runs)
			}
		}
		for i := range w.settled {
			w.complete(&w.settled[i])
		}
		w.settled = joined(w.settled)
	}
}

// complete does what the carrier and the ledger do with a decision.
func (w *world) complete(c *ledger.Custody) {
	if c.From == 0 {
		c.From = w.epoch
	}
	if c.Until != 0 {
		return
	}
	c.Until = math.MaxInt64
	for id, log := c.First, w.logs[c.Carrier]; id != c.End(); id.Counter++ {
		if log[id]+w.window <= w.epoch {
			log[id] = w.epoch
		}
		c.Until = min(c.Until, log[id]+w.window-1)
	}
}

// rank ends an epoch. The first cloudlet's faded reports count in revisions, and a carrier's do not.
func (w *world) rank() {
	w.listed, w.latest = maps.Clone(w.up), map[report.OriginID]share{}
	for n := 1; n <= reports; n++ {
		var c ledger.Custody
		if i, known := slices.BinarySearchFunc(w.settled, nth(n), ledger.Custody.Locate); known {
			c = w.settled[i]
		}
		counter := cmp.Or(c.Carrier, home)
		if counter != home {
			c.Aged, c.Faded = 0, false
		}
		switch saved, held := w.logs[counter][nth(n)]; {
		case !held || !w.up[counter] || c.Faded:
		case w.epoch < saved+w.window:
			w.counted[nth(n)] = append(w.counted[nth(n)], w.epoch)
			w.latest[nth(n)] = share{counter, max(saved+w.window-w.epoch-int64(c.Aged), 1)}
		case counter == home:
			w.counted[nth(n)] = append(w.counted[nth(n)], saved)
		}
	}
	w.epoch++
}

func TestEveryReportCountsSomewhereAndThenFades(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		fleet := []string{home, "p1", "p2"}
		w := &world{
			window: rapid.Int64Range(1, 4).Draw(t, "window"), epoch: 100, up: map[string]bool{}, counted: map[report.OriginID][]int64{},
			logs: map[string]map[report.OriginID]int64{home: {}, "p1": {}, "p2": {}},
		}
		for n := 1; n <= reports; n++ {
			w.logs[home][nth(n)] = w.epoch
		}
		anyCloudlet := func(t *rapid.T) string { return rapid.SampledFrom(fleet).Draw(t, "cloudlet") }
		t.Repeat(map[string]func(*rapid.T){
			"decide": func(*rapid.T) { w.decide() },
			"rank":   func(*rapid.T) { w.rank(); w.decide() },
			"": func(t *rapid.T) {
				carriers := runsBy(w.settled, func(c ledger.Custody) string { return c.Carrier })
				if delete(carriers, ""); len(carriers) > 1 {
					t.Fatalf("a device can count at two carriers: %+v", w.settled)
				}
			},
			"errands": func(t *rapid.T) { w.gathers = rapid.Bool().Draw(t, "succeed") },
			"link":    func(t *rapid.T) { w.up[anyCloudlet(t)] = rapid.Bool().Draw(t, "up") },
			"lose": func(t *rapid.T) {
				kept := rapid.Uint64Range(0, reports).Draw(t, "kept")
				maps.DeleteFunc(w.logs[anyCloudlet(t)], func(id report.OriginID, _ int64) bool { return id.Counter > kept })
			},
			"carry": func(t *rapid.T) {
				log := w.logs[anyCloudlet(t)]
				for _, n := range rapid.SliceOf(rapid.IntRange(1, reports)).Draw(t, "reports") {
					if log[nth(n)] == 0 {
						log[nth(n)] = w.epoch
					}
				}
			},
		})
		// The faults stop, and whoever has a link keeps it.
		quietFrom := w.epoch + 2*w.window + 2
		for w.epoch < quietFrom+w.window {
			w.decide()
			w.rank()
			w.checkOnePlace(t)
		}
		for _, id := range fleet {
			for origin := range w.logs[id] {
				if epochs := w.counted[origin]; w.up[id] && (len(epochs) == 0 || slices.Max(epochs) >= quietFrom) {
					t.Fatalf("%s holds %s, which counted in %v by epoch %d: %+v", id, origin, epochs, w.epoch, w.settled)
				}
			}
		}
	})
}

func TestCopiesThatHaveCountedAreNoNewsWhenTheirCloudletIsCutOffAgain(t *testing.T) {
	w := &world{
		window: 2, epoch: 100, up: map[string]bool{"p1": true}, counted: map[report.OriginID][]int64{},
		logs: map[string]map[report.OriginID]int64{home: {nth(1): 90}, "p1": {nth(1): 100}},
	}
	for w.epoch < 130 {
		w.up[home] = w.epoch/10 == 11
		w.decide()
		w.rank()
	}
	if last := slices.Max(w.counted[nth(1)]); last != 101 || w.settled[0].Carrier != "" {
		t.Errorf("it last counted in epoch %d, and is settled as %+v", last, w.settled)
	}
}

func TestALaterExportToAnotherNeighbourLeavesOneCarrier(t *testing.T) {
	w := &world{
		window: 6, epoch: 100, up: map[string]bool{"p1": true, "p2": true}, counted: map[report.OriginID][]int64{},
		logs: map[string]map[report.OriginID]int64{"p1": {nth(1): 100}, "p2": {}},
	}
	w.decide()
	w.rank()
	w.logs["p2"] = map[report.OriginID]int64{nth(1): w.epoch, nth(2): w.epoch}
	w.decide()
	if counts := runsBy(w.settled, func(c ledger.Custody) string { return c.Carrier })["p2"]; !counts.Has(nth(1)) || !counts.Has(nth(2)) {
		t.Errorf("a device that sent both reports is two reporters: %+v", w.settled)
	}
}

func TestCopiesThatNameNoLogCountOnlyOnceTheirCloudletIsRetired(t *testing.T) {
	held := report.Runs{{First: report.OriginID{Producer: home, Boot: report.UpgradedBoot, Counter: 1}, Count: 5}}
	s := situation{map[string]cloudlet{home: {}, "p1": {listed: true, present: true, held: held}}, 99, 100, 6}
	settled := s.decide(nil)
	if settled[0].Carrier != "" {
		t.Errorf("they count beside a cloudlet that may return: %+v", settled)
	}
	if delete(s.fleet, home); s.decide(settled)[0].Carrier != "p1" {
		t.Error("a retired cloudlet's reports count nowhere")
	}
}
