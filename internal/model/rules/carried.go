package rules

import (
	"errors"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// Carried gives the counting of a run of reports to a cloudlet that holds copies of them.
// The cloudlet that saved them first leaves them out meanwhile.
type Carried struct {
	report.Run
	// CountedBy is empty if none counts them: they have faded, but their first cloudlet has saved them anew.
	CountedBy string `json:"counted_by"`
	// Aged is how many epochs of their window had passed when their first cloudlet saved them anew. CountedBy is then that cloudlet.
	Aged uint64 `json:"aged,omitempty"`
	// Spans means that the run has reports of which the carrier holds no copy. Only the hubs' ledger knows that.
	Spans bool `json:"-"`
}

// Spanned names the cloudlets of whose own reports the rules would count some nowhere. No ranking by them may list those.
func (r *Rules) Spanned() (cloudlets []string) {
	for _, c := range r.Carried {
		if c.Spans && !slices.Contains(cloudlets, c.First.Producer) {
			cloudlets = append(cloudlets, c.First.Producer)
		}
	}
	return cloudlets
}

// IsAway reports whether a carrier counts the run.
func (c Carried) IsAway() bool { return c.CountedBy != "" && c.CountedBy != c.First.Producer }

// Aged returns the Aged of a report's run, or zero.
func (r *Rules) Aged(id report.OriginID) uint64 {
	if i, carried := slices.BinarySearchFunc(r.Carried, id, Carried.Locate); carried {
		return r.Carried[i].Aged
	}
	return 0
}

// Counts reports whether producer is the one cloudlet that counts a report of its log.
func (r *Rules) Counts(producer string, saved *report.Report) bool {
	if saved.CountedElsewhere {
		return false
	}
	if i, carried := slices.BinarySearchFunc(r.Carried, saved.Origin.ID, Carried.Locate); carried {
		return r.Carried[i].CountedBy == producer
	}
	return !saved.CarriedTo(producer)
}

// Standing returns what counts of a report in a producer's log. If another cloudlet
// counts it, that is only its replacing of an earlier version here, or else nil.
func (r *Rules) Standing(producer string, saved *report.Report) *report.Report {
	switch {
	case r.Counts(producer, saved):
		return saved.Standing()
	case saved.Corrects == 0 || saved.PhotosOnly:
		return nil
	}
	return saved.AsWithdrawal()
}

// CarriedEntries returns Carried as a sorted set of byte strings. Votes must be read again when it changes.
func (r *Rules) CarriedEntries() []string {
	var entries []string
	for _, c := range r.Carried {
		w := wire.Writer{entryCarried}
		c.Write(&w)
		if w.Text(c.CountedBy); c.Aged > 0 {
			w.Uint(c.Aged)
		}
		entries = append(entries, string(w))
	}
	return set(entries)
}

func (r *Rules) addCarried(in *wire.Reader) {
	c := Carried{Run: report.ReadRun(in), CountedBy: in.Text()}
	if in.More() {
		c.Aged = in.Uint()
	}
	at, _ := slices.BinarySearchFunc(r.Carried, c.First, Carried.Locate)
	r.Carried = slices.Insert(r.Carried, at, c)
}

func validateCarried(all []Carried) error {
	for i := 1; i < len(all); i++ {
		if report.CompareByBoot(all[i-1].End(), all[i].First) > 0 {
			return errors.New(`the runs in "carried" overlap or are out of order; take the rules from /v1/steps as they are`)
		}
	}
	return nil
}
