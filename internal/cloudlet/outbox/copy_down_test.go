package outbox

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"crest/internal/base/knownbug"
	"crest/internal/model/homeward"
)

func TestADecisionThatTheMirrorLacksIsNotConfirmedLikeOneThatItHas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		box, boxErr := Open(t.TempDir())
		mirror, mirrorErr := Open(t.TempDir())
		if err := errors.Join(boxErr, mirrorErr); err != nil {
			t.Fatal(err)
		}
		up, stopMirror := context.WithCancel(t.Context())
		defer stopMirror()
		go func() { _ = box.CopyTo(up, mirror.Follow) }()
		synctest.Wait()
		if err := box.Put(homeward.Item{Decision: new(decision(1, 7))}); err != nil || mirror.WaitingDecisions() != 1 {
			t.Fatalf("a mirror that is up has %d decisions, after %v", mirror.WaitingDecisions(), err)
		}
		stopMirror()
		synctest.Wait()
		var wrong error
		if err := box.Put(homeward.Item{Decision: new(decision(2, 7))}); err == nil && mirror.WaitingDecisions() == 1 {
			wrong = errors.New("a decision is on one disk only, and nothing tells its maker so")
		}
		knownbug.Always(t, "decision-while-mirror-is-down", wrong)
	})
}
