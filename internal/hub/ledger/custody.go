package ledger

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// Custody is what the hubs have settled about a run of reports that was carried to another cloudlet.
type Custody struct {
	report.Run
	// Carrier is the cloudlet that counts copies of them, or empty if none does.
	Carrier string `json:"carrier,omitempty"`
	// Home is what is known of the cloudlet that saved them first.
	Home Home `json:"home"`
	// A ranking of the epochs From to Until counts them all, if it lists their cloudlet. The ledger gives a From that is zero.
	From  int64 `json:"from_epoch"`
	Until int64 `json:"until_epoch"`
	// Counted means that some ranking has counted them.
	Counted bool `json:"counted,omitempty"`
	// Moving means that copies have yet to reach the cloudlet that counts their first cloudlet's other reports.
	Moving bool `json:"moving,omitempty"`
	// LastEpoch, unless zero, ends the window in which they first counted.
	LastEpoch int64 `json:"last_epoch,omitempty"`
	// Aged is how much of that window had passed when their first cloudlet saved them anew. Faded takes its place once the window has ended.
	Aged  uint64 `json:"aged,omitempty"`
	Faded bool   `json:"faded,omitempty"`
	// BackIn, unless zero, is the epoch from which a first cloudlet that had lost them has them again. It is NotBack until then.
	BackIn int64 `json:"back_in_epoch,omitempty"`
}

// NotBack is later than any epoch.
const NotBack = 1 << 52

// LeftToHome reports whether the first cloudlet has the reports, or they are on their way there.
func (c Custody) LeftToHome() bool {
	return c.Home == HomeHasThem || c.Home == HomeLacksThem && c.Moving
}

// Home is the state of a run's first cloudlet.
type Home string

// The states.
const (
	HomeHasThem   Home = "has them"
	HomeLacksThem Home = "lacks them"
	HomeAway      Home = "away"
)

// custodyFact replaces all that was settled before.
type custodyFact struct {
	// All is in the order of report.CompareByBoot.
	All       []Custody `json:"all"`
	At        time.Time `json:"at"`
	FromEpoch int64     `json:"from_epoch"`
	// MindsSpans is false in the facts of earlier releases, whose editions must stay as they were.
	MindsSpans bool `json:"minds_spans,omitempty"`
}

type custodyMemory struct {
	all []Custody
	// revised maps an edition to the one that revisions of its epochs follow instead.
	revised map[int]int
}

// Custody returns what is settled, and the first epoch that a change at the given time would affect.
func (l *Ledger) Custody(at time.Time) (all []Custody, open int64) {
	m := l.view()
	return m.custody.all, m.openEpoch(at)
}

// SetCustody replaces what is settled, from the running epoch on. Reports that have gone back
// to their first cloudlet count there in every later revision too, as if they had never been carried,
// unless that cloudlet lacked them at the time.
func (l *Ledger) SetCustody(all []Custody, at time.Time) error {
	_, err := l.submit(command{Custody: &custodyFact{All: all, At: at, MindsSpans: true}})
	return err
}

// MayComeBack reports whether a cloudlet that is missing for a reason counts again as soon as its link lets it.
func MayComeBack(reason ranking.Reason) bool {
	return reason == ranking.Unreachable || reason == ranking.Late || reason == ranking.Budget
}

// Returning names the cloudlets that may come back at any moment, and may have reports which the next ranking counts at a carrier.
func (l *Ledger) Returning() (ids []string) {
	m := l.view()
	if m.latest == nil {
		return nil
	}
	next := m.editions[m.editionFor(m.latest.Epoch+1)].rules
	for _, carried := range next.Carried {
		home := carried.First.Producer
		i, settled := slices.BinarySearchFunc(m.custody.all, carried.First, Custody.Locate)
		if !settled || !carried.IsAway() || slices.Contains(ids, home) {
			continue
		}
		if c := m.custody.all[i]; c.Home == HomeLacksThem && !c.Moving || next.Moving.Has(carried.First) {
			continue
		}
		if slices.ContainsFunc(m.latest.Missing, func(c ranking.Missing) bool {
			return c.ID == home && (MayComeBack(c.Reason) || c.Reason == ranking.DataLost)
		}) {
			ids = append(ids, home)
		}
	}
	return ids
}

func (m *memory) decideCustody(f custodyFact) (effect, error) {
	f.All, f.FromEpoch = slices.Clone(f.All), m.openEpoch(f.At)
	for i, c := range f.All {
		if i > 0 && report.CompareByBoot(f.All[i-1].End(), c.First) > 0 {
			return effect{}, refuse("the carried runs overlap at %s", c.First)
		}
		if c.From == 0 {
			f.All[i].From = f.FromEpoch
		}
	}
	return effect{fact: fact{Custody: &f}}, nil
}

func (m *memory) absorbCustody(f *custodyFact) {
	home := runsOf(f.All, Custody.LeftToHome)
	arrived := runsOf(f.All, func(c Custody) bool { return c.Home == HomeHasThem })
	before, newest, revised := len(m.editions), m.newest(), map[int]int{}
	maps.Copy(revised, m.custody.revised)
	for i, e := range m.editions {
		// An edition that is in force in no epoch is either such a revised one, or was replaced at once.
		if m.editionFor(e.from) != i {
			continue
		}
		was := m.editions[m.revisedEdition(i)]
		carried := withoutSpans(was.rules.Carried, f.All, e.from)
		moving := slices.DeleteFunc(slices.Clone(was.rules.Moving), func(r report.Run) bool { return arrived.Within(r).Count() == r.Count })
		// Copies that came home later lie beyond the cuts of this edition's epochs.
		lackedThen := runsOf(f.All, func(c Custody) bool { return e.from < c.BackIn || c.Home == HomeLacksThem && c.Moving })
		for _, c := range carried {
			if c.IsAway() && len(lackedThen.Within(c.Run)) > 0 {
				moving = moving.Union(report.Runs{c.Run})
			}
		}
		// Copies that are still on their way count beside their cloudlet only in rankings that say so.
		if left := notAtHome(carried, home.Without(moving)); !was.carries(left, moving) {
			revised[i] = len(m.editions)
			m.editions = append(m.editions, was.withCarried(left, moving, f.FromEpoch))
		}
	}
	moving := runsOf(f.All, func(c Custody) bool { return c.Moving })
	if carried := carriedBy(f.All, f.MindsSpans); len(m.editions) > before || !newest.carries(carried, moving) {
		m.editions = append(m.editions, newest.withCarried(carried, moving, f.FromEpoch))
	}
	m.custody = custodyMemory{f.All, revised}
}

func (m *memory) revisedEdition(i int) int { return max(i, m.custody.revised[i]) }

func runsOf(all []Custody, wanted func(Custody) bool) (runs report.Runs) {
	for _, c := range all {
		if wanted(c) {
			runs.AddRun(c.Run)
		}
	}
	return runs
}

func (e *edition) carries(carried []rules.Carried, moving report.Runs) bool {
	return slices.Equal(carried, e.rules.Carried) && slices.Equal(moving, e.rules.Moving)
}

func (e *edition) withCarried(carried []rules.Carried, moving report.Runs, from int64) *edition {
	r := *e.rules
	r.Carried, r.Moving = carried, moving
	return newEdition(&r, from, e.file)
}

// carriedBy returns what the rules must say. Every cloudlet gets that, so while the first cloudlet
// is away, one entry spans the reports between two runs too. The rounds leave that cloudlet out until no entry does.
func carriedBy(all []Custody, mindsSpans bool) (carried []rules.Carried) {
	for i, c := range all {
		switch {
		case c.Carrier == "" && !c.Faded && c.Aged == 0:
		case i > 0 && all[i-1].leadsTo(c):
			last := &carried[len(carried)-1]
			last.Spans = last.Spans || mindsSpans && last.End() != c.First
			last.Count = c.End().Counter - last.First.Counter
		case c.Carrier == "" && c.Aged > 0:
			carried = append(carried, rules.Carried{Run: c.Run, CountedBy: c.First.Producer, Aged: c.Aged})
		default:
			carried = append(carried, rules.Carried{Run: c.Run, CountedBy: c.Carrier})
		}
	}
	return carried
}

func (c Custody) leadsTo(next Custody) bool {
	sameBoot := c.First.Producer == next.First.Producer && c.First.Boot == next.First.Boot
	nothingBetween := c.End() == next.First || c.Home == HomeAway && !c.Faded && (c.Carrier != "" || c.Aged == 0)
	return sameBoot && nothingBetween && c.Carrier == next.Carrier && c.Faded == next.Faded && c.Aged == next.Aged
}

// checkSpans refuses a ranking that lists a cloudlet which its rules span. The rounds made it just as those changed.
func (e Entry) checkSpans() error {
	spanned := e.Rules.Spanned()
	if i := slices.IndexFunc(e.Ranking.Producers, func(p ranking.Producer) bool { return slices.Contains(spanned, p.ID) }); i >= 0 {
		return fmt.Errorf("%w: a carrier still counts for %s", ErrStale, e.Ranking.Producers[i].ID)
	}
	return nil
}

// withoutSpans cuts each entry that spans down to the copies which its first cloudlet lacked in an epoch, once that cloudlet has said which it has.
func withoutSpans(carried []rules.Carried, all []Custody, epoch int64) (exact []rules.Carried) {
	if !slices.ContainsFunc(carried, func(c rules.Carried) bool { return c.Spans }) {
		return carried
	}
	away := runsOf(all, func(c Custody) bool { return c.Home == HomeAway })
	lacked := runsOf(all, func(c Custody) bool { return c.Home == HomeLacksThem || epoch < c.BackIn })
	for _, c := range carried {
		if !c.Spans || len(away.Within(c.Run)) > 0 {
			exact = append(exact, c)
			continue
		}
		for _, run := range lacked.Within(c.Run) {
			exact = append(exact, rules.Carried{Run: run, CountedBy: c.CountedBy})
		}
	}
	return exact
}

// notAtHome returns the entries that give none of those reports to a carrier.
func notAtHome(carried []rules.Carried, home report.Runs) (left []rules.Carried) {
	for _, c := range carried {
		if !c.IsAway() || len(home.Within(c.Run)) == 0 {
			left = append(left, c)
		}
	}
	return left
}
