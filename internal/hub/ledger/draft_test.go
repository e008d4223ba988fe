package ledger_test

import (
	"bytes"
	"errors"
	"testing"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
)

func learn(t *testing.T, l *ledger.Ledger, epoch int64) {
	e := wideEntry(l, epoch)
	e.Step.Type, e.Step.Revision, e.State.Epoch, e.State.Learned = ranking.Learn, 0, l.Latest().Epoch, epoch
	e.Ranking, e.Snapshot, e.Marks = ranking.Ranking{}, nil, nil
	lt.Commit(t, l, e)
}

func TestARankingSendsOnlyWhatItsDraftLacks(t *testing.T) {
	for name, between := range map[string]func(t *testing.T, p *pair, followerDir string){
		"nothing":    func(*testing.T, *pair, string) {},
		"a revision": func(t *testing.T, p *pair, _ string) { lt.Commit(t, p.leader, wideEntry(p.leader, 100)) },
		"a restart, and a new leader": func(t *testing.T, p *pair, dir string) {
			must(0, p.follower.Close())
			p.leader, p.follower = lt.Open(t, dir), p.leader
			p.leader.Replicate(p)
		},
		"a follower that sorts ahead": func(_ *testing.T, p *pair, _ string) { p.follower.Membership().SortAhead() },
		"a new hub": func(t *testing.T, p *pair, _ string) {
			p.follower = lt.Open(t, t.TempDir())
			must(0, p.follower.Load(bytes.NewReader(copyOf(t, p.leader))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			p := newPair(t, t.TempDir(), dir)
			lt.Commit(t, p.leader, wideEntry(p.leader, 100))
			learn(t, p.leader, 101)
			guess := wideEntry(p.leader, 101)
			guess.Ranking.Events[3].Title = "A guess"
			must(0, p.leader.SendAhead(guess))
			ahead := p.sent
			if got := p.follower.Latest().Epoch; got != 100 {
				t.Errorf("the draft shows epoch %d", got)
			}
			between(t, p, dir)
			if err := p.leader.SendAhead(wideEntry(p.leader, 101)); !errors.Is(err, ledger.ErrStale) {
				t.Errorf("a second draft gives %v", err)
			}
			e := wideEntry(p.leader, 101)
			if lt.Commit(t, p.leader, e); p.sent > ahead/8 {
				t.Errorf("the draft sends %d bytes, and the ranking %d", ahead, p.sent)
			}
			lt.Commit(t, p.leader, wideEntry(p.leader, 102))
			checkStored(t, "leader", p.leader, e)
			checkStored(t, "follower", p.follower, e)
			if a, b := asJSON(p.leader.Marks()), asJSON(p.follower.Marks()); a != b {
				t.Errorf("the hubs have the marks %s and %s", a, b)
			}
		})
	}
}
