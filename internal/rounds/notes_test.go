package rounds

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
)

// p0 has yet to take in a ranking that read by the older of its two vocabularies, and a third waits for it.
// It returns during a step, which p1 draws out, so that it is not asked at once.
func TestANewGazetteerCostsAReturningCloudletNoBook(t *testing.T) {
	for back, newLeader := range map[time.Duration]bool{26 * time.Second: false, 28 * time.Second: true, 30 * time.Second: false, 38 * time.Second: true} {
		f := newIdleFleet(t, 2)
		f.keepBooks()
		list := func(name string) { f.amend(func(r *rules.Rules) { r.Places = []rules.Place{{Name: name}} }) }
		callAgain := func(id string) { f.must(f.Receive(id, f.responders[id].Hello(message.Hello{Log: 1}), f.clock)) }
		f.runUntil(19 * time.Second)
		list("Tarrow Wharf")
		f.runUntil(24 * time.Second)
		f.hangUp("p0")
		if list("Finch Wharf"); newLeader {
			f.succeed(25 * time.Second)
			callAgain("p1")
		}
		f.deaf = func(id string, epoch int64) bool {
			return id == "p1" && f.clock.Before(f.settings.End(epoch).Add(time.Second))
		}
		f.runUntil(back)
		callAgain("p0")
		f.runUntil(52 * time.Second)
		if slices.ContainsFunc(f.published, func(r ranking.Ranking) bool { return len(r.MovedWithout) > 0 }) {
			t.Errorf("back after %v, it has lost its book", back)
		}
		if !f.byID["p0"].link.holds(f.vocabularies.target) || !f.newest(4).Complete {
			t.Errorf("back after %v, it lacks the newest gazetteer, or is not counted", back)
		}
	}
}

// lacking is a ledger that is fetching its past steps from another hub, until a time.
type lacking struct {
	Ledger
	fetches func() bool
}

func (l lacking) Step(index uint64) (*ranking.Step, error) {
	if l.fetches() {
		return nil, ranking.ErrFetching
	}
	return l.Ledger.Step(index)
}

func TestALeaderThatIsStillFetchingItsHistoryCostsNoBook(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.keepBooks()
	f.runUntil(21 * time.Second)
	from := f.ledger.Marks()["p0"].RemembersFrom
	f.config.Ledger = lacking{f.ledger, func() bool { return f.clock.Before(benchStart.Add(33 * time.Second)) }}
	f.succeed(22 * time.Second)
	for id, responder := range f.responders {
		f.must(f.Receive(id, responder.Hello(message.Hello{Log: 1}), f.clock))
	}
	f.runUntil(41 * time.Second)
	if now := f.ledger.Marks()["p0"].RemembersFrom; now != from || !f.newest(2).Complete || len(f.newest(3).MovedWithout) > 0 {
		t.Errorf("its book began at step %d, and now at %d; the ranking after the fetch lacks the moves of %v", from, now, f.newest(3).MovedWithout)
	}
}

// The hub counts p0's few votes by itself, with a copy of the book. A revision, which p1 brings, goes by p0's own word.
func TestALostBookIsAnnouncedOnce(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.keepBooks()
	f.cutAt = func(id string, at time.Time) uint64 {
		return uint64(min(len(f.votes[id]), max(0, int(at.Sub(benchStart)/time.Second))))
	}
	f.deaf = func(id string, epoch int64) bool {
		return id == "p1" && epoch%3 == 0 && f.clock.Before(f.settings.End(epoch).Add(6*time.Second))
	}
	f.runUntil(141 * time.Second)
	f.call("p0")
	f.runUntil(241 * time.Second)
	var said []uint64
	for _, step := range f.steps {
		if from := step.Producers[0].RemembersFrom; from != 0 {
			said = append(said, from)
		}
	}
	if len(said) != 2 || said[0] >= said[1] {
		t.Errorf("the steps say that it remembers from %v, want its first step and one later", said)
	}
}
