package hubs

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/model/geo"
	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
)

// These are of the state case. Each epoch, so many events enter its rankings, and so many leave.
const districts, listed, turnover = 64, 640, 40

func writeDistricts(b *testing.B) string {
	var features []string
	for i := range districts {
		features = append(features, fmt.Sprintf(`{"type": "Feature", "properties": {"id": "d%d", "name": "Parish %[1]d"},
			"geometry": {"type": "Polygon", "coordinates": [[[-92, %f], [-90, %[2]f], [-90, %f], [-92, %[3]f], [-92, %[2]f]]]}}`, i, 29+float64(i)/32, 29+float64(i+1)/32))
	}
	path := filepath.Join(b.TempDir(), "districts.geojson")
	if err := os.WriteFile(path, []byte(`{"type": "FeatureCollection", "features": [`+strings.Join(features, ",")+`]}`), 0o600); err != nil {
		b.Fatal(err)
	}
	return path
}

// addSteps commits a Learn that retires the events which have left, and three revisions, with five merges and two splits.
// Commanders then close a quarter as many incidents as are new.
func (w *inventor) addSteps(book *ledger.Ledger, epoch int64) (err error) {
	e, end := w.entry, book.FirstRules().Settings.End(epoch)
	state, known, nth := *e.State, *e.State.Catalog, func(i int) catalog.ID { return catalog.ID(1000 + w.passed + i) }
	e.Ranking.Districts = make([]ranking.District, districts)
	announce := func(kind ranking.ChangeType, from []string, to ...string) {
		w.entry.State.LastChange++
		e.Ranking.Changes = append(e.Ranking.Changes, ranking.Change{Seq: w.entry.State.LastChange, Epoch: epoch, Type: kind, From: from, To: to})
	}
	for i := range turnover {
		left, stays, name := nth(i), nth(i+turnover+districts), fmt.Sprintf("%x street", w.Uint32())
		record := catalog.Record{ID: left, Event: &catalog.Event{
			ID: left, Kind: "flood", Names: []catalog.Name{{Key: name, Text: name}}, Called: name, Founded: epoch - 16, FadedAt: epoch, Published: true,
			Shape: []catalog.Disc{{Centre: geo.FromDegrees(29+2*w.Float64(), -92+2*w.Float64()), RadiusM: 150}}, ErrorM: 1000, LogScore: 3, Placers: 1, Topic: "water",
		}}
		if i < 5 {
			record = catalog.Record{ID: left, Into: stays}
			announce(ranking.Merge, []string{stays.String(), left.String()}, stays.String())
		} else if i < 7 {
			announce(ranking.Split, []string{stays.String()}, stays.String(), nth(listed+i).String())
		}
		known.Retired = append(known.Retired, record)
	}
	w.passed += turnover
	like := e.Ranking.Events[0]
	e.Ranking.Events, known.LastID = nil, nth(listed)
	for i := range listed {
		d := &e.Ranking.Districts[i%districts]
		d.ID = fmt.Sprint("d", i%districts)
		like.ID, like.District = nth(i).String(), d.ID
		if d.Events = append(d.Events, like); i < 25 {
			e.Ranking.Events = append(e.Ranking.Events, like)
		}
	}
	state.Catalog, state.Epoch, state.LastChange = &known, epoch, w.entry.State.LastChange
	e.State, e.Marks, e.Step.Epoch, e.Ranking.Epoch, e.Ranking.EndsAt, e.Ranking.PublishedAt = &state, nil, epoch, epoch, end, end
	for revision, kind := range []ranking.StepType{ranking.Learn, e.Step.Type, e.Step.Type, e.Step.Type} {
		steps, _, _ := book.Head()
		e.Step.Index, e.Step.Type, e.Step.Revision, e.Ranking.Revision = steps+1, kind, revision, revision
		if err = errors.Join(err, book.Commit(e)); revision > 0 {
			e.Ranking.Changes = nil
		}
	}
	for i := range turnover / 4 {
		err = errors.Join(err, book.Handle(incident.Handling{Events: []string{nth(4 * i).String()}, Status: incident.Closed, By: "desk", At: end}, nil))
	}
	return err
}

// timePages asks a hub that has just started for what boards ask, twice, and reports the slowest page of each round.
func (r *rig) timePages(b *testing.B, hub int) {
	for _, round := range []string{"first-page-s", "page-s"} {
		var slowest float64
		for _, path := range []string{
			"status", "districts", "rulings", "epochs", "events/E-1100", "search?q=street", "incidents/E-1100", "incidents?pinned",
			"incidents?ranked=top", "incidents?ranked=earlier&limit=20", "incidents?district=d7&limit=100", "incidents?limit=500",
		} {
			took := r.timeUntil(func() bool {
				_, err := r.clients[hub].Get(b.Context(), "/v1/"+path)
				r.must(err)
				return true
			})
			fmt.Printf("%8.3f s for %s\n", took, path)
			slowest = max(slowest, took)
		}
		b.ReportMetric(slowest, round)
	}
}
