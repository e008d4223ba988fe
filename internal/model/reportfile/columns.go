package reportfile

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"

	"crest/internal/base/table"
)

// The fields that a report is made of.
const (
	idField = iota
	reporterField
	phoneField
	contactField
	producerField
	receivedField
	dateField
	timeField
	zoneField
	titleField
	textField
	notesField
	tagsField
	departmentField
	dangerField
	placeField
	positionField
	latField
	lonField
	accuracyField
	photosField
	// The fields from here on are crest's own, and have no other names.
	hereField
	landmarkField
	landmarkLatField
	landmarkLonField
	photoLatField
	photoLonField
	photoAccuracyField
	correctsField
	correctsIDField
	correctsOriginField
	withdrawsField
	photoCountField
	seqField
	relayedField
	truthField
	fieldCount
)

var fieldNames = [fieldCount]string{
	idField: "id", reporterField: "reporter", phoneField: "phone", contactField: "contact", producerField: "producer",
	receivedField: "received", dateField: "date", timeField: "time", zoneField: "timezone",
	titleField: "title", textField: "text", notesField: "notes", tagsField: "tags", departmentField: "department", dangerField: "danger",
	placeField: "place", positionField: "position", latField: "lat", lonField: "lon", accuracyField: "accuracy", photosField: "photos",
	hereField: "here", landmarkField: "landmark.name", landmarkLatField: "landmark.lat", landmarkLonField: "landmark.lon",
	photoLatField: "photo_location.lat", photoLonField: "photo_location.lon", photoAccuracyField: "photo_location.accuracy_m",
	correctsField: "corrects", correctsIDField: "corrects_id", correctsOriginField: "corrects_origin", withdrawsField: "withdraws", photoCountField: "photo_count", seqField: "seq",
	relayedField: "relayed",
	truthField:   "truth",
}

// fields gives each field the names in words/fields.yaml.
var fields = sync.OnceValue(func() []table.Field {
	named := *loadWords[map[string]struct {
		Names        string
		Like, Unlike pattern
	}]("fields.yaml", patternParts())
	all := make([]table.Field, fieldCount)
	for i, name := range fieldNames {
		all[i] = table.Field{Name: name, Synonyms: named[name].Names, Like: named[name].Like.Regexp, Unlike: named[name].Unlike.Regexp}
	}
	all[latField], all[lonField] = table.Lat, table.Lon
	return all
})

// FieldNames lists the fields that people choose columns for.
func FieldNames() []string { return slices.Clone(fieldNames[:hereField]) }

// chosen returns the column that --column gives each field. An empty name means none.
func (o Options) chosen() (map[string]string, error) {
	const ofAnExport = "lapsed" // which package transfer reads
	chosen := map[string]string{}
	for _, choice := range o.Columns {
		field, column, ok := strings.Cut(choice, "=")
		if field = strings.ToLower(strings.TrimSpace(field)); !ok || !slices.Contains(fieldNames[:truthField], field) && field != ofAnExport {
			return nil, fmt.Errorf("--column %s: write FIELD=COLUMN, where FIELD is one of %s", choice, listed(FieldNames()))
		}
		chosen[field] = strings.TrimSpace(column)
	}
	// A choice also rules out the fields that would stand in for it.
	ruleOut := func(field string, applies bool) {
		if _, decided := chosen[field]; applies && !decided {
			chosen[field] = ""
		}
	}
	_, reporter := chosen["reporter"]
	ruleOut("truth", !o.Truth)
	ruleOut("phone", reporter)
	ruleOut("notes", chosen["text"] != "")
	ruleOut("lat", chosen["position"] != "")
	lat, decided := chosen["lat"]
	ruleOut("lon", decided && lat == "")
	return chosen, nil
}

func (o Options) leavesOutPhotos() bool {
	chosen, _ := o.chosen() // schema has checked it
	column, decided := chosen["photos"]
	return decided && column == ""
}

// repeats gives a household in a repeated group its own report. That takes neither its submission's position nor its sender, since it may be another's.
var repeats = &table.Repeats{
	Locates:  hasRole(as(placeField), as(positionField), as(latField), asStreet, asHouseNumber),
	Tells:    hasRole(append([]Role{as(titleField), as(textField), as(notesField)}, questions...)...),
	Sends:    hasRole(as(reporterField), asSender),
	Writes:   hasRole(as(textField)),
	Inherits: hasRole(as(dateField), as(timeField), as(zoneField), as(titleField), as(textField), as(tagsField), asStreet, asTown, asPostcode),
}

func hasRole(roles ...Role) func(name string, fields []string) bool {
	return func(name string, fields []string) bool {
		if len(fields) > 0 {
			return slices.Contains(roles, Role(fields[0]))
		}
		return slices.Contains(roles, roleOfName(name, false))
	}
}

func (o Options) schema() (table.Schema, error) {
	chosen, err := o.chosen()
	if err != nil {
		return table.Schema{}, err
	}
	if o.leavesOutPhotos() {
		delete(chosen, "photos") // Their names still tell rows apart.
	}
	if onlyPhotos := len(o.Columns) == 1 && o.leavesOutPhotos(); o.Mapping != nil && (len(o.Columns) > 0 && !onlyPhotos || o.Incoming != "") {
		return table.Schema{}, errors.New("--column and --incoming only guide the guess: with --mapping, change the mapping instead")
	}
	s := table.Schema{
		Fields: fields(),
		Qualifiers: []string{"incident", "report", "case", "service", "request", "sr", "ticket", "call", "complaint",
			"issue", "problem", "message", "tweet", "public", "gps", "geo", "your"},
		Chosen: chosen, Part: o.Sheet, Whole: true, Respell: respell,
		ChoosePart: "name one with --sheet NAME, and import each that holds reports in turn",
		Needs:      [][]string{{"text", "title", "notes", "tags", "photos"}},
		IsOwn:      isOwn, Own: ownNames, Repeats: repeats,
	}
	if o.Read != nil {
		s.Matters = builder{sense: o.Read}.mayNotGoUnread
	}
	if o.Mapping != nil {
		s.IsOwn, s.Known = nil, map[string]string{}
		for _, c := range slices.Backward(o.Mapping.Columns) {
			s.Known[c.Name] = string(c.As)
		}
	}
	return s, nil
}
