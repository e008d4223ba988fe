package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// source is a file of reports. It is read more than once, since the order of
// its dates and which of its rows are identical depend on all of it.
type source struct {
	*reportfile.File
	reportfile.Survey
	names *namer
	trend trend
	lines lineCount
	// corrected holds the ids and the seqs that corrections name.
	corrected map[string]bool
	// twentyFourHours is true if a clock shows that the file counts them.
	twentyFourHours bool
	hasRemarks      bool
	// rounded, unless nil, says where a spreadsheet has cut an id or a phone number short.
	rounded error
	// rowsOf counts each reporter's rows, and sendersRepeat is true if any has several.
	rowsOf        map[string]int
	sendersRepeat bool
	// searches has the survey gather the keys to ask the cloudlets for, and the keys of the ids that rows are given.
	searches         bool
	keys, derivedIDs map[report.Key]bool
	// directionMatters is true if the other direction would end a trouble.
	directionMatters bool
	// daysOnly has the rows whose clocks may be in either half of the day ordered as if they had none.
	daysOnly bool
}

// start surveys the file for sending, and says how it is read.
func start(ctx context.Context, file io.ReaderAt, o Options, searches bool) (*source, *progress, error) {
	if o.Over < 0 {
		return nil, nil, fmt.Errorf("--over %v is negative: give a length of time, such as 10m", o.Over)
	}
	if o.Twins != "" && o.Twins != TwinsSaved && o.Twins != TwinsNew {
		return nil, nil, fmt.Errorf("--twins %s: write %s or %s", o.Twins, TwinsSaved, TwinsNew)
	}
	f, err := o.open(file)
	if err != nil {
		return nil, nil, err
	}
	s, err := survey(ctx, f, searches)
	if err != nil {
		return nil, nil, err
	}
	// JSON's times are sent as written, so only a replay depends on their order.
	if s.Unsettled != nil && (!s.Layout.JSON || o.Over > 0) {
		return nil, nil, s.Unsettled
	}
	if s.rounded != nil && !o.OnlyReads {
		return nil, nil, s.rounded
	}
	if !o.OnlyReads {
		if s.directionMatters, err = s.checkDirection(ctx); err != nil {
			return nil, nil, err
		}
	}
	s.describe(o.Log)
	return s, newProgress(o.Log, s.Rows), nil
}

// open has a file's answers read as a cloudlet would read them.
func (o Options) open(file io.ReaderAt) (*reportfile.File, error) {
	o.Read = sense
	return reportfile.Open(file, o.Options)
}

// errorName matches a name that an API's refusal has beside its "message".
var errorName = regexp.MustCompile(`^(?i)errors?(\.|$)|^(status_?)?code$`)

func (s *source) isServersError() bool {
	l := s.Layout
	return l.JSON && !l.Own && !s.placed() && (strings.HasSuffix(l.Format, `"errors"`) || s.Rows == 1 && slices.ContainsFunc(l.Ignored, errorName.MatchString))
}

func (s *source) placed() bool {
	return s.Has("lat") || s.Has("position") || s.Has("place")
}

// survey reads what must be known before the first report is sent.
func survey(ctx context.Context, f *reportfile.File, searches bool) (s *source, err error) {
	s = &source{
		File: f, names: newNamer(), corrected: map[string]bool{}, trend: trend{told: f.Order()}, rowsOf: map[string]int{},
		searches: searches, keys: map[report.Key]bool{}, derivedIDs: map[report.Key]bool{},
	}
	switch s.Survey, err = f.Survey(ctx); {
	case err == nil && s.isServersError():
		return nil, errors.New("this JSON is a server's error message, not its reports: download it again")
	case err != nil:
		return nil, err
	case s.Rows == 0:
		return nil, errors.New("there are no rows below the header")
	}
	err = s.Each(ctx, func(row *reportfile.Row) error {
		if row.Err == nil {
			s.expect(s.itemOf(row))
		}
		if row.Rounded != "" && s.rounded == nil {
			s.rounded = fmt.Errorf("%v: %s", row.At, row.Rounded)
		}
		if row.IsCorrection() {
			s.corrected[strings.Clone(cmp.Or(row.CorrectsID, strconv.FormatUint(row.Corrects, 10)))] = true
		}
		s.twentyFourHours = s.twentyFourHours || row.TwentyFourHours
		s.hasRemarks = s.hasRemarks || row.Remarks != ""
		s.trend.see(s.itemOf(row))
		return nil
	})
	s.trend.eitherHalf = s.trend.eitherHalf && !s.twentyFourHours
	s.daysOnly = s.trend.doubtsClocks()
	return s, err
}

// expect notes a good row.
func (s *source) expect(it *item) {
	id := it.ID
	if !s.Layout.Own {
		id = report.Plain(id)
	}
	s.lines.see(id)
	if it.derived {
		d := it.gist()
		s.names.expect(d)
		id = d.id()
	}
	if it.Reporter != "" && !s.Layout.Own {
		s.rowsOf[it.Reporter]++
		s.sendersRepeat = s.sendersRepeat || s.rowsOf[it.Reporter] > 1
	}
	if !s.searches {
		return
	}
	if s.keys[report.SenderKey(it.Reporter, id)] = true; it.derived {
		s.derivedIDs[report.SenderKey("", id)] = true
	} else {
		s.keys[report.IDKey(id)] = true
	}
	for _, other := range s.IDs(it.Row) {
		s.keys[report.IDKey(other)] = true
	}
	sent := it.Report
	sent.ID = id
	s.keys[sent.ReadingKey()], s.keys[sent.SayingKey()], s.keys[it.rowKey()] = true, true, true
	// Rows that only their marks tell apart may have exchanged their ids, so the cloudlets must show them.
	if sent.Marks = it.marks(); !sent.Marks.Any() || !it.derived && !isLineNumber(id) {
		s.keys[sent.ReadingKey()] = true
	}
}

func (s *source) itemOf(row *reportfile.Row) *item {
	at := moment{when: cmp.Or(row.Received, row.Claimed, row.About), dayOnly: row.DayOnly && row.Received.IsZero()}
	if s.daysOnly && row.EitherHalf && row.Received.IsZero() {
		at = at.day()
	}
	return &item{Row: row, derived: row.ID == "", moment: at, exported: s.Layout.Own && row.Seq != 0}
}

// leaveHalfOpen keeps a clock such as 1:15 from being saved as the morning's, unless its file counts 24 hours. JSON's times are saved as written.
func (s *source) leaveHalfOpen(it *item) {
	if it.halfOpen = it.EitherHalf && !s.twentyFourHours && !it.Claimed.IsZero(); it.halfOpen && !s.Layout.JSON {
		it.Time = report.HalfOpenTime(it.Claimed)
		it.Cautions = append(it.Cautions, "no clock shows a count of 24 hours, as 09:30 and 13:15 do, so the time is saved as AM or PM, and may be either when compared with other files' rows")
	}
}

func (s *source) describe(log io.Writer) {
	fmt.Fprintf(log, "Reading %d rows of %s, from these columns (--column FIELD=NAME or --mapping takes others):\n%s", s.Rows, s.Layout.Format, s.Columns())
	if s.Mapping != nil && s.Mapping.Dates != "" && s.Unsettled == nil {
		fmt.Fprintf(log, "Dates are %s.\n", s.Mapping.Dates)
	}
	if s.daysOnly {
		fmt.Fprintf(log, "The clocks may count only to twelve, so each day's rows keep the file's order, taken as %v.\n", s.trend)
	}
	if s.directionMatters {
		fmt.Fprintf(log, "The file does not show for certain which way it runs. It is taken as %v, so a trouble outlasts an all-clear of the same time; --order settles it.\n", s.trend)
	}
	if !s.placed() {
		fmt.Fprintln(log, "No column gives a position or a place, so only the text or a photo can.")
	}
}

// items calls send, in the file's order, for each row that a cloudlet would take, and tells p about the others.
func (s *source) items(ctx context.Context, p *progress, send func(*item) error) error {
	s.names.restart()
	originals := originals{s.corrected, map[originalKey]*item{}}
	return s.Each(ctx, func(row *reportfile.Row) error {
		it := s.itemOf(row)
		if err := cmp.Or(row.Err, row.Validate(len(row.Photos))); err != nil {
			p.bad(row.At, err)
			return nil
		}
		s.leaveHalfOpen(it)
		if it.derived {
			it.ID = s.names.name(it.gist())
		}
		originals.link(it)
		if it.Location != nil && !slices.Contains(it.Cautions, reportfile.UnreadPosition) {
			p.pinned++
		}
		for _, text := range it.Cautions {
			p.caution(row.At, text)
		}
		return send(it)
	})
}
