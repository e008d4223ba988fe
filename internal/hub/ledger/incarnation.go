package ledger

import (
	"cmp"
	"slices"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/ranking"
	"crest/internal/step"
)

// reincarnation begins an incarnation. As a fact, it holds the Reach that results.
type reincarnation struct {
	Reach
	At time.Time `json:"at"`
	// Lost means that no operator has accepted the loss.
	Lost bool `json:"lost,omitempty"`
	// Trace is only in the command. Of it, the fact keeps the Events and Rankings that were lost, the Warnings and the ClockSteps.
	Trace      *Trace          `json:"trace,omitempty"`
	Events     step.Remembered `json:"events,omitzero"`
	Rankings   []Published     `json:"rankings,omitempty"`
	Warnings   warnings        `json:"warnings,omitempty"`
	ClockSteps []forwardStep   `json:"clock_steps,omitempty"`
	// SitesFrom is the first epoch of the sites that the Members bring back.
	SitesFrom int64 `json:"sites_from,omitempty"`
}

// Reincarnate begins a new incarnation of a ledger that is known to have
// reached further than it now does. No later step has a revision, a new event ID
// or an announcement number that the lost ones may have had.
func (l *Ledger) Reincarnate(reached Reach, at time.Time) error { return l.Resume(reached, nil, at) }

// Resume is Reincarnate with the Trace of the lost steps, if there is one.
func (l *Ledger) Resume(reached Reach, trace *Trace, at time.Time) error {
	_, err := l.submit(command{Reincarnate: &reincarnation{Reach: reached, At: at.UTC(), Trace: trace}})
	return err
}

// DeclareLost is Reincarnate for a ledger that is then Lost. It serves to tell every hub's witness.
func (l *Ledger) DeclareLost(reached Reach, at time.Time) error {
	_, err := l.submit(command{Reincarnate: &reincarnation{Reach: reached, At: at.UTC(), Lost: true}})
	return err
}

// LeastRevision returns the lowest number that a new revision of an epoch may have.
func (l *Ledger) LeastRevision(epoch int64) int { return l.view().leastRevision(epoch) }

// leastRevision passes over every number that an earlier incarnation or operation, or the original of a copy,
// may have given, which is fewer than one for each millisecond since the epoch began.
func (m memory) leastRevision(epoch int64) int {
	settings, doubtedAt := m.headRules().Settings, time.UnixMilli(m.cluster.doubted)
	var givenBy time.Time
	if m.lostFacts > 0 && epoch <= m.past.Epoch {
		givenBy = m.rebornAt
	}
	if m.cluster.doubted > 0 && epoch < settings.EpochOf(doubtedAt) && doubtedAt.After(givenBy) {
		givenBy = doubtedAt
	}
	if began := m.operations.held.Time(); m.operations.mayHaveRanked(epoch, settings) && began.After(givenBy) {
		givenBy = began
	}
	if givenBy.IsZero() {
		return 1
	}
	const least = 1000
	return max(int(givenBy.Sub(settings.End(epoch-1)).Milliseconds()), least)
}

func (m *memory) decideReincarnation(c *reincarnation) effect {
	f := &reincarnation{Reach: m.reach().Join(c.Reach), At: c.At, Lost: c.Lost, SitesFrom: max(m.newest().from, m.firstOpenEpoch())}
	f.Facts += 2 // this one, and one at least that was lost
	e := effect{fact: fact{Reborn: f}, state: step.Reincarnate(cmp.Or(m.state, step.Start()), m.withKept(f.Incarnation))}
	if c.Trace != nil {
		f.Warnings, f.ClockSteps = c.Trace.Warnings, slices.Clone(c.Trace.ClockSteps)
		for i := range f.ClockSteps {
			f.ClockSteps[i].LostAt = c.At
		}
	}
	if isOfALaterOperation := f.Operations.Running().ID != m.operations.held; c.Trace != nil && isOfALaterOperation {
		e.marks = m.marksAfter(c.Trace) // Its events must not stay in this one's record.
	} else if c.Trace != nil {
		f.Events, f.Rankings, e.marks = m.lostEvents(c.Trace), m.lostRankings(c.Trace), m.marksAfter(c.Trace)
		e.state = step.Remember(e.state, f.Events)
	}
	return e
}

// withKept adds how far the surviving record reaches, for the announcement.
func (m *memory) withKept(past ranking.Incarnation) ranking.Incarnation {
	if m.latestStep > 0 {
		past.KeptEpoch = m.published[m.latestStep-1].Epoch
	}
	if m.changes.Len() > 0 {
		past.KeptChange = m.lastKeptChange()
	}
	return past
}

func (m *memory) absorbReincarnation(f *reincarnation) {
	m.past, m.lostFacts, m.revocations, m.reborn = m.withKept(f.Incarnation), f.Facts-m.facts, f.Revocations, true
	m.rebornAt, m.remembered = f.At, m.remembered.Join(f.Events)
	m.decisions.count, m.rebornAfter = f.Decisions, f.Facts
	m.operations.list, m.operations.regained = m.operations.list.Join(f.Operations), m.operations.regained.with(f.Warnings)
	m.tracedSteps = union(m.tracedSteps, f.ClockSteps, forwardStep.key)
	m.hiddenShots = union(m.hiddenShots, f.HiddenShots, shotKey)
	m.cluster.born, m.cluster.guessed, m.cluster.lost = f.Born, f.Guessed, m.cluster.lost || f.Lost
	for _, p := range f.Rankings {
		m.lostLatest = append(m.lostLatest, lostRanking{p, uint64(len(m.published))})
	}
	for _, t := range f.RevokedTokens {
		if known, ok := m.token(t.Hash); ok { // the cloudlets remember no names
			t.Holder, t.Created = known.Holder, known.Created
		}
		m.absorbToken(t)
	}
	for _, lost := range union(m.hidings, f.Hidings, Hiding.key)[len(m.hidings):] {
		stands, overridden := m.hidden[lost.Photo], m.hiddenOrShownAfter(lost)
		if m.absorbHiding(lost); overridden {
			m.hidden[lost.Photo] = stands
		}
	}
	for _, known := range f.Members {
		m.regain(known, f)
	}
	// Of these, an earlier release's witness or memo knew only the ID. Each is missing until it is
	// enrolled again or retired. If it was a founder, its first key may have been stolen since.
	fleet := m.listFleet()
	for _, id := range f.Enrolled {
		if member, known := find(fleet, id); member.Enrolment == nil {
			member.ID, member.PublicKey, member.Enrolment, member.Revoked = id, "", &access.Act{At: f.At}, false
			if !known {
				member.Terms = []Term{{From: f.Epoch + 1}}
			}
			m.members = append(m.members, m.stamped(member))
		}
	}
}

// regain takes back a cloudlet's last enrolment or retirement, if the ledger lacks it.
func (m *memory) regain(known KnownMember, f *reincarnation) {
	kept, _ := find(m.fleet(), known.ID)
	if known.Compare(knownAs(kept)) <= 0 {
		return
	}
	member := known.Member
	if member.Changed = known.Version; member.Retired != nil {
		m.recalledRetirements = append(m.recalledRetirements, recalledRetirement{member.ID, member.Changed, f.At})
	}
	if member.PublicKey == "" { // It is missing until it is enrolled again or retired.
		member.Name, member.Uplink = kept.Name, kept.Uplink
	}
	if !samePoint(known.Location, kept.Site) {
		m.moveSite(member.ID, &move{known.Location, f.SitesFrom})
	}
	m.members = append(m.members, member)
}

// recalledRetirement is one that a restore brought back, since the ledger lacked it.
type recalledRetirement struct {
	cloudlet string
	changed  int64
	at       time.Time
}

// heardFor is how long a retired cloudlet may link for the sake of its calls.
const heardFor = 7 * 24 * time.Hour

// IsLatelyRetired reports whether the hubs still take the calls that they know to wait at a retired cloudlet.
func (m Member) IsLatelyRetired(now time.Time) bool {
	return m.Retired != nil && !m.Revoked && now.Before(m.Retired.At.Add(heardFor))
}

// OwesCalls reports whether a restore has lately gone back to before a cloudlet's retirement, so that only it may have some calls.
func (l *Ledger) OwesCalls(m Member, now time.Time) bool {
	return !m.Revoked && slices.ContainsFunc(l.view().recalledRetirements, func(r recalledRetirement) bool {
		return r.cloudlet == m.ID && r.changed == m.Changed && now.Before(r.at.Add(heardFor))
	})
}
