package bench

import (
	"math"
	"slices"
	"strconv"
	"time"

	"crest/internal/model/ranking"
)

// metric is one name=value line. Later versions are timed against these names,
// so add to them, but never rename or redefine one.
type metric struct{ name, value string }

type metrics []metric

// add writes NaN for a figure that the run gave no sample of.
func (m *metrics) add(name string, value float64, decimals int) {
	*m = append(*m, metric{name, strconv.FormatFloat(value, 'f', decimals, 64)})
}

func (m *metrics) count(name string, n int) { m.add(name, float64(n), 0) }

func (m *metrics) flag(name string, set bool) {
	if set {
		m.count(name, 1)
	} else {
		m.count(name, 0)
	}
}

func (m *metrics) spread(name string, samples []time.Duration, unit time.Duration, suffix string) {
	slices.Sort(samples)
	m.add(name+"_median_"+suffix, percentile(samples, 50)/float64(unit), 3)
	m.add(name+"_p99_"+suffix, percentile(samples, 99)/float64(unit), 3)
	m.add(name+"_worst_"+suffix, percentile(samples, 100)/float64(unit), 3)
}

// percentile takes the nearest rank, so with under 100 samples the 99th is the worst.
func percentile(sorted []time.Duration, percent int) float64 {
	if len(sorted) == 0 {
		return math.NaN()
	}
	return float64(sorted[(len(sorted)*percent+99)/100-1])
}

func (r *record) metrics(violations int) metrics {
	var m metrics
	m.count("cloudlets", len(r.fleet.Producers))
	m.add("epoch_s", r.epoch.Seconds(), 3)
	m.count("epochs", len(r.epochs))
	m.count("epochs_timed", len(r.timed()))
	m.count("clocks_skewed", r.skewed)
	r.addIntake(&m)
	r.addBytes(&m)
	r.addPhotos(&m)
	m.spread("ranking_delay", r.rankingDelays(), time.Second, "s")
	r.addBriskDelay(&m)
	r.addDistricts(&m)
	r.addSharedLines(&m)
	r.addFailovers(&m)
	r.addCalls(&m)
	r.addAsked(&m)
	r.addHubs(&m)
	r.addCosts(&m)
	checked := map[revisionKey]bool{}
	for _, published := range r.revisions() {
		checked[revisionKey{published.Epoch, published.Revision}] = true
	}
	m.count("rankings_checked", len(checked))
	m.count("violations", violations)
	return m
}

func (r *record) addIntake(m *metrics) {
	lags, latencies := r.intakeTimes()
	m.count("reports_acknowledged", r.acknowledged())
	m.count("reports_refused", r.refused)
	m.add("reports_per_s", float64(r.acknowledged())/(float64(len(r.epochs))*r.epoch.Seconds()), 0)
	m.flag("sender_behind", r.senderBehind())
	m.count("sent_after_cut_most", r.mostSentAfterCut())
	m.spread("send_lag", lags, time.Millisecond, "ms")
	m.spread("ack", latencies, time.Millisecond, "ms")
}

// intakeTimes returns how late each report of a timed epoch was sent, and how
// long it then waited, but for those whose cloudlet was killed or paused.
func (r *record) intakeTimes() (lags, latencies []time.Duration) {
	timedFrom, _ := r.timedSpan()
	for id, receipts := range r.receipts {
		for _, receipt := range receipts {
			if due := receipt.dueAt(); !due.Before(timedFrom) && r.takingReports(id, due, receipt.ackedAt()) {
				lags = append(lags, time.Duration(receipt.sent-receipt.due))
				latencies = append(latencies, time.Duration(receipt.acked-receipt.sent))
			}
		}
	}
	return lags, latencies
}

// mostSentAfterCut counts the reports that were due in a timed epoch and left after its end, in the epoch with
// the most. A burst just before a cut is too small a share of all reports for senderBehind to notice.
func (r *record) mostSentAfterCut() (most int) {
	timedFrom, _ := r.timedSpan()
	late := map[int64]int{}
	for id, receipts := range r.receipts {
		for _, receipt := range receipts {
			due := receipt.dueAt()
			if epoch := r.epochOf(due); !due.Before(timedFrom) && receipt.sent >= r.end(epoch).UnixNano() && r.takingReports(id, due, receipt.ackedAt()) {
				late[epoch]++
				most = max(most, late[epoch])
			}
		}
	}
	return most
}

// senderBehind reports whether over 1% of the reports left more than ε late.
func (r *record) senderBehind() bool {
	lags, _ := r.intakeTimes()
	slices.Sort(lags)
	return percentile(lags, 99) > float64(r.epsilon())
}

func (r *record) addBytes(m *metrics) {
	m.flag("bytes_include_photos", r.hasPhotos())
	r.addTraffic(m, "bytes_up", func(t epochTraffic) int64 { return t.up })
	r.addTraffic(m, "bytes_down", func(t epochTraffic) int64 { return t.down })
	r.addTraffic(m, "bytes_both", func(t epochTraffic) int64 { return t.up + t.down })
	share := 0.0
	for _, p := range r.fleet.Producers {
		for _, t := range r.traffic[p.ID] {
			share = max(share, float64(max(t.up, t.down))/float64(p.Budget(r.epoch)))
		}
	}
	m.add("budget_share_max", share, 4)
}

// addTraffic adds the bytes of a timed epoch, for the mean cloudlet and the busiest.
func (r *record) addTraffic(m *metrics, name string, bytes func(epochTraffic) int64) {
	total, busiest := r.timedBytes(bytes)
	m.add(name+"_mean", float64(total)/float64(len(r.timed())*len(r.fleet.Producers)), 0)
	m.add(name+"_busiest", float64(busiest)/float64(len(r.timed())), 0)
}

// timedBytes adds up the timed epochs, over all links and over the busiest.
func (r *record) timedBytes(bytes func(epochTraffic) int64) (total, busiest int64) {
	timed := r.timed()
	for _, epochs := range r.traffic {
		var sum int64
		for _, t := range epochs {
			if t.epoch >= timed[0].Number && t.epoch <= timed[len(timed)-1].Number {
				sum += bytes(t)
			}
		}
		total, busiest = total+sum, max(busiest, sum)
	}
	return total, busiest
}

// rankingDelays gives an epoch that was never covered the time for which it was watched,
// and at least the time to settle, in case the watcher itself fell behind.
func (r *record) rankingDelays() (delays []time.Duration) {
	for _, e := range r.timed() {
		if seen, ok := r.covering(e); ok {
			delays = append(delays, seen.At.Sub(r.firstCut(seen.Ranking)))
		} else {
			delays = append(delays, max(e.WatchedUntil.Sub(r.end(e.Number)), r.settle))
		}
	}
	return delays
}

// addFailovers gives the delays with and without a failure of the leading hub.
func (r *record) addFailovers(m *metrics) {
	if len(r.failovers) == 0 {
		return
	}
	var steady, failing []time.Duration
	for i, delay := range r.rankingDelays() {
		if slices.Contains(r.failovers, r.timed()[i].Number) {
			failing = append(failing, delay)
		} else {
			steady = append(steady, delay)
		}
	}
	m.spread("steady_delay", steady, time.Second, "s")
	m.spread("failover_delay", failing, time.Second, "s")
}

// firstCut returns the epoch's end, or the earlier time by which a receipt
// shows that some cloudlet had made its cut. Cutting early thus gains nothing.
func (r *record) firstCut(published *ranking.Ranking) time.Time {
	first := r.end(published.Epoch)
	for _, p := range published.Producers {
		if next, ok := r.receipts[p.ID][p.Cut+1]; ok && next.ackedAt().Before(first) {
			first = next.ackedAt()
		}
	}
	return first
}

func (r *record) addPhotos(m *metrics) {
	for _, n := range []int{1, photosWanted} {
		name := "photo" + strconv.Itoa(n)
		delays, short := r.photoDelays(n)
		m.spread(name+"_delay", delays, time.Second, "s")
		m.count(name+"_events_short", short)
	}
	side, bytes := math.NaN(), 0
	for _, p := range r.previews {
		if px := float64(p.LongSidePx); math.IsNaN(side) || px < side {
			side = px
		}
		bytes += p.Bytes
	}
	m.count("photos_shown", len(r.previews))
	m.add("photo_side_min_px", side, 0)
	m.add("photo_bytes_mean", float64(bytes)/float64(len(r.previews)), 0)
}

// photoDelays returns, for each timed epoch, how long it took until every
// ranked event with n photos to be had showed n. An event that did not within
// the time to settle counts as that time, and as short.
func (r *record) photoDelays(n int) (delays []time.Duration, short int) {
	for _, e := range r.timed() {
		waits := r.photoWaits(e, n)
		for _, wait := range waits {
			if wait == r.settle {
				short++
			}
		}
		if len(waits) > 0 {
			delays = append(delays, slices.Max(waits))
		}
	}
	return delays, short
}

// photoWaits is photoDelays for each event of one epoch.
func (r *record) photoWaits(e *epochRecord, n int) (waits []time.Duration) {
	first, ok := r.covering(e)
	if !ok {
		return nil
	}
	for _, event := range first.Events {
		stayed := slices.ContainsFunc(e.newest().Events, func(later ranking.Event) bool { return later.ID == event.ID })
		if !stayed || r.available[eventKey{e.Number, event.ID}] < n {
			continue
		}
		wait := r.settle
		if times := e.PhotosAt[event.ID]; len(times) >= n {
			wait = min(wait, times[n-1].Sub(r.end(e.Number)))
		}
		waits = append(waits, wait)
	}
	return waits
}
