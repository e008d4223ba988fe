package tally

import (
	"maps"
	"math"
	"slices"
	"time"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// Census is what a resolve or mark-false did at one cloudlet: which entry had each
// report, and who sent those that it closed. It is taken once, and then gains only reports that are carried in.
type Census struct {
	ranking.Census
	// Reporters is how many people had a closed report that they had not corrected or ended by then.
	Reporters uint64

	// labels gives each report of the span its index in holders, plus one, or zero if no entry had it.
	labels  []uint16
	holders []catalog.Held
	// devices are those of all who sent a closed report, rising.
	devices []uint32
	late    lateReports
}

// Censuses are one cloudlet's, by the digests of their scopes.
type Censuses map[entries.Digest]*Census

// SpanOf returns the stretch of a log that a closing's census covers: the window
// of the last epoch that had ended when it was made, and all that was saved since.
func SpanOf(s rules.Settings, ruling uint64, made time.Time, cutAt func(time.Time) uint64) ranking.Census {
	span := ranking.Census{Ruling: ruling}
	if s.Window != rules.WindowAll {
		span.After = cutAt(spanStart(s, made))
	}
	span.Through = max(cutAt(made), span.After)
	return span
}

// SpansOf returns the span of each closing in force.
func SpansOf(r *rules.Rules, cutAt func(time.Time) uint64) (spans []ranking.Census) {
	for _, ruling := range r.InForce() {
		if ruling.Action.Closes() {
			spans = append(spans, SpanOf(r.Settings, ruling.Seq, time.UnixMilli(ruling.At.UnixMilli()), cutAt))
		}
	}
	return spans
}

// TakeCensus judges the reports of a span, of which rankings had counted those through seen. It is
// given their votes as those rankings read them, and as they are read now. Those may be one window.
func TakeCensus(span ranking.Census, j Judgement, seen uint64, asSeen, now *Window) *Census {
	return Matches{}.TakeCensus(span, j, seen, asSeen, now)
}

// Matches remembers the entries of one log's votes under the rules of one moment. The closings of one Learn
// share their schemes, so with it their censuses match each vote once, and not once for each closing.
type Matches map[matching]map[uint64]catalog.ID

// matching is a scheme, and how the votes were read: as now, or else by the vocabulary seenBy.
type matching struct {
	scheme *Scheme
	asNow  bool
	seenBy string
}

func (m Matches) entries(how matching, w *Window) func(*Vote) catalog.ID {
	if m[how] == nil {
		m[how] = map[uint64]catalog.ID{}
	}
	known := m[how]
	return func(v *Vote) catalog.ID {
		entry, isKnown := known[v.Seq]
		if !isKnown {
			entry = how.scheme.matcher.Entry(&v.Features, w.Site)
			known[v.Seq] = entry
		}
		return entry
	}
}

// TakeCensus is the function of that name.
func (m Matches) TakeCensus(span ranking.Census, j Judgement, seen uint64, asSeen, now *Window) *Census {
	c := &Census{Census: span, labels: make([]uint16, span.Through-span.After)}
	labelOf, devices := map[catalog.Held]uint16{{Ruling: span.Ruling}: 0}, map[uint32]bool{}
	senders := map[uint64]uint32{}
	each := func(w *Window, judge func(*Vote) catalog.Held) {
		for vote := range w.newest(Final, 0, func(head, uint64) bool { return true }) {
			if vote.Stance == feature.Aside {
				continue
			}
			held := judge(vote)
			if _, known := labelOf[held]; !known && len(c.holders) < math.MaxUint16 {
				c.holders = append(c.holders, held)
				labelOf[held] = uint16(len(c.holders))
			}
			c.labels[vote.Seq-span.After-1] = labelOf[held]
			if held.Closed && vote.Stance == feature.Happening {
				devices[vote.Device()], senders[vote.Reporter] = true, vote.Device()
			}
		}
	}
	before, after := m.entries(matching{j.before, asSeen == now, span.SeenBy}, asSeen), m.entries(matching{j.after, true, ""}, now)
	each(asSeen, func(v *Vote) catalog.Held { return j.holding(before(v)) })
	each(now, func(v *Vote) catalog.Held {
		return j.settle(c.held(span.Ruling, v.Seq), func() catalog.ID { return after(v) }, v.Seq <= seen)
	})
	c.devices, c.Reporters = slices.Sorted(maps.Keys(devices)), c.standing(senders, j.after, now)
	return c
}

// Within returns the part of a window that lies within other cuts.
func (w *Window) Within(cuts ranking.Cuts) *Window {
	part := *w
	part.Cuts = cuts
	return &part
}

// standing counts the devices of those senders who still had a closed report at the ruling.
func (c *Census) standing(senders map[uint64]uint32, s *Scheme, w *Window) uint64 {
	if len(senders) == 0 {
		return 0
	}
	only, devices := map[uint64]bool{}, map[uint32]bool{}
	for sender := range senders {
		only[sender] = true
	}
	for ballots := range (poll{window: w, scheme: s, only: only}).byReporter() {
		for _, b := range ballots {
			hadEnded := b.event >= 0 && b.role == 0 && !b.closed && !b.spent
			if b.counts() && !hadEnded && c.held(c.Ruling, b.seq).Closed {
				devices[senders[b.reporter]] = true
			}
		}
	}
	return uint64(len(devices))
}

// held names no entry for a report that the census lacks. The census may be nil.
func (c *Census) held(ruling, seq uint64) catalog.Held {
	if c != nil && seq > c.After && seq-c.After <= uint64(len(c.labels)) {
		if label := c.labels[seq-c.After-1]; label > 0 {
			return c.holders[label-1]
		}
	}
	return catalog.Held{Ruling: ruling}
}

// heldLate is held for a report that entered the log late, and was first saved before the ruling.
func (c *Census) heldLate(ruling, seq uint64) catalog.Held {
	held := c.held(ruling, seq)
	if c != nil && held.Entry == 0 {
		if late, found := c.late.find(seq); found {
			return late
		}
	}
	return held
}

// has reports whether a vote's device sent a closed report.
func (c *Census) has(vote *Vote) bool {
	_, found := slices.BinarySearch(c.devices, vote.Device())
	return found || c.late.closedBefore(vote)
}

// Outline returns the census without its reports and reporters, which is all that a hub usually needs.
func (c *Census) Outline() *Census {
	return &Census{Census: c.Census, Reporters: c.Reporters, late: lateReports{leftOut: len(c.late.list) > 0}}
}

// Whole reports whether votes can be counted by the census. An outline will do only for an empty span.
func (c *Census) Whole() bool { return c != nil && c.hasLabels() && !c.late.leftOut }

func (c *Census) hasLabels() bool { return uint64(len(c.labels)) == c.Through-c.After }

// Size is at least about the length of what Write appends.
func (c *Census) Size() int {
	return len(c.labels) + 3*len(c.holders) + 4*len(c.devices) + 8*len(c.late.list)
}

// How much of a census is written. The last form also says how many devices are not those of Reporters.
const (
	asOutline = iota
	asWhole
	withFormerReporters
)

// Write appends the outline's fields and its form. If the census is whole, the holders, labels and devices follow.
// One with a late part begins with a zero, its ruling and that part.
func (c *Census) Write(w *wire.Writer) {
	if c.Late.Through != 0 {
		w.Uint(0)
	}
	if w.Uint(c.Ruling); c.Late.Through != 0 {
		c.writeLate(w)
	}
	w.Uint(c.After)
	w.Uint(c.Through - c.After)
	if c.Through == c.After {
		return
	}
	w.Fixed64(c.Frame)
	w.Text(c.Vocabulary)
	w.Text(c.SeenBy)
	w.Uint(c.Reporters)
	switch former := uint64(len(c.devices)) - c.Reporters; {
	case !c.hasLabels():
		w.Uint(asOutline)
		return
	case former == 0:
		w.Uint(asWhole)
	default:
		w.Uint(withFormerReporters)
		w.Uint(former)
	}
	w.Len(len(c.holders))
	for _, h := range c.holders {
		w.Uint(uint64(h.Entry))
		w.Bool(h.Closed)
	}
	for _, label := range c.labels {
		w.Uint(uint64(label))
	}
	for _, device := range c.devices {
		w.Fixed32(device)
	}
}

// longestLog keeps sums of seqs far from overflow.
const longestLog = 1 << 40

// ReadCensus reads what Write wrote.
func ReadCensus(r *wire.Reader) *Census {
	c := &Census{Census: ranking.Census{Ruling: r.Uint()}}
	if c.Ruling == 0 {
		c.Ruling = r.Uint()
		c.readLate(r)
	}
	c.After = r.UintUpTo(longestLog)
	reports := r.UintUpTo(longestLog)
	if c.Through = c.After + reports; reports == 0 {
		return c
	}
	c.Frame, c.Vocabulary, c.SeenBy, c.Reporters = r.Fixed64(), r.Text(), r.Text(), r.UintUpTo(reports)
	devices := c.Reporters
	switch r.UintUpTo(withFormerReporters) {
	case asOutline:
		return c
	case withFormerReporters:
		devices += r.UintUpTo(reports - devices)
	}
	for range min(r.Len(), math.MaxUint16) {
		c.holders = append(c.holders, catalog.Held{Ruling: c.Ruling, Entry: catalog.ID(r.Uint()), Closed: r.Bool()})
	}
	for n := reports; n > 0 && r.Err() == nil; n-- {
		c.labels = append(c.labels, uint16(r.UintUpTo(uint64(len(c.holders)))))
	}
	for n := devices; n > 0 && r.Err() == nil; n-- {
		c.devices = append(c.devices, r.Fixed32())
	}
	return c
}

// closedIn holds what the closings of a scheme mean for the votes of one window.
type closedIn struct {
	// all are oldest first, and recent are those of them whose cuts lie in the window.
	all, recent []closingCut
	// earlier gives, by the index of a closed event, the censuses of the closings that keep it out.
	earlier map[int32][]*Census
}

// closingCut has no cut if that lies before the window.
type closingCut struct {
	ruling, cut uint64
	made        time.Time
	census      *Census
}

func (w *Window) closedUnder(s *Scheme) (c closedIn) {
	needed := s.Needs(w.Cuts)
	for _, closing := range s.closings {
		var census *Census
		if len(needed) > 0 && needed[0].Ruling == closing.Ruling { // One node may hold a census that another has dropped.
			census, needed = w.Censuses[closing.Scope.Digest], needed[1:]
		}
		cut, inWindow := w.Cuts.Closed[closing.Ruling]
		if c.all = append(c.all, closingCut{closing.Ruling, cut, closing.At, census}); inWindow {
			c.recent = append(c.recent, c.all[len(c.all)-1])
		}
		if census == nil || closing.At.IsZero() {
			continue
		}
		for _, event := range s.matcher.KeptOutBy(closing.Ruling) {
			if c.earlier == nil {
				c.earlier = map[int32][]*Census{}
			}
			c.earlier[int32(event)] = append(c.earlier[int32(event)], census)
		}
	}
	return c
}

// appendHeld appends where each closing since a vote was first saved found it.
func (c closedIn) appendHeld(held []catalog.Held, vote *Vote) []catalog.Held {
	closings := c.recent
	if vote.CameMs != 0 {
		closings = c.all
	}
	for _, closing := range closings {
		if vote.CameBefore(closing.made) {
			held = append(held, closing.census.heldLate(closing.ruling, vote.Seq))
		} else if vote.Seq <= closing.cut {
			held = append(held, closing.census.held(closing.ruling, vote.Seq))
		}
	}
	return held
}

// reportedBefore reports whether a vote's sender had reported an event before it was closed.
func (c closedIn) reportedBefore(event int32, vote *Vote) bool {
	return slices.ContainsFunc(c.earlier[event], func(census *Census) bool { return census.has(vote) })
}

// AddEarlier adds to counts, by ruling, the Reporters of the censuses of the closings whose cuts lie in a window.
func (all Censuses) AddEarlier(counts map[uint64]uint64, s *Scheme, cuts ranking.Cuts) {
	for _, closing := range s.Needs(cuts) {
		if census := all[closing.Scope.Digest]; census != nil && cuts.Closed[closing.Ruling] > 0 {
			counts[closing.Ruling] += census.Reporters
		}
	}
}

// Write appends their number, and then each digest and its census.
func (all Censuses) Write(w *wire.Writer) {
	w.Len(len(all))
	for _, digest := range slices.Sorted(maps.Keys(all)) {
		w.Fixed64(uint64(digest))
		all[digest].Write(w)
	}
}

// ReadCensuses reads what Censuses.Write wrote.
func ReadCensuses(r *wire.Reader) Censuses {
	all := Censuses{}
	for range r.Len() {
		digest := entries.Digest(r.Fixed64())
		all[digest] = ReadCensus(r)
	}
	return all
}
