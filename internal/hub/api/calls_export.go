package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

// callsFormat writes an export piece by piece, since it may hold a week's calls.
type callsFormat struct {
	name, contentType   string
	head, between, tail string
	row                 func(*calls.Row) ([]byte, error)
	// history, unless zero, is how much of a row's history it needs.
	history int
	// closedWithin, unless zero, has a list of open calls begin with those closed so lately, for a reader that keeps what it was sent.
	closedWithin time.Duration
}

var exportParameters = slices.Concat(callFilters, []string{"show", "owner", "download"})

const callColumns = "id,state,received,updated,text,kind,latitude,longitude,precision_m,at_cloudlet,place,contact,reporter,reporters,calls,all_clear,event,producer,seq,latest_text,decided_by,decided_at,note,follows,urgency,reasons,people,water_cm,owner,ticket,carried_from,history"

func (s *server) callsCSV() callsFormat {
	f := s.csvFormat("crest-calls.csv", callColumns, callLine)
	f.history = longHistory
	return f
}

func (s *server) csvFormat(name, columns string, linesOf func(*calls.Row) [][]string) callsFormat {
	marks := s.csvMarks(s.Provisional)
	return callsFormat{
		name: name, contentType: csvType, head: strings.Join(append([]string{columns}, marks...), ",") + "\n",
		row: func(row *calls.Row) ([]byte, error) {
			lines := marked(linesOf(row), marks)
			for _, line := range lines {
				if row.Real { // The last mark is "exercise".
					line[len(line)-1] = "false"
				}
			}
			return csvOf(lines)
		},
	}
}

func (s *server) callsGeoJSON() callsFormat {
	return callsFormat{
		name: "crest-calls.geojson", contentType: "application/geo+json", row: s.callFeature,
		head: `{"type":"FeatureCollection","features":[`, between: ",\n", tail: "]}\n",
	}
}

func (s *server) exportCalls(format func() callsFormat) handler {
	return func(w http.ResponseWriter, r *http.Request) error {
		q, err := s.callsQuery(r)
		if err != nil {
			return err
		}
		q.Limit = mostCalls
		if q.since != nil {
			s.fetchDoubtful(r.Context(), q)
		} else {
			s.fetchAllDoubtful(r.Context(), q)
		}
		s.setExportVersion(w, q) // before the scenes are chosen, so that the next `since` has whatever changes meanwhile
		queries, err := s.keepScenes(r, q)
		if err != nil {
			return err
		}
		f := format()
		if f.closedWithin > 0 && q.since == nil && !slices.Contains(q.States, call.Closed) { // A closed call is in no scene.
			if _, err := s.inTurn(r, func() (*body, error) { return newBody(nil), s.beginWithClosed(r, &f, q) }); err != nil {
				return err
			}
		}
		return s.export(w, r, f, queries...)
	}
}

func (s *server) setExportVersion(w http.ResponseWriter, q callsQuery) {
	counts, _ := s.Calls.Counts()
	w.Header().Set("Crest-Calls-Version", strconv.FormatUint(q.era.versionOf(counts), 10))
}

// keepScenes narrows a query to the calls of the scenes that /v1/scenes gives for the same `show` and `owner`.
// A call may come or go because another at its place has changed, so further queries add those to a `since`.
func (s *server) keepScenes(r *http.Request, q callsQuery) ([]callsQuery, error) {
	chosen, err := scenesChosenBy(r)
	if err != nil || chosen.Show == calls.AllScenes && chosen.Team == "" {
		return []callsQuery{q}, err
	}
	var regrouped []uint64
	q.Among, regrouped, err = s.Calls.CallsOfScenes(chosen, q.since)
	queries := []callsQuery{q}
	for q.regrouped = range slices.Chunk(regrouped, mostCalls) {
		q.After = ""
		queries = append(queries, q)
	}
	return queries, err
}

// beginWithClosed adds to a format's head the query's rows that were lately closed.
func (s *server) beginWithClosed(r *http.Request, f *callsFormat, q callsQuery) error {
	q.States, q.closedAfter = []call.State{call.Closed}, s.Now().Add(-f.closedWithin)
	found, err := s.findCalls(r, q)
	var head []byte
	for i := 0; i < len(found.Rows) && err == nil; i++ {
		var row []byte
		row, err = f.row(&found.Rows[i])
		head = append(head, row...)
	}
	f.head += string(head)
	return err
}

// export writes the rows of each query in turn.
func (s *server) export(w http.ResponseWriter, r *http.Request, f callsFormat, queries ...callsQuery) error {
	if slices.ContainsFunc(queries, s.mayLackTexts) {
		var counts callCounts
		s.countUnfetched(&counts, queries[0].Districts)
		w.Header().Set("Crest-Unfetched", strconv.Itoa(counts.Unfetched))
		if counts.Unfetched > 0 { // A browser shows no header.
			f.name = strings.Replace(f.name, ".", "-lacks-"+strconv.Itoa(counts.Unfetched)+".", 1)
		}
	}
	var out bytes.Buffer
	if r.URL.Query().Has("download") {
		w.Header().Set("Content-Disposition", `attachment; filename="`+f.name+`"`)
		if f.contentType == csvType {
			out.WriteString(byteOrderMark)
		}
	}
	out.WriteString(f.head)
	var sink io.WriteCloser
	for between := ""; len(queries) > 0; {
		q := &queries[0]
		q.Limit, q.History = mostCalls, max(q.History, f.history)
		_, err := s.inTurn(r, func() (*body, error) {
			if counts, _ := s.countCalls(); counts.Partial { // a file has no way to say so
				return nil, calls.ErrBehind
			}
			found, err := s.findCalls(r, *q)
			rows := found.Rows
			for _, id := range found.Gone {
				rows = append(rows, calls.Row{ID: id, State: "gone", Provisional: s.Provisional})
			}
			for i := 0; i < len(rows) && err == nil; i++ {
				var row []byte
				row, err = f.row(&rows[i])
				out.WriteString(between)
				out.Write(row)
				between = f.between
			}
			q.After = found.Next
			return newBody(nil), err
		})
		if err != nil && sink == nil {
			return err
		} else if err != nil {
			panic(http.ErrAbortHandler) // so that the reader cannot take a part for the whole
		}
		if q.After == "" {
			queries = queries[1:]
		}
		if w.Header().Set("Content-Type", f.contentType); len(queries) == 0 {
			out.WriteString(f.tail)
		}
		if sink == nil {
			sink = zipIfTaken(w, r)
		}
		_, _ = out.WriteTo(sink) // a reader that has gone gets no further turn
	}
	_ = sink.Close()
	return nil
}

func callLine(row *calls.Row) [][]string {
	var lat, lon, precision, event, by, at, note string
	if row.Location != nil {
		lat, lon, precision = degrees(row.Location.Lat), degrees(row.Location.Lon), strconv.FormatInt(row.PrecisionM, 10)
	}
	if row.Event != nil {
		event = *row.Event
	}
	if d := row.Decision; d != nil {
		by, at, note = d.By, d.At.Format(time.RFC3339), d.Note
	}
	line := []string{
		row.ID, string(row.State), row.Received.Format(time.RFC3339), row.Updated.Format(time.RFC3339), inert(row.Text), inert(row.Kind),
		lat, lon, precision, strconv.FormatBool(row.AtCloudlet), inert(row.Name), inert(row.Contact), inert(row.Reporter),
		strconv.Itoa(row.Reporters), strconv.Itoa(row.Calls), strconv.FormatBool(row.AllClear), event, inert(row.Producer), strconv.FormatUint(row.Seq, 10),
		inert(row.LatestText), inert(by), at, inert(note), row.Follows,
		strconv.Itoa(row.Urgency), strings.Join(row.Reasons, "; "), unlessZero(row.People), unlessZero(row.WaterCm), inert(row.Owner), inert(row.Ticket),
		inert(row.CarriedFrom), inert(historyCell(row)),
	}
	return [][]string{line}
}

// historyCell has a line for each message, note, answer and crew's report, newest first. It says so if a spreadsheet's cell has no room for all.
func historyCell(row *calls.Row) string {
	const mostBytes = 32_000
	var lines []string
	for _, p := range row.History {
		if p.Message != nil {
			lines = append(lines, labelOf(p)+p.Text)
		} else if said := strings.TrimSpace(reportLabel(p.Decision.Report) + p.Decision.Answer + " " + p.Decision.Note); said != "" {
			lines = append(lines, p.Decision.By+": "+said)
		}
	}
	cell := strings.Join(lines, "\n")
	if len(cell) > mostBytes || len(row.History) == longHistory && row.Version-row.Moved > longHistory {
		return strings.ToValidUTF8(cell[:min(len(cell), mostBytes)], "") + "\n[the call's own page has more]"
	}
	return cell
}

func reportLabel(report call.Report) string {
	if report == "" {
		return ""
	}
	return "[" + string(report) + "]"
}

// labelOf marks a message that does not stand as the row's own.
func labelOf(p calls.Past) (label string) {
	if p.Replaced {
		label += "[since corrected or taken back] "
	}
	if p.FiledElsewhere {
		label += "[of another row from this device] "
	}
	if p.Says == call.TakenBack.String() {
		label += "[taken back] "
	}
	if from := p.SenderAt; from != nil {
		label += fmt.Sprintf("[sent from %s, %s] ", degrees(from.Lat), degrees(from.Lon))
	}
	return label
}

func unlessZero(n int32) string {
	if n == 0 {
		return ""
	}
	return strconv.Itoa(int(n))
}

// callFeature has a null geometry for a call without a place.
func (s *server) callFeature(row *calls.Row) ([]byte, error) {
	var geometry any
	if at := row.Location; at != nil {
		geometry = map[string]any{"type": "Point", "coordinates": []float64{at.Lon, at.Lat}}
	}
	return json.Marshal(map[string]any{"type": "Feature", "id": row.ID, "geometry": geometry, "properties": struct {
		*calls.Row
		Exercise bool `json:"exercise,omitempty"`
		// A map program's table has no room for these.
		History    any `json:"history,omitempty"`
		Location   any `json:"location,omitempty"`
		SameSender any `json:"same_sender,omitempty"`
	}{Row: row, Exercise: s.isDrill() && !row.Real}})
}
