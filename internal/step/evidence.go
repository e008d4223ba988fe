package step

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/learn"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

const (
	// smallLoad is a number of reports so low that all of them are evidence.
	// It is also the least that a sample of more reports aims at.
	smallLoad = 1000
	// evidenceBytes is a generous size for one vote on a link, and packedVoteBytes that of one among many.
	evidenceBytes, packedVoteBytes = 36, 10
)

// Limit returns how many votes a sample may take from the producer. A sample
// that is all new must still cross the link well within the lead.
func (p Producer) Limit(s rules.Settings) int {
	if p.Budget == 0 || s.EvidencePerEvent == 0 {
		return math.MaxInt32
	}
	const slowLink = 2500 // a small budget is no sign of a link slower than 64 kbps
	inTime := max(p.Budget/packedVoteBytes*(s.Lead()*2/5).Milliseconds()/s.EpochMs, slowLink)
	return int(min(int64(p.budgetedVotes(s)), inTime))
}

// budgetedVotes returns the size of a sample whose new votes take at most about a
// third of the budget, since the samples of successive epochs overlap.
func (p Producer) budgetedVotes(s rules.Settings) int {
	if p.Budget == 0 || s.EvidencePerEvent == 0 {
		return math.MaxInt32
	}
	const mostEpochs = 4
	epochsKept := int64(mostEpochs)
	if s.Window != rules.WindowAll {
		epochsKept = min(int64(s.Window+1)/2, mostEpochs)
	}
	return int(min(p.Budget/3/evidenceBytes*epochsKept, math.MaxInt32))
}

// sampleCap is the most votes that the uniform sample aims at. Its share for
// each producer costs about 1 KB an epoch.
func (r *run) sampleCap() uint64 {
	return uint64(min(max(240*len(r.Producers), 6000), 20_000))
}

// strideFor returns the stride that draws the usual evidence from an event of
// the given score.
func (r *run) strideFor(score uint64) uint64 {
	perEvent := r.Rules.Settings.EvidencePerEvent
	if perEvent == 0 {
		return 1
	}
	return max(score/perEvent/r.Rules.MaxWeight(), 1)
}

// nextStride keeps the stride while it is nearly right, so that the next
// sample holds mostly votes that this one did.
func (r *run) nextStride() uint64 {
	if r.top.All.Reports <= smallLoad {
		return 1
	}
	ideal := min(max(r.strideFor(r.threshold()), r.top.All.Mass/r.sampleCap()), r.top.All.Mass/smallLoad)
	if now := r.State.Stride; 4*now <= 5*ideal && 4*ideal <= 5*now {
		return now
	}
	return ideal
}

// takeUniformSample samples the whole window up to the learning cut. It keeps the
// stride that it starts from, unless the load has since surged or collapsed.
func (r *run) takeUniformSample() error {
	load, err := r.source.Load(tally.Early)
	if err != nil {
		return err
	}
	_, planned := r.plan()
	stride := r.Stride()
	switch most := r.sampleCap(); {
	case r.Rules.Settings.EvidencePerEvent == 0:
		stride = 1
	case min(load.Reports, load.Mass/stride) > most+most/2:
		stride = load.Mass / most
	case planned:
	case load.Reports <= smallLoad:
		stride = 1
	case load.Mass/stride < smallLoad*2/3:
		stride = load.Mass / smallLoad
	}
	r.evidence.mass, r.evidence.stride = load.Mass, stride
	return r.take(tally.Query{At: tally.Early, Stride: stride})
}

// take adds a sample to the evidence.
func (r *run) take(q tally.Query) error {
	samples, err := r.source.Evidence(q)
	if err != nil {
		return err
	}
	r.addSamples(q, samples)
	return nil
}

// addSamples adds the answers to a query to the evidence.
func (r *run) addSamples(q tally.Query, samples [][]tally.Drawn) {
	r.evidence.districts = cmp.Or(q.Districts, r.evidence.districts)
	if coversAllStrays := q.Guards == nil && q.PerEvent == 0; coversAllStrays && r.districts != nil {
		r.evidence.sparse = r.sparsenessOf(q, samples).within(r.evidence.sparse)
	}
	r.addEvidence(samples)
}

func (r *run) addEvidence(samples [][]tally.Drawn) {
	e := &r.evidence
	e.taken, e.added = true, true
	if e.drawn == nil {
		e.drawn = make([][]tally.Drawn, len(samples))
		for _, p := range r.Producers {
			e.sites = append(e.sites, r.Rules.Site(p.ID))
		}
	}
	parallel.Each(len(samples), func(i int) {
		// Of a vote that is drawn twice, the denser sample gives the weight. A later word has none.
		all := slices.Concat(e.drawn[i], samples[i])
		slices.SortFunc(all, func(a, b tally.Drawn) int {
			return cmp.Or(cmp.Compare(a.Seq, b.Seq), cmp.Compare(min(b.Weight, 1), min(a.Weight, 1)), cmp.Compare(a.Weight, b.Weight))
		})
		e.drawn[i] = slices.CompactFunc(all, func(a, b tally.Drawn) bool { return a.Seq == b.Seq })
	})
	e.items = r.itemsOf(e.drawn)
	r.noteHeld(e.items)
}

// itemsOf returns the reports of trouble in each producer's sample.
func (r *run) itemsOf(samples [][]tally.Drawn) []learn.Evidence {
	// Each producer's have room for its whole sample, and then close ranks.
	starts := make([]int, len(samples)+1)
	for producer, sample := range samples {
		starts[producer+1] = starts[producer] + len(sample)
	}
	items, own := make([]learn.Evidence, starts[len(samples)]), make([][]learn.Evidence, len(samples))
	parallel.For(len(samples), func(i int) { own[i] = r.appendItems(items[starts[i]:starts[i]], i, samples[i]) })
	items = items[:0]
	for _, some := range own {
		items = append(items, some...)
	}
	return items
}

// appendItems appends a producer's reports of trouble, as learning takes them.
func (r *run) appendItems(items []learn.Evidence, producer int, drawn []tally.Drawn) []learn.Evidence {
	site, corrected := r.Rules.Site(r.Producers[producer].ID), tally.Corrected(drawn)
	for _, d := range drawn {
		if d.Stance == feature.Happening && d.Weight > 0 && r.scheme.Admits(&d.Features, site) {
			items = append(items, learn.Evidence{
				Features: d.Features, Site: d.SentFrom(site), Producer: producer, Seq: d.Seq,
				Reporter: uint64(producer)<<32 | uint64(d.Voice()), Value: d.Value, Weight: d.Weight, Corrects: d.Corrects, Corrected: corrected[d.Seq], Before: r.firstClosingAfter(d),
			})
		}
	}
	return items
}

// evidence is the union of a step's samples.
type evidence struct {
	taken bool
	// mass is the value of all the votes that the uniform sample was drawn from, at stride.
	mass, stride uint64
	// districts are those of the latest sample that had any.
	districts tally.Strides
	// sparse is that of the unmatched votes up to the learning cut.
	sparse sparseness
	// drawn and sites are by producer.
	drawn [][]tally.Drawn
	sites []*geo.Point
	items []learn.Evidence

	// The fields below are up to date with the catalog matchedTo, and with items unless some were added.
	matchedTo *catalog.Catalog
	added     bool
	// events gives the index of the event of each matched item, or -1.
	matched []learn.Evidence
	events  []int
	// scores estimates each event's score under the current scheme.
	scores []uint64
	// unmatched holds the items that count under guards: a reporter's
	// together, the heaviest first.
	unmatched []*learn.Evidence
	// unmatchedLoad is what they stand for.
	unmatchedLoad tally.Load
}

// matchEvidence brings the evidence up to the scheme, unless the catalog has changed since that was built.
func (r *run) matchEvidence() {
	if r.schemeOf.catalog != r.catalog {
		return
	}
	var places map[sampled]int
	if r.hasTime && r.topUnder == nil {
		places = r.foreknown().places
	}
	r.evidence.match(r.catalog, r.scheme, places)
}

// isMatchedTo reports whether events is up to date with a catalog.
func (e *evidence) isMatchedTo(c *catalog.Catalog) bool { return c == e.matchedTo && !e.added }

// sampled tells apart the votes that a scheme may place otherwise.
type sampled struct {
	vote   *tally.Vote
	before uint64
}

func (e *evidence) voteOf(item *learn.Evidence) sampled {
	drawn := e.drawn[item.Producer]
	at := sort.Search(len(drawn), func(i int) bool { return drawn[i].Seq >= item.Seq })
	return sampled{drawn[at].Vote, item.Before}
}

// match brings the evidence up to a catalog and its scheme. If only the items have changed, it matches the new ones.
// It adds to places, unless that is nil, and matches none that are there.
func (e *evidence) match(c *catalog.Catalog, s *tally.Scheme, places map[sampled]int) {
	if e.isMatchedTo(c) {
		return
	}
	if c != e.matchedTo {
		e.matched = nil
	}
	events, isNew := make([]int, len(e.items)), make([]bool, len(e.items))
	parallel.For(len(e.items), func(i int) {
		item := &e.items[i]
		at := sort.Search(len(e.matched), func(i int) bool {
			old := &e.matched[i]
			return old.Producer > item.Producer || old.Producer == item.Producer && old.Seq >= item.Seq
		})
		if at < len(e.matched) && e.matched[at].Producer == item.Producer && e.matched[at].Seq == item.Seq {
			events[i] = e.events[at]
		} else if event, known := places[e.voteOf(item)]; known {
			events[i] = event
		} else {
			events[i], isNew[i] = s.Place(&item.Features, item.Site, item.Held).Event, true
		}
	})
	for i, event := range events {
		if places != nil && isNew[i] {
			places[e.voteOf(&e.items[i])] = event
		}
	}
	e.events = events
	e.matchedTo, e.matched, e.added = c, e.items, false
	e.scores, e.unmatched = make([]uint64, len(s.Events)), nil
	var ended map[uint64]bool
	for i, event := range e.events {
		item := &e.items[i]
		if i == 0 || item.Producer != e.items[i-1].Producer {
			ended = s.Ended(e.drawn[item.Producer], e.sites[item.Producer])
		}
		item.Ended = ended[item.Seq]
		if event >= 0 && !item.Corrected && !item.Ended {
			e.scores[event] += item.Weight * s.Events[event].Weight
		} else if event < 0 && guard.Guarded(&item.Features) {
			e.unmatched = append(e.unmatched, item)
		}
	}
	e.unmatchedLoad = loadOf(e.unmatched...)
	slices.SortFunc(e.unmatched, byReporter)
}

func byReporter(a, b *learn.Evidence) int {
	return cmp.Or(cmp.Compare(a.Reporter, b.Reporter), cmp.Compare(b.Weight, a.Weight))
}
