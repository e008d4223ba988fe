package api

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// callFilters are the parameters that choose calls, in any format.
var callFilters = []string{"state", "q", "kind", "wait", "event", "district", "bbox", "since", "order"}

var callOrders = map[string]calls.Order{"": calls.Newest, "newest": calls.Newest, "oldest": calls.Oldest, "urgent": calls.Urgent}

type callsQuery struct {
	calls.Query
	// since, unless nil, asks only for what has changed after that version.
	since *uint64
	// regrouped, unless nil, asks instead for those of some rows that have not changed.
	regrouped []uint64
	// closedAfter, unless zero, asks only for the rows that have been closed since then.
	closedAfter time.Time
	era         era
	// wait is how long the texts of doubtful messages may take to come.
	wait time.Duration
}

// callsQuery reads which calls are wanted: all but closed, the newest first, unless the request says otherwise.
func (s *server) callsQuery(r *http.Request) (q callsQuery, err error) {
	since, err := queryNumber(r, "since")
	bookmark, reached, badAfter := readAfter(r.URL.Query().Get("after"))
	if err := cmp.Or(err, badAfter, s.awaitVersion(r, max(since, reached))); err != nil {
		return q, err
	}
	if q.wait, err = textsWait(r); err != nil {
		return q, err
	}
	q.era = s.eraFor(r)
	asked := r.URL.Query()
	if _, err := s.indexVersion(q.era, reached); errors.Is(err, errOtherEra) && asked.Get("since") == "" {
		return q, calls.ErrStalePage
	} else if err != nil {
		return q, err
	}
	area, err := ranking.ParseQuery("", asked.Get("bbox"), "")
	text := strings.TrimSpace(asked.Get("q"))
	order, isOrder := callOrders[asked.Get("order")]
	newest, _ := s.Ledger.NewestRules()
	q.Query = calls.Query{
		Box: area.Box, Site: s.Ledger.FixedSites(), Rules: newest, Places: s.gazetteerOf(newest), Kind: asked.Get("kind"), Order: order, Now: s.Now(), History: shortHistory,
		After: bookmark,
	}
	if len(text) <= maxSearchBytes {
		q.Search = calls.NewSearch(text)
	}
	switch {
	case err != nil:
		return q, fail(http.StatusBadRequest, "%v", err)
	case (area.Narrows() || text != "") && redacted(r): // ever smaller boxes, or guessed words, would reveal what redaction hides
		return q, fail(http.StatusForbidden, "the calls of an area or a search need a role that reads exact positions, such as %s or %s; ask an admin for another token", access.Observer, access.Commander)
	case !isOrder:
		return q, fail(http.StatusBadRequest, "there is no order %q; use urgent, newest or oldest", asked.Get("order"))
	case text != "" && len(q.Search) == 0:
		return q, fail(http.StatusBadRequest, "give a word or a number to search for, in at most %d bytes", maxSearchBytes)
	case q.Kind != "" && !call.IsDoubt(q.Kind) && !slices.Contains(kindNames(newest), q.Kind):
		return q, fail(http.StatusBadRequest, "there is no kind %q; use one of %s", q.Kind, strings.Join(kindNames(newest), ", "))
	}
	if q.Districts, err = s.districtsAskedFor(r); err != nil {
		return q, err
	} else if len(q.Districts) > 0 {
		s.callsByDistrict() // the count also finds each small district's rows
	}
	states := "open,acknowledged"
	if q.Kind == call.DoubtfulKind { // the likeliest are in the first lines, and a text that is fetched later must come later in its line
		states, q.Order = "open", calls.Oldest
	}
	if asked.Get("since") != "" { // a closing is a change too
		states, q.since = "all", new(uint64)
		if *q.since, err = s.indexVersion(q.era, since); err != nil {
			return q, err
		}
	}
	if q.States, err = statesOf(cmp.Or(asked.Get("state"), states)); err == nil && asked.Get("event") != "" {
		err = s.keepEvent(&q.Query, asked.Get("event"))
	}
	return q, err
}

func kindNames(r *rules.Rules) (names []string) {
	for _, kind := range r.Lexicon.Kinds {
		names = append(names, kind.Name)
	}
	return names
}

func statesOf(names string) (states []call.State, _ error) {
	if names == "all" {
		names = "open,acknowledged,closed"
	}
	for name := range strings.SplitSeq(names, ",") {
		var state call.State
		if err := state.UnmarshalText([]byte(name)); err != nil {
			return nil, fail(http.StatusBadRequest, "%v, several with commas, or all", err)
		}
		states = append(states, state)
	}
	return states, nil
}

// keepEvent narrows a query to the rows that are shown with an event. A call that came before its event
// was known must be matched now, which is slow, so that is done only within beyondEdgeM of the event.
func (s *server) keepEvent(q *calls.Query, name string) error {
	const beyondEdgeM = 20_000
	known, rules := s.Ledger.Catalog()
	id, err := catalog.ParseID(strings.ToUpper(strings.TrimSpace(name)))
	if err != nil {
		return fail(http.StatusBadRequest, "%q is no ID of an event; give one such as E-142", name)
	}
	id = cmp.Or(s.presentID(known, id), id)
	event, isKnown := known.Describer(rules).Describe(id)
	q.InEvent = func(given uint64, at *geo.Point) bool {
		switch named := s.presentID(known, catalog.ID(given)); {
		case named != 0:
			return named == id
		case at == nil || event.Location == nil:
			return isKnown
		}
		return at.Distance(geo.FromDegrees(event.Location.Lat, event.Location.Lon)) <= event.ExtentM+beyondEdgeM
	}
	q.Also = func(row *calls.Row) bool {
		row.Relocate(q.Places)
		row.Event = s.presentEvent(row)
		return row.Event != nil && *row.Event == id.String()
	}
	return nil
}

// findCalls returns a page of rows as a request's holder may see them.
func (s *server) findCalls(r *http.Request, q callsQuery) (found calls.Changes, err error) {
	switch {
	case q.regrouped != nil:
		found, err = s.Calls.UnchangedSince(*q.since, q.regrouped, q.Query)
	case q.since != nil:
		found, err = s.Calls.Since(*q.since, q.Query)
	case !q.closedAfter.IsZero():
		found.Rows, err = s.Calls.DecidedAfter(q.closedAfter, q.Query)
	default:
		found.Rows, found.Next, err = s.Calls.Page(q.Query)
	}
	found.Rows = slices.DeleteFunc(found.Rows, func(row calls.Row) bool {
		isLeftOut := q.Search.NamesAnotherTeam(&row) || s.isFoundByForeignWords(&row, q.Search, holderOf(r).Districts)
		if isLeftOut && q.since != nil {
			found.Gone = append(found.Gone, row.ID)
		}
		return isLeftOut
	})
	s.presentCalls(r, found.Rows)
	return found, err
}
