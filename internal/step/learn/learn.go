package learn

import (
	"cmp"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/trail"
)

// Evidence is a sampled report.
type Evidence struct {
	feature.Features
	// Site is where its cloudlet stands, or nil if that is unknown or says nothing of it.
	Site     *geo.Point
	Producer int
	// Reporter is distinct for each pair of cloudlet and reporter.
	Reporter uint64
	// Device is its sender's, even if it is a forward, whose Reporter is its text's.
	Device uint32
	// Seq is its position in its cloudlet's log.
	Seq uint64
	// Value is the report's vote, and Weight the score that it stands for. They
	// are equal if it was certain to be drawn.
	Value, Weight uint64
	// Corrects is the Seq of the first of the reports that it replaces, or zero.
	Corrects uint64
	// Corrected is true if its sender has replaced it, and Ended if they have denied it or given
	// the all-clear. It may then show where its event is, but sets no score, bar or kind.
	Corrected, Ended bool
	// Before is the Seq of the first resolve or mark-false that was made after it was saved, or zero.
	Before uint64
	// Held says which entry had it at each of the closings since it was saved, oldest first.
	Held []catalog.Held
}

// Input is what a catalog is learnt from.
type Input struct {
	Rules *rules.Rules
	// K, unless zero, is the length of the ranking that Grow learns for, in place of the rules' own.
	K     int
	Epoch int64
	// Evidence is sorted by producer, then by arrival.
	Evidence []Evidence
	// Naming is a denser sample, in the same order, of the reports with a phrase that
	// their event, if they have one, does not go by. It teaches only names.
	Naming []Evidence
	// Producers holds the IDs of the cloudlets that teach, indexed by Evidence.Producer.
	// Absent holds those of the rest of the fleet.
	Producers, Absent []string
	// Ranked holds the exact scores of the latest ranking.
	Ranked map[catalog.ID]uint64
	// Counted, unless nil, holds those of this epoch's own count under the catalog. They take the place of estimates.
	Counted map[catalog.ID]uint64
	// Returned holds the Seq of each closing whose event has been ranked again, rising. Only Review reads it.
	Returned []uint64
	// Sealer may be nil.
	Sealer Sealer
	// Reshaped are the latest merges and splits, oldest first. Only Review reads them.
	Reshaped []Reshaping
	// Held, unless nil, returns that of a report that is not among the evidence.
	Held func(*Evidence) []catalog.Held
	// Misjudged, unless nil, reports whether a closing found reports by other words than they are read by now.
	// Cloudlets know which entry had each of those, but the Held of the evidence may be wrong.
	Misjudged func() bool
	// Trail holds reports that rankings have counted, and Told the announcements that it has yet to hear.
	Trail trail.Trail
	Told  []ranking.Change
	// Uncounted, unless nil, tells the reports that came after every ranking.
	Uncounted func(*Evidence) bool
	// Reread is true if a cloudlet reads by another lexicon, settings or gazetteer than
	// when it last taught, so that the same reports may now have other features.
	Reread bool
	// ReadBy follows Producers. It gives the version of the vocabulary that each reads by, or nothing for the rules' own.
	ReadBy []string
	// Mixed is true if some cloudlet has yet to get the rules' words.
	Mixed bool
	// OneKind is true if the evidence leaves out other kinds. An area is ground where a kind
	// outweighs the others, so none can be told then.
	OneKind bool
	// Lent is the ground that a past epoch's events have only in later ones. What they gather there is theirs, however far off.
	Lent []catalog.Disc
	// Heavy, unless empty, holds the only guards under which Grow need look.
	Heavy []guard.Key

	// placeholders are those of the previous catalog.
	placeholders []geo.Point
}

// Sealer fixes the scopes of closings.
type Sealer interface {
	// Seal is told of each closing that comes into force, with the catalog as it is then.
	Seal(o catalog.Order, found catalog.Overlay, seen Seen)
	// EndRun comes before and after anything but a closing changes how reports match, and before the evidence is read.
	// The closings of one run find one scheme. It adds them to the Held of the evidence.
	EndRun()
}

// Review returns the catalog that follows prev, given a uniform sample of the
// window, and the announcements that it owes. It carries out new rulings, and may
// change any event. The caller fills in each Change's Seq and Epoch.
func Review(prev *catalog.Catalog, in Input) (*catalog.Catalog, []ranking.Change) {
	d := newDraft(prev, in)
	d.noteAbsent()
	if d.hearRulings(); d.in.Reread {
		d.rereadOrders()
	}
	in.Evidence, in.placeholders = d.levelled(), d.Placeholders
	d.reconcile(findGroups(in, fitMixture))
	d.retire()
	return d.finish(), d.changes
}

// Grow returns prev with the events founded, revived or extended that the
// evidence shows, which may be sampled at uneven rates. It takes nothing away,
// so it has nothing to announce.
func Grow(prev *catalog.Catalog, in Input) *catalog.Catalog {
	d := newDraft(prev, in)
	d.growOnly = true
	in.Rules = new(*in.Rules) // the draft keeps the real ones, whose vocabulary is indexed
	in.Rules.Settings.K = cmp.Or(in.K, in.Rules.Settings.K)
	in.Evidence, in.placeholders = d.levelled(), d.Placeholders
	if len(in.Heavy) == 0 || len(in.Evidence) <= quickItems {
		d.reconcile(findGroups(in, fitMixture))
		return d.finish()
	}
	var news map[*Evidence]bool
	in.Evidence, news = narrowed(prev, in)
	s := findGroups(in, fitMixture)
	s.keepGroupsWith(news)
	d.reconcile(s)
	// So thin a sample does not show who reports the other events.
	for i, e := range d.Events {
		if old := prev.Find(e.ID); old != nil && old.FadedAt == 0 {
			d.Events[i].Witnesses = old.Witnesses
		}
	}
	return d.finish()
}
