package api

import (
	"net/http"

	"crest/internal/hub/ledger"
	"crest/internal/model/rules"
)

func (s *server) postWeights(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		Weights string `json:"weights"`
		By      string `json:"by"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	set, known := rules.WeightSets[asked.Weights]
	if !known {
		return fail(http.StatusBadRequest, `"weights" must be %s or %s`, rules.LivesFirst, rules.EqualWeights)
	}
	receipt, err := s.ledgerFor(r).SetRules(ledger.RulesChange{By: holderOf(r).Author(asked.By), At: s.Now(), Weights: &set})
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, receipt)
}
