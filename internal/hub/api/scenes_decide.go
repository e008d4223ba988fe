package api

import (
	"errors"
	"net/http"

	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

// postCalls takes no filter in place of its list, so that it can close no household that its maker has not seen.
func (s *server) postCalls(w http.ResponseWriter, r *http.Request) error {
	return s.decideOnSeveral(w, r, calls.SceneRules{SawOwners: true})
}

// postScene means the same however the scene has changed since its maker read it.
func (s *server) postScene(w http.ResponseWriter, r *http.Request) error {
	return s.decideOnSeveral(w, r, calls.SceneRules{})
}

// decideOnSeveral decides on the calls that a request names, and on no other.
func (s *server) decideOnSeveral(w http.ResponseWriter, r *http.Request, rules calls.SceneRules) error {
	var asked struct {
		callVerdict
		Calls   []call.Sight `json:"calls"`
		Report  call.Report  `json:"report"`
		Despite []string     `json:"despite"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	crew := crewOf(r)
	switch saysMore := asked.State != "" || asked.Owner != nil || asked.Ticket != nil; {
	case crew != "" && (saysMore || asked.Report == ""):
		return fail(http.StatusForbidden, `a crew gives only a "report" of %s, %s or %s, and a "note"; ask a commander for anything else`, call.Arrived, call.Rescued, call.NobodyFound)
	case crew == "" && asked.Report != "":
		return fail(http.StatusForbidden, `only a crew's token gives a "report"; give a "state", an "owner" or a "note"`)
	}
	if err := checkSights(asked.Calls); err != nil {
		return err
	}
	asked.says, rules.Crew, rules.Despite = crew != "", crew, asked.Despite
	d, at, err := s.decisionOf(r, asked.callVerdict, 0)
	if err != nil {
		return err
	}
	coverage, err := s.Calls.RuleOnScene(r.Context(), d.Reporting(asked.Report), asked.Calls, rules, at)
	if err != nil {
		return nameOtherTeams(w, err)
	}
	coverage.Undo += s.undoOffset()
	return writeJSON(w, http.StatusOK, coverage)
}

// nameOtherTeams answers a decision that was refused for them. It returns any other error as it is.
func nameOtherTeams(w http.ResponseWriter, err error) error {
	if second, refused := errors.AsType[*calls.SecondTeamError](err); refused {
		return writeJSON(w, http.StatusConflict, map[string]any{"error": err.Error(), "teams": second.Teams})
	}
	return err
}
