package votes

import (
	"errors"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

func TestACarriedCallVotesInNoLaterOperation(t *testing.T) {
	log, err := store.Open(t.TempDir(), store.WithProducer("p1"))
	if err != nil {
		t.Fatal(err)
	}
	defer log.Close()
	err = log.SetClock(time.Now(), time.Now(), 0)
	for _, reporter := range []string{"ana", "ben"} {
		_, _, failure := log.Save(t.Context(), &report.Report{Reporter: reporter, Text: "We are trapped by a fire at 12 Elm Street"}, nil)
		err = errors.Join(err, failure)
	}
	now, _ := log.Now()
	next, h := operation.ID(now.UnixMilli()+2), operation.Handover{Counted: 1, Cut: 1, Sent: 2, Carried: []uint64{1, 2}}
	h.Hash, _ = log.Hash(1)
	order := operation.Order{List: operation.List{{}, {ID: next}}, Handovers: map[operation.ID]operation.Handover{next: h}}
	err = errors.Join(err, log.Follow(t.Context(), order, store.Reader{Sort: func(*report.Report) store.Sort { return store.PlacedPlea }}))
	_, isGone := log.Get(1)
	all, failure := New(log, "p1", nil).Window(tally.NewReader(rules.Default()), ranking.Cuts{Cut: 2, LearnCut: 2}, tally.Final)
	if err := errors.Join(err, isGone, failure); err != nil {
		t.Fatal(err)
	}
	if len(all.Votes) != 1 || all.Votes[0].Seq != 2 {
		t.Fatalf("a window of all has %+v, and not just the vote that was never counted", all.Votes)
	}
}
