package api

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/inquiry"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// splitPatience is how long a split waits for its event's reports. Without them it is recorded, and the next step decides.
const splitPatience = 3 * time.Second

// fewestTelling is how many of the latest ranking's reports it takes to refuse a split. Those that have come since can outnumber fewer.
const fewestTelling = 12

// checkSplit refuses a split that the next step could not carry out, so that its author need not wait an epoch to learn of that.
// It leaves to the ledger a ruling that is malformed or is a retry, and to the step one that may yet succeed.
func (s *server) checkSplit(ctx context.Context, split rules.Ruling) error {
	if isSound := split.Validate() == nil; split.Action != rules.Split || !isSound {
		return nil
	}
	known, inForce := s.Ledger.Catalog()
	asked, _ := catalog.ParseID(split.Events[0]) // no event has the ID 0
	id, isKnown := known.Resolve(asked)
	if !isKnown || mayBearOn(s.newestRules().Rulings, len(inForce.Rulings), split) {
		return nil
	}
	at := slices.IndexFunc(known.Events, func(e catalog.Event) bool { return e.ID == id })
	switch {
	case at < 0:
		return cannotSplit("%v has faded, so there are no reports to divide", id)
	case len(known.Overlay().Parts(id)) > 1:
		return cannotSplit("%v was merged by a ruling; undo that instead", id)
	case split.Lat != nil:
		return s.checkSplitAt(ctx, &known.Events[at], geo.FromDegrees(*split.Lat, *split.Lon), inForce)
	}
	return s.checkSplitBy(ctx, &known.Events[at], split.Name, inForce)
}

func cannotSplit(why string, args ...any) error {
	return fail(http.StatusBadRequest, "nothing was recorded: "+why, args...)
}

// mayBearOn reports whether a split has been asked for before, or whether a ruling after the heard ones may change its event or its name.
func mayBearOn(rulings []rules.Ruling, heard int, split rules.Ruling) bool {
	for i, r := range rulings {
		isSame := r.Action == rules.Split && r.By == split.By && slices.Equal(r.Events, split.Events) && r.Name == split.Name &&
			(r.Lat == nil) == (split.Lat == nil) && (r.Lat == nil || *r.Lat == *split.Lat && *r.Lon == *split.Lon)
		if isSame || i >= heard && slices.Contains([]rules.Action{rules.Undo, rules.Merge, rules.AddAlias, rules.AddPlace}, r.Action) {
			return true
		}
	}
	return false
}

func (s *server) checkSplitAt(ctx context.Context, e *catalog.Event, at geo.Point, inForce *rules.Rules) error {
	isOnItsGround := len(e.Shape) > 0 && catalog.Outline(e.Shape).Holds(at, catalog.Outline(e.Shape).RadiusM)
	if isOnItsGround && catalog.CoversGround(e.Shape, inForce.Settings.SceneM) {
		return nil
	}
	reports, areAll := s.newestReportsOf(ctx, e)
	if len(reports) == 0 || !areAll && isOnItsGround {
		return nil
	}
	var places []geo.Point
	for _, r := range reports {
		if r.Location != nil && !r.AtCloudlet {
			places = append(places, geo.FromDegrees(r.Location.Lat, r.Location.Lon))
		}
	}
	// A report is split off if it is nearer to the position than to the middle of the others, and so than to the farthest of them.
	maySplitOff := func(p geo.Point) bool {
		return slices.ContainsFunc(places, func(other geo.Point) bool { return p.Distance(at) < p.Distance(other) })
	}
	switch {
	case slices.ContainsFunc(places, maySplitOff):
		return nil
	case !slices.ContainsFunc(places, func(p geo.Point) bool { return p != places[0] }):
		return cannotSplit("the reports of %v give no positions that differ; split it by a name that only some of them have", e.ID)
	}
	return cannotSplit("no report of %v lies near that position; pick one of its parts on the map", e.ID)
}

func (s *server) checkSplitBy(ctx context.Context, e *catalog.Event, name string, inForce *rules.Rules) error {
	extractor := feature.ExtractorOf(inForce.Vocabulary())
	var keys []string
	for _, p := range extractor.Extract(&report.Report{Place: name}, nil).Phrases {
		keys = append(keys, p.Names[0])
	}
	if len(keys) == 0 {
		return cannotSplit("%q is no name of a place; give a street, an address or a building that only some of the reports name", name)
	}
	isAsked := func(key string) bool { return slices.Contains(keys, key) }
	reports, areAll := s.newestReportsOf(ctx, e)
	var naming, mentioning int
	for _, r := range reports {
		phrases := extractor.Extract(&report.Report{Text: r.Text, Tags: r.Tags}, nil).Phrases
		for _, place := range r.Places {
			phrases = append(slices.Clip(phrases), extractor.Extract(&report.Report{Place: place}, nil).Phrases...)
		}
		if slices.ContainsFunc(phrases, func(p *feature.Phrase) bool { return slices.ContainsFunc(p.Names, isAsked) }) {
			naming++
		} else if r.Shortened || strings.Contains(strings.ToLower(r.Text), strings.ToLower(name)) {
			mentioning++
		}
	}
	switch isOneOfItsNames := slices.ContainsFunc(e.Names, func(n catalog.Name) bool { return isAsked(n.Key) }); {
	case len(reports) == 0:
	case naming+mentioning == 0 && (areAll || !isOneOfItsNames):
		return cannotSplit("none of the newest %d reports of %v names %q; spell it as they do, or split by position", len(reports), e.ID, name)
	case naming == len(reports) && areAll:
		return cannotSplit("every report of %v names %q; give a name that only some of them have, or split by position", e.ID, name)
	}
	return nil
}

// newestReportsOf returns none if it cannot tell, as when a cloudlet that reports the event is missing. The split then waits for that one.
func (s *server) newestReportsOf(ctx context.Context, e *catalog.Event) (_ []inquiry.Report, areAll bool) {
	latest := s.Ledger.Latest()
	if s.Inquire == nil || latest == nil {
		return nil, false
	}
	ctx, cancel := context.WithTimeout(ctx, splitPatience)
	defer cancel()
	page, err := s.Inquire(ctx, inquiry.Query{Event: uint64(e.ID), Epoch: latest.Epoch, Revision: latest.Revision, Limit: mostReports})
	if err != nil || len(page.Reports) < fewestTelling || len(e.Witnesses) == 0 && len(page.Missing) > 0 {
		return nil, false
	}
	for witness := range e.Witnesses {
		cloudlet, _, _ := strings.Cut(witness, " ")
		if slices.ContainsFunc(page.Missing, func(absent inquiry.Absent) bool { return absent.ID == cloudlet }) {
			return nil, false
		}
	}
	return page.Reports, page.Next == ""
}
