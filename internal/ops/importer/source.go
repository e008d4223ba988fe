package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"crest/internal/model/reportfile"
)

// source is a file of reports. It is read more than once, since the order of
// its dates and which of its rows are identical depend on all of it.
type source struct {
	*reportfile.File
	reportfile.Survey
	// names gives ids, and secondNames those that the second release gave.
	names, secondNames *namer
	trend              trend
}

// start surveys the file for sending, and says how it is read.
func start(ctx context.Context, file io.ReaderAt, o Options) (*source, *progress, error) {
	if o.Over < 0 {
		return nil, nil, fmt.Errorf("--over %v is negative: give a length of time, such as 10m", o.Over)
	}
	f, err := reportfile.Open(file, o.Options)
	if err != nil {
		return nil, nil, err
	}
	s, err := survey(ctx, f)
	if err != nil {
		return nil, nil, err
	}
	// JSON's times are sent as written, so only a replay depends on their order.
	if s.Unsettled != nil && (!s.Layout.JSON || o.Over > 0) {
		return nil, nil, s.Unsettled
	}
	if s.Rounded != nil && !o.OnlyReads {
		return nil, nil, s.Rounded
	}
	s.describe(o.Log)
	return s, newProgress(o.Log, s.Rows), nil
}

// errorName matches a name that an API's refusal has beside its "message".
var errorName = regexp.MustCompile(`^(?i)errors?(\.|$)|^(status_?)?code$`)

func (s *source) isServersError() bool {
	l := s.Layout
	return l.JSON && !l.Own && !s.placed() && (strings.HasSuffix(l.Format, `"errors"`) || s.Rows == 1 && slices.ContainsFunc(l.Ignored, errorName.MatchString))
}

func (s *source) placed() bool {
	return s.Layout.Has("lat") || s.Layout.Has("position") || s.Layout.Has("place")
}

// survey reads what must be known before the first report is sent.
func survey(ctx context.Context, f *reportfile.File) (s *source, err error) {
	s = &source{File: f, names: newNamer(), secondNames: newNamer()}
	switch s.Survey, err = f.Survey(ctx); {
	case err == nil && s.isServersError():
		return nil, errors.New("this JSON is a server's error message, not its reports: download it again")
	case err != nil:
		return nil, err
	case s.Rows == 0:
		return nil, errors.New("there are no rows below the header")
	}
	return s, s.EachWithSecond(ctx, func(row *reportfile.Row) error {
		if row.Err == nil && row.ID == "" {
			s.names.expect(s.itemOf(row).gist())
		}
		if second, d := s.second(row); second != nil && second.ID == "" {
			s.secondNames.expect(d)
		}
		if exported := s.Layout.Own && row.Seq != 0; !exported { // whose order is its log's
			s.trend.see(s.itemOf(row))
		}
		return nil
	})
}

func (s *source) itemOf(row *reportfile.Row) *item {
	at := moment{when: cmp.Or(row.Received, row.Claimed, row.About), dayOnly: row.DayOnly && row.Received.IsZero()}
	return &item{Row: row, derived: row.ID == "", moment: at}
}

func (s *source) describe(log io.Writer) {
	fmt.Fprintf(log, "Reading %d rows of %s, from these columns (--column FIELD=NAME takes another):\n%s", s.Rows, s.Layout.Format, s.Layout.Columns())
	if s.Dates != "" {
		fmt.Fprintf(log, "Dates are %s.\n", s.Dates)
	}
	if s.trend.inDoubt() {
		fmt.Fprintln(log, "The times do not show clearly which way the file runs, so an all-clear counts as older than a row with its time.")
	}
	if !s.placed() {
		fmt.Fprintln(log, "No column gives a position or a place, so only the text or a photo can.")
	}
}

// items calls send, in the file's order, for each row that a cloudlet would take, and tells p about the others.
func (s *source) items(ctx context.Context, p *progress, send func(*item) error) error {
	s.names.restart()
	s.secondNames.restart()
	originals := originals{s.Corrected, map[originalKey]*item{}}
	used := s.Layout
	return s.EachWithSecond(ctx, func(row *reportfile.Row) error {
		it := s.itemOf(row)
		if second, d := s.second(row); second != nil {
			if second.ID == "" {
				second.ID = s.secondNames.name(d)
			}
			it.formers, row.Second = []*item{second}, nil
		}
		if err := cmp.Or(row.Err, row.Validate(len(row.Photos))); err != nil {
			p.bad(row.At, err)
			return nil
		}
		switch {
		case it.derived && it.RecordHash != "":
			it.ID = "~" + it.RecordHash // as its own cloudlet names it
		case it.derived:
			it.ID = s.names.name(it.gist())
		}
		originals.link(it)
		for _, former := range it.formers {
			former.original = it.original
		}
		if it.Location != nil && !slices.Contains(it.Cautions, reportfile.UnreadPosition) {
			p.pinned++
		}
		for _, text := range it.Cautions {
			p.caution(row.At, text)
		}
		for _, column := range it.LeftOut {
			if used.Uses(column) { // or else it is listed as ignored
				p.caution(row.At, fmt.Sprintf("a cell of %.80q is left out, since another stands for the same thing, or it says nothing of the event", column))
			}
		}
		return send(it)
	})
}
