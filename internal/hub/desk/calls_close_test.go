package desk

import (
	"errors"
	"testing"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
)

func TestADeskThatHasClosedAsksForARetryAndBlamesNoDisk(t *testing.T) {
	j := journalWithAnasCall(t, "p1", must(outbox.Open(t.TempDir())))
	if err := j.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := j.AddCalls(&call.Entry{}); !errors.Is(err, calls.ErrBehind) {
		t.Error("an entry gets", err)
	}
}
