// Package reportfile reads a file of reports in any form that package table
// takes: a spreadsheet, the export of a survey or 311 system, a workload, or
// crest's own export. Every command that takes such a file reads it here.
package reportfile

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// Options holds what the user says about a file. The zero value suits most.
type Options struct {
	// Columns holds the user's choices, each written FIELD=COLUMN.
	Columns []string
	// Sheet, unless empty, is the only sheet or JSON list to read.
	Sheet string
	// Dates is DayFirst or MonthFirst, or empty to learn that from the file.
	Dates string
	// Order is OldestFirst or NewestFirst, or empty to learn that from the file.
	Order string
	// Incoming is the code that marks a citizen's message where the direction is given as one, or AnyIncoming.
	Incoming string
	// Zone is that of the times that name none, such as America/Chicago. It is UTC if empty.
	Zone string
	// Truth reads a workload's "truth", which only scoring code may.
	Truth bool
	// IsCall, unless nil, reports whether words would be a call for help as a message. It must be safe for concurrent use.
	IsCall func(words string) bool
}

// Row is a report with what its file says beside it.
type Row struct {
	report.Report
	At table.At
	// Err says why the row cannot be read. The report is not validated.
	Err error
	// Cautions say what was left out of a row that is good all the same.
	Cautions []string
	// LeftOut names the columns whose cells in this row could have stood for a field, and are not in the report.
	LeftOut []string

	Producer string
	// Received and Claimed are zero if they are absent or cannot be read. Claimed is Time
	// as read, and is not worked out for crest's own format.
	Received, Claimed time.Time
	// About orders a row whose Claimed is zero: it is Time without its zone. A bare clock lies in the year 0.
	About time.Time
	// DayOnly means that Claimed is the start of a day, since the row has no clock.
	DayOnly bool
	// UnreadClock means that the row has a clock, and at most its day is known.
	UnreadClock bool
	// EitherHalf means that its clock may be before noon or after, unless the Survey finds TwentyFourHours.
	EitherHalf bool
	// BadReceived holds a received time that cannot be read.
	BadReceived string
	Seq         uint64
	PhotoCount  int
	// Photos are files in the folder of this one.
	Photos []string
	Truth  string
	// RecordHash is what an export names a report without an id by.
	RecordHash string
	// HereAt is the position of its cloudlet, if an exported report says that the event is there.
	HereAt string
	// Lapsed means that an exported report has been counted, and has left the window.
	Lapsed bool

	// WallClock is the claimed time as the file shows it, whatever the options and however a spreadsheet saves it.
	WallClock string
	// NamedPhotos are the row's photos, even if the options leave them out.
	NamedPhotos []string
	// Apart holds cells that are not saved, and still tell the row from another, such as a name.
	Apart []string
	// OtherTimes is Time as it is read without Options.Zone, or with the other order of dates.
	OtherTimes []string
	// Second is the row as the second release read it. Only File.EachWithSecond sets it, and only if that row was good.
	Second *Row
	// OtherClocks is the row as it is read before or after a spreadsheet cuts its clock to an hour, as 0010 to 10. Only File.EachWithSecond sets it.
	OtherClocks []*Row
}

func (r *Row) caution(text string) { r.Cautions = append(r.Cautions, text) }

// Stream reads a file once, on all cores, and calls each with its rows in order until that fails.
// It does not learn the order of dates.
func Stream(file io.Reader, o Options, each func(*Row) error) error {
	reader, err := o.open(file)
	if err != nil {
		return err
	}
	return o.mapping(reader.Layout()).read(reader, each)
}

func (o Options) open(file io.Reader) (*table.Reader, error) {
	_, errTimes := o.calendar()
	schema, err := o.schema()
	if err = cmp.Or(err, errTimes); err != nil {
		return nil, err
	}
	return table.NewReader(file, schema)
}

func (m mapping) read(reader *table.Reader, each func(*Row) error) error {
	for row := range table.Convert(reader, m.row) {
		if err := each(row); err != nil {
			return err
		}
	}
	return reader.Err()
}

// File is a file of reports that can be read again and again.
type File struct {
	// Layout is as of the latest reading.
	Layout table.Layout

	file    io.ReaderAt
	options Options
	// reader is the latest one.
	reader *table.Reader
}

// Open reads the start of a file, and refuses one that it does not understand.
func Open(file io.ReaderAt, o Options) (*File, error) {
	f := &File{file: file, options: o}
	_, err := f.start()
	return f, err
}

func (f *File) start() (_ *table.Reader, err error) {
	if f.reader == nil || !f.reader.Rereads() {
		if f.reader, err = f.options.open(io.NewSectionReader(f.file, 0, math.MaxInt64)); err != nil {
			return nil, err
		}
	}
	f.Layout = f.reader.Layout()
	return f.reader, nil
}

// Each calls each with the rows in order, bad ones included, until that fails.
func (f *File) Each(ctx context.Context, each func(*Row) error) error {
	return f.each(ctx, false, each)
}

// EachWithSecond is Each, and sets Row.Second.
func (f *File) EachWithSecond(ctx context.Context, each func(*Row) error) error {
	return f.each(ctx, true, each)
}

func (f *File) each(ctx context.Context, withSecond bool, each func(*Row) error) error {
	reader, err := f.start()
	if err != nil {
		return err
	}
	m := f.options.mapping(f.Layout)
	m.withSecond = withSecond
	err = m.read(reader, func(row *Row) error { return cmp.Or(ctx.Err(), each(row)) })
	f.Layout = reader.Layout()
	return err
}

// manyRows is how many rows show what a column is for.
const manyRows = 10

// Survey is what a whole file shows.
type Survey struct {
	// Rows counts good and bad rows.
	Rows int
	// Dates is the order of days and months, if any date depends on it.
	Dates string
	// TwentyFourHours is true if a clock shows that the file counts them.
	TwentyFourHours bool
	// Unsettled, unless nil, says which date could be read both ways.
	Unsettled error
	// Rounded, unless nil, says where a spreadsheet has cut an id or a phone number short.
	Rounded error
	// Corrected holds the ids and the seqs that corrections name.
	Corrected map[string]bool
}

// Survey reads the whole file, and refuses one that can be read in two ways. Later readings take dates in the order that it finds.
func (f *File) Survey(ctx context.Context) (Survey, error) {
	reader, err := f.start()
	if err != nil {
		return Survey{}, err
	}
	m := f.options.mapping(f.Layout)
	s := Survey{Corrected: map[string]bool{}}
	var dates dateSurvey
	unclear := 0
	for row := range table.Convert(reader, m.glance) {
		if err := cmp.Or(ctx.Err(), row.ambiguous); err != nil {
			return s, err
		}
		s.Rows, s.Rounded = s.Rows+1, cmp.Or(s.Rounded, row.rounded)
		if row.unclearDanger != "" {
			unclear++
		}
		// A column of grades, such as low and high, would make a call of every row.
		if unclear >= manyRows && 2*unclear > s.Rows {
			return s, fmt.Errorf("%v: most cells of %.80q say neither yes nor no: write those, or leave the column out with --column danger=", row.at, row.unclearDanger)
		}
		if row.corrects != "" {
			s.Corrected[strings.Clone(row.corrects)] = true
		}
		s.TwentyFourHours = s.TwentyFourHours || row.twentyFourHours
		dates.see(row.time, row.at)
		dates.see(row.received, row.at)
	}
	if f.Layout = reader.Layout(); f.options.Dates == "" {
		f.options.Dates, s.Unsettled = dates.order()
	}
	s.Dates = f.options.Dates
	return s, cmp.Or(reader.Err(), ctx.Err())
}

// glimpse is what a Survey takes from a row.
type glimpse struct {
	at                       table.At
	time, received, corrects string
	unclearDanger            string
	ambiguous, rounded       error
	twentyFourHours          bool
}

func (m mapping) glance(in table.Row) glimpse {
	if in.Err != nil {
		return glimpse{}
	}
	c := m.choose(in)
	cells := c.cells
	g := glimpse{
		at: in.At, time: calendar{}.written(cells), received: cells[receivedField].Text, corrects: cmp.Or(cells[correctsIDField].Text, cells[correctsField].Text),
	}
	g.unclearDanger, g.twentyFourHours = c.unclearDanger, c.twentyFourHours
	if c.ambiguous != nil {
		g.ambiguous = fmt.Errorf("%v: %w", in.At, c.ambiguous)
	}
	for _, field := range []int{idField, reporterField, phoneField} {
		if cell := cells[field]; !m.own && rounded.MatchString(cell.Text) {
			g.rounded = fmt.Errorf("%v: a spreadsheet has rounded %.80q to %s, so rows cannot be told from those imported before: "+
				"import the file as it was before that, or leave the column out with --column %s=", in.At, cell.Column, cell.Text, fields[field].Name)
		}
	}
	return g
}
