package fleet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/reportfile"
)

const (
	idColumn = iota
	nameColumn
	latColumn
	lonColumn
	kbpsColumn
	budgetColumn
	dailyColumn
	uplinkColumn
)

const sheetRemedy = "name the columns id, name, lat, lon, kbps, budget_bytes and daily_bytes; only id and kbps are needed"

var sheetColumns = table.Schema{
	Fields: []table.Field{
		idColumn:     {Name: "id", Synonyms: "cloudletid producerid nodeid siteid cloudlet producer"},
		nameColumn:   {Name: "name", Synonyms: "sitename nombre nom"},
		latColumn:    table.Lat,
		lonColumn:    table.Lon,
		kbpsColumn:   {Name: "kbps", Synonyms: "kbits", Like: regexp.MustCompile(`\b(kbps|rate|speed|bandwidth)\b`)},
		budgetColumn: {Name: "budget_bytes", Synonyms: "budgetbytes"},
		dailyColumn:  {Name: "daily_bytes", Synonyms: "dailybytes"},
		uplinkColumn: {Name: "uplink"},
	},
	Needs:      [][]string{{"id"}, {"kbps"}},
	Remedy:     sheetRemedy,
	ChoosePart: "save the sheet of cloudlets as a file of its own",
	Matters:    table.MayBeDegrees,
}

var (
	inKbps = regexp.MustCompile(`\bkb(ps|its?)\b`)
	// inBytes goes by a header as it is written, since only its capital tells "kBps" from "kbps".
	inBytes     = regexp.MustCompile(`[kK]Bps|(?i:byte|octet)`)
	ofDownloads = regexp.MustCompile(`\b(down\w*|dl|rx|in(bound|coming)|receive\w*|descarga|bajada|descendant)\b`)
	ofUploads   = regexp.MustCompile(`\bup(load|link|stream)?\b`)
	summingUp   = regexp.MustCompile(`(?i)^((grand|sub|fleet)[ _-]?)?(tota(l|ls|les|ux)|sum|suma|somme|average|avg|mean)$`)
)

// thousands matches "1,024" and "1.024", which are a thousand times apart in two countries.
var thousands = regexp.MustCompile(`^[1-9]\d{0,2}[,.]\d{3}$`)

// parseSheet reads a fleet as CSV or xlsx, with a row for each cloudlet. A bad row refuses the file.
func parseSheet(data []byte) (*Fleet, error) {
	file, err := table.NewReader(bytes.NewReader(data), sheetColumns)
	if err != nil {
		return nil, err
	}
	f := &Fleet{}
	for row := range file.Rows() {
		p, err := parseRow(row)
		if err != nil {
			return nil, fmt.Errorf("%v: %w", row.At, err)
		}
		if p.sumsUp(f.Producers) {
			return nil, fmt.Errorf("%v: %q has no site, and the sum of the rates above it; delete it if it is a total, or give its site", row.At, p.ID)
		}
		f.Producers = append(f.Producers, p)
	}
	if f.Ignored = file.Layout().Ignored; file.Err() == nil && len(f.Producers) == 0 {
		return nil, errors.New("no cloudlets; give each a row")
	}
	return f, cmp.Or(file.Err(), f.validate())
}

// sumsUp reports whether a row looks like the total of those above it, whatever it is called.
func (p Producer) sumsUp(above []Producer) bool {
	if p.HasSite() || len(above) < 2 {
		return false
	}
	var kbps float64
	for _, other := range above {
		if !other.HasSite() {
			return false
		}
		kbps += other.Kbps
	}
	return math.Abs(kbps-p.Kbps) < 0.5
}

func parseRow(row table.Row) (p Producer, err error) {
	if row.Err != nil {
		return p, row.Err
	}
	cells := row.Cells
	for field, best := range cells {
		if best.Err != nil {
			return p, best.Err
		}
		if len(best.Rivals) > 0 && best.Ties(best.Rivals[0]) && best.Text != best.Rivals[0].Text {
			return p, fmt.Errorf("both %.80q and %.80q may hold the %s: %s", best.Column, best.Rivals[0].Column, sheetColumns.Fields[field].Name, sheetRemedy)
		}
	}
	if cells[uplinkColumn].Filled() {
		return p, errors.New("a table cannot give a shared uplink's own rate; describe this fleet in JSON, or rename the column if no link is shared")
	}
	switch rate := cells[kbpsColumn]; {
	case !rate.Filled():
	case !inKbps.MatchString(rate.Words()) || inBytes.MatchString(rate.Column):
		return p, fmt.Errorf("give %.80q in kilobits a second, and name it kbps", rate.Column)
	case ofDownloads.MatchString(rate.Words()) && !ofUploads.MatchString(rate.Words()):
		return p, fmt.Errorf("%.80q is the rate toward the cloudlet; give the rate at which it can send, and name that kbps", rate.Column)
	}
	if id := strings.Trim(cells[idColumn].Text, " :"); summingUp.MatchString(id) {
		return p, fmt.Errorf("%q looks like a row that sums up the others; delete it, or give that cloudlet another ID", id)
	}
	lat, latErr := degrees(cells[latColumn])
	lon, lonErr := degrees(cells[lonColumn])
	kbps, kbpsErr := amount(cells[kbpsColumn])
	budget, budgetErr := amount(cells[budgetColumn])
	daily, dailyErr := amount(cells[dailyColumn])
	p = Producer{
		ID: strings.TrimSpace(cells[idColumn].Text), Name: strings.Join(strings.Fields(cells[nameColumn].Text), " "),
		Kbps: kbps, BudgetBytes: wholeBytes(budget), DailyBytes: wholeBytes(daily),
	}
	return p, cmp.Or(latErr, lonErr, kbpsErr, budgetErr, dailyErr, p.SetSite(lat, lon), p.Validate())
}

// degrees returns nil for an empty cell.
func degrees(cell table.Cell) (*float64, error) {
	if table.Missing(cell.Text) {
		return nil, nil
	}
	if value, ok := reportfile.Degrees(reportfile.Signed(cell)); ok {
		return &value, nil
	}
	return nil, fmt.Errorf("%.40q in %.80q is not in degrees, such as -89.92", cell.Text, cell.Column)
}

// amount returns zero for an empty cell.
func amount(cell table.Cell) (float64, error) {
	if table.Missing(cell.Text) {
		return 0, nil
	}
	if value, ok := table.Number(cell.Text); ok && !thousands.MatchString(strings.TrimSpace(cell.Text)) {
		return value, nil
	}
	return 0, fmt.Errorf("write %.40q in %.80q as a plain number, with no unit and no mark between thousands", cell.Text, cell.Column)
}
