package memledger

import (
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

func TestARestartKeepsTheRegisterOfRetiredEvents(t *testing.T) {
	l, state := New(rules.Default()), step.Start()
	state.Catalog.Register = state.Catalog.Register.With([]catalog.Record{{ID: 1, Into: 2}})
	l.Commit(&ranking.Step{Index: 1, Type: ranking.Learn}, state, nil, nil, nil)
	if err := l.Reopen(); err != nil {
		t.Fatal(err)
	}
	if _, reopened, _ := l.Head(); reopened.Catalog.Heir(1) != 2 {
		t.Errorf("the event that took in 1 is now %v", reopened.Catalog.Heir(1))
	}
}
