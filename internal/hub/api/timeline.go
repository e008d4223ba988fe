package api

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strconv"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/incident"
)

// getTimeline exports all that has happened to each incident, and then to each call.
func (s *server) getTimeline(w http.ResponseWriter, r *http.Request) error {
	incidents, err := s.inTurn(r, func() (*body, error) { return s.timelineOfIncidents(holderOf(r).Districts) })
	if err != nil {
		return err
	}
	all, err := s.callsQuery(r)
	if err != nil {
		return err
	}
	all.States, all.Order = []call.State{call.Open, call.Acknowledged, call.Closed}, calls.Oldest
	// No other query lists the open rows that are no calls. They come first, since a decision moves one to the others.
	unread, doubtful, listed := all, all, map[string]bool{}
	doubtful.States, doubtful.Kind = []call.State{call.Open}, call.DoubtfulKind
	unread.States, unread.Kind = []call.State{call.Open}, call.UnreadKind
	f := s.csvFormat("crest-timeline.csv", "at,subject,id,title,what,status,owner,ticket,by,note,minutes_after_start", func(row *calls.Row) [][]string {
		if listed[row.ID] {
			return nil
		} else if call.IsDoubt(row.Kind) {
			listed[row.ID] = true
		}
		return timelineOfCall(row, s.returnsOf(row))
	})
	f.head += string(incidents.text())
	s.setExportVersion(w, all)
	return s.export(w, r, f, unread, doubtful, all)
}

func (s *server) timelineOfIncidents(own access.Districts) (*body, error) {
	incidents, err := s.showIncidents(s.incidentsOf(own), false)
	if err != nil {
		return nil, err
	}
	var lines [][]string
	for _, in := range slices.Backward(incidents) {
		for _, step := range in.History {
			lines = append(lines, timelineLine("incident", in.ID, cmp.Or(in.Text, in.Title), in.FirstRanked, step))
		}
	}
	data, err := csvOf(marked(lines, s.csvMarks(s.Provisional)))
	return newBody(data), err
}

// returnsOf returns when messages opened a row again, after someone had acknowledged or closed it.
func (s *server) returnsOf(row *calls.Row) (returns []time.Time) {
	if len(row.Decisions) == 0 {
		return nil
	}
	whole, _ := s.Calls.Row(row.ID, math.MaxInt, math.MaxInt) // one that has gone has no history
	state, said := call.Open, map[string]bool{}
	for _, past := range slices.Backward(whole.History) {
		if past.Message == nil {
			state = past.Decision.State
			continue
		}
		isRepeat := row.Crowd && said[past.Text]
		if said[past.Text] = true; state == call.Closed || state == call.Acknowledged && !isRepeat {
			state, returns = call.Open, append(returns, past.Received)
		}
	}
	if stayedAsItWas := state == call.Open && whole.State != call.Open; stayedAsItWas {
		return returns[:max(len(returns)-1, 0)]
	}
	return returns
}

func timelineOfCall(row *calls.Row, returns []time.Time) (lines [][]string) {
	var steps []incident.Step
	for _, d := range row.Decisions {
		handling := incident.Handling{Status: incident.Status(d.State), Owner: d.Owner, Ticket: d.Ticket, By: d.By, Note: d.Note, At: d.At}
		what := cmp.Or(string(d.Report), incident.Handled)
		if d.Undo {
			what = "undone"
		}
		if steps = append(steps, incident.Step{What: what, Handling: handling}); d.Answer != "" {
			steps = append(steps, incident.Step{What: "answered", Handling: incident.Handling{By: d.By, Note: d.Answer, At: d.At}})
		}
	}
	for _, at := range returns {
		steps = append(steps, incident.Step{What: incident.Returned, Handling: incident.Handling{Status: incident.Open, At: at}})
	}
	slices.SortStableFunc(steps, func(a, b incident.Step) int { return a.At.Compare(b.At) })
	for _, step := range slices.Insert(steps, 0, incident.Step{What: "received", Handling: incident.Handling{At: row.Received}}) {
		lines = append(lines, timelineLine("call", row.ID, row.Text, row.Received, step))
	}
	return lines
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
