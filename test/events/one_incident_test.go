package events

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
)

// The rules that keep events apart must not part one event. Each test here has a story on either side of such a rule.

func TestALaterFiresBareReportsNeverCountForAnEndedFire(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		text    string
		begins  int
		isOther bool
	}{
		{bareFire, 6, true}, {"The nursing home is on fire", 3, false}, {"Big fire, lots of smoke", 6, true}, {"Big fire, lots of smoke", 3, false},
	} {
		s := newScene(t, 1)
		var market ranking.Event
		for epoch := range c.begins + 2 {
			if epoch < 3 {
				s.say(16, "Fire at Heron Market", within(20, origin))
			}
			if epoch >= c.begins {
				s.say(9, c.text, unpinned)
			}
			r := s.rank()
			if epoch == 0 {
				market = r.Events[0]
			}
			hasOwnRow := slices.ContainsFunc(r.Events, func(e ranking.Event) bool { return e.ID != market.ID && int(e.Reporters) == 9*(epoch-c.begins+1) })
			if epoch >= c.begins && (hasOwnRow != c.isOther || !c.isOther && len(r.Events) > 1) {
				t.Errorf("%+v: %s", c, brief(r))
			}
		}
		s.wantNothingHandedDown(market.ID)
	}
}

func TestBareReportsAtTheCloudletBesideAnEventCountForIt(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	site := s.rules().Sites["p0"]
	s.rules().Settings.SiteM = 100
	s.say(60, "People injured at Tupelo Apartments", within(60, site.Move(110, 40)))
	s.say(30, "People injured", unpinned)
	s.want(s.after(2), "medical", 90)
}

func TestAShelterAwayFromItsCloudletBurnsOnce(t *testing.T) {
	t.Parallel()
	const text = "The shelter is on fire|There is a fire in the shelter|Hay un incendio en el refugio"
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		home, next := v.towns[0], v.towns[2]
		witnesses, pinsFrom := rapid.IntRange(6, 30).Draw(t, "witnesses"), rapid.IntRange(0, 1).Draw(t, "pins from")
		others := rapid.IntRange(1, witnesses/2).Draw(t, "others")
		v.tell(next, 10, text, unpinned)
		for epoch := range 2 {
			if v.tell(home, others, text, unpinned); epoch == pinsFrom {
				v.tell(home, witnesses, text, within(20, home.middle))
			}
			v.rank()
		}
		r := v.rank()
		rows := rowsNear(r.Events, home)
		if len(r.Events) != 2 || len(rows) != 1 || reportersOf(rows) != witnesses+2*others {
			t.Fatalf("%s", brief(r))
		}
		v.wantAt(rows[0], 50, home.middle)
	})
}

func TestTheCloudletsOwnShelterIsNotDrawnAtAnother(t *testing.T) {
	t.Parallel()
	const text = "The shelter is on fire"
	for name, elsewhere := range map[string]func(*scene){
		"a family at home": func(s *scene) { s.say(4, text, within(8, origin)) },
		"relatives":        func(s *scene) { s.say(45, text+", my mom is there", within(8, origin)) },
		"a named shelter":  func(s *scene) { s.say(45, "Fire at Tupelo Animal Shelter", within(20, origin)) },
		"fewer":            func(s *scene) { s.say(30, text, within(20, origin)) },
		"an earlier fire":  func(s *scene) { s.say(45, text, within(20, origin)); s.after(4) },
		"a witness here":   func(s *scene) { s.say(45, text, within(20, origin)); s.say(1, text, within(10, s.rules().Sites["p0"])) },
		"one who is caught": func(s *scene) {
			s.say(45, text, within(20, origin))
			s.say(1, text+", we are trapped", unpinned)
		},
	} {
		s := newScene(t, 1)
		elsewhere(s)
		s.say(40, text, unpinned)
		r := s.after(2)
		if !slices.ContainsFunc(r.Events, func(e ranking.Event) bool {
			return e.Reporters >= 40 && pointOf(*e.Location).Distance(s.rules().Sites["p0"]) <= 100
		}) {
			t.Errorf("%s: %s", name, brief(r))
		}
	}
}

func TestAnEventThatOnlyEvacueesStillTellOfKeepsItsID(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		text string
		// neighbours tell of their own homes in the first town, at the same cloudlet as the evacuees.
		neighbours int
		keepsID    bool
	}{
		{"Tupelo Bridge has collapsed", 0, true}, {"The Zabriski Levee has broken", 0, true}, {"Fire at Mount Zion Church", 2, true},
		{"Fire at Mount Zion Church", 0, false}, {"Main Street Bridge has collapsed", 0, false}, {"Mill Creek Bridge has collapsed", 0, false},
	} {
		s := newScene(t, 2)
		s.rules().Sites["p1"] = at(24_000, 0)
		s.sayAt("p0", 20, c.text, within(20, origin))
		first := s.rank().Events[0]
		var r *ranking.Ranking
		for range 9 {
			s.sayAt("p1", 10, c.text, unpinned)
			s.sayAt("p1", c.neighbours, "A tree fell on our house", within(3000, origin))
			r = s.rank()
		}
		if top := r.Events[0]; top.ID == first.ID != c.keepsID || top.Location != nil != c.keepsID {
			t.Errorf("%+v: it was %s, and %s", c, first.ID, brief(r))
		}
	}
}

func TestVictimsNearOneNameHaveARowEach(t *testing.T) {
	t.Parallel()
	for _, text := range []string{
		"A woman is trapped in a car near Walmart|A man is trapped in a car near Walmart",
		"A man is trapped on a roof near Walmart|A man is trapped in a ditch near Walmart",
		"A man is trapped in a car in the water near Walmart|A boy is trapped in a ditch in the water near Walmart",
		"A woman is trapped in a car near Dollar General|A baby is trapped in a car near Dollar General",
		"My son is trapped in his car behind Walmart",
		"A woman is trapped in her house near Walmart",
		"A man is trapped and has missed his dialysis at DaVita",
	} {
		eachSeed(t, text, 1, nil, func(s *scene) {
			texts := strings.Split(text, "|")
			for i := range int64(16) {
				s.say(1, texts[int(i)%len(texts)], within(100, at(i%4*800, i/4*800)))
			}
			if r := s.after(2); len(r.Events) != 16 || reportersOf(r.Events) != 16 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestPassersByAtOneChainInSeveralTownsShareNoRow(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		tellers, witnesses := rapid.IntRange(1, 7).Draw(t, "tellers"), rapid.SampledFrom([]int{0, 6}).Draw(t, "witnesses")
		for _, in := range v.towns {
			const text = "A man is trapped in his car at Walmart"
			v.tell(in, tellers, text, within(1000, in.middle)) // A pin at the cloudlet would place nothing.
			v.tell(in, witnesses, text, within(20, in.middle))
		}
		r, n := v.after(2), tellers+witnesses
		// So many scattered pins make the region noisy, where a lone one may be left as a stray.
		if reportersOf(r.Events) < 3*n-2 || int(r.Events[0].Reporters) > n {
			t.Fatalf("%s", brief(r))
		}
	})
}

func TestVictimsAlongOneRoadHaveARowEach(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	for i, who := range []string{"A woman", "A driver", "A child", "A lady", "A girl"} {
		s.say(1, who+" is trapped in a car on Airline Highway", within(0, at(0, int64(1500*i-3000))))
	}
	s.want(s.after(2), "rescue", 1, 1, 1, 1, 1)
}

func TestARescuesIDDoesNotBecomeANamesakesFire(t *testing.T) {
	t.Parallel()
	for _, plea := range []string{"A boy is stuck in the drain behind Ibis Church", "A man is badly hurt at Ibis Church"} {
		for _, hazard := range []string{"Fire at Ibis Church", "Gas leak at Ibis Church", "Ibis Church has collapsed"} {
			for _, c := range []struct {
				tellers, witnesses int
				apartM             int64
			}{{6, 20, 10_000}, {12, 5, 10_000}, {4, 60, 20_000}} {
				s := newScene(t, 2)
				s.rules().Sites["p1"] = at(c.apartM-1000, 1000)
				s.sayAt("p0", c.tellers, plea, within(2000, origin))
				before := s.after(2).Events
				s.sayAt("p1", c.witnesses, hazard, within(20, at(c.apartM, 0)))
				for range 3 {
					r, kept := s.after(1), 0
					for _, e := range r.Events {
						for _, was := range before {
							if e.ID == was.ID && e.Kind == was.Kind && e.Reporters == was.Reporters {
								kept++
							}
						}
					}
					if kept != len(before) || len(r.Events) != kept+1 || reportersOf(r.Events) != c.tellers+c.witnesses {
						t.Errorf("%q, then %q, %v: %s", plea, hazard, c, brief(r))
					}
				}
			}
		}
	}
}

func TestCasualtiesJoinTheirLaterCauseAtABridgeOrAtTheirOwnCloudlet(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ plea, hazard, cloudlet string }{
		{"Many injured on Pelican Bridge", "Pelican Bridge has collapsed", "p1"},
		{"Many injured at Ibis Church", "Fire at Ibis Church", "p0"},
	} {
		s := newScene(t, 2)
		s.rules().Sites["p1"] = at(5000, 1000)
		s.sayAt("p0", 8, c.plea, unpinned)
		s.after(2)
		s.sayAt(c.cloudlet, 30, c.hazard, within(20, at(4000, 0)))
		if r := s.after(2); len(r.Events) != 1 {
			t.Errorf("%v: %s", c, brief(r))
		}
	}
}

func TestCasualtiesThatAnotherTownTellsOfJoinTheirCause(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Sites["p1"] = at(9000, 1000)
	s.sayAt("p0", 6, "People are trapped in Ibis Church", within(2000, origin))
	s.after(2)
	s.sayAt("p1", 20, "Ibis Church has collapsed", within(20, at(10_000, 0)))
	r := s.after(2)
	knownbug.Always(t, "far-casualties-keep-a-second-row", wrongIf(len(r.Events) > 1, r))
}

func TestALaterRescueHasItsRowBesideANamesakesFire(t *testing.T) {
	t.Parallel()
	s := newScene(t, 2)
	s.rules().Sites["p1"] = at(9000, 1000)
	s.sayAt("p1", 20, "Fire at Ibis Church", within(20, at(10_000, 0)))
	s.after(2)
	s.sayAt("p0", 6, "A boy is stuck in the drain behind Ibis Church", within(2000, origin))
	r := s.after(2)
	knownbug.Always(t, "far-fire-takes-a-later-rescue", wrongIf(len(r.Events) < 2, r))
}

func TestALonePasserByAtAnotherStoreJoinsNoCrowd(t *testing.T) {
	t.Parallel()
	for _, apartM := range []int64{800, 2000, 5000} {
		s := newScene(t, 1)
		s.say(30, "A woman is trapped in her car near Dollar General|Someone is trapped in a car at Dollar General", within(30, origin))
		s.rank()
		s.say(1, "A boy is trapped in a ditch behind Dollar General", within(0, at(apartM, 0)))
		s.want(s.after(2), "rescue", 30, 1)
	}
}

func TestACrashTakesInNoFireBesideIt(t *testing.T) {
	t.Parallel()
	for fire, apartM := range map[string]int64{"Kitchen fire at 12 Pecan Street": 30, "Fire at 12 Range Avenue": 30, "Fire on Range Avenue": 120, "Fire at Heron Market": 100} {
		s := newScene(t, 1)
		s.say(15, "Car crash on Range Avenue", within(20, origin))
		s.say(15, fire, within(20, at(apartM, 0)))
		if r := s.after(2); len(r.Events) != 2 {
			t.Errorf("%s: %s", fire, brief(r))
		}
	}
}

func TestOneCrashWithSeveralTroublesIsOneRow(t *testing.T) {
	t.Parallel()
	const aftermath = "Tanker on fire on Tupelo Bridge|People injured on Tupelo Bridge|Chlorine leaking from the tanker on Tupelo Bridge|Tupelo Bridge is blocked|Power lines down on Tupelo Bridge"
	for _, text := range []string{aftermath + "|A tanker truck crashed on Tupelo Bridge", "Explosion at Tupelo School|Fire at Tupelo School|Gas leak at Tupelo School|People injured at Tupelo School"} {
		eachSeed(t, text, 1, nil, func(s *scene) {
			s.say(120, text, within(40, origin))
			if r := s.after(2); len(r.Events) != 1 {
				s.t.Fatalf("%s", brief(r))
			}
		})
	}
}

func TestAnIDNeverTurnsIntoAnUnrelatedTroubleAtItsBuilding(t *testing.T) {
	t.Parallel()
	troubles := append([]telling{{"power", "Power out at Tupelo School", "the power is out"}, {"water", "No drinking water at Tupelo School", "we have no drinking water"}}, sceneTroubles...)
	isLack := func(tr telling) bool { return tr.kind == "power" || tr.kind == "water" }
	rapid.Check(t, func(t *rapid.T) {
		v := newValley(t)
		home, two := v.towns[0], rapid.Permutation(troubles).Draw(t, "troubles")[:2]
		first, strays, goesOn := rapid.IntRange(6, 40).Draw(t, "first"), rapid.IntRange(0, 4).Draw(t, "strays"), rapid.IntRange(0, 5).Draw(t, "goes on")
		second, texts := rapid.IntRange(10, 90).Draw(t, "second"), two[1].alone
		if rapid.Bool().Draw(t, "some tell of both") {
			texts += "|" + andAlso(strings.Split(texts, "|")[0], two[0].added)
		}
		var was ranking.Event
		var r *ranking.Ranking
		for epoch := range 9 {
			switch where := within(20, home.middle); {
			case epoch < 2:
				v.tell(home, first, two[0].alone, where)
				v.tell(home, strays*epoch, texts, where)
			default:
				v.tell(home, goesOn, two[0].alone, where)
				v.tell(home, second, texts, where)
			}
			if r = v.rank(); epoch == 0 {
				was = r.Events[0]
			}
			if slices.ContainsFunc(r.Events, func(e ranking.Event) bool { return e.ID == was.ID && e.Kind != was.Kind }) {
				t.Fatalf("%s was %q, and %s", was.ID, was.Title, brief(r))
			}
		}
		// A hazard that goes on names the row of the needs at its building.
		mayBeItsNeed := goesOn > 0 && isLack(two[1]) && !isLack(two[0])
		if !mayBeItsNeed && reportersOf(ofKind(r, two[1].kind)) < 3*second {
			t.Fatalf("%d an epoch tell of %s, and %s", second, two[1].kind, brief(r))
		}
	})
}

func TestAFireKeepsItsRowBesideAFarHeavierNeed(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(270, "No drinking water at Tupelo Motel|No power at Tupelo Motel|No drinking water at Tupelo Motel|We need food at Tupelo Motel", within(30, origin))
	s.rank()
	s.say(20, "Fire at Tupelo Motel", within(30, origin))
	fire := s.want(s.rank(), "fire", 20)[0]
	s.say(4, "Fire at Tupelo Motel", within(30, origin))
	s.say(6, "Fire at Tupelo Motel", within(30, origin.Move(200, 0)))
	if r := s.after(2); s.want(r, "fire", 24, 6)[0].ID != fire.ID {
		t.Fatalf("the fire was %s, and %s", fire.ID, brief(r))
	}
}

func TestAFewGuessesGiveAnUnknownTroubleNoKind(t *testing.T) {
	t.Parallel()
	s := newScene(t, 1)
	s.say(24, "Zorblat at Tupelo Pharmacy", within(30, origin))
	s.say(40, "Hives tipped over, angry bees at Tupelo Pharmacy|Vaults open and caskets drifting at Tupelo Pharmacy|A crane is about to fall at Tupelo Pharmacy", within(30, origin))
	if r := s.after(2); r.Events[0].Kind != "other" {
		t.Fatalf("%s", brief(r))
	}
}
