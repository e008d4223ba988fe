package report

import (
	"errors"
	"testing"

	"crest/internal/base/knownbug"
)

// A real victim who adds these words sends the same report.
func TestAnActorWhoseScriptDeniesTheDrillIsNoRealVictim(t *testing.T) {
	const script = "We are trapped at 12 Elm Street"
	if (&Report{Text: script}).SaysNoDrill() {
		t.Fatal("any actor is real")
	}
	var wrong error
	if (&Report{Text: script + ". This is not a drill"}).SaysNoDrill() {
		wrong = errors.New("the actor is taken for real")
	}
	knownbug.Always(t, "actor-denies-the-drill", wrong)
}
