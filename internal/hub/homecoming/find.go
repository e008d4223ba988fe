package homecoming

import (
	"crest/internal/model/homeward"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Finder tells which of the hubs' events a provisional one is: the one that would count a report of it.
type Finder struct {
	reader  *tally.Reader
	schemes []*tally.Scheme
}

// NewFinder looks among the events of some schemes, in turn.
func NewFinder(r *rules.Rules, schemes ...*tally.Scheme) Finder {
	return Finder{tally.NewReader(r), schemes}
}

// Find returns zero if there is none.
func (f Finder) Find(e homeward.Event) catalog.ID {
	const pinM = 10
	told := report.Report{Text: e.Title, Tags: []string{e.Kind}}
	if e.At != nil {
		told.Location = &report.Location{AccuracyM: pinM}
		told.Location.Lat, told.Location.Lon = e.At.Degrees()
	}
	site := f.reader.Rules.Site(e.Cloudlet)
	features := f.reader.Read(site, &told)
	for _, scheme := range f.schemes {
		if i := scheme.Match(&features, site); i >= 0 {
			return scheme.Events[i].ID
		}
	}
	return 0
}

// Announcement says where a provisional ID leads.
func Announcement(provisional string, to catalog.ID) ranking.Change {
	return ranking.Change{
		Type: ranking.Merge, From: []string{provisional, to.String()}, To: []string{to.String()},
		Note: "a node that was cut off knew this event as " + provisional,
	}
}
