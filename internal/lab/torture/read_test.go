package torture

import (
	"testing"

	"crest/internal/lab/history"
)

func TestANewHubsFirstAnswerIsRecordedThoughItsPredecessorGaveTheSame(t *testing.T) {
	r, same := &reader{run: &run{record: new(history.Record)}}, new(history.Ranking)
	for _, server := range []string{"h0", "h0", "h3", "h3"} {
		r.noteLatest(same, server)
	}
	if got := r.record.Servers; len(r.record.Latest) != 2 || got[1].Value != "h3" || !got[1].At.Equal(r.record.Latest[1].At) {
		t.Errorf("it recorded %v from %v", r.record.Latest, got)
	}
}
