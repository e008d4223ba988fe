package step

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/closing"
)

// A resolve or mark-false closes the reports that its event had, and the count leaves those out. The event
// is ranked again as soon as new reporters alone would rank it. After mark-false they must also outnumber
// the earlier ones, for as long as the window has a report of those, closed or repeated.

// Closing is what is known of a resolve or mark-false.
type Closing struct {
	// Earlier is the most reporters that an event which is marked false is known to have had. It
	// stands in for those of them whose cloudlets are missing.
	Earlier uint64 `json:"earlier,omitempty"`
	// Witnesses are the cloudlets that reported it then. They are kept while the ruling is in the window.
	Witnesses []string `json:"witnesses,omitempty"`
	// ReportedIn is the epoch of its newest sampled report then, and Had is how many reporters it had. Both are kept as long.
	ReportedIn int64  `json:"reported_in,omitempty"`
	Had        uint64 `json:"had,omitempty"`
	// Senders is the most reporters that the event of either ruling is known to have had, or 0 if that is unknown.
	Senders uint64 `json:"senders,omitempty"`
	closing.Course
}

// sendersKeptFor is the number of later rulings after which a closing that has left the window forgets its Senders, so that the state levels off.
const sendersKeptFor = 100

// closings adds the closing rulings that Learn has just carried out to the state's.
func (r *run) closings() map[uint64]Closing {
	closings, overlay := map[uint64]Closing{}, r.catalog.Overlay()
	maps.Copy(closings, r.State.Closings)
	for _, o := range r.catalog.Orders {
		if !o.Closes() {
			continue
		}
		c, known := closings[o.Seq]
		if !known {
			c.Senders = r.lastReportersOf(o, overlay)
		} else if o.Seq+sendersKeptFor <= uint64(len(r.Rules.Rulings)) && !r.sharesReportsWith(o.Epoch) {
			c.Senders = 0
		}
		if !known && o.Action == rules.MarkFalse {
			for id, reporters := range r.State.Reporters {
				if now, _ := overlay.Closing(id); now.Seq == o.Seq && !r.countHasFaded(id, r.Epoch-1) {
					c.Earlier += reporters
					c.Witnesses = append(c.Witnesses, witnessesOf(r.State.Catalog, overlay.Parts(id))...)
					c.ReportedIn = max(c.ReportedIn, r.lastReported(id))
				}
			}
			slices.Sort(c.Witnesses)
			c.Witnesses = slices.Compact(c.Witnesses)
		} else if !r.sharesReportsWith(o.Epoch) {
			c.Witnesses, c.ReportedIn, c.Had = nil, 0, 0
		}
		for _, split := range r.catalog.Orders {
			if split.Action == rules.Split && split.Epoch == r.Epoch {
				c.Course = c.Split(split.Events[0], split.Events[1])
			}
		}
		closings[o.Seq] = c
	}
	return closings
}

// lastReportersOf returns the reporters that the events of a closing had when they were last ranked.
func (r *run) lastReportersOf(o catalog.Order, overlay catalog.Overlay) (sum uint64) {
	for id, reporters := range r.State.Reporters {
		if now, _ := overlay.Closing(id); now.Seq == o.Seq {
			sum += reporters
		}
	}
	return sum
}

// sendersOf returns how many reporters some closings are known to have had, or 0 if that is unknown of any.
func (r *run) sendersOf(orders []catalog.Order) (sum uint64) {
	for _, o := range orders {
		senders := r.State.Closings[o.Seq].Senders
		if senders == 0 {
			return 0
		}
		sum += max(senders, r.earlier[o.Seq])
	}
	return sum
}

// lastReported returns the epoch of an event's newest report in the trail, or 0.
func (r *run) lastReported(id catalog.ID) (epoch int64) {
	for i := range r.trail {
		if r.trail[i].Event == id {
			epoch = max(epoch, r.trail[i].From)
		}
	}
	return epoch
}

// countedClosings returns the state's closings, with the reporters that the count has shown each to have had.
func (r *run) countedClosings() map[uint64]Closing {
	closings := maps.Clone(r.State.Closings)
	for seq, reporters := range r.earlier {
		if c, known := closings[seq]; known && reporters > c.Earlier && r.ruling(seq).Action == rules.MarkFalse {
			c.Earlier = reporters
			closings[seq] = c
		}
	}
	for seq, c := range closings {
		if c.ReportedIn != 0 {
			c.Had = r.hadAtTheRuling(seq, c)
		}
		if c.Senders != 0 {
			c.Senders = max(c.Senders, r.earlier[seq])
		}
		closings[seq] = c
	}
	return closings
}

// count finds the ranked events.
func (r *run) count(f Forecast) (err error) {
	closed, overlay, falseOnes := map[int][]catalog.Order{}, r.catalog.Overlay(), 0
	for i, e := range r.scheme.Events {
		if orders := overlay.Standing(e.ID, r.lapsed); orders != nil {
			if closed[i] = orders; markedFalse(orders) {
				falseOnes++
			}
		}
	}
	// A resolved event that is reported again seldom stays out, so it gets a spare place only once one has.
	var highest []Scored
	for _, spare := range []int{falseOnes, len(closed)} {
		if r.top, err = r.source.Top(r.scheme, r.k+spare, f); err != nil {
			return err
		}
		all := len(r.top.Events) < r.k+spare
		highest, r.earlier = r.top.Events, r.source.Earlier(r.scheme)
		if r.top.Events = r.withoutClosed(highest, r.k, all, closed); all || len(r.top.Events) >= r.k {
			break
		}
	}
	r.top.Events = r.top.Events[:min(r.k, len(r.top.Events))]
	if r.shown = r.top.Events; r.districts != nil {
		return r.countDistricts(highest, closed)
	}
	return nil
}

func markedFalse(standing []catalog.Order) bool {
	return !slices.ContainsFunc(standing, func(o catalog.Order) bool { return o.Action != rules.MarkFalse })
}

// withoutClosed drops the closed events that new reporters do not bring back. all says that no other event has a score.
func (r *run) withoutClosed(top []Scored, k int, all bool, closed map[int][]catalog.Order) (kept []Scored) {
	for i, e := range top {
		standing := closed[e.Index]
		if standing == nil {
			kept = append(kept, e)
			continue
		}
		if slices.ContainsFunc(standing, lacksScope) {
			continue // Until the first Learn after an upgrade, nobody can tell who is new.
		}
		newcomers, score := e.Newcomers(r.sendersOf(standing))
		var outnumber uint64
		if stillReport := e.Reporters - newcomers; markedFalse(standing) {
			outnumber = max(r.earlierReporters(e, standing), stillReport)
		}
		ahead := len(kept)
		for _, other := range top[i+1:] {
			if other.Score > score && closed[other.Index] == nil {
				ahead++
			}
		}
		unseenMayLead := !all && score < top[len(top)-1].Score
		if newcomers > outnumber && ahead < k && !unseenMayLead {
			kept = append(kept, e)
		}
	}
	return kept
}

// earlierReporters returns how many the new reporters of an event that is marked false must outnumber.
func (r *run) earlierReporters(e Scored, standing []catalog.Order) uint64 {
	isOfAnotherPart := func(id catalog.ID) bool { return r.overlay().Shown(id) != r.scheme.Events[e.Index].ID }
	isPart := slices.ContainsFunc(standing, func(o catalog.Order) bool { return slices.ContainsFunc(o.Events, isOfAnotherPart) })
	lacksSome := r.lacksWitnessOf(r.scheme.Events[e.Index].ID, standing)
	least := e.Closed
	if !isPart {
		least = max(least, r.remembered(standing))
	}
	if (e.Closed == 0 || isPart) && !lacksSome {
		return least
	}
	counted, known := r.recentlyClosed(standing)
	if lacksSome {
		return max(least, known)
	}
	return max(least, counted)
}

// remembered returns the reporters that some closings had, of those that the window would still have a report of. It may lack them
// since they are muted, or their cloudlet is retired or has lost its disk.
func (r *run) remembered(orders []catalog.Order) (reporters uint64) {
	for _, o := range orders {
		if c := r.State.Closings[o.Seq]; c.ReportedIn != 0 && r.sharesReportsWith(c.ReportedIn) {
			reporters += r.hadAtTheRuling(o.Seq, c)
		}
	}
	return reporters
}

// hadAtTheRuling returns the next Closing.Had. It follows a count.
func (r *run) hadAtTheRuling(seq uint64, c Closing) uint64 {
	if isOnDemand := r.filter != nil; isOnDemand { // The ranking that it follows has settled that.
		return c.Had
	}
	cuts := r.source.Cuts()
	isGone := func(witness string) bool {
		if i := slices.IndexFunc(r.Producers, func(p Producer) bool { return p.ID == witness }); i >= 0 {
			return r.live() && cuts[i] < r.State.Counted.Cuts[witness]
		}
		return !slices.Contains(r.Absent, witness)
	}
	if slices.ContainsFunc(c.Witnesses, isGone) {
		return max(c.Earlier, r.earlier[seq])
	}
	// A census lacks a sender who was muted later in the ruling's own epoch.
	from, most := r.ruling(seq).FromEpoch, r.earlier[seq]
	for _, later := range r.Rules.Rulings {
		if later.Action == rules.Mute && later.Seq > seq && later.FromEpoch == from {
			most += uint64(max(len(c.Witnesses), 1))
		}
	}
	return max(c.Had, r.earlier[seq], min(most, c.Earlier))
}

// withBars returns a catalog whose mark-falses say how many reporters new ones must outnumber, for a cloudlet that comes to be cut off.
func (r *run) withBars(closings map[uint64]Closing) *catalog.Catalog {
	if len(closings) == 0 {
		return r.catalog
	}
	return r.catalog.WithClosings(func(o *catalog.Order) {
		c := closings[o.Seq]
		switch _, wasCounted := r.State.Closings[o.Seq]; {
		case c.ReportedIn == 0 || !r.sharesReportsWith(c.ReportedIn):
			o.Bar = 0
		case !wasCounted && r.State.Ranked[o.Events[0]] > 0:
			o.Bar = c.Earlier
		default:
			o.Bar = c.Had
		}
		if o.ReportedIn = 0; o.Bar > 0 {
			o.ReportedIn = c.ReportedIn
		}
	})
}

// lacksWitnessOf reports whether a missing cloudlet may have reports of a closed event, even ones that were taken back.
func (r *run) lacksWitnessOf(id catalog.ID, standing []catalog.Order) bool {
	if len(r.Absent) == 0 {
		return false
	}
	parts := r.overlay().Parts(id)
	witnesses := witnessesOf(r.catalog, parts)
	for _, o := range standing {
		witnesses = append(witnesses, r.State.Closings[o.Seq].Witnesses...)
	}
	isUnwitnessed := func(part catalog.ID) bool { return witnessesOf(r.catalog, []catalog.ID{part}) == nil }
	return slices.ContainsFunc(parts, isUnwitnessed) || slices.ContainsFunc(witnesses, func(id string) bool { return slices.Contains(r.Absent, id) })
}

func witnessesOf(c *catalog.Catalog, parts []catalog.ID) (cloudlets []string) {
	for _, part := range parts {
		if e := c.Find(part); e != nil {
			for witness := range e.Witnesses {
				cloudlets = append(cloudlets, catalog.CloudletOf(witness))
			}
		}
	}
	return cloudlets
}

// recentlyClosed returns how many reporters some closings had, of those that were ruled within the window:
// as the producers have counted them, and with what stands in for the missing cloudlets.
func (r *run) recentlyClosed(orders []catalog.Order) (counted, known uint64) {
	for seq := range r.Rules.ClosedAt(r.Epoch) {
		if slices.ContainsFunc(orders, func(o catalog.Order) bool { return o.Seq == seq }) {
			counted, known = counted+r.earlier[seq], known+max(r.State.Closings[seq].Earlier, r.earlier[seq])
		}
	}
	return counted, known
}

// reporters returns the next State.Reporters and State.ReportersAsOf. A partial ranking lowers only a count that has faded.
func (r *run) reporters() (reporters map[catalog.ID]uint64, asOf map[catalog.ID]int64) {
	reporters, asOf = map[catalog.ID]uint64{}, map[catalog.ID]int64{}
	for _, e := range r.scheme.Events {
		if before := r.State.Reporters[e.ID]; before > 0 {
			reporters[e.ID], asOf[e.ID] = before, r.State.countedIn(e.ID)
		}
	}
	for _, scored := range r.shown {
		if id := r.scheme.Events[scored.Index].ID; len(r.Absent) == 0 || scored.Reporters >= reporters[id] || r.countHasFaded(id, r.Epoch) {
			reporters[id] = scored.Reporters
			delete(asOf, id)
		}
	}
	return reporters, asOf
}

// countedIn returns the epoch of an event's entry in Reporters.
func (s *State) countedIn(id catalog.ID) int64 { return cmp.Or(s.ReportersAsOf[id], s.Epoch) }

// countHasFaded reports whether an epoch's window has none of the reports behind an event's entry in State.Reporters.
func (r *run) countHasFaded(id catalog.ID, epoch int64) bool {
	window := r.Rules.Settings.Window
	return window != rules.WindowAll && r.State.countedIn(id) <= epoch-int64(window)
}
