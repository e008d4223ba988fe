package ledger_test

import (
	"errors"
	"testing"

	"crest/internal/base/contain"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

// withoutCatalog is a log that passes on each step without its catalog, as a hub with a bug might.
type withoutCatalog struct {
	*ledger.Ledger
	applied error
}

func (w *withoutCatalog) Append(command []byte, _ bool) error {
	w.applied = w.Apply(w.Applied()+1, ledger.DropCatalog(w.Ledger, command))
	return nil
}

func TestACommandThatPanicsIsTurnedDown(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	log := &withoutCatalog{Ledger: l}
	l.Replicate(log)
	err := l.Commit(lt.Next(l, lt.Epoch, "a"))
	if !errors.As(err, new(*contain.Panic)) || log.applied != nil || l.Latest() != nil {
		t.Errorf("its sender gets %v, and the hub %v", err, log.applied)
	}
	if _, err := l.Revoke(ledger.Revocation{Cloudlet: "p0", By: "ops"}); err != nil {
		t.Errorf("the next command gets %v", err)
	}
}
