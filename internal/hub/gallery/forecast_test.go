package gallery

import (
	"slices"
	"testing"
	"time"

	"crest/internal/photo"
)

func TestLikelyEntrantsShowAPhotoWithTheRanking(t *testing.T) {
	s := newSim(t, 1, uplinks(25, 64)...)
	for _, e := range top(25) {
		s.giveNew(int(e), e, 3)
	}
	s.step()
	s.expect(top(25)...)
	s.run(15 * time.Second)
	if got := s.bytesSent(); got != 25*11_000 {
		t.Fatalf("fetching ahead took %d bytes", got)
	}
	s.want(1, top(25)...)
	s.await(0, 1, top(25)...)
	s.checkNothingRepeated()
}

func TestWrongForecastShowsNothingWrong(t *testing.T) {
	s := newSim(t, 1, uplink(512))
	s.giveNew(0, 1, 1)
	s.step()
	s.expect(1)
	s.run(5 * time.Second)

	// In the end the ID names another event.
	right := s.newPhoto()
	s.cloudlets[0].offers[1] = []photo.Offer{right}
	s.want(1, 1)
	s.run(time.Minute)
	if s.stored() != 2 || !slices.Equal(s.shots(1), []photo.Shot{right.Shot}) {
		t.Errorf("of %d previews the event shows %v", s.stored(), s.shots(1))
	}
}

func TestLinksAreIdleAtTheCutAndTransfersResume(t *testing.T) {
	for name, published := range map[string]bool{"published": true, "late": false} {
		s := newSim(t, 1, uplink(20))
		s.giveNew(0, 1, 3)
		s.step()
		s.want(1, 1)
		s.plan.pause = pause{s.now.Add(6 * time.Second), true}
		s.run(6*time.Second - linksBefore + 2*simStep)
		before := s.bytesSent()
		s.run(linksBefore + time.Second)
		if before == 0 || before%11_000 == 0 || s.bytesSent() != before {
			t.Errorf("%s: %d bytes before the pause, and %d after it", name, before, s.bytesSent())
		}
		if published {
			s.want(2, 1)
			s.plan.pause.cut = s.now.Add(time.Minute)
			if s.step(); len(s.plan.transfers.all) == 0 {
				t.Error("the ranking did not end the pause")
			}
		}
		s.await(30*time.Second, 3, 1)
		s.checkNothingRepeated()
	}
}

func TestLinkThatProvedSlowIsPassedOverForAWhile(t *testing.T) {
	s := newSim(t, 1, uplink(512), uplink(128))
	s.cloudlets[0].kbps = 4
	for _, e := range top(4) {
		s.giveNew(0, e, 3)
		s.giveNew(1, e, 3)
	}
	s.step()
	s.want(1, 0)
	s.await(20*time.Second, 3, 0)
	s.run(time.Minute)
	slow := s.plan.holders["p0"]
	if slow.rate > s.plan.holders["p1"].rate/4 {
		t.Fatalf("the slow link counts as %.0f bytes a second", slow.rate)
	}
	for epoch := range int64(48) {
		s.want(2+epoch, 0)
	}
	if slow.rate < 0.9*slow.declaredRate() {
		t.Errorf("four hours later it still counts as %.0f", slow.rate)
	}
}

func TestHiddenPhotoIsReplacedByOneThatLooksDifferent(t *testing.T) {
	s := newSim(t, 1, uplink(512))
	s.giveNew(0, 1, 3)
	s.want(1, 1)
	s.await(10*time.Second, 3, 1)
	before := slices.Clone(s.shots(1))
	s.give(0, 1, s.photoLike(before[0].Look^1))
	s.hidden = before[:1]
	s.commit()
	s.run(time.Minute)
	if !slices.Equal(s.shots(1), before[1:]) {
		t.Fatalf("a copy of the hidden photo took its place: %v", s.shots(1))
	}

	other := s.newPhoto()
	s.give(0, 1, other, s.newPhoto())
	s.want(2, 1)
	s.run(time.Minute)
	if !slices.Equal(s.shots(1), append(before[1:], other.Shot)) {
		t.Errorf("%v became %v", before, s.shots(1))
	}
}

func TestAContenderThatIsNeverRankedCostsOnePreview(t *testing.T) {
	s := newSim(t, 1, uplinks(4, 512)...)
	for _, e := range top(12) {
		s.giveNew(int(e%4), e, 3)
	}
	for epoch := range int64(10) {
		s.expect(top(12)...)
		s.run(30 * time.Second)
		s.want(epoch)
	}
	if got := s.stored(); got != 12 {
		t.Errorf("%d previews were fetched in vain", got)
	}
}

func TestARankedEventsFirstPhotoIsFetchedAheadToo(t *testing.T) {
	s := newSim(t, 1, uplinks(10, 64)...)
	s.giveNew(3, 99, 1)
	s.want(1, 1)
	s.run(time.Minute)
	s.giveNew(3, 1, 1)
	s.run(5 * time.Second)
	s.want(2, 1)
	s.await(0, 1, 1)
}

func TestJustBeforeTheCutOnlyTransfersThatWillEndInTimeStart(t *testing.T) {
	for kbps, want := range map[float64]int{512: 11_000, 32: 0} {
		s := newSim(t, 1, uplink(kbps))
		s.giveNew(0, 1, 1)
		s.plan.pause = pause{s.now.Add(lastStart), true}
		s.step()
		s.expect(1)
		if s.run(lastStart); s.bytesSent() != want {
			t.Errorf("at %v kbps %d bytes came", kbps, s.bytesSent())
		}
	}
}
