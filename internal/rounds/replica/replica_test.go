package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/memledger"
	"crest/internal/step/tally"
)

var (
	first  = func() *rules.Rules { r := rules.Default(); r.Settings.EpochMs = 10_000; return r }()
	reader = tally.NewReader(first)
	began  = first.Settings.End(180_000_000)
)

// hub is a real coordinator, whose members are all replicas.
type hub struct {
	*rounds.Coordinator
	t        rapid.TB
	ledger   *memledger.Ledger
	replicas map[string]*Replica
	now      time.Time
	// rankings has each epoch's newest revision, by its number from the start.
	rankings map[int64]ranking.Ranking
}

func newHub(t rapid.TB, ids ...string) *hub {
	h := &hub{t: t, ledger: memledger.New(first), replicas: map[string]*Replica{}, now: began, rankings: map[int64]ranking.Ranking{}}
	config := rounds.Config{Ledger: h.ledger}
	for _, id := range ids {
		config.Fleet = append(config.Fleet, rounds.Member{ID: id, Kbps: 64, Budget: 60_000})
	}
	h.Coordinator = rounds.NewCoordinator(config, began)
	return h
}

func (h *hub) must(err error) {
	if err != nil {
		h.t.Fatal(err)
	}
}

// link has a new replica answer as a member.
func (h *hub) link(member, producer string, held ...Entry) *Replica {
	r := New(producer, rounds.NewLibrary(), first)
	for _, e := range held {
		h.must(r.Add(e))
	}
	h.Disconnected(member)
	h.replicas[member] = r
	h.must(h.Receive(member, r.Hello(1), h.now))
	return r
}

// runThrough plays until a second after the nth epoch's end.
func (h *hub) runThrough(n int64) {
	for end := began.Add(time.Duration(n)*first.Settings.Epoch() + time.Second); h.now.Before(end); h.now = h.now.Add(200 * time.Millisecond) {
		for range 4 {
			h.turn()
		}
	}
}

func (h *hub) turn() {
	for id, r := range h.replicas {
		r.Affirm(h.now)
		for _, answer := range r.Answers() {
			h.must(h.Receive(id, answer, h.now))
		}
	}
	for {
		p, err := h.Advance(h.now)
		if h.must(err); p == nil {
			break
		}
		h.ledger.Commit(&p.Step, p.State, &p.Ranking, p.Snapshot, p.Marks)
		if h.Committed(p); p.Step.Type == ranking.Rank {
			h.rankings[p.Step.Epoch-first.Settings.EpochOf(began)+1] = p.Ranking
		}
	}
	for _, m := range h.Outbox(h.now) {
		receipt, err := h.replicas[m.To].Receive(m.Data)
		if h.must(err); receipt != nil {
			h.must(h.Receive(m.To, receipt, h.now))
		}
	}
}

func (h *hub) score(n int64) (score, reporters uint64) {
	for _, e := range h.rankings[n].Events {
		score, reporters = score+e.Score, reporters+e.Reporters
	}
	return score, reporters
}

// fire is p0's report with a seq, from a phone, in the middle of the nth epoch.
func fire(seq uint64, phone int, n int64) Entry {
	r := report.Report{Reporter: fmt.Sprint(phone), Text: "Fire at Heron Market", Location: &report.Location{Lat: 29.1234, Lon: -89.1234}}
	vote, _ := reader.Vote("p0", nil, seq, &r)
	return Entry{vote, began.Add(time.Duration(n)*first.Settings.Epoch() - 7*time.Second)}
}

func fires(from, to uint64, n int64) (all []Entry) {
	for seq := from; seq <= to; seq++ {
		all = append(all, fire(seq, int(seq), n))
	}
	return all
}

// The model is the set of reports that any export has: each phone counts once, by its newest.
func TestAReplicaCountsTheUnionOfItsExports(t *testing.T) {
	const epochs = 3
	rapid.Check(t, func(t *rapid.T) {
		var log []Entry
		for i, n := range slices.Sorted(slices.Values(rapid.SliceOfN(rapid.Int64Range(1, epochs), 1, 30).Draw(t, "epochs"))) {
			log = append(log, fire(uint64(i+1), rapid.IntRange(0, 9).Draw(t, "phone"), n))
		}
		carried := rapid.SliceOfN(rapid.SampledFrom(log), 1, 60).Draw(t, "carried")
		h := newHub(t, "p0")
		defer h.Close()
		h.link("p0", "p0", carried...)
		h.runThrough(epochs)
		values := map[uint64]uint64{}
		for _, e := range carried {
			age := first.Settings.EpochOf(began) + epochs - 1 - first.Settings.EpochOf(e.Saved)
			values[e.Vote.Reporter] = max(values[e.Vote.Reporter], uint64(int64(first.Settings.Window)-age))
		}
		var want uint64
		for value := range maps.Values(values) {
			want += value
		}
		if score, reporters := h.score(epochs); score != want || reporters != uint64(len(values)) {
			t.Fatalf("%d reporters score %d, want %d and %d", reporters, score, len(values), want)
		}
	})
}

// The tests below show what a replica does not solve for carried logs.

func TestAnExportThatArrivesAfterItsWindowIsInNoCurrentRanking(t *testing.T) {
	h := newHub(t, "p0", "p1")
	defer h.Close()
	h.link("p1", "p1")
	h.runThrough(7)
	h.link("p0", "p0", fires(1, 12, 1)...)
	h.runThrough(8)
	_, then := h.score(1)
	if _, now := h.score(8); now != 0 || len(h.rankings[8].Producers) != 2 {
		t.Errorf("the latest ranking has %d reporters: %+v", now, h.rankings[8])
	}
	t.Logf("a revision of the first epoch has %d reporters", then)
}

func TestAGapCannotBeFilledOnceARankingHasCountedPastIt(t *testing.T) {
	h := newHub(t, "p0")
	defer h.Close()
	r := h.link("p0", "p0", fires(6, 10, 1)...)
	h.runThrough(2)
	if err := r.Add(fire(1, 1, 1)); !errors.Is(err, ErrSealed) {
		t.Errorf("a second export gets %v", err)
	}
	h.link("p0", "p0", fires(1, 10, 1)...) // as the producer itself does when it returns
	h.runThrough(4)
	if missing := h.rankings[4].Missing; len(missing) != 1 || missing[0].Reason != ranking.DataLost {
		t.Errorf("with the whole log, the hub says %+v", h.rankings[4])
	}
}

func TestAReplicaBesideANewDiskCountsAPhoneTwice(t *testing.T) {
	h := newHub(t, "p0", "p0 as carried")
	defer h.Close()
	h.link("p0 as carried", "p0", fires(1, 10, 1)...)
	h.link("p0", "p0", fires(1, 10, 2)...)
	h.runThrough(2)
	if _, reporters := h.score(2); reporters != 20 {
		t.Errorf("ten phones are %d reporters", reporters)
	}
}
