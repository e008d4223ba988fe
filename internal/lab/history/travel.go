package history

import (
	"slices"
	"strconv"
	"strings"
	"time"
)

// Line is from a cloudlet's export at the end. It explains a seq that no receipt names: that of a
// copy which was carried by hand, or of the cloudlet's note that a report was corrected elsewhere.
type Line struct {
	Cloudlet string `json:"producer"`
	Seq      uint64 `json:"seq"`
	ID       string `json:"id"`
	Reporter string `json:"reporter"`
	Origin   struct {
		ID     string    `json:"id"`
		Latest time.Time `json:"latest,omitzero"`
	} `json:"crest_origin"`
	Corrects   string `json:"corrects_id,omitempty"`
	ReplacedBy string `json:"replaced_by,omitempty"`
	// Again means that the log saved it once more, to have it in the window.
	Again bool `json:"again,omitempty"`
}

func (l Line) isNote() bool { return l.ReplacedBy != "" }

// Carried is the rule that has a cloudlet count its copies of a run of reports, in place of their first cloudlet.
type Carried struct {
	First     string `json:"first"`
	Count     uint64 `json:"count"`
	CountedBy string `json:"counted_by"`
	// Aged is how many epochs are taken off the reports' value, since they had counted before they came back to a new disk.
	Aged uint64 `json:"aged,omitempty"`
}

func (c Carried) has(origin string) bool {
	split := func(origin string) (boot string, counter uint64) {
		at := strings.LastIndexByte(origin, ':') + 1
		counter, _ = strconv.ParseUint(origin[at:], 10, 64) // A malformed one is in no run.
		return origin[:at], counter
	}
	boot, first := split(c.First)
	ownBoot, own := split(origin)
	return boot == ownBoot && first <= own && own-first < c.Count
}

// Unreplaced returns the acknowledged corrections whose reports' own cloudlets have noted nothing.
func (r *Record) Unreplaced() (corrections []*Report) {
	homes := map[string]string{}
	for _, report := range r.Reports {
		if report.Seq() != 0 {
			homes[report.ID] = report.Cloudlet
		}
	}
	for _, c := range r.Reports {
		notes := func(l Line) bool { return l.isNote() && l.Corrects == c.Corrects && l.Cloudlet == homes[c.Corrects] }
		if home := homes[c.Corrects]; home != "" && c.Seq() != 0 && !slices.ContainsFunc(r.Lines, notes) &&
			!slices.Contains(r.ShutOut, home) && !slices.Contains(r.ShutOut, c.Cloudlet) {
			corrections = append(corrections, c)
		}
	}
	return corrections
}

// enterLines adds a log's copies and notes. Each must follow from what the clients did.
func (j *judge) enterLines(l *log) {
	if len(j.Lines) == 0 {
		return
	}
	reports, seqs, ended := j.reportsByID(), map[string][]uint64{}, map[string]uint64{}
	for _, line := range j.Lines {
		if line.Cloudlet != l.Cloudlet {
			continue
		}
		s, known := l.saved[line.Seq]
		if !known {
			// Nobody saw when it was saved.
			s = saved{Report: reports[line.ID], confirmed: j.Watched.Add(time.Hour)}
		}
		corrects := func(r *Report) bool { return r.Corrects == line.Corrects && r.Reporter == line.Reporter }
		if !known && line.isNote() && slices.ContainsFunc(j.Reports, corrects) {
			s.Report = &Report{Cloudlet: l.Cloudlet, Corrects: line.Corrects, Withdraws: true}
		}
		if s.Report == nil || s.ID != line.ID || !line.isNote() && !line.Again && len(seqs[s.ID]) > 0 {
			j.fail(Saved, "%s holds %+v, which nobody sent, or which it had before", l.Cloudlet, line)
			continue
		}
		if s.Corrects != "" && ended[s.Corrects] == 0 {
			ended[s.Corrects] = line.Seq
		}
		s.origin, seqs[s.ID] = line.Origin.ID, append(seqs[s.ID], line.Seq)
		l.saved[line.Seq], l.head = s, max(l.head, line.Seq)
	}
	for id, all := range seqs {
		for i, seq := range all {
			s := l.saved[seq]
			if s.endedBy = ended[id]; i+1 < len(all) && (s.endedBy == 0 || all[i+1] < s.endedBy) {
				s.endedBy = all[i+1]
			}
			l.saved[seq] = s
		}
	}
}

// standsAt reports whether a report is left for a producer to count, by its log up to the cut and the rules on carried reports.
func (s saved) standsAt(p Producer, carried []Carried) bool {
	counter := s.Cloudlet
	for _, c := range carried {
		if c.has(s.origin) {
			counter = c.CountedBy
		}
	}
	return counter == p.ID && !s.Withdraws && s.Aside == "" && (s.endedBy == 0 || s.endedBy > p.Cut)
}

// aged returns a report's value, given the one that its place in the log has. It is at least 1.
func (s saved) aged(value uint64, carried []Carried) uint64 {
	for _, c := range carried {
		if c.has(s.origin) {
			return value - min(c.Aged, value-1)
		}
	}
	return value
}

func (j *judge) checkTravels() {
	for _, c := range j.Unreplaced() {
		j.fail(Replaced, "%s acknowledged %s, and the cloudlet that has %s never withdrew that", c.Cloudlet, c.ID, c.Corrects)
	}
	for _, r := range j.Reports {
		if r.Corrects != "" && r.Seq() != 0 {
			j.verdict.Corrections++
		}
	}
	for _, e := range j.ledger {
		if slices.ContainsFunc(e.step.Carried, func(c Carried) bool { return e.Counts(c.CountedBy) }) {
			j.verdict.Carried++
		}
		j.checkUnaged(e)
		for _, c := range e.step.Carried {
			if c.CountedBy == "" {
				j.checkFaded(e, c)
				continue
			}
			if c.Aged > 0 {
				j.checkAged(e, c)
			}
			holds := func(l Line) bool { return l.Cloudlet == c.CountedBy && c.has(l.Origin.ID) }
			if !j.Attached && !slices.ContainsFunc(j.Lines, holds) {
				j.fail(Saved, "%v has %s count the reports from %s, which nobody carried there", e.Edition, c.CountedBy, c.First)
			}
		}
	}
}

// checkFaded lets a run count nowhere only if each of its reports was carried, may have counted, and was first saved a whole window ago.
func (j *judge) checkFaded(e entry, c Carried) {
	faded := map[string]bool{}
	for _, l := range j.Lines {
		isCopy, age := !strings.HasPrefix(l.Origin.ID, l.Cloudlet+":"), e.Epoch-l.Origin.Latest.UnixMilli()/j.Settings.EpochMs
		if hasFaded := !l.Origin.Latest.IsZero() && j.Settings.Window > 0 && age >= int64(j.Settings.Window); hasFaded && isCopy && c.has(l.Origin.ID) && j.mayHaveCounted(l) {
			faded[l.Origin.ID] = true
		}
	}
	if !j.Attached && uint64(len(faded)) != c.Count {
		j.fail(Saved, "%v has nobody count the reports from %s, which are not all faded copies", e.Edition, c.First)
	}
}

// checkAged lets a run lose value only at its first cloudlet, if each of its reports may have counted, and is at least so many epochs old.
// It must lose all that has faded since.
func (j *judge) checkAged(e entry, c Carried) {
	aged := map[string]bool{}
	for _, l := range j.Lines {
		// Latest may lie just past the report's cut.
		age := e.Epoch - l.Origin.Latest.Add(-min(j.epsilon(), j.Settings.Epoch())).UnixMilli()/j.Settings.EpochMs
		isHome := l.Cloudlet == c.CountedBy && strings.HasPrefix(l.Origin.ID, l.Cloudlet+":")
		if isHome && c.has(l.Origin.ID) && !l.Origin.Latest.IsZero() && age >= int64(c.Aged) && j.mayHaveCounted(l) {
			aged[l.Origin.ID] = true
			j.checkAgedEnough(e, c, l)
		}
	}
	if !j.Attached && uint64(len(aged)) != c.Count {
		j.fail(Exact, "%v takes %d epochs off the reports from %s, which have not all counted for so long", e.Edition, c.Aged, c.First)
	}
}

// checkAgedEnough bounds the value of a report that has come back. Its window began when it was first saved, or else while a carrier counted it.
func (j *judge) checkAgedEnough(e entry, c Carried, l Line) {
	began := l.Origin.Latest.Add(j.epsilon()).UnixMilli() / j.Settings.EpochMs
	for _, r := range j.whole.Steps {
		atCarrier := func(c Carried) bool { return c.CountedBy != "" && c.CountedBy != l.Cloudlet && c.has(l.Origin.ID) }
		if slices.ContainsFunc(r.Value.Carried, atCarrier) {
			began = max(began, r.Value.Epoch)
		}
	}
	most := uint64(max(began+int64(j.Settings.Window)-e.Epoch, 1))
	for _, p := range e.step.Producers {
		if p.ID == l.Cloudlet && l.Seq <= p.Cut && p.value(l.Seq) > most+c.Aged {
			j.fail(Exact, "%v takes only %d epochs off the report %s, which is then worth more than %d", e.Edition, c.Aged, l.Origin.ID, most)
		}
	}
}

// checkUnaged holds the reports that have come back to a new disk, and that no rule ages, to the same bound. A partial ranking may have them in transit.
func (j *judge) checkUnaged(e entry) {
	for _, l := range j.Lines {
		isRuled := func(c Carried) bool { return c.has(l.Origin.ID) && (c.Aged > 0 || c.CountedBy != l.Cloudlet) }
		isHome := strings.HasPrefix(l.Origin.ID, l.Cloudlet+":") && !l.Origin.Latest.IsZero() && !l.isNote()
		if e.Complete && isHome && !slices.ContainsFunc(e.step.Carried, isRuled) && j.hadCountedBeforeItsLoss(e, l) {
			j.checkAgedEnough(e, Carried{}, l)
		}
	}
}

// hadCountedBeforeItsLoss reports whether a line is of a report that a ranking had counted in its cloudlet's first log, and that the only later log lacked.
func (j *judge) hadCountedBeforeItsLoss(e entry, l Line) bool {
	logs := j.logs[l.Cloudlet]
	if len(logs) != 2 || logs[1].Clone || l.Seq <= logs[1].Shared || !e.EndsAt.After(logs[1].At) {
		return false
	}
	r := logs[1].saved[l.Seq].Report
	return r != nil && r.Log == 0 && r.Seq() > logs[1].Shared && slices.ContainsFunc(j.ledger, func(earlier entry) bool {
		return earlier.PublishedAt.Before(logs[1].At) && slices.ContainsFunc(earlier.step.Producers, func(p Producer) bool {
			return p.ID == l.Cloudlet && r.Seq() <= p.Cut && p.value(r.Seq()) > 0
		})
	})
}

// mayHaveCounted reports whether a ranking has counted a copy's carrier for it, or its first cloudlet while it was in that one's window.
func (j *judge) mayHaveCounted(l Line) bool {
	return slices.ContainsFunc(j.whole.Steps, func(r Reading[Step]) bool {
		age := r.Value.Epoch - l.Origin.Latest.UnixMilli()/j.Settings.EpochMs
		inWindow := age >= -1 && age < int64(j.Settings.Window) // Latest may lie just past the report's cut.
		return r.Value.Ranks() && slices.ContainsFunc(r.Value.Producers, func(p Producer) bool {
			return inWindow && strings.HasPrefix(l.Origin.ID, p.ID+":") ||
				slices.ContainsFunc(r.Value.Carried, func(c Carried) bool { return c.CountedBy == p.ID && c.has(l.Origin.ID) })
		})
	})
}
