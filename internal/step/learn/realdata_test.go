package learn

import (
	"encoding/csv"
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"unicode"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// sanDiego returns the city's "Get It Done" reports, each with its service as the
// tag, and the incident that the city filed each under.
func sanDiego(t *testing.T) (reports []report.Report, incidents []string) {
	file, err := os.Open("../../../../shared/data/incidents/sandiego_get_it_done_2021.csv")
	if errors.Is(err, fs.ErrNotExist) {
		t.Skip("the San Diego data is not beside the checkout")
	} else if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	rows, err := csv.NewReader(file).ReadAll()
	if err != nil {
		t.Fatal(err)
	}
	for _, row := range rows[1:] {
		cell := func(column string) string { return row[slices.Index(rows[0], column)] }
		r := report.Report{Tags: []string{oneWord(cell("service_name"))}}
		lat, latErr := strconv.ParseFloat(cell("lat"), 64)
		lon, lonErr := strconv.ParseFloat(cell("lng"), 64)
		if latErr == nil && lonErr == nil {
			r.Location = &report.Location{Lat: lat, Lon: lon, AccuracyM: 5}
		}
		incident := cell("service_request_parent_id")
		if incident == "" {
			incident = cell("service_request_id")
		}
		reports, incidents = append(reports, r), append(incidents, incident)
	}
	return reports, incidents
}

// oneWord keeps the letters of a service's name, so that no service is a part of another.
func oneWord(service string) string {
	return strings.ToLower(strings.Join(strings.FieldsFunc(service, func(r rune) bool { return !unicode.IsLetter(r) }), ""))
}

// servicesAsKinds returns a lexicon such as a city would write: a kind for each service.
func servicesAsKinds(reports []report.Report) (lexicon rules.Lexicon) {
	services := partition(reports, func(r report.Report) string { return r.Tags[0] })
	sortDown(services, func(same []report.Report) int64 { return int64(len(same)) })
	for i, same := range services[:min(len(services), rules.MaxKinds)] {
		if service := same[0].Tags[0]; service != "" {
			lexicon.Kinds = append(lexicon.Kinds, rules.Kind{Name: "service-" + strconv.Itoa(i), Label: service, Weight: 1, Words: []string{service}})
		}
	}
	return lexicon
}

// pairwiseF1 scores the pairs of reports that share a label against those that
// share an incident.
func pairwiseF1(labels []catalog.ID, incidents []string) (precision, recall, f1 float64) {
	type both struct {
		label    catalog.ID
		incident string
	}
	var found, wanted, right float64
	ofLabel, ofIncident, ofBoth := map[catalog.ID]float64{}, map[string]float64{}, map[both]float64{}
	for i, label := range labels {
		wanted += ofIncident[incidents[i]]
		ofIncident[incidents[i]]++
		if label != 0 {
			found, right = found+ofLabel[label], right+ofBoth[both{label, incidents[i]}]
			ofLabel[label]++
			ofBoth[both{label, incidents[i]}]++
		}
	}
	return right / found, right / wanted, 2 * right / (found + wanted)
}

// groupStreetReports returns the event of each report, at a street's scale.
func groupStreetReports(t *testing.T, reports []report.Report) []catalog.ID {
	const sceneM = 5
	w := newWorld(t, 0)
	w.rules.Settings.SceneM, w.rules.Settings.K, w.rules.Settings.Window = sceneM, len(reports), rules.WindowAll
	w.rules.Lexicon = servicesAsKinds(filter(reports, func(r report.Report) bool { return len(r.Tags) > 0 }))
	extractor := feature.NewExtractor(w.rules)
	for i := range reports {
		features := extractor.Extract(&reports[i], nil)
		if len(reports[i].Tags) == 0 { // it is not to be ranked
			features = feature.Features{}
		}
		w.evidence = append(w.evidence, Evidence{Features: features, Reporter: uint64(i), Value: 1, Weight: 1})
	}
	w.review()
	return w.labels()
}

// TestSanDiegoDuplicates measures two set-ups. The city files each report of some
// services, such as graffiti, as a job of its own even at one address, and no
// place or tag can show that. So the second set-up ranks only the services whose
// neighbouring reports are often duplicates. It chooses them on one half of the
// map's squares and is scored on the other, both ways round.
func TestSanDiegoDuplicates(t *testing.T) {
	reports, incidents := sanDiego(t)
	labels := groupStreetReports(t, reports)
	precision, recall, f1 := pairwiseF1(labels, incidents)
	t.Logf("every service: precision %.3f, recall %.3f, F1 %.3f", precision, recall, f1)

	chosen, indexes := slices.Clone(reports), make([]int, len(reports))
	for i := range indexes {
		indexes[i] = i
	}
	for _, service := range partition(indexes, func(i int) string { return reports[i].Tags[0] }) {
		for _, scored := range partition(service, func(i int) int { return halfOf(reports[i]) }) {
			var otherLabels []catalog.ID
			var otherIncidents []string
			for _, i := range filter(service, func(i int) bool { return halfOf(reports[i]) != halfOf(reports[scored[0]]) }) {
				otherLabels, otherIncidents = append(otherLabels, labels[i]), append(otherIncidents, incidents[i])
			}
			if precision, _, _ := pairwiseF1(otherLabels, otherIncidents); precision < 0.2 {
				for _, i := range scored {
					chosen[i].Tags = nil
				}
			}
		}
	}
	precision, recall, chosenF1 := pairwiseF1(groupStreetReports(t, chosen), incidents)
	t.Logf("chosen services: precision %.3f, recall %.3f, F1 %.3f", precision, recall, chosenF1)
	if f1 < 0.355 || chosenF1 < 0.44 {
		t.Errorf("F1 is %.3f and %.3f, want at least 0.355 and 0.44", f1, chosenF1)
	}
}

// halfOf colours the map like a chessboard, in squares of about 500 m.
func halfOf(r report.Report) int {
	if r.Location == nil {
		return 0
	}
	c := cellOf(geo.FromDegrees(r.Location.Lat, r.Location.Lon), 500)
	return int(c.row+c.column) % 2
}
