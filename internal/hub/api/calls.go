package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/hub/redact"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

const (
	usualCalls = 200
	mostCalls  = 1000
	// A row in a list has so much of its history, and a row by itself has up to longHistory.
	shortHistory = 4
	longHistory  = 100
	maxNoteBytes = 2000
	// countsPatience is how long a status waits for the index of calls, which is usually a few milliseconds behind the ledger.
	countsPatience = 100 * time.Millisecond
)

// callCounts is the calls' part of the status.
type callCounts struct {
	calls.Counts
	// Waiting counts the calls that wait at cloudlets.
	Waiting int `json:"waiting"`
	// Unfetched counts the doubtful messages whose texts are still at cloudlets. Doubtful includes them.
	Unfetched int `json:"unfetched,omitempty"`
}

type waitingCalls struct {
	Producer string `json:"producer"`
	Count    int    `json:"count"`
}

// awaitCounts gives the index a moment to catch up with the ledger. The next status has the rest.
func (s *server) awaitCounts(ctx context.Context) {
	if s.Calls != nil {
		_ = s.Calls.CatchUp(ctx, countsPatience)
	}
}

// countCalls also lists where calls wait, the longest queue first.
func (s *server) countCalls() (counts callCounts, waiting []waitingCalls) {
	if waiting = []waitingCalls{}; s.Calls == nil {
		return counts, waiting
	}
	var queues map[string]int
	counts.Counts, queues = s.Calls.Counts()
	s.countUnfetched(&counts, nil)
	counts.Partial = counts.Partial || s.LoadingCalls != nil && s.LoadingCalls()
	for _, producer := range slices.Sorted(maps.Keys(queues)) {
		if member, _ := s.Ledger.Member(producer); !s.hasLeft(member) || member.IsLatelyRetired(s.Now()) {
			waiting, counts.Waiting = append(waiting, waitingCalls{producer, queues[producer]}), counts.Waiting+queues[producer]
		}
	}
	slices.SortStableFunc(waiting, func(a, b waitingCalls) int { return b.Count - a.Count })
	return counts, waiting
}

func callsFailure(err error) error {
	for cause, status := range map[error]int{
		calls.ErrNotFound: http.StatusNotFound, calls.ErrBadPage: http.StatusBadRequest, calls.ErrMissed: http.StatusConflict, calls.ErrBehind: http.StatusServiceUnavailable,
		calls.ErrStalePage: http.StatusBadRequest, calls.ErrNoUndo: http.StatusBadRequest, calls.ErrLostVersion: http.StatusGone,
		calls.ErrNoScene: http.StatusNotFound, calls.ErrNotCrews: http.StatusForbidden,
		calls.ErrSeveralSenders: http.StatusBadRequest, calls.ErrNoAddressee: http.StatusBadRequest,
	} {
		if errors.Is(err, cause) {
			return fail(status, "%v", err)
		}
	}
	return err
}

// withCalls has a handler wait until the index has all that the ledger has. Another
// hub may have shown a call that this one lacks, so for an unknown ID it waits for the leader too.
func (s *server) withCalls(next handler) handler {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		if id := r.PathValue("id"); id != "" {
			if _, unknown := s.Calls.Row(id, 0, 0); unknown != nil {
				err = s.awaitLeader(r.Context())
			}
		}
		if err == nil {
			err = s.Calls.CatchUp(r.Context(), calls.Patience)
		}
		if err == nil {
			err = next(w, r)
		}
		return callsFailure(err)
	}
}

func (s *server) getCall(r *http.Request) (any, error) { return s.oneCall(r) }

func (s *server) oneCall(r *http.Request) (*calls.Row, error) {
	through, err := queryNumber(r, "through")
	if err != nil {
		return nil, err
	}
	row, err := s.Calls.Row(r.PathValue("id"), cmp.Or(int(through), math.MaxInt), longHistory)
	if err != nil {
		return nil, err
	}
	rows := []calls.Row{row}
	s.presentCalls(r, rows)
	return &rows[0], nil
}

// presentCalls gives each row the event's present ID, and redacts it for those who need that.
func (s *server) presentCalls(r *http.Request, rows []calls.Row) {
	s.presentRows(holderOf(r), rows, s.Now(), true)
	calls.NoteShown(r.Context(), rows)
}

func (s *server) presentRows(reader access.Holder, rows []calls.Row, now time.Time, withEvents bool) {
	rules := s.newestRules()
	places, muted := s.gazetteerOf(rules), rules.Muted()
	if isReal := s.Ledger.RealInTheDrill(); isReal != nil {
		_ = s.Calls.MarkReal(rows, isReal) // It fails only if the index has been replaced since it gave those rows.
	}
	for i := range rows {
		row := &rows[i]
		row.Relocate(places)
		if s.narrowCall(row, reader.Districts); withEvents {
			row.Event = s.presentEvent(row)
		}
		if reader.Role.Redacted() {
			s.withholdUnmeant(row, muted)
			s.redactCall(row)
		}
		row.Weigh(now)
		if row.Provisional, row.VersionOf = s.Provisional, row.VersionOf+s.Calls.Offset; row.SenderCalls != nil {
			row.SenderCalls.SeenAll += s.Calls.Offset
		}
		isUnseen := func(p calls.Past) bool { return p.Message != nil && !s.WasSeen(p.Producer, p.Seq) }
		row.DecidedElsewhere = s.WasSeen != nil && len(row.Decisions) == 0 && s.WasSeen(row.Producer, row.Seq) && !slices.ContainsFunc(row.History, isUnseen)
	}
}

// presentEvent returns the ID that a row's event has now, or nil.
func (s *server) presentEvent(row *calls.Row) *string {
	if row.Event == nil {
		return s.eventOfCall(row)
	}
	named, err := catalog.ParseID(*row.Event)
	if err != nil {
		return row.Event
	}
	known, _ := s.Ledger.Catalog()
	if id := s.presentID(known, named); id != 0 {
		return new(id.String())
	}
	return s.eventOfCall(row)
}

// presentID returns what the event that a call names goes by now, or 0 if it has stayed behind in an ended operation.
func (s *server) presentID(known *catalog.Catalog, named catalog.ID) catalog.ID {
	id, _ := known.Resolve(named)
	if id = cmp.Or(id, named); s.Ledger.IsEventOfAnEndedOperation(uint64(id)) && known.Find(id) == nil {
		return 0
	}
	return id
}

// eventOfCall matches a row of the last hour whose calls came before its event was known.
func (s *server) eventOfCall(row *calls.Row) *string {
	latest := s.Ledger.Latest()
	if latest == nil || latest.EndsAt.Sub(row.Updated) > time.Hour {
		return nil
	}
	basis, err := s.Ledger.Basis(latest.Epoch, latest.Revision)
	if err != nil || len(basis.Readers) == 0 {
		return nil
	}
	told, site := report.Report{Text: row.Text}, basis.Rules.Site(row.Home())
	if at := row.Location; at != nil {
		told.Location = &report.Location{Lat: at.Lat, Lon: at.Lon, AccuracyM: float64(row.PrecisionM)}
	}
	f := basis.Readers[0].Extractor.ExtractAt(&told, feature.Where{Site: site, Fleet: basis.Rules.Sites})
	if i := basis.Scheme.Match(&f, site); i >= 0 {
		return new(basis.Scheme.Events[i].ID.String())
	}
	return nil
}

func (s *server) redactCall(row *calls.Row) {
	if mayBeHouseNumber(row) {
		row.People = 0
	}
	row.Owner, row.Ticket, row.GravestText = redact.Owner(row.Owner), "", ""
	if row.News != nil {
		row.News = &calls.News{Received: row.News.Received, Plight: plight.Plight{Signs: row.News.Plight.Signs}}
	}
	row.Message, row.Decision = s.redactMessage(row.Message, row.Contacts), redactDecision(row.Decision)
	row.LatestText, row.SameSender, row.SenderCalls = s.redactWords(row.LatestText, row.Contacts), nil, nil
	for i, past := range row.History {
		if row.History[i].Decision = redactDecision(past.Decision); past.Message != nil {
			row.History[i].Message = new(s.redactMessage(*past.Message, row.Contacts))
		}
	}
}

// mayBeHouseNumber reports whether a row's count of people is a number that redaction hides.
func mayBeHouseNumber(row *calls.Row) bool {
	people := strconv.Itoa(int(row.People))
	hides := func(text string) bool {
		return strings.Contains(text, people) && !strings.Contains(redact.Text(text), people)
	}
	return row.People > 0 && (hides(row.Text) || slices.ContainsFunc(row.History, func(p calls.Past) bool { return p.Message != nil && hides(p.Text) }))
}

// redactMessage names each field that a viewer gets, so that a new one is withheld until it is added here.
func (s *server) redactMessage(m calls.Message, contacts []string) calls.Message {
	shown := calls.Message{Producer: m.Producer, CarriedFrom: m.CarriedFrom, Seq: m.Seq, Received: m.Received, Text: s.redactWords(m.Text, contacts), Kind: m.Kind}
	shown.Name = s.redactWords(m.Name, contacts)
	if m.Location != nil {
		shown.Location, shown.PrecisionM, shown.AtCloudlet = coarse(m.Location), redact.Radius(m.PrecisionM), m.AtCloudlet
	}
	return shown
}

// redactDecision drops the note, which often repeats a name or an address.
func redactDecision(d *calls.Decision) *calls.Decision {
	if d == nil {
		return nil
	}
	shown := &calls.Decision{State: d.State, Undo: d.Undo}
	shown.Report, shown.OnlyNote = d.Report, d.OnlyNote
	if shown.By, shown.At = redact.Owner(d.By), d.At; d.Owner != nil {
		shown.Owner = new(redact.Owner(*d.Owner))
	}
	return shown
}
