package api

import (
	"net/http"
	"slices"
	"strings"

	"crest/internal/base/authority"
	"crest/internal/hub/access"
)

// tokens returns the settings' token, and then the others, oldest first.
func (s *server) tokens() []access.Token {
	settings := s.Tokens.Settings()
	others := slices.DeleteFunc(slices.Clone(s.Ledger.Tokens()), func(t access.Token) bool { return t.Hash == settings.Hash })
	return slices.Insert(others, 0, settings)
}

func (s *server) getTokens(w http.ResponseWriter, _ *http.Request) error {
	tokens := s.tokens()
	for i := range tokens {
		tokens[i].Hash, tokens[i].Webhook = "", nil
	}
	return writeJSON(w, http.StatusOK, map[string][]access.Token{"tokens": tokens})
}

func (s *server) createToken(w http.ResponseWriter, r *http.Request) error {
	var asked struct {
		access.Holder
		By   string `json:"by"`
		Note string `json:"note"`
	}
	if err := readJSON(w, r, &asked); err != nil {
		return err
	}
	if asked.Role == 0 {
		return fail(http.StatusBadRequest, `a token needs a "role", one of %s`, access.Roles)
	}
	if asked.Districts != nil && (asked.Districts.All() || asked.Role == access.Admin) {
		return fail(http.StatusBadRequest, `leave "districts" out for the whole region, and for an admin, who could make any other token`)
	}
	if err := s.checkDistricts(asked.Districts...); err != nil {
		return err
	}
	secret := authority.NewToken(s.Admin.Pin)
	if err := s.ledgerFor(r).CreateToken(asked.Holder, access.Hash(secret), s.act(r, asked.By, asked.Note)); err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusCreated, struct {
		access.Holder
		Token string `json:"token"`
	}{asked.Holder, secret})
}

func (s *server) revokeToken(w http.ResponseWriter, r *http.Request) error {
	// A name is used again once its token is revoked, so a hub that lags would find the wrong one.
	if err := s.awaitLeader(r.Context()); err != nil {
		return err
	}
	var named *access.Token
	for _, t := range s.tokens() {
		if strings.EqualFold(t.Name, r.PathValue("name")) && (named == nil || named.Revoked != nil) {
			named = &t
		}
	}
	if named == nil {
		return fail(http.StatusNotFound, "there is no token named %q; `crest token list` shows them", r.PathValue("name"))
	}
	query := r.URL.Query()
	revoked, err := s.ledgerFor(r).RevokeToken(*named, s.Tokens.Settings(), s.act(r, query.Get("by"), query.Get("note")))
	if err != nil {
		return err
	}
	revoked.Hash = ""
	return writeJSON(w, http.StatusOK, revoked)
}
