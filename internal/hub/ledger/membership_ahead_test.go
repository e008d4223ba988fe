package ledger_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/step"
)

// slowLog lets something else happen while the next entry is on its way, or keeps that entry back.
type slowLog struct {
	ledger    *ledger.Ledger
	meanwhile func()
	keepsBack bool
	kept      [][]byte
}

func (log *slowLog) Append(entry []byte, _ bool) error {
	if meanwhile := log.meanwhile; meanwhile != nil {
		log.meanwhile = nil
		meanwhile()
	}
	if log.keepsBack {
		log.kept = append(log.kept, entry)
		return errors.New("no majority")
	}
	return log.ledger.Apply(log.ledger.Applied()+1, entry)
}

func TestItemsThatAreSortedDuringACommitShowAsIfSortedAfterIt(t *testing.T) {
	const fires = 3
	random, l := rand.New(rand.NewPCG(79, 1)), ledgertest.Open(t, t.TempDir())
	log, ahead := &slowLog{ledger: l}, l.Membership()
	l.Replicate(log)
	ahead.SortAhead()
	var seq uint64
	addItems := func() {
		for range 4 {
			seq++
			must(0, l.AddItems([]*ledger.Item{fireText("p0", seq, 1+random.IntN(fires))}))
		}
	}
	shown := 0
	for epoch := int64(ledgertest.Epoch); epoch < ledgertest.Epoch+40; epoch++ {
		addItems()
		entryThrough := func(cut uint64) ledger.Entry {
			e := firesEntry(l, epoch, fires, seq-min(seq, 12), cut)
			e.Snapshot = &step.Snapshot{Epoch: epoch}
			return e
		}
		switch random.IntN(4) {
		case 0:
			log.meanwhile = addItems
		case 1:
			log.meanwhile = func() { must(l.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "Ana"})) }
		case 2:
			log.keepsBack, log.kept = true, nil
		}
		err := l.Commit(entryThrough(seq + 2))
		if log.keepsBack { // Another proposal follows, and then the first is committed after all.
			_ = l.Commit(entryThrough(seq - 3))
			log.keepsBack = false
			err = log.Append(log.kept[0], false)
		}
		must(0, err)

		got, want := must(ahead.Of(l.Latest())), must(l.Membership().Of(l.Latest()))
		for event := range uint64(fires) {
			if shown += len(want.Texts(event + 1)); !slices.Equal(got.Texts(event+1), want.Texts(event+1)) {
				t.Fatalf("in epoch %d, event %d shows %d texts, and should show %d", epoch-ledgertest.Epoch, event+1, len(got.Texts(event+1)), len(want.Texts(event+1)))
			}
		}
	}
	if shown < 100 {
		t.Errorf("only %d texts were shown", shown)
	}
}

func TestAFollowerSortsADraftedRankingsItemsAsItsLeaderDoes(t *testing.T) {
	const fires = 3
	p := newPair(t, t.TempDir(), t.TempDir())
	ahead := p.follower.Membership()
	ahead.SortAhead()
	for seq := range uint64(12) {
		must(0, p.leader.AddItems([]*ledger.Item{fireText("p0", seq+1, 1+int(seq)%fires)}))
	}
	entry := func(epoch int64, cut uint64) ledger.Entry {
		e := firesEntry(p.leader, epoch, fires, 0, cut)
		e.Snapshot, e.State.Learned = &step.Snapshot{Epoch: epoch}, epoch
		return e
	}
	ledgertest.Commit(t, p.leader, entry(ledgertest.Epoch, 3))
	learn(t, p.leader, ledgertest.Epoch+1)
	must(0, p.leader.SendAhead(entry(ledgertest.Epoch+1, 6)))
	ledgertest.Commit(t, p.leader, entry(ledgertest.Epoch+1, 9))
	got, want := must(ahead.Of(p.follower.Latest())), must(p.leader.Membership().Of(p.leader.Latest()))
	for event := range uint64(fires) {
		if a, b := got.Texts(event+1), want.Texts(event+1); len(b) != 3 || asJSON(a) != asJSON(b) {
			t.Errorf("event %d shows %d texts at the follower, and %d at the leader", event+1, len(a), len(b))
		}
	}
}

func TestARankingThatBringsTheScopesOfClosingsIsSortedOnlyOnceItIsStored(t *testing.T) {
	l := ledgertest.Open(t, t.TempDir())
	l.Replicate(&slowLog{ledger: l})
	ahead := l.Membership()
	ahead.SortAhead()
	for i, scopes := range [][]step.Scopes{nil, {{Epoch: ledgertest.Epoch + 1}}} {
		e := firesEntry(l, ledgertest.Epoch+int64(i), 1, 0, 1)
		e.Snapshot = &step.Snapshot{Epoch: e.Ranking.Epoch, Scopes: scopes}
		must(0, l.Commit(e))
		if isAhead := ahead.HasSortedAhead(uint64(i + 1)); isAhead != (scopes == nil) {
			t.Errorf("with %d scopes, it is sorted ahead: %t", len(scopes), isAhead)
		}
	}
}
