package reportfile

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"strings"
	"time"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// Options holds what the user says about a file. The zero value suits most.
type Options struct {
	// Mapping, unless nil, is followed in place of a guess. The other options guide the guess, or override its settings.
	Mapping *Mapping
	// Columns holds the user's choices, each written FIELD=COLUMN.
	Columns []string
	// Sheet, unless empty, is the only sheet or JSON list to read.
	Sheet string
	// Dates is DayFirst or MonthFirst, or empty to learn that from the file.
	Dates string
	// Now, unless zero, rules out an order of day and month that puts recent reports in the future.
	Now time.Time
	// Order is OldestFirst or NewestFirst, or empty to learn that from the file.
	Order string
	// Incoming is the code that marks a citizen's message where the direction is given as one, or AnyIncoming.
	Incoming string
	// Zone is that of the times that name none, such as America/Chicago. It is UTC if empty.
	Zone string
	// Truth reads a workload's "truth", which only scoring code may.
	Truth bool
	// Read, unless nil, reads a report as a cloudlet would. It must be safe for concurrent use.
	Read func(*report.Report) Sense
}

// Sense is what a cloudlet makes of a report. Foreign means that it is in no language that the cloudlet knows.
// Grave means that it tells what threatens somebody, and Hurt that this is more than being trapped.
type Sense struct{ Call, HasKind, Grave, Hurt, Foreign bool }

// Travels reports whether the report would reach a commander.
func (s Sense) Travels() bool { return s.Call || s.Foreign }

// Row is a report with what its file says beside it.
type Row struct {
	report.Report
	At table.At
	// Err says why the row cannot be read. The report is not validated.
	Err error
	// Cautions say what was left out of a row that is good all the same.
	Cautions []string
	// Cells are the row's filled cells, whether or not they are read. Crest's own format has none.
	Cells []Written
	// Rounded, unless empty, says where a spreadsheet has cut the id or the sender's number short.
	Rounded string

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
	// EitherHalf means that its clock may be before noon or after, unless another row's shows a count of TwentyFourHours.
	EitherHalf, TwentyFourHours bool
	// BadReceived holds a received time that cannot be read.
	BadReceived string
	Seq         uint64
	PhotoCount  int
	// Photos are files in the folder of this one.
	Photos []string
	Truth  string

	// WrittenTime is the claimed time before it was read.
	WrittenTime string
	// WallClock is the claimed time as the file shows it, whatever the options and however a spreadsheet saves it.
	WallClock string
	// NamedPhotos are the row's photos, even if the options leave them out.
	NamedPhotos []string
	// Apart holds cells that are not saved, and still tell the row from another, such as a name.
	Apart []string
	// Telling holds all cells that are not read, and may tell its household from another.
	Telling []Telling
	// OtherTimes is Time as it is read without Options.Zone, or with the other order of dates.
	OtherTimes []string
	// OtherClocks is the row as it is read before or after a spreadsheet cuts its clock to an hour, as 0010 to 10.
	OtherClocks []*Row
}

// Written is a cell as its file has it. A ditto is in Mark, and written out in Text.
type Written struct{ Column, Text, Mark string }

func (r *Row) caution(format string, args ...any) {
	if text := fmt.Sprintf(format, args...); !slices.Contains(r.Cautions, text) {
		r.Cautions = append(r.Cautions, text)
	}
}

// with takes from a mapping the settings that the options leave open.
func (o Options) with(m *Mapping) Options {
	if m == nil {
		return o
	}
	o.Sheet, o.Zone, o.Order = cmp.Or(o.Sheet, m.Sheet), cmp.Or(o.Zone, m.Zone), cmp.Or(o.Order, m.Order)
	if m.Dates != Undecided {
		o.Dates = cmp.Or(o.Dates, m.Dates)
	}
	return o
}

// Stream calls each with a file's rows in order, until that fails. It reads crest's own format once, on all cores, and holds any other in memory.
func Stream(file io.Reader, o Options, each func(*Row) error) error {
	start := &recorder{in: file, kept: &bytes.Buffer{}}
	reader, err := o.with(o.Mapping).open(start)
	if err != nil {
		return err
	}
	if layout := reader.Layout(); layout.Own {
		start.kept = nil
		return eachRow(reader, table.Convert(reader, o.builder(layout).ownRow), each)
	}
	if _, err := io.Copy(io.Discard, start); err != nil {
		return err
	}
	f, err := Open(bytes.NewReader(start.kept.Bytes()), o)
	if err != nil {
		return err
	}
	return f.Each(context.Background(), each)
}

// recorder keeps what is read, while kept is not nil.
type recorder struct {
	in   io.Reader
	kept *bytes.Buffer
}

func (r *recorder) Read(p []byte) (int, error) {
	n, err := r.in.Read(p)
	if r.kept != nil {
		r.kept.Write(p[:n])
	}
	return n, err
}

func (o Options) open(file io.Reader) (*table.Reader, error) {
	_, errTimes := o.calendar()
	schema, err := o.schema()
	if err = cmp.Or(err, errTimes); err != nil {
		return nil, err
	}
	return table.NewReader(file, schema)
}

// eachRow passes over the results that are nil.
func eachRow[T any](reader *table.Reader, rows iter.Seq[*T], each func(*T) error) error {
	for row := range rows {
		if row == nil {
			continue
		}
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
	// Mapping is the one that is followed, once there has been a Survey. Crest's own format has none.
	Mapping *Mapping

	file    io.ReaderAt
	options Options
	mayBeID []string
	// reader is the latest one.
	reader *table.Reader
}

// Open reads the start of a file, and refuses one that is no table.
func Open(file io.ReaderAt, o Options) (*File, error) {
	f := &File{file: file, options: o.with(o.Mapping)}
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

// scan puts each row through convert, with the mapping's dittos written out. It uses all cores if there are none.
func scan[T any](ctx context.Context, f *File, m *Mapping, convert func(table.Row) *T, each func(*T) error) error {
	reader, err := f.start()
	if err != nil {
		return err
	}
	rows := table.Convert(reader, convert)
	if dittos := newDittos(m); dittos != nil {
		rows = func(yield func(*T) bool) {
			for row := range reader.Rows() {
				if !m.skips(row.All) {
					dittos.writeOut(row)
				}
				if !yield(convert(row)) {
					return
				}
			}
		}
	}
	err = eachRow(reader, rows, func(row *T) error { return cmp.Or(ctx.Err(), each(row)) })
	f.Layout = reader.Layout()
	return err
}

// Each calls each with the rows in order, bad ones included, until that fails. It makes a Survey first, if there has been none.
func (f *File) Each(ctx context.Context, each func(*Row) error) error {
	if f.Layout.Own {
		return scan(ctx, f, &Mapping{}, f.options.builder(f.Layout).ownRow, each)
	}
	if f.Mapping == nil {
		if _, err := f.Survey(ctx); err != nil {
			return err
		}
	}
	return scan(ctx, f, f.Mapping, newFollower(f.options.builder(f.Layout), f.Mapping).row, each)
}

// Survey is what a whole file shows.
type Survey struct {
	// Rows counts good and bad rows, but none that the mapping skips.
	Rows int
	// Unsettled, unless nil, is the Refusal for a date that could be read both ways. The caller decides whether that matters.
	Unsettled error
}

// Survey settles the mapping, or returns a *Refusal.
func (f *File) Survey(ctx context.Context) (s Survey, err error) {
	m, rows := &Mapping{}, 0
	if !f.Layout.Own {
		g, err := f.guess(ctx)
		if err != nil {
			return s, err
		}
		if m, rows = g.mapping, g.profile.rows+g.profile.badRows; len(g.doubts()) > 0 {
			return s, &Refusal{g.doubts(), m}
		}
		if g.unsettled != nil {
			s.Unsettled = &Refusal{[]string{g.unsettled.Error()}, m}
		}
		f.Mapping, f.options, f.mayBeID = m, f.options.with(m), m.namedLikeIDs()
	}
	if s.Rows = rows; f.Layout.Own || len(m.Rows) > 0 {
		s.Rows = 0
		err = scan(ctx, f, m, func(row table.Row) *bool { return new(row.Err != nil || !m.skips(row.All)) }, func(counts *bool) error {
			if *counts {
				s.Rows++
			}
			return nil
		})
	}
	return s, err
}

// Columns lists what is read and what is ignored, a line each.
func (f *File) Columns() string {
	l := f.Layout
	if f.Mapping == nil {
		return l.Columns()
	}
	l.Used, l.Ignored = nil, nil
	var more strings.Builder
	for _, c := range f.Mapping.Columns {
		role := string(c.As)
		if c.Fallback {
			role = "else " + role
		}
		switch i := slices.IndexFunc(l.Used, func(u table.Use) bool { return u.Field == role }); {
		case c.As == asRemark:
			fmt.Fprintf(&more, "Shown beside a call, and read if a cell is a call for help: %.200q\n", c.Name)
		case c.As == as(departmentField):
			fmt.Fprintf(&more, "Ignored columns, unless a row says nothing else: %.200q\n", c.Name)
		case !c.As.isSaved(), c.As == as(photosField) && f.options.leavesOutPhotos():
			l.Ignored = append(l.Ignored, c.Name)
		case i < 0:
			l.Used = append(l.Used, table.Use{Field: role, Columns: []string{c.Name}})
		default:
			l.Used[i].Columns = append(l.Used[i].Columns, c.Name)
		}
	}
	for _, v := range slices.Concat(f.Mapping.Marks, f.Mapping.Rows) {
		switch v.Is {
		case Ditto:
			fmt.Fprintf(&more, "Read as a ditto of the cell above: %.200q\n", v.Text)
		case Skip:
			fmt.Fprintf(&more, "Ignored as a total or a footer: the row %.200q\n", v.Text)
		}
	}
	if slices.ContainsFunc(f.Mapping.Columns, func(c Column) bool { return c.As == asDetail || c.As == asStatus }) {
		more.WriteString("The words of an ignored column are still read for danger and shown beside a call, unless the mapping has it as ignore.\n")
	}
	return l.Columns() + more.String()
}

// Has reports whether some column is read as a field.
func (f *File) Has(field string) bool {
	if f.Mapping == nil {
		return f.Layout.Has(field)
	}
	return slices.ContainsFunc(f.Mapping.Columns, func(c Column) bool { return string(c.As) == field })
}

// Order is the direction in which the user says that the file runs, or empty.
func (f *File) Order() string { return f.options.Order }
