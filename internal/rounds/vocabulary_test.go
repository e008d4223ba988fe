package rounds

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/rounds/memledger"
	"crest/internal/rounds/message"
)

// gazetteer takes some tens of parcels.
func gazetteer(r *rules.Rules) {
	dice := rand.New(rand.NewPCG(1, 1))
	r.Places = nil
	for range 3000 {
		r.Places = append(r.Places, rules.Place{Name: fmt.Sprintf("Heron %x School", dice.Uint64()), At: geo.FromDegrees(29+dice.Float64(), -89)})
	}
}

func rule(ruling rules.Ruling) func(*rules.Rules) {
	return func(r *rules.Rules) {
		ruling.Seq = uint64(len(r.Rulings) + 1)
		r.Rulings = append(slices.Clip(r.Rulings), ruling)
	}
}

func addPlace(name string) func(*rules.Rules) {
	return rule(rules.Ruling{Action: rules.AddPlace, Name: name, Lat: new(29.5), Lon: new(-89.5)})
}

// callAgain is call, by the first cloudlet with the vocabularies that it has.
func (f *idleFleet) callAgain() {
	const id = "p0"
	f.hangUp(id)
	f.must(f.Receive(id, f.responders[id].Hello(message.Hello{Log: 1}), f.clock))
}

// readsBy returns the version of the vocabulary that the latest ranking counted the first cloudlet by.
func (f *idleFleet) readsBy() string {
	last := f.steps[len(f.steps)-1]
	if len(last.Producers) == 0 {
		return "none, since it is missing"
	}
	if other := last.Producers[0].Vocabulary; other != "" {
		return f.ledger.Rules[other].Vocabulary().Version
	}
	return f.ledger.Rules[last.Rules].Vocabulary().Version
}

// slowDown leaves the links room for one parcel an epoch.
func (f *idleFleet) slowDown() {
	f.config.Link = func(string) LinkState { return LinkState{Sent: 40_000} }
}

func (f *idleFleet) wantNewestRules() {
	f.t.Helper()
	if got, want := f.readsBy(), f.ledger.Newest().Vocabulary().Version; got != want {
		f.t.Errorf("the cloudlet reads by %s, and not by %s", got, want)
	}
}

func TestAnUndonePlaceStaysUndoneWhileAGazetteerSpreads(t *testing.T) {
	for _, c := range []struct {
		pause     time.Duration
		newLeader bool
	}{{20 * time.Second, false}, {0, false}, {20 * time.Second, true}} {
		f := newIdleFleet(t, 1)
		f.amend(addPlace("Heron Marina"))
		f.runUntil(21 * time.Second)
		f.wantNewestRules()
		f.amend(rule(rules.Ruling{Action: rules.Undo, Undoes: 1}))
		undone := f.ledger.Newest().Vocabulary().Version
		f.runUntil(21*time.Second + c.pause)
		f.slowDown()
		f.amend(gazetteer)
		if f.runUntil(62 * time.Second); c.newLeader {
			f.succeed(62 * time.Second)
			f.callAgain()
		}
		if f.runUntil(91 * time.Second); f.readsBy() != undone {
			t.Errorf("%+v: the cloudlet reads by %s, and not by %s", c, f.readsBy(), undone)
		}
	}
}

func TestAGazetteerLeavesHalfOfADailyCap(t *testing.T) {
	f, spent := newIdleFleet(t, 1), true
	f.config.Link = func(string) LinkState { return LinkState{DayHalfSpent: spent} }
	f.amend(addPlace("Heron Marina"))
	f.runUntil(21 * time.Second)
	f.wantNewestRules()
	before := f.readsBy()
	f.amend(gazetteer)
	if f.runUntil(61 * time.Second); f.readsBy() != before || len(f.responders["p0"].partial.Data) > 0 {
		t.Error("the gazetteer went down a link whose day is half spent")
	}
	spent = false
	f.runUntil(91 * time.Second)
	f.wantNewestRules()
}

func TestACloudletThatMissedARulingIsSentOnlyThat(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.amend(gazetteer)
	f.runUntil(31 * time.Second)
	f.hangUp("p0")
	f.amend(addPlace("Blue Barn"))
	f.runUntil(121 * time.Second)
	f.slowDown()
	// Indexing takes until the next turn.
	var waiting []func()
	f.vocabularies.background = func(work func()) { waiting = append(waiting, work) }
	f.callAgain()
	for second := 122; second < 142; second++ {
		f.runUntil(time.Duration(second) * time.Second)
		for len(waiting) > 0 {
			waiting[0]()
			waiting = waiting[1:]
		}
	}
	f.wantNewestRules()
}

func TestHubsThatLostRulingsDoNotSendTheGazetteerAgain(t *testing.T) {
	f := newIdleFleet(t, 1)
	first := f.ledger.Newest()
	f.amend(gazetteer)
	f.runUntil(31 * time.Second)
	backedUp := f.ledger.Newest()
	for n, name := range []string{"Blue Barn", "Red Barn"} {
		f.amend(addPlace(name))
		f.runUntil(time.Duration(51+20*n) * time.Second)
	}
	f.ledger = memledger.New(first)
	f.ledger.SetRules(backedUp, 0)
	f.config.Ledger = f.ledger
	f.slowDown()
	f.succeed(72 * time.Second)
	f.callAgain()
	f.runUntil(101 * time.Second)
	f.wantNewestRules()
}

func TestHubsThatKnowNeitherOfACloudletsVocabulariesCountItAtOnce(t *testing.T) {
	f := newIdleFleet(t, 1)
	first := f.ledger.Newest()
	for n, name := range []string{"Blue Barn", "Red Barn"} {
		f.amend(addPlace(name))
		f.runUntil(time.Duration(21+20*n) * time.Second)
	}
	f.ledger = memledger.New(first)
	f.config.Ledger = f.ledger
	f.amend(gazetteer)
	f.slowDown()
	f.succeed(42 * time.Second)
	f.callAgain()
	if f.runUntil(61 * time.Second); f.readsBy() != first.Vocabulary().Version {
		t.Errorf("the cloudlet reads by %s", f.readsBy())
	}
	f.runUntil(2001 * time.Second)
	f.wantNewestRules()
}

// The backup has the gazetteer. The two later ones, which the cloudlet holds, each lack a few of its places.
func TestAfterARestoreACloudletGoesOnReadingByAGazetteer(t *testing.T) {
	f := newIdleFleet(t, 1)
	first := f.ledger.Newest()
	for n := 1; n <= 2; n++ {
		f.amend(func(r *rules.Rules) { gazetteer(r); r.Places = r.Places[n:] })
		f.runUntil(time.Duration(1+40*n) * time.Second)
		f.wantNewestRules()
	}
	f.ledger = memledger.New(first)
	f.config.Ledger = f.ledger
	f.amend(gazetteer)
	f.slowDown()
	f.succeed(82 * time.Second)
	f.callAgain()
	var wrong error
	if f.runUntil(141 * time.Second); f.readsBy() == first.Vocabulary().Version {
		wrong = errors.New("six epochs later, it reads without any gazetteer")
	}
	knownbug.Always(t, "restore-sends-the-whole-gazetteer", wrong)
}

func TestACloudletWhoseCapKeepsItsGazetteerAwayIsCounted(t *testing.T) {
	f := newIdleFleet(t, 1)
	f.amend(gazetteer)
	f.runUntil(31 * time.Second)
	f.config.Link = func(string) LinkState { return LinkState{DayHalfSpent: true} }
	f.hangUp("p0")
	f.responders["p0"] = NewResponder("p0", f.library, f.ledger.RulesVersions()[0], Sets{}, nil)
	f.callAgain()
	if f.runUntil(51 * time.Second); !f.ledger.Latest().Complete || len(f.responders["p0"].partial.Data) > 0 {
		t.Errorf("the ranking lacks %v, and %d bytes of the gazetteer have come", f.ledger.Latest().Missing, len(f.responders["p0"].partial.Data))
	}
}

func TestACloudletThatLostItsGazetteerIsNotCountedWithoutIt(t *testing.T) {
	f := newIdleFleet(t, 1)
	first := f.ledger.Newest().Vocabulary().Version
	f.amend(gazetteer)
	f.runUntil(31 * time.Second)
	f.wantNewestRules()
	f.slowDown()
	f.hangUp("p0")
	f.responders["p0"] = NewResponder("p0", f.library, f.ledger.RulesVersions()[0], Sets{}, nil)
	f.callAgain()
	f.runUntil(51 * time.Second)
	if r := f.ledger.Latest(); r.Complete || f.readsBy() == first {
		t.Errorf("a ranking counts it by the first rules, %s", first)
	}
	f.runUntil(2001 * time.Second)
	f.wantNewestRules()
}

func TestARulingDoesNotWaitForAGazetteerThatWasTakenBack(t *testing.T) {
	f := newIdleFleet(t, 1)
	f.slowDown()
	f.amend(gazetteer)
	f.runUntil(31 * time.Second)
	f.amend(func(r *rules.Rules) { r.Places = nil })
	f.amend(addPlace("Blue Barn"))
	f.runUntil(71 * time.Second)
	f.wantNewestRules()
}

func TestNeighboursGetAGazetteerInEqualParcels(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.common, f.config.Link = map[string][]string{}, func(string) LinkState { return LinkState{HandsRound: true} }
	for _, p := range f.peers {
		p.Budget = 1_000_000
	}
	f.amend(gazetteer)
	f.runUntil(61 * time.Second)
	f.wantNewestRules()
	if one, other := f.common["p0"], f.common["p1"]; len(one) < 3 || !slices.Equal(one, other) {
		t.Errorf("they have %d and %d common parts, which differ or are too few", len(one), len(other))
	}
}
