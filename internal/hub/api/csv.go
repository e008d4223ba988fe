package api

import (
	"bytes"
	"encoding/csv"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"crest/internal/model/ranking"
)

const (
	csvType = "text/csv; charset=utf-8"
	// byteOrderMark makes a spreadsheet read a file as UTF-8.
	byteOrderMark = "\ufeff"
)

var (
	eventColumns  = []string{"rank", "id", "title", "kind", "score", "reporters", "trend", "latitude", "longitude", "place"}
	statusColumns = []string{"epoch", "revision", "ends_at", "complete", "producers", "missing", "missing_ids"}
	// moreColumns come last, so that the others keep their positions.
	moreColumns = []string{"kinds", "disputed", "extent_m", "area", "unresolved", "unresolved_groups", "totals", "query", "last_known", "ranking_of"}
)

// encodeCSV writes a row for each event. A ranking without events gets one row
// with only its status: a bare header would pass for "all is quiet" even when
// every cloudlet is missing.
func (s *server) encodeCSV(r *ranking.Ranking) ([]byte, error) {
	status := []string{
		strconv.FormatInt(r.Epoch, 10), strconv.Itoa(r.Revision), r.EndsAt.UTC().Format(time.RFC3339Nano),
		strconv.FormatBool(r.Complete), strconv.Itoa(len(r.Producers)), strconv.Itoa(len(r.Missing)), inert(missingIDs(r)),
	}
	rows := [][]string{slices.Concat(eventColumns, statusColumns, moreColumns)}
	beyond := []string{strconv.Itoa(len(r.Unresolved)), inert(unresolvedGroups(r)), inert(totals(r)), queryOf(r), inert(lastKnown(r)), r.District}
	for _, e := range r.Events {
		var lat, lon string
		if e.Location != nil {
			lat, lon = degrees(e.Location.Lat), degrees(e.Location.Lon)
		}
		rows = append(rows, slices.Concat([]string{
			strconv.Itoa(e.Rank), e.ID, inert(e.Title), inert(e.Kind), strconv.FormatUint(e.Score, 10),
			strconv.FormatUint(e.Reporters, 10), string(e.Trend), lat, lon, inert(e.Place),
		}, status, []string{
			inert(strings.Join(kindsOf(e), "|")), strconv.FormatUint(e.Disputed, 10), strconv.FormatInt(e.ExtentM, 10), inert(strings.Join(circles(e.Area), "|")),
		}, beyond))
	}
	if len(r.Events) == 0 {
		rows = append(rows, slices.Concat(make([]string, len(eventColumns)), status, make([]string, len(moreColumns)-len(beyond)), beyond))
	}
	marks := s.csvMarks(r.Provisional)
	return csvOf(append([][]string{slices.Concat(rows[0], marks)}, marked(rows[1:], marks)...))
}

// csvMarks names the last columns of a file, which are there only if they are true of every row.
func (s *server) csvMarks(provisional bool) (marks []string) {
	if provisional {
		marks = append(marks, "provisional")
	}
	if s.isDrill() {
		marks = append(marks, "exercise")
	}
	return marks
}

func marked(rows [][]string, marks []string) [][]string {
	for i := range rows {
		rows[i] = slices.Concat(rows[i], slices.Repeat([]string{"true"}, len(marks)))
	}
	return rows
}

func csvOf(rows [][]string) ([]byte, error) {
	var out bytes.Buffer
	err := csv.NewWriter(&out).WriteAll(rows)
	return out.Bytes(), err
}

func degrees(d float64) string { return strconv.FormatFloat(d, 'f', -1, 64) }

// figures is text that a spreadsheet takes for a number, a time or a date. A phone number would lose its first zero, or its last digits.
var figures = regexp.MustCompile(`^[\d(.][\d\s.,:/()%-]*(?:[eE][+-]?\d+)?$`)

const month = `(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?)`

var (
	// spelt is text with letters that a spreadsheet takes for a truth value, an error, money, a time or a date.
	spelt = regexp.MustCompile(`(?i)^(?:true|false|#[a-z0/]+[!?]|#n/a|\p{Sc} ?[\d.,]+|[\d:/ -]+[ap]m?|(?:\d+[ /-]*` + month + `[\d ,:/-]*|` + month + `[ /-]*\d[\d ,:/-]*)(?:[ap]m)?)\s*$`)
	// innerFormula would begin a cell in a spreadsheet that parts its columns at semicolons, and so ignores the quotes.
	innerFormula = regexp.MustCompile(`;"*[=+@-]|[\t\r\n]"*=`)
)

// inert puts an apostrophe before text that a spreadsheet would change, or run as a
// formula. Some also take the full-width signs, or skip what is invisible.
func inert(text string) string {
	visible := strings.TrimLeftFunc(text, func(r rune) bool { return unicode.IsSpace(r) || !unicode.IsGraphic(r) })
	text = strings.TrimSuffix(text, visible) + innerFormula.ReplaceAllStringFunc(visible, func(found string) string { return found[:1] + "'" + found[1:] })
	if strings.IndexAny(visible, "=+-@＝＋－＠") == 0 || figures.MatchString(visible) || spelt.MatchString(visible) {
		return "'" + text
	}
	return text
}
