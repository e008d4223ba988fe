package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/homeward"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// A ledger's live file, steps and calls are those of one operation. Beginning the next replaces the file (operation_file.go).
// Memory never follows that, so nothing that has read one operation's steps can meet another's: the ledger fails, and the hub opens it again.

var (
	// ErrNextOperation is the Err of a ledger whose file now holds a later operation.
	ErrNextOperation = fmt.Errorf("%w: the hubs are starting a new operation; try again in a moment", ErrUnavailable)
	// ErrCallsCame refuses a drill that would take the place of calls which nobody has looked at, or a switch that would leave a new decision behind.
	ErrCallsCame = fmt.Errorf("%w: calls have come meanwhile", ErrStale)
	// ErrDecisionInDoubt refuses a switch that cannot tell whether a new decision holds.
	ErrDecisionInDoubt = fmt.Errorf("%w, and decisions too", ErrCallsCame)

	// ErrNoRecord is the error for opening an operation that is gone.
	ErrNoRecord = errors.New("the hubs have no record of that operation")

	errEndedOperation = fmt.Errorf("%w: that was meant for an operation that has ended", ErrUnavailable)
)

// Beginning ends the running operation, and begins another.
type Beginning struct {
	Operation operation.Operation `json:"operation"`
	// Handovers, by cloudlet, need not say how far their logs are counted.
	Handovers map[string]operation.Handover `json:"handovers,omitempty"`
	// Calls are the first entries of its journal. They were worked out from so many entries of the last.
	Calls     []*call.Entry `json:"calls,omitempty"`
	CallsSeen uint64        `json:"calls_seen,omitempty"`
	// Refused are the entries after those, up to Judged, whose decisions do not hold.
	Refused []uint64 `json:"refused,omitempty"`
	Judged  uint64   `json:"judged,omitempty"`
	// Closed has the keys, rising, of closed messages that their cloudlets have yet to send. No later operation takes them.
	Closed []uint64 `json:"closed,omitempty"`
	// RealCallers are as in a Handover, and are kept once for all.
	RealCallers []uint64 `json:"real_callers,omitempty"`
	// Incidents is nil unless they go along.
	Incidents *CarriedIncidents `json:"incidents,omitempty"`
	// Trace may be given after a restore. If it is of the operation that begins again, that one's events keep their IDs.
	Trace *Trace `json:"trace,omitempty"`
}

// isOfAnEarlierRelease reports whether a switch is from before whole rows were carried. It is decided as it was then.
func (b *Beginning) isOfAnEarlierRelease() bool {
	return len(b.Calls) == 0 || b.Calls[0].Carried == nil
}

// beganFact is the last fact of one operation, and the first that the next one's file holds.
type beganFact struct {
	Operations  operation.List                `json:"operations"`
	Handovers   map[string]operation.Handover `json:"handovers,omitempty"`
	Closed      []uint64                      `json:"closed,omitempty"`
	RealCallers []uint64                      `json:"real_callers,omitempty"`
	// Ended is the operation whose record lies in the volumes after the last one's, through the one that ends with this fact.
	Ended operation.ID        `json:"ended"`
	Used  ranking.Incarnation `json:"used"`
	// Places are the rulings that add to the gazetteer.
	Places []rules.Ruling `json:"places,omitempty"`
	// Former, unless nil, has the next operation keep the versions of the rules that cloudlets may still read by.
	Former *formerRules `json:"former,omitempty"`
	// Counted has, by cloudlet, epochs of the ended operations whose reports have all counted.
	Counted map[string]epochSpan `json:"counted,omitempty"`
	// AfterRestore means that the operation had begun before, in a history that was lost.
	AfterRestore bool `json:"after_restore,omitempty"`
	// Events are those that it had there, or else those of the incidents that it takes over. They do not outlast it.
	Events step.Remembered `json:"events,omitzero"`
}

// formerRules has the Places under their old numbers and epochs, which the names of the cloudlets' vocabularies depend on.
type formerRules struct {
	Places []rules.Ruling `json:"places,omitempty"`
}

// operationsFact records a purge, a fetch, or how far some nodes have come.
type operationsFact struct {
	Purged   operation.List                `json:"purged,omitempty"`
	Progress map[string]operation.Progress `json:"progress,omitempty"`
	Fetch    *operation.Fetch              `json:"fetch,omitempty"`
}

type operationMemory struct {
	// list goes beyond held if a restore has gone back to an ended operation.
	list operation.List
	held operation.ID
	// used is the Used of the fact that began it.
	used ranking.Incarnation
	// began has each beganFact, with its number.
	began []keptFact[*beganFact]
	// progress is replaced, never changed.
	progress map[string]operation.Progress
	fetches  []operation.Fetch
	// regained is from the traces of restores.
	regained warnings
	// realAtBranch is RealInTheDrill for a branch, which knows no operation itself.
	realAtBranch func(producer string, c *call.Call) bool
}

// last returns the fact that began the operation which is held, and a zero one for the first.
func (o operationMemory) last() keptFact[*beganFact] {
	if len(o.began) == 0 {
		return keptFact[*beganFact]{}
	}
	return o.began[len(o.began)-1]
}

// mayHaveRanked reports whether an epoch may have a ranking in an ended operation.
func (o operationMemory) mayHaveRanked(epoch int64, s rules.Settings) bool {
	began := o.last().Fact
	return began != nil && epoch <= began.Used.Epoch && epoch < s.EpochOf(o.held.Time())
}

func (o operationMemory) isFollowedBy(cloudlet string) bool {
	return o.progress[operation.CloudletNode(cloudlet)].Running >= o.held
}

// withoutEnded leaves out of an entry what belongs to an operation that is over.
func (o operationMemory) withoutEnded(e *call.Entry) *call.Entry {
	if len(e.Recalls) > 0 {
		return e
	}
	wasClosed := func(key uint64) bool {
		return slices.ContainsFunc(o.began, func(b keptFact[*beganFact]) bool { _, found := slices.BinarySearch(b.Fact.Closed, key); return found })
	}
	kept := *homeward.WithoutEndedDrills(o.withRealHeld(e), o.list, o.isFollowedBy)
	if len(o.began) == 0 {
		return &kept
	}
	kept.Quotes = slices.DeleteFunc(slices.Clone(kept.Quotes), func(q *call.Quote) bool { return wasClosed(q.Key) })
	kept.Deliveries = slices.Clone(kept.Deliveries)
	for i, d := range kept.Deliveries { // A message that stands for others stays, since those may be new.
		recalled := o.progress[operation.CloudletNode(d.Producer)].Recalled
		kept.Deliveries[i].Calls = slices.DeleteFunc(slices.Clone(d.Calls), func(c call.Call) bool { return c.More == 0 && wasClosed(c.Key) && !slices.Contains(recalled, c.Seq) })
		kept.Deliveries[i].Stubs = slices.DeleteFunc(slices.Clone(d.Stubs), func(s call.Stub) bool { return wasClosed(call.KeyOf(s.Origin)) })
	}
	return &kept
}

// Operations lists every operation, the running one last. It is never empty.
func (l *Ledger) Operations() operation.List { return new(l.view()).listOperations() }

func (m *memory) listOperations() operation.List {
	if m.operations.held != 0 {
		return m.operations.list
	}
	return m.operations.list.Join(operation.List{{Drill: m.newest().rules.Settings.Drill}})
}

// Operation returns the one whose rankings and calls the ledger holds.
func (l *Ledger) Operation() operation.Operation { return new(l.view()).heldOperation() }

func (m *memory) heldOperation() operation.Operation {
	list := m.listOperations()
	i, _ := list.Index(m.operations.held)
	return list[i]
}

// HoldsEndedOperation is true after a restore from an earlier operation, until a leader has begun the running one again.
func (l *Ledger) HoldsEndedOperation() bool {
	o := l.view().operations
	return o.list.Running().ID != o.held
}

// OrderFor returns what a cloudlet must be told of the operations.
func (l *Ledger) OrderFor(cloudlet string) operation.Order {
	o := l.view().operations
	order := operation.Order{List: o.list.WithoutAuthors(), Handovers: map[operation.ID]operation.Handover{}}
	for _, began := range o.began {
		if handover, known := began.Fact.Handovers[cloudlet]; known {
			handover.RealCallers = began.Fact.RealCallers
			order.Handovers[began.Fact.Operations.Running().ID] = handover
		}
	}
	if order.Fetches = o.fetchesFor(cloudlet); len(o.fetches) > 0 {
		order.LastFetch = o.fetches[len(o.fetches)-1].Number
	}
	return order
}

// FetchesFor returns those that a cloudlet is not known to have carried out.
func (l *Ledger) FetchesFor(cloudlet string) []operation.Fetch {
	return l.view().operations.fetchesFor(cloudlet)
}

func (o operationMemory) fetchesFor(cloudlet string) (owed []operation.Fetch) {
	progress := o.progress[operation.CloudletNode(cloudlet)]
	for _, f := range o.fetches {
		if progress.Lacks(f) && (len(f.Holders) == 0 || slices.Contains(f.Holders, cloudlet)) {
			owed = append(owed, f)
		}
	}
	return owed
}

// Fetches returns all that have been ordered.
func (l *Ledger) Fetches() []operation.Fetch { return l.view().operations.fetches }

// Fetch has the cloudlets take a sender's reports from an ended operation into the running operation. Asking again changes nothing.
func (l *Ledger) Fetch(f operation.Fetch, at time.Time) error {
	f.Number = at.UnixMilli()
	_, err := l.submit(command{Operations: &operationsFact{Fetch: &f}})
	return err
}

// Begin carries out a Beginning. Afterwards the ledger has failed with ErrNextOperation, at every hub.
func (l *Ledger) Begin(b Beginning) error {
	_, err := l.submit(command{Begin: &b})
	return err
}

// Purge records that an ended operation is to be deleted everywhere.
func (l *Ledger) Purge(id operation.ID, by string, at time.Time) error {
	purged := operation.List{{ID: id, Purged: operation.Purge{By: by, At: at.UnixMilli()}}}
	_, err := l.submit(command{Operations: &operationsFact{Purged: purged}})
	return err
}

// NoteProgress records how far some nodes have followed the operations.
func (l *Ledger) NoteProgress(byNode map[string]operation.Progress) error {
	_, err := l.submit(command{Operations: &operationsFact{Progress: byNode}})
	return err
}

// Progress returns the last that was noted of each node.
func (l *Ledger) Progress() map[string]operation.Progress { return l.view().operations.progress }

func (m *memory) decideOperations(f *operationsFact) (effect, error) {
	if f.Fetch != nil {
		return m.operations.decideFetch(*f.Fetch), nil
	}
	for _, o := range f.Purged {
		if _, known := m.operations.list.Index(o.ID); !known || o.ID >= m.operations.held {
			return effect{}, &Conflict{"only an operation that has ended can be purged; start the next one first"}
		}
		if err := checkAuthor(o.Purged.By); err != nil {
			return effect{}, err
		}
	}
	return effect{fact: fact{Operations: f}, repeated: f.Progress == nil && m.operations.list.Covers(f.Purged)}, nil
}

func (o operationMemory) decideFetch(f operation.Fetch) effect {
	f.Into = o.held
	isKnown := false
	for _, was := range o.fetches {
		f.Number = max(f.Number, was.Number+1)
		isKnown = isKnown || was.Into == f.Into && was.From == f.From && was.Sender == f.Sender && !f.Since.Before(was.Since)
	}
	return effect{fact: fact{Operations: &operationsFact{Fetch: &f}}, repeated: isKnown}
}

func (o *operationMemory) absorb(f *operationsFact) {
	if f.Fetch != nil {
		o.fetches = append(slices.Clip(o.fetches), *f.Fetch)
	}
	if o.list = o.list.Join(f.Purged); f.Progress != nil {
		progress := map[string]operation.Progress{}
		maps.Copy(progress, o.progress)
		maps.Copy(progress, f.Progress)
		o.progress = progress
	}
}

func (m *memory) decideBeginning(b *Beginning) (effect, error) {
	list, next, ended := m.listOperations(), b.Operation, m.heldOperation()
	f := &beganFact{Operations: list.Join(operation.List{next}), Ended: ended.ID, Used: m.reach().Incarnation, Places: placesOf(m.newest().rules)}
	if f.AfterRestore = list.Running().ID != ended.ID; f.AfterRestore && next.ID != list.Running().ID {
		return effect{}, ErrNextOperation
	}
	if !f.AfterRestore {
		if err := m.checkBeginning(b); err != nil {
			return effect{}, err
		}
		f.Closed, ended.Unwarned = b.Closed, m.unwarned(ended, b.isOfAnEarlierRelease())
		f.Operations = f.Operations.Join(operation.List{ended})
	}
	if !f.AfterRestore || b.Handovers != nil {
		f.Handovers, f.RealCallers = m.handovers(b), b.RealCallers
	}
	if !b.isOfAnEarlierRelease() {
		f.Former, f.Counted = &formerRules{mapRulingsOf(m.newest().rules)}, m.countedSpans(f.AfterRestore)
	}
	e := effect{fact: fact{Began: f}, state: step.StartAfter(f.Used), marks: map[string]Mark{}}
	if f.AfterRestore && m.reborn {
		nothingKept := ranking.Incarnation{Epoch: m.past.Epoch, LastID: m.past.LastID, LastChange: m.past.LastChange}
		if e.state = step.Reincarnate(e.state, nothingKept); b.Trace != nil && b.Trace.Operation == next.ID {
			f.Events = step.Remembered{Events: b.Trace.Events, RankedUntil: b.Trace.RankedUntil, LastLost: b.Trace.Epoch}
			e.state = step.Remember(e.state, f.Events)
		}
	}
	firstEpoch := m.newest().rules.Settings.EpochOf(next.ID.Time())
	for id, mark := range m.marks {
		mark.LastStep, mark.RemembersFrom, mark.Former = 0, 0, nil
		if ended.Drill || f.AfterRestore { // The real reports that it has not counted go to the next.
			mayBeReal := func(g ranking.Gap) bool {
				progress := m.operations.progress[operation.CloudletNode(id)]
				return !f.AfterRestore && !b.isOfAnEarlierRelease() && (progress.Running < ended.ID || g.After < progress.LastMissed())
			}
			mark.Gaps = slices.DeleteFunc(slices.Clone(mark.Gaps), func(g ranking.Gap) bool { return g.Epoch < firstEpoch && !mayBeReal(g) })
		}
		e.marks[id] = mark
	}
	err := m.takeIncidents(b.Incidents, &e)
	return e, err
}

func (m *memory) checkBeginning(b *Beginning) error {
	list, next := m.listOperations(), b.Operation
	if err := errors.Join(operation.CheckName(next.Name), checkAuthor(next.By)); err != nil {
		return refuse("%v", err)
	}
	if taken, found := list.Named(next.Name); found {
		return &Conflict{fmt.Sprintf("this cluster has had an operation named %q; choose a new name", taken.Title())}
	}
	if next.ID <= list.Running().ID {
		return &Conflict{"the running operation began at a later time than this hub's clock shows; try again"}
	}
	if next.Drill && !list.Running().Drill && b.CallsSeen != m.callEntries {
		return ErrCallsCame
	}
	return nil
}

// unwarned names the cloudlets whose forms may not have said that a drill is one.
func (m *memory) unwarned(drill operation.Operation, asEarlier bool) (ids []string) {
	for _, member := range m.fleet() {
		if m.operations.missedDrill(member.ID, drill) || !asEarlier && m.isUnheard(member.ID, drill) {
			ids = append(ids, member.ID)
		}
	}
	return ids
}

// missedDrill reports whether a cloudlet has not followed a drill, and was last known to work in a real operation.
func (o operationMemory) missedDrill(cloudlet string, drill operation.Operation) bool {
	last, _ := o.warningOf(cloudlet, drill)
	i, _ := o.list.Index(last.Running)
	return drill.Drill && last.Running < drill.ID && !o.list[i].Drill
}

// isUnheard reports whether a cloudlet has never linked, in a drill after the first operation. It may have been enrolled in a real one.
func (m *memory) isUnheard(cloudlet string, drill operation.Operation) bool {
	_, hasFollowed := m.operations.warningOf(cloudlet, drill)
	_, wasCounted := m.marks[cloudlet]
	return drill.Drill && drill.ID != 0 && !hasFollowed && !wasCounted
}

// RealInTheDrill returns a test for the messages that are no part of the drill which the ledger holds: their senders say so, or they came
// too late for the operation before, or from a form that did not say "exercise" yet. It returns nil in a real operation.
func (l *Ledger) RealInTheDrill() func(producer string, c *call.Call) bool {
	view := l.view()
	o, drill := view.operations, view.heldOperation()
	if !drill.Drill {
		return nil
	}
	if o.realAtBranch != nil {
		return o.realAtBranch
	}
	return func(producer string, c *call.Call) bool {
		m := operation.OfCall(producer, c)
		if m.NoDrill || drill.ID == 0 {
			return m.NoDrill
		}
		// Its cloudlet may have been away since an earlier drill. One that is held has seq 0, and is on a disk that may not know of this one.
		here, _ := o.warningOf(producer, drill)
		wasUnwarned := !c.HeldInADrill && here.Missed(c.Seq)
		if isACopy := m.Home != producer; isACopy { // Its counter is no higher than its seq at home.
			atHome, _ := o.warningOf(m.Home, drill)
			wasUnwarned = wasUnwarned || c.Origin.Counter <= atHome.LastMissed()
		}
		return wasUnwarned || o.missedDrill(m.Home, drill) || view.isUnheard(m.Home, drill) || o.list.WasRealBefore(drill.ID, m)
	}
}

// IsEventOfAnEndedOperation reports whether an event's ID had been given out when the operation that is held began. A carried call may name one.
func (l *Ledger) IsEventOfAnEndedOperation(id uint64) bool {
	return id <= l.view().operations.used.LastID
}

// handovers adds how far each cloudlet's log has been counted.
func (m *memory) handovers(b *Beginning) map[string]operation.Handover {
	all := map[string]operation.Handover{}
	maps.Copy(all, b.Handovers)
	for id, mark := range m.marks {
		h := all[id]
		h.Counted, h.Cut, h.Hash = mark.Cut, mark.Cut, mark.Hash
		for _, gap := range mark.Gaps {
			if h.Counted = min(h.Counted, gap.After); !b.isOfAnEarlierRelease() {
				h.Gaps = append(h.Gaps, [2]uint64{gap.After, gap.Through})
			}
		}
		all[id] = h
	}
	return all
}

// mapRulingsOf returns the rulings in force that are about the map and no event, without their notes.
func mapRulingsOf(r *rules.Rules) (kept []rules.Ruling) {
	for _, ruling := range r.InForce() {
		if isAboutTheMap(ruling) {
			ruling.Note = ""
			kept = append(kept, ruling)
		}
	}
	return kept
}

// placesOf numbers those anew.
func placesOf(r *rules.Rules) []rules.Ruling {
	kept := mapRulingsOf(r)
	for i := range kept {
		kept[i].Seq, kept[i].FromEpoch = uint64(i+1), 0
	}
	return kept
}

// outlastsItsOperation is true of any new kind of fact that is kept as rare.
func (f fact) outlastsItsOperation() bool {
	return !cmp.Or(f.Ruled != nil, f.Expired != "", f.Dropped != nil, f.Loss != nil, f.Custody != nil, f.Claims != nil, f.Provisional != nil, f.Photos != nil, f.Push != nil, f.Calls != 0)
}

// absorbBeginning follows the facts that have outlasted the operation before.
func (m *memory) absorbBeginning(f *beganFact) {
	o := &m.operations
	o.list, o.held, o.used = o.list.Join(f.Operations), f.Operations.Running().ID, f.Used
	o.began = append(slices.Clip(o.began), keptFact[*beganFact]{m.facts, f})
	last := m.newest()
	r := *last.rules
	r.Settings.Drill, r.Rulings, r.Carried, r.Moving = f.Operations.Running().Drill, f.Places, nil, nil
	m.editions = slices.Concat(m.editions[:1], f.Former.of(m.editions), []*edition{newEdition(&r, 0, last.file)})
	m.headEdition, m.rulings = len(m.editions)-1, nil
	m.reborn, m.remembered, m.lostLatest = m.reborn && f.AfterRestore, f.Events, nil
	if began := o.held.Time(); began.After(m.rebornAt) { // Those who follow the calls start again, as after a restore.
		m.rebornAt = began
	}
}

// of returns the last of an ended operation's editions, in force in no epoch. Its rulings are gone,
// so each comes as it is, and with the places that had been added when the next came.
func (f *formerRules) of(editions []*edition) (former []*edition) {
	const mostFormer = 32
	if f == nil {
		return nil
	}
	editions = slices.DeleteFunc(slices.Clone(editions), func(e *edition) bool { return e.onlySites })
	for i, e := range editions {
		ruled := *e.rules
		ruled.Rulings = slices.DeleteFunc(slices.Clone(f.Places), func(r rules.Ruling) bool { return i+1 < len(editions) && r.FromEpoch > editions[i+1].from })
		if i > 0 {
			former = append(former, newEdition(e.rules, 0, nil))
		}
		if len(ruled.Rulings) > 0 {
			former = append(former, newEdition(&ruled, 0, nil))
		}
	}
	return former[max(len(former)-mostFormer, 0):]
}

// markFirstStep has an operation's first step say what it starts from.
func (m *memory) markFirstStep(s *ranking.Step) {
	if began := m.operations.last().Fact; began != nil && len(m.published) == 0 {
		s.After = &began.Used
	}
}

// isOfAnEndedOperation reports whether a Tip is from before the operation that is held.
func (m *memory) isOfAnEndedOperation(t Tip) bool {
	began := m.operations.last()
	return began.Fact != nil && t.Facts <= began.N+m.lostFacts && t.Epoch <= began.Fact.Used.Epoch
}

// lineageAtBeginning is zero in a cluster's first operation.
func (m *memory) lineageAtBeginning() Lineage {
	if i := slices.IndexFunc(m.ends, func(p Point) bool { return p.Facts == m.operations.last().N }); i >= 0 {
		return Lineage{m.ends[i].Facts, m.ends[i].Digest}
	}
	return Lineage{}
}
