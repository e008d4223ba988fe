package ledger_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
)

func enrolled(id string, key int) config.Enrolled {
	return config.Enrolled{ID: id, PublicKey: fmt.Sprintf("%06d", key), Uplink: config.Uplink{Kbps: 64, BudgetBytes: 12_000}}
}

func actIn(epoch int64) access.Act { return access.Act{By: "ops", At: lt.During(epoch)} }

func founded(t *testing.T, dir string) *ledger.Ledger {
	l := lt.Open(t, dir)
	if err := l.Adopt([]config.Enrolled{enrolled("p0", 0)}); err != nil {
		t.Fatal(err)
	}
	return l
}

// naming makes an entry that counts p0, and lists the other cloudlets as missing.
func naming(l *ledger.Ledger, epoch int64, fleet []string) ledger.Entry {
	e := lt.Partial(lt.Next(l, epoch), len(fleet)-1)
	for i, id := range fleet[1:] {
		e.Step.Missing[i] = ranking.Missing{ID: id, Reason: ranking.Unreachable}
	}
	return e
}

func TestFleetChangesAreRefused(t *testing.T) {
	l := founded(t, t.TempDir())
	enrol := func(id string, key int) error {
		_, err := l.Enrol(ledger.Enrolment{Enrolled: enrolled(id, key), Act: actIn(10)})
		return err
	}
	retire := func(id string, from int64) error {
		_, err := l.Retire(ledger.Retirement{Cloudlet: id, Act: actIn(10), FromEpoch: from})
		return err
	}
	wantError(t, retire("p0", 0), "last cloudlet")
	if err := errors.Join(enrol("p1", 1), enrol("p1", 1)); err != nil || l.Reach().Facts != 2 {
		t.Errorf("an enrolment and its retry gave %v and %d facts", err, l.Reach().Facts)
	}
	wantError(t, enrol("p1", 2), "enrolled already")
	wantError(t, enrol("P1", 2), "more than case")
	wantError(t, enrol("p2", 1), "begins like")
	wantError(t, retire("p9", 0), "no cloudlet")
	wantError(t, retire("p1", 9), "is over")
	must(l.Revoke(ledger.Revocation{Cloudlet: "p1", By: "ops"}))
	wantError(t, enrol("p1", 1), "revoked")
	if err := enrol("p1", 2); err != nil || l.Fleet()[1].Revoked {
		t.Errorf("a new key gave %v, %+v", err, l.Fleet()[1])
	}
	if err := l.Commit(naming(l, 10, []string{"p0"})); !errors.Is(err, ledger.ErrStale) {
		t.Errorf("a complete ranking without the new cloudlet gave %v", err)
	}
}

// Whatever is enrolled, revoked and retired, a published epoch keeps its fleet
// and its rules, the running one follows the last word, and a restart changes nothing.
func TestAPublishedEpochKeepsItsFleet(t *testing.T) {
	for seed := range uint64(4) {
		random, dir := rand.New(rand.NewPCG(seed, 0)), t.TempDir()
		l, epoch := founded(t, dir), int64(10)
		published, serving := map[int64]string{}, map[string]bool{"p0": true}
		describe := func(epoch int64) string { return fmt.Sprint(l.FleetIn(epoch), l.RulesFor(epoch).Sites) }
		for key := 1; key < 60; key++ {
			id := fmt.Sprint("p", 1+random.IntN(3))
			switch random.IntN(5) {
			case 0, 1:
				site := geo.FromDegrees(float64(random.IntN(3)), 1)
				must(l.Enrol(ledger.Enrolment{Enrolled: enrolled(id, key), Act: actIn(epoch), Site: &site, Replace: true}))
				if serving[id] = true; *l.RulesFor(epoch).Site(id) != site {
					t.Fatalf("seed %d: the rules lack the site of %s", seed, id)
				}
			case 2:
				if _, err := l.Retire(ledger.Retirement{Cloudlet: id, Act: actIn(epoch)}); err == nil {
					delete(serving, id)
				}
			case 3:
				must(l.Revoke(ledger.Revocation{Cloudlet: id, By: "ops"}))
			default:
				lt.Commit(t, l, naming(l, epoch, l.FleetIn(epoch)))
				published[epoch], epoch = describe(epoch), epoch+1
				before := l.Fleet()
				l.Close()
				if l = lt.Open(t, dir); !cmp.Equal(before, l.Fleet()) {
					t.Fatalf("seed %d: a restart changed the fleet: %s", seed, cmp.Diff(before, l.Fleet()))
				}
			}
			if now := l.FleetIn(epoch); len(now) != len(serving) || slices.ContainsFunc(now, func(id string) bool { return !serving[id] }) {
				t.Fatalf("seed %d: the fleet is %v, not %v", seed, now, serving)
			}
			for epoch, was := range published {
				if describe(epoch) != was {
					t.Fatalf("seed %d: epoch %d had %s, and has %s", seed, epoch, was, describe(epoch))
				}
			}
		}
	}
}

func TestARetirementCanLieAhead(t *testing.T) {
	l := founded(t, t.TempDir())
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p1", 1), Act: actIn(10)}))
	must(l.Retire(ledger.Retirement{Cloudlet: "p1", Act: actIn(10), FromEpoch: 12}))
	if got := fmt.Sprint(l.FleetIn(9), l.FleetIn(10), l.FleetIn(11), l.FleetIn(12)); got != "[p0] [p0 p1] [p0 p1] [p0]" {
		t.Error(got)
	}
}

func TestAnOlderLedgerRevivesNoTokenAndForgetsNoCloudlet(t *testing.T) {
	l := founded(t, t.TempDir())
	if err := l.CreateToken(access.Holder{Name: "Ana", Role: access.Viewer}, access.Hash("secret"), actIn(10)); err != nil {
		t.Fatal(err)
	}
	backup := copyOf(t, l)
	must(l.RevokeToken(l.Tokens()[0], access.NewKeyring("s", l).Settings(), actIn(10)))
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p1", 1), Act: actIn(10)}))
	must(l.Enrol(ledger.Enrolment{Enrolled: enrolled("p0", 2), Act: actIn(10), Replace: true}))

	restored, witnessed := lt.Open(t, t.TempDir()), l.Reach()
	witnessed.Members = nil // An earlier release's witness knows only their IDs.
	if err := errors.Join(restored.Load(bytes.NewReader(backup)), restored.Reincarnate(witnessed, lt.During(11))); err != nil {
		t.Fatal(err)
	}
	if _, ok := access.NewKeyring("s", restored).Identify("secret"); ok || !restored.Reach().Covers(witnessed) {
		t.Errorf("the token works: %v; the reach is %+v", ok, restored.Reach())
	}
	if fleet := restored.Fleet(); len(restored.FleetIn(11)) != 2 || fleet[0].PublicKey != "" {
		t.Errorf("the fleet is %+v", fleet)
	}
	must(restored.Enrol(ledger.Enrolment{Enrolled: enrolled("p1", 3), Act: actIn(11)}))
}

func TestHidingIsRecordedOnceAndLasts(t *testing.T) {
	dir := t.TempDir()
	l, at := lt.Open(t, dir), lt.During(10)
	if err := errors.Join(l.HidePhoto("a", "Ana", true, at), l.HidePhoto("a", "Bo", true, at), l.HidePhoto("b", "Bo", true, at), l.HidePhoto("b", "Bo", false, at), l.Close()); err != nil {
		t.Fatal(err)
	}
	if l = lt.Open(t, dir); !l.Hidden("a") || l.Hidden("b") || len(l.Hidings()) != 3 || l.Hidings()[0].By != "Ana" {
		t.Errorf("%+v", l.Hidings())
	}
}

// A photo that is fetched again has the same ID, and every viewer would see it.
func TestAnOlderLedgerShowsNoHiddenPhotoAgain(t *testing.T) {
	dir := t.TempDir()
	lost, restored := lt.Open(t, t.TempDir()), lt.Open(t, dir)
	var witnessed ledger.Reach
	must(0, lost.Witness(func(r ledger.Reach) error { witnessed = witnessed.Join(r); return nil }))
	minute := lt.During(10)
	set := func(photo string, hidden bool) {
		minute = minute.Add(time.Minute)
		must(0, lost.HidePhoto(photo, "ops", hidden, minute))
	}
	for _, photo := range []string{"shown again", "hidden again"} {
		set(photo, true)
		set(photo, false)
	}
	must(0, restored.Load(bytes.NewReader(copyOf(t, lost))))
	set("hidden again", true)
	set("new", true)

	must(0, restored.Reincarnate(witnessed, lt.During(20)))
	restored.Close()
	restored = lt.Open(t, dir)
	if !restored.Hidden("new") || !restored.Hidden("hidden again") || restored.Hidden("shown again") || !restored.Reach().Covers(witnessed) {
		t.Errorf("it has %+v", restored.Hidings())
	}
}

func TestLastServedPassesOverRetirements(t *testing.T) {
	m := ledger.Member{Terms: []ledger.Term{{From: 5, Until: 10}, {From: 12, Until: 12}, {From: 20}}}
	for epoch, want := range map[int64]int64{4: 0, 5: 5, 9: 9, 10: 9, 12: 9, 19: 9, 20: 20, 99: 99} {
		if got := m.LastServed(epoch); got != want {
			t.Errorf("up to epoch %d it last served %d, want %d", epoch, got, want)
		}
	}
}
