package api

import (
	"bytes"
	"net/http"

	"go.yaml.in/yaml/v3"

	"crest/internal/hub/ledger"
	"crest/internal/model/rules"
)

const (
	maxRulesFileBytes = 1 << 20
	maxPlacesBytes    = 32 << 20
)

func (s *server) getRulesFile(w http.ResponseWriter, _ *http.Request) error {
	newest, file := s.Ledger.NewestRules()
	if file == nil {
		var err error
		if file, err = rulesFileOf(newest); err != nil {
			return err
		}
	}
	write(w, http.StatusOK, yamlType, file)
	return nil
}

// rulesFileOf writes a file for the first rules, whose own text the hub never
// saw. The built-in file has comments, so it is used if it says the same.
func rulesFileOf(r *rules.Rules) ([]byte, error) {
	builtIn := rules.Default()
	builtIn.Settings.EpochMs, builtIn.Settings.Window, builtIn.Settings.K = r.Settings.EpochMs, r.Settings.Window, r.Settings.K
	builtIn.Settings.Drill = r.Settings.Drill
	if builtIn.Version() == (&rules.Rules{Settings: r.Settings, Lexicon: r.Lexicon}).Version() {
		return rules.DefaultFile(), nil
	}
	return yaml.Marshal(struct {
		Settings rules.Settings `yaml:"settings"`
		Lexicon  rules.Lexicon  `yaml:",inline"`
	}{r.Settings, r.Lexicon})
}

func (s *server) putRulesFile(w http.ResponseWriter, r *http.Request) error {
	text, err := readBody(w, r, maxRulesFileBytes)
	if err != nil {
		return err
	}
	settings, lexicon, err := rules.ParseFile(text)
	if err != nil {
		return fail(http.StatusBadRequest, "the rules file: %v", err)
	}
	return s.setRules(w, r, ledger.RulesChange{File: &ledger.RulesFile{Text: text, Settings: settings, Lexicon: lexicon}})
}

// getPlaces gives the gazetteer as it was loaded, without rulings' places and
// aliases, so that loading it again leaves those open to undo.
func (s *server) getPlaces(w http.ResponseWriter, _ *http.Request) error {
	newest, _ := s.Ledger.NewestRules()
	rows := [][]string{{"name", "aliases", "lat", "lon"}}
	for _, p := range newest.Places {
		lat, lon := p.At.Degrees()
		rows = append(rows, []string{p.Name, rules.JoinAliases(p.Aliases), degrees(lat), degrees(lon)})
	}
	data, err := csvOf(rows)
	if err != nil {
		return err
	}
	write(w, http.StatusOK, csvType, data)
	return nil
}

func (s *server) putPlaces(w http.ResponseWriter, r *http.Request) error {
	text, err := readBody(w, r, maxPlacesBytes)
	if err != nil {
		return err
	}
	places, err := rules.ReadPlaces(bytes.NewReader(text))
	if err == nil {
		newest, _ := s.Ledger.NewestRules()
		err = rules.CheckReach(places, newest.Sites)
	}
	if err != nil {
		return fail(http.StatusBadRequest, "the gazetteer: %v", err)
	}
	return s.setRules(w, r, ledger.RulesChange{Places: &places})
}

func (s *server) setRules(w http.ResponseWriter, r *http.Request, change ledger.RulesChange) error {
	change.By, change.At = holderOf(r).Author(r.URL.Query().Get("by")), s.Now()
	receipt, err := s.ledgerFor(r).SetRules(change)
	if err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, receipt)
}
