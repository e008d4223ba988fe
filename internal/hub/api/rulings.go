package api

import (
	"net/http"
	"slices"
	"strings"

	"crest/internal/hub/ledger"
	"crest/internal/hub/redact"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

const maxKeyBytes = 200

// listedRuling is a ruling, and whether it has been undone since.
type listedRuling struct {
	rules.Ruling
	Undone bool `json:"undone"`
	// Lapsed means that it could not be carried out, or no longer holds.
	Lapsed bool `json:"lapsed"`
}

func (s *server) getRulings(w http.ResponseWriter, r *http.Request) error {
	force, own := s.Ledger.Force(), holderOf(r).Districts
	newest := rules.Rules{Rulings: force.Rulings}
	list, isOwn := []listedRuling{}, s.eventsOf(own)
	for _, r := range newest.Rulings {
		if own.All() || slices.ContainsFunc(newest.Original(r).Events, isOwn) {
			list = append(list, listedRuling{r, !force.InForce[r.Seq], force.Lapsed[r.Seq]})
		}
	}
	return writeJSON(w, http.StatusOK, map[string][]listedRuling{"rulings": list})
}

func (s *server) postRuling(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		rules.Ruling
		ledger.Conditions
		// LastChange hides the ruling's, to tell 0 from none.
		LastChange *uint64 `json:"last_change"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	if asked.Seq != 0 || asked.FromEpoch != 0 || !asked.At.IsZero() {
		return fail(http.StatusBadRequest, "the hub sets seq, at and from_epoch, and a ruling holds from the running epoch on; leave them out")
	}
	if asked.Name != "" && rules.IsBlank(asked.Name) || slices.ContainsFunc(asked.Aliases, rules.IsBlank) {
		return fail(http.StatusBadRequest, "a name or an alias is empty: fill it in or remove it")
	}
	asked.Expires = asked.Expires.UTC() // not every zone that can be read can be written
	if asked.GivesLastChange = asked.LastChange != nil; asked.GivesLastChange {
		asked.Ruling.LastChange = *asked.LastChange
	}
	key := r.Header.Get("Idempotency-Key")
	if len(key) > maxKeyBytes || strings.ContainsFunc(key, func(r rune) bool { return r < ' ' || r > '~' }) {
		return fail(http.StatusBadRequest, "an Idempotency-Key is at most %d printable ASCII characters", maxKeyBytes)
	}
	asked.By = holderOf(r).Author(asked.By)
	if err := s.checkSplit(r.Context(), asked.Ruling); err != nil {
		return err
	}
	ruling, repeated, err := s.ledgerFor(r).RuleIf(asked.Ruling, key, s.Now(), asked.Conditions)
	if err != nil {
		return err
	}
	if repeated {
		return writeJSON(w, http.StatusOK, ruling)
	}
	return writeJSON(w, http.StatusCreated, ruling)
}

// waitingRuling is a ruling on events, or an undo, that the latest ranking does not follow yet.
type waitingRuling struct {
	Seq    uint64       `json:"seq"`
	Action rules.Action `json:"action"`
	By     string       `json:"by"`
	// Events are, for an undo, those of the ruling that it undoes.
	Events    []string `json:"events"`
	Undoes    uint64   `json:"undoes,omitempty"`
	FromEpoch int64    `json:"from_epoch"`
}

// waitingRulings lets every board show a ruling at once, and not an epoch later.
func waitingRulings(newest *rules.Rules, latest *ranking.Ranking, redacted bool) []waitingRuling {
	first := len(newest.Rulings)
	for first > 0 && (latest == nil || newest.Rulings[first-1].FromEpoch > latest.Epoch) {
		first--
	}
	waiting := []waitingRuling{}
	for _, r := range (&rules.Rules{Rulings: newest.Rulings[first:]}).InForce() {
		original := newest.Original(r)
		if len(original.Events) == 0 && r.Undoes == 0 || original.Action == rules.Dismiss || r.Undoes > uint64(first) {
			continue
		}
		if redacted {
			r.By = redact.Text(r.By)
		}
		waiting = append(waiting, waitingRuling{r.Seq, r.Action, r.By, append([]string{}, original.Events...), r.Undoes, r.FromEpoch})
	}
	return waiting
}
