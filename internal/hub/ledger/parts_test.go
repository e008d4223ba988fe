package ledger_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"testing"
	"weak"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/catalog"
)

// pair is the log of a leader and a follower.
type pair struct {
	leader, follower *ledger.Ledger
	index            uint64
	// sent is the size of the last entry. With format6, entries are as that format sent them.
	sent    int
	format6 bool
}

func newPair(t *testing.T, leaderDir, followerDir string) *pair {
	p := &pair{leader: lt.Open(t, leaderDir), follower: lt.Open(t, followerDir)}
	p.leader.Replicate(p)
	return p
}

func (p *pair) Append(entry []byte, _ bool) error {
	if p.index++; p.format6 {
		entry = ledger.AsFormat6(p.leader, entry)
	}
	p.sent = len(entry)
	return errors.Join(p.leader.Apply(p.index, entry), p.follower.Apply(p.index, entry))
}

// wideEntry returns an entry each of whose parts is too large to be stored by itself. Entries of one epoch differ in a few numbers.
func wideEntry(l *ledger.Ledger, epoch int64) ledger.Entry {
	random, titles := rand.New(rand.NewPCG(1, 0)), make([]string, 150)
	word := func() string { return fmt.Sprintf("%x%x", random.Uint64(), random.Uint64()) }
	for i := range titles {
		titles[i] = word()
	}
	e := lt.Next(l, epoch, titles...)
	if _, state, _ := l.Head(); state != nil {
		e.State.Epoch, e.State.Learned = max(state.Epoch, epoch), state.Learned
	}
	e.Snapshot, random = &step.Snapshot{Epoch: epoch}, rand.New(rand.NewPCG(uint64(epoch), 0))
	for i := range e.State.Catalog.Events {
		e.State.Catalog.Events[i].Called = titles[i] + word() + word() + word() + word() + word() + word()
		e.Ranking.Events[i].Score = random.Uint64N(1000)
	}
	for i := range 600 {
		e.Step.Producers = append(e.Step.Producers, ranking.StepProducer{ID: fmt.Sprint("q", i), Hash: random.Uint64()})
		e.Snapshot.Events = append(e.Snapshot.Events, step.Shares{ID: catalog.ID(i), Holders: []int{i}, Scores: []uint64{random.Uint64()}})
	}
	e.Snapshot.Catalog = e.State.Catalog.Shown()
	e.Ranking.Events[e.Step.Index%150].Reporters += 5000 * e.Step.Index
	e.Snapshot.Events[e.Step.Index%150].Reporters = e.Step.Index
	return e
}

func asJSON(values ...any) string { return string(must(json.Marshal(values))) }

func TestEveryHubReadsEachStepAsItWasCommitted(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, dirs := rand.New(rand.NewPCG(seed, 0)), []string{t.TempDir(), t.TempDir()}
			p, now := newPair(t, dirs[0], dirs[1]), int64(100)
			var committed []ledger.Entry
			for i := range 70 {
				p.format6 = i < 4*int(seed)
				epoch := now - random.Int64N(2)*random.Int64N(now-99)
				if random.IntN(3) == 0 {
					now += 1 + random.Int64N(2)
					epoch = now
				}
				e := wideEntry(p.leader, epoch)
				if latest := p.leader.Latest(); latest != nil && epoch > max(latest.Epoch, e.State.Learned) && random.IntN(2) == 0 {
					e.Step.Type, e.Step.Revision, e.State.Epoch, e.State.Learned = ranking.Learn, 0, latest.Epoch, epoch
					e.Ranking, e.Snapshot, e.Marks = ranking.Ranking{}, nil, nil
				}
				if _, state, _ := p.leader.Head(); !p.format6 && state != nil && state.Learned > state.Epoch && random.IntN(2) == 0 {
					guess := wideEntry(p.leader, state.Learned)
					guess.Ranking.Events = guess.Ranking.Events[random.IntN(150):]
					if err := p.leader.SendAhead(guess); err != nil && !errors.Is(err, ledger.ErrStale) {
						t.Fatal(err)
					}
				}
				lt.Commit(t, p.leader, e)
				committed = append(committed, e)
				switch random.IntN(12) {
				case 0: // The follower restarts, and leads.
					must(0, p.follower.Close())
					slices.Reverse(dirs)
					p.leader, p.follower = lt.Open(t, dirs[0]), p.leader
					p.leader.Replicate(p)
				case 1:
					must(p.leader.AcceptLoss(ledger.Loss{Cloudlet: "p0", By: "ops"}))
				case 2:
					must(0, errors.Join(p.leader.Seal(t.Context()), p.follower.Seal(t.Context())))
				}
			}
			must(0, errors.Join(p.leader.Seal(t.Context()), p.follower.Seal(t.Context())))
			if a, b := must(p.leader.Copy()).Volumes(), must(p.follower.Copy()).Volumes(); len(a) == 0 || !slices.Equal(a, b) {
				t.Errorf("the hubs have sealed %v and %v", a, b)
			}
			restored := t.TempDir()
			must(0, os.CopyFS(restored+"/"+ledger.SealedDir, os.DirFS(p.follower.Sealed().Dir)))
			third := lt.Open(t, restored)
			must(0, third.Load(bytes.NewReader(copyOf(t, p.follower))))
			for name, l := range map[string]*ledger.Ledger{"leader": p.leader, "follower": p.follower, "copy": third} {
				for _, i := range random.Perm(len(committed)) {
					checkStored(t, name, l, committed[i])
				}
				if summary(l) != summary(p.leader) {
					t.Errorf("the %s stands elsewhere than the leader", name)
				}
			}
		})
	}
}

func checkStored(t *testing.T, hub string, l *ledger.Ledger, e ledger.Entry) {
	t.Helper()
	got, want := asJSON(must(l.Step(e.Step.Index)).Producers, must(l.Snapshot(e.Step.Index))), asJSON(e.Step.Producers, e.Snapshot)
	if e.Step.Type != ranking.Learn {
		for i := range e.Ranking.Events {
			e.Ranking.Events[i].Photos = []ranking.Photo{}
		}
		got, want = got+asJSON(must(l.Revision(e.Step.Epoch, e.Step.Revision)).Events), want+asJSON(e.Ranking.Events)
	}
	if got != want {
		t.Errorf("the %s has another step %d", hub, e.Step.Index)
	}
}

func TestARevisionSendsAndStoresOnlyWhatItChanges(t *testing.T) {
	p := newPair(t, t.TempDir(), t.TempDir())
	lt.Commit(t, p.leader, wideEntry(p.leader, 100))
	whole, before := p.sent, len(copyOf(t, p.follower))
	lt.Commit(t, p.leader, wideEntry(p.leader, 100))
	if stored := len(copyOf(t, p.follower)) - before; p.sent > whole/40 || stored > whole/40 {
		t.Errorf("a ranking sends %d bytes. Its revision sends %d, and stores %d", whole, p.sent, stored)
	}
}

func TestAHubTakesTheRevisionOfAnEpochThatItHasYetToFetch(t *testing.T) {
	t.Parallel()
	p := newPair(t, t.TempDir(), t.TempDir())
	for epoch := range int64(56) {
		lt.Commit(t, p.leader, wideEntry(p.leader, 100+epoch))
	}
	must(0, p.leader.Seal(t.Context()))
	p.follower = lt.Open(t, t.TempDir())
	must(0, p.follower.Load(bytes.NewReader(copyOf(t, p.leader))))
	revision := wideEntry(p.leader, 102)
	lt.Commit(t, p.leader, revision)
	if _, err := p.follower.Revision(102, 2); !errors.Is(err, ranking.ErrUnreadable) {
		t.Errorf("without the epoch's first ranking, its revision gives %v", err)
	}
	next := wideEntry(p.leader, 156)
	lt.Commit(t, p.leader, next)
	checkStored(t, "follower", p.follower, next)
	must(0, os.CopyFS(p.follower.Sealed().Dir, os.DirFS(p.leader.Sealed().Dir)))
	checkStored(t, "follower", p.follower, revision)
}

func TestFollowersDescribeIncidentsAsTheLeaderDoes(t *testing.T) {
	p := newPair(t, t.TempDir(), t.TempDir())
	for _, epoch := range []int64{100, 101, 100} {
		e := lt.Next(p.leader, epoch, fmt.Sprint("Bridge ", p.index))
		e.Ranking.Events[0].Reporters = 10 << p.index
		lt.Commit(t, p.leader, e)
		for _, l := range []*ledger.Ledger{p.leader, p.follower} {
			if got := ledger.LastHeights(l)["E-1"].Brief; got == nil || got.Title != e.Ranking.Events[0].Title {
				t.Errorf("after step %d the incident is %+v", e.Step.Index, got)
			}
		}
	}
}

func TestAStepThatIsKeptKeepsNoOtherPart(t *testing.T) {
	l := lt.Open(t, t.TempDir())
	e := wideEntry(l, 100)
	lt.Commit(t, l, e)
	kept, state := must(l.Step(1)), weak.Make(e.State)
	lt.Commit(t, l, wideEntry(l, 101))
	if runtime.GC(); state.Value() != nil {
		t.Errorf("step %d still holds its state", kept.Index)
	}
}
