package importer

import (
	"encoding/csv"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// cellShapes gives, for columns of many names, the shape of a cell around its token.
var cellShapes = map[string][]string{
	"the water rose to mark %d today": {"Description", "Details", "Comments", "Notes", "What happened?", "Title", "Subject", "Status notes", "Resolution - notes"},
	"504%d":                           {"Phone", "Mobile", "Home phone", "Responder phone", "Contact", "Reported by", "From"},
	"504%d, ask for Joe":              {"Callback", "Telephone"},
	"w%d":                             {"ID", "Reference", "Category", "Type", "Department", "Colour", "deviceid", "User", "Email", "Time", "Date"},
	"Lane w%d":                        {"Address", "Location", "Where is it?", "GPS"},
	"Yes - w%d":                       {"Life in danger"},
	"maybe w%d":                       {"Danger"},
}

// randomLayout is a file in which each filled cell has a token of its own.
type randomLayout struct {
	// parts are tables, each with its header first. columns gives the column of each token.
	parts   [][][]string
	columns map[string]string
}

func drawLayout(t *rapid.T, next *int) randomLayout {
	shapes := map[string]string{}
	var names []string
	for shape, columns := range cellShapes {
		for _, name := range columns {
			shapes[name], names = shape, append(names, name)
		}
	}
	slices.Sort(names)
	shapes["Message"] = "a tree fell at pole %d today"
	base := append(rapid.SliceOfNDistinct(rapid.SampledFrom(names), 1, 8, rapid.ID).Draw(t, "columns"), "Message")
	l := randomLayout{columns: map[string]string{}}
	for range rapid.IntRange(1, 2).Draw(t, "parts") {
		header := rapid.Permutation(base).Draw(t, "header")
		if more := rapid.SampledFrom(names).Draw(t, "added"); !slices.Contains(header, more) {
			header = append(header, more)
		}
		part := [][]string{header}
		for range rapid.IntRange(1, 4).Draw(t, "rows") {
			row := make([]string, len(header))
			for i, name := range header {
				if name == "Message" || rapid.Bool().Draw(t, "filled") {
					*next++
					row[i], l.columns[strconv.Itoa(*next)] = fmt.Sprintf(shapes[name], *next), name
				}
			}
			part = append(part, row)
		}
		l.parts = append(l.parts, part)
	}
	return l
}

func (l randomLayout) write(format string) string {
	var file strings.Builder
	var sheets []sheet
	for n, part := range l.parts {
		sheets = append(sheets, sheet{name: fmt.Sprint("Day ", n)})
		for y, row := range part {
			object, cells := map[string]string{}, make([]any, len(row))
			for x, cell := range row {
				object[part[0][x]], cells[x] = cell, cell
			}
			if sheets[n].rows = append(sheets[n].rows, cells); format == "JSON" && y > 0 {
				_ = json.NewEncoder(&file).Encode(object)
			}
		}
		if format == "CSV" {
			_ = csv.NewWriter(&file).WriteAll(part)
		}
	}
	if format == "xlsx" {
		return workbook(nil, sheets...)
	}
	return file.String()
}

func TestEveryFilledCellIsSavedOrNamedAndASecondImportAddsNothing(t *testing.T) {
	s, next, imported := newStation(t, "p0"), 2_000_000, 0
	rapid.Check(t, func(rt *rapid.T) {
		l := drawLayout(rt, &next)
		file, before := l.write(rapid.SampledFrom([]string{"CSV", "JSON", "xlsx"}).Draw(rt, "format")), s.log.Head()
		var log strings.Builder
		o := Options{To: []Cloudlet{s.Cloudlet}, Log: &log}
		counts, err := Import(t.Context(), strings.NewReader(file), o)
		if err != nil {
			if !says(err, "--sheet") || s.log.Head() != before {
				rt.Fatalf("%q: %v\n%s", l.parts, err, &log)
			}
			return
		}
		imported++
		saved, _ := json.Marshal(s.reports(t)[before:])
		var named string
		for line := range strings.Lines(log.String()) {
			if strings.HasPrefix(line, "Ignored columns") || strings.HasPrefix(line, "note:") && strings.Contains(line, "left out") {
				named += line
			}
		}
		for token, column := range l.columns {
			if !strings.Contains(string(saved), token) && (column == "Message" || !strings.Contains(named, strconv.Quote(column))) {
				rt.Fatalf("%s of %q is neither saved nor named: %q\n%s%s", token, column, l.parts, &log, saved)
			}
		}
		if again, err := Import(t.Context(), strings.NewReader(file), o); err != nil || again.Repeated != counts.Rows || s.log.Head() != before+uint64(counts.Saved) {
			rt.Fatalf("%q gave %+v, and then %+v, %v", l.parts, counts, again, err)
		}
	})
	if imported == 0 {
		t.Error("every file was refused")
	}
}
