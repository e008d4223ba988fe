package ledger

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/district"
	"crest/internal/model/rules"
)

// RulesChange replaces the rules file, the gazetteer or the districts. A zero part stays
// as it is, and so do the rulings.
type RulesChange struct {
	By     string         `json:"by"`
	At     time.Time      `json:"at"`
	File   *RulesFile     `json:"file,omitempty"`
	Places *[]rules.Place `json:"places,omitempty"`

	// Weights replaces only the kinds' weights, and never those that a rules file has chosen.
	Weights *rules.Weights `json:"weights,omitempty"`

	Districts *district.Map `json:"districts,omitempty"`
	DistrictK int           `json:"district_k,omitempty"`

	// Drill makes the cluster an exercise for good.
	Drill bool `json:"drill,omitempty"`
}

// RulesFile is a rules file and what it says. The epoch, the window and k are
// not in the file: the ledger keeps its own.
type RulesFile struct {
	Text     []byte         `json:"text"`
	Settings rules.Settings `json:"settings"`
	Lexicon  rules.Lexicon  `json:"lexicon"`
}

// RulesReceipt names the rules that a change led to.
type RulesReceipt struct {
	Version   string `json:"version"`
	FromEpoch int64  `json:"from_epoch"`
	// Changed is false if the rules were like this already.
	Changed bool `json:"changed"`
}

type rulesFact struct {
	RulesChange
	Version   string `json:"version"`
	FromEpoch int64  `json:"from_epoch"`
}

// SetRules makes a new version of the rules, from the running epoch on.
func (l *Ledger) SetRules(change RulesChange) (RulesReceipt, error) {
	if change.Places != nil && *change.Places == nil {
		change.Places = &[]rules.Place{} // as null in JSON, an emptied gazetteer would read as no change
	}
	// Nobody who loads an earlier release's built-in file means to keep its words.
	if file := change.File; file != nil {
		if lexicon, ok := file.Lexicon.Renewed(); ok {
			change.File = &RulesFile{Settings: file.Settings, Lexicon: lexicon}
		}
	}
	e, err := l.submit(command{SetRules: &change})
	if err != nil {
		return RulesReceipt{}, err
	}
	return RulesReceipt{e.fact.RulesSet.Version, e.fact.RulesSet.FromEpoch, !e.repeated}, nil
}

// RenewLexicon replaces an earlier release's built-in lexicon with this one's, and reports whether it did.
func (l *Ledger) RenewLexicon(at time.Time) (bool, error) {
	now, _ := l.NewestRules()
	lexicon, ok := now.Lexicon.Renewed()
	if !ok {
		return false, nil
	}
	_, err := l.SetRules(RulesChange{By: "the upgrade", At: at, File: &RulesFile{Settings: now.Settings, Lexicon: lexicon}})
	return err == nil, err
}

// MarkDrill makes a cluster's first operation an exercise, unless it is one or has ended. That reaches back to its start,
// so it is only for a new cluster, or for a drill of a release without operations. Any other has had real calls.
func (l *Ledger) MarkDrill(at time.Time) error {
	if now, _ := l.NewestRules(); now.Settings.Drill || len(l.view().operations.list) > 0 {
		return nil
	}
	if l.hasHadRealCalls() {
		slog.Error("the setting `drill` is ignored, since this cluster has had real calls; take it out, and use `crest operation start NAME --drill`")
		return nil
	}
	_, err := l.SetRules(RulesChange{By: "the settings", At: at, Drill: true})
	return err
}

// hasHadRealCalls reports whether the journal has any, and has gone on under a release that would have marked a drill. In doubt it has.
func (l *Ledger) hasHadRealCalls() bool {
	const firstWithOperations = 8
	for n := l.CallEntries(); n > 0; n-- {
		e, err := l.CallEntry(n)
		if err == nil && n == l.CallEntries() && e.Format < firstWithOperations {
			return false
		}
		if err != nil || len(e.Quotes) > 0 || slices.ContainsFunc(e.Deliveries, func(d call.Delivery) bool { return len(d.Calls)+len(d.Stubs) > 0 }) {
			return true
		}
	}
	return false
}

func (m *memory) decideRules(change RulesChange) (effect, error) {
	if err := checkAuthor(change.By); err != nil {
		return effect{}, err
	}
	now := m.newest()
	if change.Weights != nil && now.rules.Lexicon.WeightSet() == rules.CustomWeights {
		return effect{}, &Conflict{"the rules file has weights of its own, which this would lose; an admin can load one without them"}
	}
	if change.File != nil {
		file, was := *change.File, now.rules.Settings
		file.Settings.EpochMs, file.Settings.Window, file.Settings.K = was.EpochMs, was.Window, was.K
		change.File = &file
	}
	f := &rulesFact{RulesChange: change, FromEpoch: m.openEpoch(change.At)}
	next := now.withChange(f)
	if err := checkKinds(now.rules.Lexicon.Kinds, next.rules.Lexicon.Kinds); err != nil {
		return effect{}, err
	}
	if err := next.rules.Validate(); err != nil {
		return effect{}, refuse("%v", err)
	}
	f.Version = next.version()
	repeated := f.Version == now.version() && bytes.Equal(next.file, now.file)
	if repeated {
		f.FromEpoch = now.from
	}
	return effect{fact: fact{RulesSet: f}, repeated: repeated}, nil
}

// checkKinds keeps each kind at its position, by which the catalog refers to it.
func checkKinds(was, next []rules.Kind) error {
	for i, kind := range was {
		if i >= len(next) || next[i].Name != kind.Name {
			return refuse("kind %d must stay %q, because events refer to kinds by position; add new kinds at the end, and do not remove, rename or reorder any", i+1, kind.Name)
		}
	}
	return nil
}

// sameFrame reports whether two settings agree on what can never change.
func sameFrame(a, b rules.Settings) bool {
	return a.EpochMs == b.EpochMs && a.Window == b.Window && a.K == b.K
}
