package streets

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"crest/internal/base/table"
	"crest/internal/model/geo"
	"crest/internal/model/reportfile"
)

// Compiler makes a book of files of addresses.
type Compiler struct {
	records []record
	// listed holds the keys of the towns and streets that have their own record.
	listed map[uint64]bool
}

// NewCompiler returns one that has no addresses.
func NewCompiler() *Compiler { return &Compiler{listed: map[uint64]bool{}} }

// Summary tells what became of a file's rows.
type Summary struct {
	Taken, Skipped int
	// FirstSkipped says which row that was, and why.
	FirstSkipped error
}

// Add takes a file in any form that package table reads. Real ones have rows without a number or a position, which
// are skipped. If most are, the columns or the projection must be wrong, and the file is refused.
func (c *Compiler) Add(file io.Reader) (s Summary, _ error) {
	rows, err := table.NewReader(file, columns)
	if err != nil {
		return s, err
	}
	for row := range rows.Rows() {
		if err := c.addRow(row); err == nil {
			s.Taken++
		} else if s.Skipped++; s.FirstSkipped == nil {
			s.FirstSkipped = fmt.Errorf("%v: %w", row.At, err)
		}
	}
	if s.Taken <= s.Skipped {
		return s, cmp.Or(rows.Err(), errors.Join(fmt.Errorf("only %d of %d rows can be used", s.Taken, s.Taken+s.Skipped), s.FirstSkipped))
	}
	return s, rows.Err()
}

func (c *Compiler) addRow(row table.Row) error {
	if row.Err != nil {
		return row.Err
	}
	lat, latOK := reportfile.Degrees(reportfile.Signed(row.Cells[latField]))
	lon, lonOK := reportfile.Degrees(reportfile.Signed(row.Cells[lonField]))
	if !latOK || !lonOK || !geo.OnEarth(lat, lon) || lat == 0 && lon == 0 {
		return fmt.Errorf("%.40q, %.40q is not a position in degrees: export the layer in WGS 84 (EPSG:4326)", row.Cells[latField].Text, row.Cells[lonField].Text)
	}
	a, err := addressIn(row)
	if err != nil {
		return err
	}
	street := streetOf(a.street)
	if written := cmp.Or(row.Cells[wholeField].Text, row.Cells[numberField].Text+" "+row.Cells[streetField].Text); a.number == "" {
		return fmt.Errorf("%.60q does not begin with a house's number", written)
	} else if street.lacksItsNumber() {
		return fmt.Errorf("%.60q does not say which street or road: put the whole name in the column street", written)
	}
	c.list(streetKey(street.name))
	towns := a.towns
	for _, town := range towns {
		if a.state != "" {
			c.list(townKey(inState(town, someState)), townKey(inState(town, a.state)))
		}
	}
	if towns == nil {
		towns = []string{""}
	}
	if a.postcode != "" {
		towns = append(towns, a.postcode)
		c.list(townKey(somePostcode))
	}
	for _, town := range towns {
		for _, number := range listedNumbers(a.number, a.part) {
			c.records = append(c.records, record{houseKey(number, street.name), uint32(hash(town)), street.directionKey(), street.sortKey(), geo.FromDegrees(lat, lon)})
		}
		c.list(townKey(town))
	}
	return nil
}

func (c *Compiler) list(keys ...uint64) {
	for _, key := range keys {
		if key != 0 && !c.listed[key] {
			c.records, c.listed[key] = append(c.records, record{house: key}), true
		}
	}
}

// Write writes the book.
func (c *Compiler) Write(to io.Writer) error {
	slices.SortFunc(c.records, record.compare)
	c.records = slices.Compact(c.records)
	w := bufio.NewWriter(to)
	_, _ = w.WriteString(magic) // Flush returns any failure.
	for _, r := range c.records {
		_, _ = w.Write(r.appendTo(w.AvailableBuffer()))
	}
	return w.Flush()
}
