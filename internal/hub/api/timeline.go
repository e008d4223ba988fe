package api

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/incident"
)

// getTimeline exports all that has happened to each incident, and then to each call.
func (s *server) getTimeline(w http.ResponseWriter, r *http.Request) error {
	lines := [][]string{{"at", "subject", "id", "title", "what", "status", "owner", "ticket", "by", "note", "minutes_after_start"}}
	incidents, err := s.showIncidents(s.incidentsOf(holderOf(r).Districts), false)
	if err != nil {
		return err
	}
	for _, in := range slices.Backward(incidents) {
		for _, step := range in.History {
			lines = append(lines, timelineLine("incident", in.ID, cmp.Or(in.Text, in.Title), in.FirstRanked, step))
		}
	}
	head, err := csvOf(lines)
	if err != nil {
		return err
	}
	r = r.Clone(r.Context())
	r.URL.RawQuery += "&state=all&order=oldest"
	return s.exportCalls(callsFormat{name: "crest-timeline.csv", contentType: csvType, head: string(head), row: timelineOfCall})(w, r)
}

func timelineOfCall(row *calls.Row) ([]byte, error) {
	lines := [][]string{timelineLine("call", row.ID, row.Text, row.Received, incident.Step{What: "received", Handling: incident.Handling{At: row.Received}})}
	for _, d := range row.Decisions {
		handling := incident.Handling{Status: incident.Status(d.State), Owner: d.Owner, Ticket: d.Ticket, By: d.By, Note: d.Note, At: d.At}
		lines = append(lines, timelineLine("call", row.ID, row.Text, row.Received, incident.Step{What: incident.Handled, Handling: handling}))
		if d.Answer != "" {
			answer := incident.Handling{By: d.By, Note: d.Answer, At: d.At}
			lines = append(lines, timelineLine("call", row.ID, row.Text, row.Received, incident.Step{What: "answered", Handling: answer}))
		}
	}
	if d := row.Decision; d != nil && d.State != row.State {
		again := incident.Handling{Status: incident.Status(row.State), At: row.Updated}
		lines = append(lines, timelineLine("call", row.ID, row.Text, row.Received, incident.Step{What: incident.Returned, Handling: again}))
	}
	return csvOf(lines)
}

func timelineLine(subject, id, title string, start time.Time, step incident.Step) []string {
	for i, mark := range []*bool{step.Pinned, step.Verified} {
		if mark != nil {
			step.What += map[bool]string{true: "; ", false: "; not "}[*mark] + []string{"pinned", "verified"}[i]
		}
	}
	return []string{
		step.At.UTC().Format(time.RFC3339), subject, id, inert(title), step.What, string(step.Status), inert(*cmp.Or(step.Owner, new(""))), inert(*cmp.Or(step.Ticket, new(""))),
		inert(step.By), inert(step.Note), strconv.FormatFloat(max(step.At.Sub(start).Minutes(), 0), 'f', 1, 64),
	}
}
