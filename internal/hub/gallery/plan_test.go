package gallery

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/photo"
)

func top(n int) (events []uint64) {
	for e := range uint64(n) {
		events = append(events, e)
	}
	return events
}

// dailyCase is 400 cloudlets of 64 to 512 kbps, where each holds photos of
// some events. All events list the holders in the same order, which is the
// worst case for spreading the work.
func dailyCase(t testing.TB, seed uint64) *sim {
	random := rand.New(rand.NewPCG(seed, 1))
	var links []config.Uplink
	for range 400 {
		links = append(links, uplink(float64(int(64)<<random.IntN(4))))
	}
	s := newSim(t, seed, links...)
	for c := range links {
		for _, e := range top(25) {
			s.giveNew(c, e, random.IntN(6)-2)
		}
	}
	s.step()
	return s
}

func TestDailyCaseMeetsItsGoalsThenFetchesNoMore(t *testing.T) {
	for seed := range uint64(10) {
		s := dailyCase(t, seed)
		s.want(1, top(25)...)
		first := s.await(10*time.Second, 1, top(25)...)
		all := first + s.await(30*time.Second-first, 3, top(25)...)
		for _, e := range top(25) {
			s.checkAllDifferent(e)
		}
		s.checkNothingRepeated()
		wasted := s.bytesSent() - 75*11_000
		t.Logf("seed %d: one each in %v, three in %v, %d asks, %d bytes wasted", seed, first, all, s.asks, wasted)
		if wasted > 5*11_000 {
			t.Errorf("seed %d: %d bytes wasted", seed, wasted)
		}

		s.run(10 * time.Second)
		asks, sent := s.asks, s.bytesSent()
		for epoch := range int64(20) {
			s.publish(2+epoch, false, top(25)...)
			s.run(time.Second)
		}
		// Each event goes on asking for newer texts until every holder has had a turn.
		if s.asks-asks > 20*25*textHolders || s.bytesSent() != sent {
			t.Errorf("seed %d: steady epochs cost %d asks and %d bytes", seed, s.asks-asks, s.bytesSent()-sent)
		}
	}
}

func TestTextsAreAskedForInTurnAndOnlyWhereReportsHaveCome(t *testing.T) {
	s := newSim(t, 1, uplinks(40, 64)...)
	s.want(0, 1)
	s.run(10 * time.Second)
	for epoch := range int64(4) {
		before := s.asks
		s.publish(1+epoch, false, 1)
		if s.run(10 * time.Second); s.asks-before > textHolders {
			t.Errorf("%d asks in one epoch", s.asks-before)
		}
	}
	if s.asks != 40 {
		t.Errorf("%d asks of 40 holders without new reports", s.asks)
	}
	s.want(5, 1)
	if s.run(10 * time.Second); s.asks == 40 {
		t.Error("new reports brought no question")
	}
}

func TestFindsTheOneHolderWithAPhoto(t *testing.T) {
	for _, reticent := range []bool{false, true} {
		s := newSim(t, 1, uplinks(400, 64)...)
		for i, c := range s.cloudlets {
			s.giveNew(i, 99, 1)
			c.reticent = reticent
		}
		s.giveNew(399, 1, 1)
		s.step()
		s.want(1, 1)
		s.await(6*time.Second, 1, 1)

		s.run(time.Minute)
		if s.asks > 400+textHolders || !reticent && s.asks > textHolders {
			t.Errorf("%d asks in one epoch", s.asks)
		}
		s.giveNew(200, 1, 1)
		s.want(2, 1)
		s.await(6*time.Second, 2, 1)
	}
}

func TestAPreviewIsSmallOnlyIfTheBoardWaitsForIt(t *testing.T) {
	s := newSim(t, 1, uplinks(3, 64)...)
	s.giveNew(0, 1, 1)
	s.giveNew(1, 1, 1)
	s.giveNew(2, 2, 1)
	s.want(1, 1)
	s.expect(2)
	s.run(2 * simStep)
	var targets []int
	for _, t := range s.plan.transfers.all {
		targets = append(targets, t.Target)
	}
	if want := []int{photo.SmallBytes, photo.SmallBytes, 12_000}; !slices.Equal(targets, want) {
		t.Errorf("the targets are %v, want %v", targets, want)
	}
}

func TestOneLinkServesFirstPhotosInRankOrderBeforeAnyOther(t *testing.T) {
	s := newSim(t, 1, uplink(64))
	for _, e := range top(8) {
		s.giveNew(0, e, 3)
	}
	s.step()
	s.want(5, top(5)...)
	s.want(4, 7, 6, 5) // a late epoch
	for level := 1; level <= 3; level++ {
		for _, e := range top(5) {
			s.await(5*time.Second, level, e)
			if got, want := s.stored(), 5*(level-1)+int(e)+1; got > want+1 {
				t.Fatalf("shot %d of event %d came as number %d, want %d", level, e, got, want)
			}
		}
	}
	s.await(30*time.Second, 3, 5, 6, 7)
}

func TestPrefersTheQuickLink(t *testing.T) {
	s := newSim(t, 1, uplink(20), uplink(512), config.Uplink{Kbps: 512, BudgetBytes: 12_000})
	for c := range 3 {
		s.giveNew(c, 1, 3)
	}
	s.step()
	s.want(1, 1)
	s.await(5*time.Second, 3, 1)
	if s.cloudlets[2].allowance != 12_000 {
		t.Error("used the link with the tiny budget")
	}
}

func TestAlikeShotsOnlyFillUp(t *testing.T) {
	s := newSim(t, 1, uplinks(60, 256)...)
	viral := s.newPhoto()
	for c := range 60 {
		s.give(c, 1, viral)
		s.give(c, 2, viral)
	}
	s.give(0, 1, s.photoLike(viral.Look^1), s.photoLike(viral.Look^2))
	different := s.newPhoto()
	s.give(59, 1, different)
	s.want(1, 1, 2)
	s.await(5*time.Second, 3, 1)
	s.run(time.Minute)
	if !slices.Contains(s.shots(1), different.Shot) || len(s.shots(2)) != 1 {
		t.Errorf("event 1 shows %v, and event 2 %v", s.shots(1), s.shots(2))
	}
	s.checkNothingRepeated()
}

func TestADifferentShotIsFoundAmongSixtyAlike(t *testing.T) {
	s := newSim(t, 1, uplinks(60, 256)...)
	viral := s.newPhoto()
	for c := range 60 {
		s.give(c, 1, viral, s.photoLike(viral.Look^1))
		s.give(c, 2, viral)
	}
	different := s.newPhoto()
	s.give(59, 1, different)
	s.want(1, 1, 2)
	s.await(15*time.Second, 3, 1)
	s.run(time.Minute)
	if len(s.shots(2)) != 1 {
		t.Errorf("event 2 shows %v", s.shots(2))
	}
	s.checkNothingRepeated()
	if !slices.Contains(s.shots(1), different.Shot) {
		t.Errorf("event 1 shows only alike shots: %v", s.shots(1))
	}
}

func TestABurstOfAlikeShotsDoesNotHoldUpTheBoard(t *testing.T) {
	s := newSim(t, 1, uplinks(20, 256)...)
	look := s.random.Uint64()
	for c := range 20 {
		s.give(c, 1, s.photoLike(look), s.photoLike(look))
	}
	s.cloudlets[19].kbps, s.cloudlets[19].reticent = 0, true // so the search never ends
	s.want(1, 1)
	s.await(5*time.Second, 3, 1)
}

func TestStallMovesToAnotherHolderAtTheOffset(t *testing.T) {
	s := newSim(t, 1, uplink(512), uplink(64))
	shared := s.newPhoto()
	s.give(0, 1, shared)
	s.give(1, 1, shared)
	s.cloudlets[0].allowance = 5000
	s.cloudlets[1].kbps = 0
	s.want(1, 1)
	s.run(2500 * time.Millisecond)
	s.cloudlets[1].kbps = 64
	s.await(7*time.Second, 1, 1)
	if s.cloudlets[0].allowance != 0 {
		t.Error("the first holder was never used")
	}
	s.checkNothingRepeated()
}

func TestPreviewArrivesOverSeveralTinyBudgets(t *testing.T) {
	s := newSim(t, 1, config.Uplink{Kbps: 64, BudgetBytes: 12_000})
	s.giveNew(0, 1, 2)
	for epoch := range int64(4) {
		s.cloudlets[0].allowance = 3000
		s.want(epoch, 1)
		s.run(5 * time.Minute)
		s.setOnline(s.cloudlets[0], true)
	}
	if len(s.shots(1)) != 1 {
		t.Errorf("%d shots from %d bytes", len(s.shots(1)), s.bytesSent())
	}
	s.checkNothingRepeated()
}

func TestBadHoldersDoNotKeepPhotosAway(t *testing.T) {
	for name, spoil := range map[string]func(*simCloudlet){
		"silent":    func(c *simCloudlet) { c.kbps = 0 },
		"trickling": func(c *simCloudlet) { c.kbps = 2 },
		"garbling":  func(c *simCloudlet) { c.garbles = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSim(t, 1, append(uplinks(3, 512), uplink(64))...)
			for c := range 4 {
				s.giveNew(c, 1, 3)
			}
			for _, c := range s.cloudlets[:3] {
				spoil(c)
			}
			s.want(1, 1)
			s.await(20*time.Second, 3, 1)
		})
	}
}

func TestLateEventsGetAFirstPhotoAheadOfExtraOnes(t *testing.T) {
	s := newSim(t, 1, uplink(64))
	for _, e := range top(8) {
		s.giveNew(0, e, 3)
	}
	s.step()
	s.want(300, top(5)...)
	s.publish(4, false, 6)
	s.publish(3, true, 7)
	s.await(time.Minute, 1, 7)
	if s.stored() > 5+2 || len(s.shots(6)) > 0 || len(simRanking{sim: s}.Texts(7)) == 0 {
		t.Errorf("it came as number %d, or after another past event's, or without texts", s.stored())
	}
}

func TestPhotosAreRenewedBeforeTheyFade(t *testing.T) {
	s := newSim(t, 1, uplink(512))
	s.giveNew(0, 1, 5)
	s.want(1, 1)
	s.await(10*time.Second, 3, 1)
	before := s.shots(1)
	s.faded = s.seq
	s.giveNew(0, 1, 5)
	s.want(2, 1)
	s.run(time.Minute)
	next := s.showing(simRanking{s, ranking.Cuts{Earlier: []uint64{s.faded}}}, 1)
	if !slices.Equal(s.shots(1), before) || len(next.photos) != 3 || s.stored() != 6 {
		t.Errorf("%v became %v, and the next ranking has %d of %d", before, s.shots(1), len(next.photos), s.stored())
	}
}

func TestSplitFetchesNoPreviewAgain(t *testing.T) {
	s := newSim(t, 1, uplink(512))
	s.giveNew(0, 1, 5)
	s.want(1, 1)
	s.await(10*time.Second, 3, 1)
	offers := s.cloudlets[0].offers
	offers[1], offers[2] = offers[1][2:], offers[1][:2]
	s.want(2, 1, 2)
	if len(s.shots(1)) != 1 || len(s.shots(2)) != 2 {
		t.Errorf("at once the parts show %v and %v", s.shots(1), s.shots(2))
	}
	s.await(10*time.Second, 3, 1)
	s.checkNothingRepeated()
}

// Whatever befalls the links and the hub, no byte is sent twice and no shot is
// lost, and once the faults stop every event gets its photos.
func TestRandomFaults(t *testing.T) {
	for seed := range uint64(150) {
		s := newSim(t, seed, uplinks(6, 128)...)
		for _, e := range top(8) {
			for range 4 {
				o := s.newPhoto()
				s.give(s.random.IntN(6), e, o)
				s.give(s.random.IntN(6), e, o)
			}
		}
		for epoch := range int64(40) {
			before := slices.Clone(s.shots(0))
			s.randomFault(epoch)
			s.run(time.Duration(s.random.IntN(1500)) * time.Millisecond)
			if after := s.shots(0); len(after) < len(before) || !slices.Equal(after[:len(before)], before) {
				t.Fatalf("seed %d: %v became %v", seed, before, after)
			}
		}
		for _, c := range s.cloudlets {
			c.kbps = c.Kbps
			s.setOnline(c, true)
		}
		s.want(100, top(8)...)
		s.await(30*time.Second, 3, top(8)...)
		s.checkNothingRepeated()
		for _, e := range top(8) {
			s.checkAllDifferent(e)
		}
	}
}

func (s *sim) randomFault(epoch int64) {
	c := s.cloudlets[s.random.IntN(len(s.cloudlets))]
	switch s.random.IntN(7) {
	case 0:
		s.setOnline(c, s.random.IntN(2) == 0)
	case 1:
		c.kbps = float64(s.random.IntN(2)) * 20
	case 2:
		s.breakStreams(c)
	case 3:
		s.boot()
	default:
		first := uint64(s.random.IntN(6))
		s.want(epoch-int64(s.random.IntN(5)), first, first+1, first+2)
	}
}

func TestMemoryIsBoundedAsEventsComeAndGo(t *testing.T) {
	s := newSim(t, 1, uplink(64))
	s.cloudlets[0].kbps = 0
	for e := range uint64(500) {
		s.want(int64(e), e)
		s.step()
	}
	if searching := len(s.plan.searches()); searching > maxPast+1 {
		t.Errorf("%d events are still searched for", searching)
	}

	h, many := s.plan.holders["p0"], photo.Stock{}
	for e := range uint64(photo.MaxStock + 1) {
		many.Changes = append(many.Changes, photo.Change{Event: e, Fresh: make([]photo.Original, 1)})
	}
	if s.plan.stock.update(h, many) {
		t.Error("a holder may list any number of photos")
	}
	if s.setOnline(s.cloudlets[0], false); len(s.plan.stock) > 0 || h.listed != 0 {
		t.Errorf("%d photos of %d events outlast their link", h.listed, len(s.plan.stock))
	}
}

// While its commit is under way, a preview that the ledger will turn down seems to fill the event.
func TestAPreviewThatTheRankingDoesNotCountLeavesItsPlaceToAnother(t *testing.T) {
	s := newSim(t, 1, uplink(512), uplink(512))
	s.giveNew(0, 1, 2)
	s.giveNew(1, 1, 2)
	s.uncounted, s.commitDelay = s.cloudlets[0].offers[1][0].Seq, 2*time.Second
	s.step()
	s.want(1, 1)
	s.await(12*time.Second, 3, 1)
}
