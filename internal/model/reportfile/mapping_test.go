package reportfile

import (
	"encoding/csv"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/report"
)

const fullMapping = `
dates: day-first
zone: America/Chicago
columns:
  Time: [time, {as: received, zone: CST}]
  "No": {as: danger, says: Trapped, values: {ja: yes, "": no}}
  Dir: {as: direction, incoming: [1, ""]}
  "a: b #2": {as: position, lon-first: true, fallback: true}
  1: text
  Rest: "?"
marks: {'"': ditto, same: words}
rows: {Total: skip}
`

func TestAMistakeInAMappingIsNamed(t *testing.T) {
	for text, says := range map[string]string{
		"":                                       "lists no columns",
		"- a":                                    "line 1: write a name",
		"colums:\n  a: text":                     `line 1: "colums": a mapping has only`, //nolint:misspell // the mistake
		"columns:\n  a: txt":                     `line 2: "a": "txt" is no role`,
		"columns:\n  a:":                         "is no role",
		"columns:\n  a: truth":                   "is no role",
		"columns:\n  a: text\n  a: id":           "line 3",
		"columns:\n  a: {as: text, unit: km}":    "unit does not go with text",
		"columns:\n  a: {as: text, colour: red}": "a column has only",
		"columns:\n  a: {as: accuracy, unit: kg}": "is no unit",
		"columns:\n  a: direction":                "which cells mark",
		"columns: {a: text}\nrows: {Total: drop}": "write skip or report",
		"columns: {a: text}\ndates: us":           "day-first or month-first",
		"columns:\n  a: b: c":                     "in quotes",
	} {
		if _, err := ParseMapping([]byte(text)); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%q: %v; want %q", text, err, says)
		}
	}
}

func checkPrinting(t *testing.T, m *Mapping) {
	again, err := ParseMapping([]byte(m.String()))
	withoutNotes := cmp.Options{cmpopts.IgnoreFields(Column{}, "Note"), cmpopts.IgnoreFields(Verdict{}, "Note"), cmpopts.EquateEmpty()}
	if diff := cmp.Diff(m, again, withoutNotes); err != nil || diff != "" {
		t.Fatalf("%s\nis read back with %v:\n%s", m, err, diff)
	}
}

// A mapping that is taken can be followed, and is the same once it has been printed and read again.
func FuzzParseMapping(f *testing.F) {
	f.Add(fullMapping)
	f.Add("columns: {a: &x {as: tags, outgoing: [Sent]}, b: *x}")
	f.Fuzz(func(t *testing.T, text string) {
		if m, err := ParseMapping([]byte(text)); err == nil {
			checkPrinting(t, m)
			_, _ = readAll("a,Time,No,Dir,1\nFire,13:00,ja,1,x\n\"\"\"\",,,,y", Options{Mapping: m})
		}
	})
}

// Whatever names and cells a file has, they stay text in its mapping.
func FuzzGuess(f *testing.F) {
	f.Add("text,\"a: b\nrows: x\",#c,type,type\nfire,'1,*a,SMS,Sent\nditto,,,Flood,")
	f.Fuzz(func(t *testing.T, text string) {
		file, err := Open(strings.NewReader(text), Options{})
		if err != nil {
			return
		}
		if m, err := file.Guess(t.Context()); err == nil && len(m.Columns) > 0 {
			checkPrinting(t, m)
		}
	})
}

func TestEveryPatternIsInTheWords(t *testing.T) {
	for _, all := range []any{*ofName(), *ofCell()} {
		for field, value := range reflect.ValueOf(all).Fields() {
			if value.IsZero() {
				t.Errorf("words/patterns.yaml lacks %s", field.Name)
			}
		}
	}
}

// modelCell draws a cell for a role, and returns what it does to a report.
func modelCell(t *rapid.T, c Column, n int) (string, func(*report.Report)) {
	join := func(to *string, joint, text string) { *to = strings.TrimPrefix(*to+joint+text, joint) }
	word := fmt.Sprintf("w%03dx", n)
	switch c.As {
	case "id":
		return word, func(r *report.Report) { r.ID = word }
	case "phone":
		phone := fmt.Sprintf("504-555-0%03d", n)
		return phone, func(r *report.Report) { r.Reporter, r.Contact = strings.ReplaceAll(phone, "-", ""), phone }
	case "text", "notes":
		return word, func(r *report.Report) { join(&r.Text, ". ", word) }
	case "place":
		return word, func(r *report.Report) {
			if !c.Fallback || r.Place == "" {
				join(&r.Place, ", ", word)
			}
		}
	case "tags":
		return word, func(r *report.Report) { r.Tags = append(r.Tags, word) }
	case "danger", "safe":
		answer := rapid.SampledFrom([]string{"ja", "nein"}).Draw(t, "answer")
		return answer, func(r *report.Report) { r.Danger = r.Danger || (answer == "ja") == (c.As == "danger") }
	case "position":
		lat := float64(10 + n%50)
		return fmt.Sprintf("-70.50000, %.5f", lat), func(r *report.Report) { r.Location = &report.Location{Lat: lat, Lon: -70.5} }
	case "accuracy":
		return fmt.Sprint(n), func(r *report.Report) {
			if r.Location != nil {
				r.Location.AccuracyM = 1000 * float64(n)
			}
		}
	}
	return word, func(*report.Report) {}
}

// The columns get names that suggest other roles, so the reports are right only if the follower guesses nothing.
func TestAFileIsReadAsItsMappingSaysWhateverItsNames(t *testing.T) {
	answers := map[string]string{"ja": "yes", "nein": "no"}
	rules := []Column{
		{As: "text"}, {As: "notes"}, {As: "id"}, {As: "phone"}, {As: "tags"}, {As: "tags"}, {As: "place"}, {As: "place"}, {As: "place", Fallback: true},
		{As: "danger", Values: answers}, {As: "safe", Values: answers}, {As: "position", LonFirst: true}, {As: "accuracy", Unit: "km"}, {As: "ignore"}, {As: "detail"},
	}
	names := strings.Split("Description,Phone,Life in danger?,Longitude (W),Accuracy (ft),Time (CST),Call taker,ID,Direction,Street,Injured,Reporter,Lon/Lat,Outbound,q7,Type", ",")
	rapid.Check(t, func(t *rapid.T) {
		m := &Mapping{Marks: []Verdict{{Text: `"`, Is: Ditto}, {Text: "sama", Is: Ditto}}, Rows: []Verdict{{Text: "Yhteensä", Is: Skip}}}
		for i, name := range rapid.Permutation(names).Draw(t, "names")[:len(rules)] {
			if c := rules[i]; i < 2 || rapid.Bool().Draw(t, "has") {
				c.Name = name
				m.Columns = append(m.Columns, c)
			}
		}
		header := rapid.Permutation(m.Columns).Draw(t, "header")
		place := func(c Column) int { return slices.IndexFunc(header, func(h Column) bool { return h.Name == c.Name }) }
		rows, above, n := [][]string{make([]string, len(header))}, make([]func(*report.Report), len(header)), 0
		for _, c := range header {
			rows[0][place(c)] = c.Name
		}
		var want []report.Report
		var ignored []string
		for range rapid.IntRange(1, 8).Draw(t, "rows") {
			row, r := make([]string, len(header)), report.Report{}
			if rows = append(rows, row); len(want) > 0 && rapid.IntRange(0, 5).Draw(t, "total") == 5 {
				row[0], row[1] = "Yhteensä", "12"
				continue
			}
			for i, c := range m.Columns {
				switch kind := rapid.SampledFrom([]string{"new", "", `"`, "Sama"}).Draw(t, "cell"); {
				case kind == "" && i > 0:
					above[i] = nil
					continue
				case kind != "new" && kind != "" && above[i] != nil:
					row[place(c)] = kind
				default:
					n++
					row[place(c)], above[i] = modelCell(t, c, n)
					if c.As == "ignore" {
						ignored = append(ignored, row[place(c)])
					}
				}
				above[i](&r)
			}
			want = append(want, r)
		}
		var file strings.Builder
		_ = csv.NewWriter(&file).WriteAll(rows)
		read, err := readAll(file.String(), Options{Mapping: m})
		var got []report.Report
		for _, row := range read {
			if slices.ContainsFunc(ignored, func(cell string) bool { return strings.Contains(row.Remarks, cell) }) {
				t.Fatalf("%s\n%s\nthe remarks %q hold an ignored cell", m, &file, row.Remarks)
			}
			row.Remarks = "" // The importer's tests check those.
			got = append(got, row.Report)
		}
		if diff := cmp.Diff(want, got); err != nil || diff != "" {
			t.Fatalf("%s\n%s\n%v (-want +got):\n%s", m, &file, err, diff)
		}
	})
}
