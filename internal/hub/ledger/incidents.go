package ledger

import (
	"cmp"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	"crest/internal/base/packed"
	"crest/internal/model/geo"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// ErrHandledSince refuses a word on an incident by someone who has not seen all of it.
var ErrHandledSince = &Conflict{"this incident has changed since you read it, so nothing was recorded; read it again"}

// handleCommand records a commander's word on an incident.
type handleCommand struct {
	incident.Handling
	// Known, unless nil, is how many handlings its author knew of. It is refused if a later one names one of its events.
	Known *int `json:"known,omitempty"`
}

type incidentMemory struct {
	handlings packed.List[incident.Handling]
	book      *incident.Book
}

// Handle records a handling. The error is ErrHandledSince if known is set, and a later handling than those is of the same incident.
func (l *Ledger) Handle(h incident.Handling, known *int) error {
	_, err := l.submit(command{Handle: &handleCommand{h, known}})
	return err
}

// Handlings counts them.
func (l *Ledger) Handlings() int { return l.view().incidents.handlings.Len() }

// Incidents answers a query. Only a later page may read the disk.
func (l *Ledger) Incidents(q incident.Query) incident.Page {
	m := l.view()
	return m.incidents.book.List(l.story(&m), q)
}

// Incident returns the one that has an event, under any of its IDs.
func (l *Ledger) Incident(event string) (incident.Incident, bool) {
	m := l.view()
	return m.incidents.book.Find(l.story(&m), event)
}

// grownIn returns the events whose closed incidents a step's ranking reopens, whatever its epoch.
func (l *Ledger) grownIn(e *Entry) []string {
	m, epoch := l.view(), e.Ranking.Epoch
	if e.Step.Type == ranking.Learn || m.latest == nil || m.incidents.handlings.Len() == 0 {
		return nil
	}
	earlier := sync.OnceValue(func() (r *ranking.Ranking) {
		if after, _ := slices.BinarySearch(m.epochs, epoch+1); after > 0 {
			r, _ = l.Ranking(m.epochs[after-1]) // One that cannot be read has shown nothing.
		}
		return cmp.Or(r, &ranking.Ranking{})
	})
	var counts []incident.Count
	for _, event := range e.Ranking.Listed() {
		id := event.ID
		counts = append(counts, incident.Count{Event: id, Reporters: event.Reporters, Shown: func() uint64 {
			was, _ := earlier().Find(id)
			return cmp.Or(was, &ranking.Event{}).Reporters
		}})
	}
	return m.incidents.book.Grown(l.story(&m), epoch, counts, e.Found)
}

// DueIn returns the closings of a ranking's incidents that one new reporter would end.
func (l *Ledger) DueIn(r *ranking.Ranking) []incident.Due {
	m := l.view()
	if m.incidents.handlings.Len() == 0 {
		return nil
	}
	var counts []incident.Count
	for _, e := range r.Listed() {
		counts = append(counts, incident.Count{Event: e.ID, Reporters: e.Reporters})
	}
	return m.incidents.book.DueIn(l.story(&m), r.Epoch, counts)
}

// storyKey changes with all of a story but its handlings.
type storyKey struct {
	state *step.State
	rules *edition
}

func (l *Ledger) story(m *memory) *incident.Story {
	key := storyKey{m.state, m.newest()}
	s, kept := l.stories.Get(key)
	if !kept {
		s = l.tell(m)
		l.stories.Add(key, s)
	}
	s.Handlings = m.incidents.handlings
	return &s
}

// tell goes by the catalog that rankings show, since a merge or split that only a Learn has made is not announced yet.
func (l *Ledger) tell(m *memory) incident.Story {
	known, inForce := l.catalogOf(m)
	newest, overlay, describer := m.newest().rules, known.Overlay(), known.Describer(inForce)
	s := incident.Story{Edition: uint64(len(m.published)+len(m.editions)) + m.rebornAfter}
	s.Changes, s.Closings, s.BordersFrom = m.changes, incident.ClosingsOf(newest), m.bordersFrom()
	published := m.published
	s.AnnouncedAt = func(place int) time.Time {
		return published[sort.Search(len(published), func(i int) bool { return int(published[i].Announced) > place })].At.UTC()
	}
	s.PresentID = func(event string) string { return overlay.Shown(numberOf(event)).String() }
	s.RankedAt = l.rankedAt
	editions := m.editions
	heirs := sync.OnceValue(func() map[string]string {
		return heirsOfDistricts(editions, func(id string) bool { _, stays := newest.Districts.Find(id); return stays })
	})
	vacated := sync.OnceValue(func() map[string]string {
		hasCloudlets := map[string]bool{}
		for _, site := range newest.Sites {
			hasCloudlets[newest.Districts.HomeOf(site)] = true
		}
		return heirsOfDistricts(editions, func(id string) bool { return hasCloudlets[id] })
	})
	heirOf := func(district string) string { return cmp.Or(heirs()[district], district) }
	readSteps := map[uint64]bool{} // The book is locked while it asks.
	s.HomeOf = func(in incident.Incident) (string, bool) {
		switch d, _ := describer.Describe(numberOf(in.ID)); {
		case d.District != "":
			return d.District, false
		case in.About == nil: // Earlier releases forgot who had heard of a faded event.
			guess := cmp.Or(vacated()[in.District], in.District)
			if !readSteps[in.LastStep] && len(readSteps) >= snapshotsPerEdition && !isUrgent(in, s.BordersFrom) {
				return guess, true
			}
			readSteps[in.LastStep] = true
			return cmp.Or(l.homeByHolders(in, newest), guess), false
		case in.About.Location == nil, incident.IsReport(in.ID) && in.About.District != "":
			return heirOf(in.About.District), false
		}
		return newest.Districts.HomeOf(geo.FromDegrees(in.About.Location.Lat, in.About.Location.Lon)), false
	}
	return s
}

// snapshotsPerEdition is how many snapshots may be read after each step to place old incidents. A month's would hold up a ranking.
const snapshotsPerEdition = 32

// isUrgent is true of an incident that a person has in hand, or that was ranked shortly before the borders changed. It is placed at once.
func isUrgent(in incident.Incident, bordersFrom int64) bool {
	const recentEpochs = 48
	isInHand := in.Status != incident.Closed && slices.ContainsFunc(in.History, func(s incident.Step) bool { return s.What == incident.Handled })
	return isInHand || in.LastEpoch >= bordersFrom-recentEpochs
}

// homeByHolders returns the district whose cloudlets had most of an incident's score when it was last ranked, or "". It reads the disk.
func (l *Ledger) homeByHolders(in incident.Incident, r *rules.Rules) string {
	if r.Districts == nil || in.LastStep == 0 {
		return ""
	}
	last, err := l.Snapshot(in.LastStep) // The book is locked, so this must not lock the ledger.
	if err != nil || last == nil {
		return ""
	}
	heard := map[string]int64{}
	for _, e := range last.Events {
		if e.ID.String() == in.Events[0] {
			for i, holder := range e.Holders {
				heard[last.Producers[holder]] = int64(e.Scores[i])
			}
		}
	}
	if home := catalog.HomeOf(r, nil, heard); home != catalog.NoHome {
		return r.Districts.All()[home].ID
	}
	return ""
}

// heirsOfDistricts gives each district that does not stay the present one that has most of its cloudlets.
func heirsOfDistricts(editions []*edition, stays func(district string) bool) map[string]string {
	now, heirs := editions[len(editions)-1].rules.Districts, map[string]string{}
	for i, e := range editions[:len(editions)-1] {
		if then := e.rules.Districts; then != nil && now != nil && then != editions[i+1].rules.Districts {
			moved := map[[2]string]int{}
			for _, cloudlet := range slices.Sorted(maps.Keys(e.rules.Sites)) {
				from, to := then.HomeOf(e.rules.Sites[cloudlet]), now.HomeOf(e.rules.Sites[cloudlet])
				if stays(from) || from == "" || to == "" {
					continue
				}
				if moved[[2]string{from, to}]++; moved[[2]string{from, to}] > moved[[2]string{from, heirs[from]}] {
					heirs[from] = to
				}
			}
		}
	}
	return heirs
}

func (l *Ledger) rankedAt(step uint64) map[string]int64 {
	if published := l.view().published; step > uint64(len(published)) || published[step-1].Revision == 0 {
		return nil
	}
	r, err := l.rankingOf(step)
	if err != nil {
		return nil
	}
	epochs := map[string]int64{}
	for _, e := range r.Listed() {
		epochs[e.ID] = r.Epoch
	}
	return epochs
}

// Homes returns a function that gives the district of an event, under any of its IDs, or "". Only one goroutine may use it.
func (l *Ledger) Homes() func(event string) string {
	m := l.view()
	known, inForce := l.catalogOf(&m)
	describer, homes := known.Describer(inForce), map[string]string{}
	for _, d := range cmp.Or(m.latest, &ranking.Ranking{}).Districts {
		for _, e := range d.Events {
			homes[e.ID] = d.ID
		}
	}
	return func(event string) string {
		id, _ := known.Resolve(l.Placed(numberOf(event)))
		home, found := homes[id.String()]
		if found || inForce.Districts == nil {
			return home
		}
		if n := describer.Home(id); n != catalog.NoHome {
			home = inForce.Districts.All()[n].ID
		} else if in, isIncident := l.Incident(id.String()); isIncident {
			home = in.District
		}
		homes[id.String()] = home
		return home
	}
}

// bordersFrom returns the first epoch of the districts that the latest Learn followed, or 0 if there were never others.
func (m *memory) bordersFrom() int64 {
	for i := m.headEdition; i > 0; i-- {
		if m.editions[i].rules.Districts != m.editions[i-1].rules.Districts {
			return m.editions[i].from
		}
	}
	return 0
}

// handlingsRead says that someone had read the first Count handlings, as far as they concern some events.
type handlingsRead struct {
	Events []string `json:"events"`
	Count  int      `json:"count"`
}

func (m *memory) handledSince(read handlingsRead) bool {
	handlings := m.incidents.handlings
	for _, later := range handlings.From(min(read.Count, handlings.Len())) {
		if slices.ContainsFunc(later.Events, func(event string) bool { return slices.Contains(read.Events, event) }) {
			return true
		}
	}
	return false
}

func (m *memory) decideHandling(c handleCommand) (effect, error) {
	if c.Known != nil && m.handledSince(handlingsRead{c.Events, *c.Known}) {
		return effect{}, ErrHandledSince
	}
	return effect{fact: fact{Handled: &c.Handling}}, checkAuthor(c.By)
}

// translateHandling gives a parted ledger's handling the kept ledger's IDs.
func (p *parting) translateHandling(h incident.Handling, d *lostDecision) error {
	d.Handle = &handleCommand{Handling: h}
	d.Handle.Events = nil
	for _, event := range h.Events {
		twin, err := p.twin(event)
		if err != nil {
			return err
		} else if twin != "" {
			d.Handle.Events = append(d.Handle.Events, twin)
		}
	}
	d.Unmatched = len(d.Handle.Events) == 0
	return nil
}
