package api

import (
	"net/http"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

const maxOwnerBytes = 100

// charge is what a decision on a call or on an incident may say beside its state.
type charge struct {
	Owner  *string `json:"owner"`
	Ticket *string `json:"ticket"`
	By     string  `json:"by"`
	Note   string  `json:"note"`
}

func (c *charge) isEmpty() bool { return c.Owner == nil && c.Ticket == nil && c.Note == "" }

// check also trims the owner and the ticket.
func (c *charge) check() error {
	fits := len(c.Note) <= maxNoteBytes
	for _, text := range []*string{c.Owner, c.Ticket} {
		if text != nil {
			*text = strings.TrimSpace(*text)
			fits = fits && len(*text) <= maxOwnerBytes
		}
	}
	if !fits {
		return fail(http.StatusBadRequest, `give a "note" of at most %d bytes, and an "owner" and a "ticket" of at most %d`, maxNoteBytes, maxOwnerBytes)
	}
	return nil
}

// callVerdict is what any decision on calls says.
type callVerdict struct {
	charge
	State call.State `json:"state"`
	// says means that it has an answer for the caller, or a crew's report.
	says bool
}

func (s *server) decisionOf(r *http.Request, v callVerdict, undo uint64) (call.Decision, time.Time, error) {
	act, err := s.act(r, v.By, v.Note), v.check()
	decides := v.State != "" || v.Owner != nil || v.Ticket != nil || v.says
	if decides && undo != 0 || !decides && undo == 0 && v.Note == "" {
		err = fail(http.StatusBadRequest, `give a "state" of open, acknowledged or closed, an "owner", a "ticket", an "answer" or a "note"; or else an "undo"`)
	}
	return call.Decision{Attempt: r.Header.Get("Idempotency-Key"), State: v.State, Owner: v.Owner, Ticket: v.Ticket, By: act.By, Note: act.Note, Undo: undo}, act.At, err
}

func (s *server) postCall(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		callVerdict
		Seen    int      `json:"seen"`
		SeenOf  *uint64  `json:"seen_of"`
		Sender  bool     `json:"sender"`
		SeenAll uint64   `json:"seen_all"`
		Undo    uint64   `json:"undo"`
		Answer  *string  `json:"answer"`
		Despite []string `json:"despite"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	asked.says = asked.Answer != nil
	d, at, err := s.decisionOf(r, asked.callVerdict, asked.Undo)
	if err != nil {
		return err
	}
	if d.Undo = s.entryOfUndo(asked.Undo); d.Undo == 0 && asked.Undo != 0 {
		return calls.ErrNoUndo
	}
	if d.Answer, err = answerOf(asked.Answer, asked.Sender); err != nil {
		return err
	}
	d.ID, d.Seen, d.Sender, d.SeenAll = r.PathValue("id"), asked.Seen, asked.Sender, s.indexSeenAll(asked.SeenAll)
	d.SeenOf = asked.SeenOf
	outcome, err := s.Calls.RuleOnCall(r.Context(), d, asked.Despite, at)
	if err != nil {
		return nameOtherTeams(w, err)
	}
	outcome.Undo += s.undoOffset()
	row, err := s.oneCall(r)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, struct {
		*calls.Row
		Outcome calls.Outcome `json:"outcome"`
	}{row, outcome})
}

func checkSights(rows []call.Sight) error {
	named := map[string]bool{}
	isFaulty := func(row call.Sight) bool {
		twice := named[row.ID]
		named[row.ID] = true
		return twice || row.Seen < 1
	}
	if len(rows) == 0 || len(rows) > mostCalls || slices.ContainsFunc(rows, isFaulty) {
		return fail(http.StatusBadRequest, `give 1 to %d different "calls", each with its "id", and the version that you have "seen"`, mostCalls)
	}
	return nil
}
