package gallery

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
	"crest/internal/photo"
)

// publishRows ranks event 0 on the board, and the others as districts' rows.
func (s *sim) publishRows(epoch int64, events int) {
	m := simRanking{s, ranking.Cuts{Cut: 1<<32 + s.cut, Earlier: []uint64{s.faded, 0}}}
	var all []ranked
	for _, w := range s.wanted(top(events)...) {
		all = append(all, ranked{Wanted: w, shown: s.showing(m, w.Event), photosOnly: w.Event > 0})
	}
	s.plan.want(s.now, &counted{epoch, simScheme, m}, all)
}

func TestDistrictsRowsLetTheBoardsFirstPhotoGoFirstButNotForLong(t *testing.T) {
	// The board's one photo comes at once, after 5 s, in minutes, or does not exist.
	for kbps, wait := range map[float64]time.Duration{64: boardFirstFor, 22: 2 * boardFirstFor, 1: 2 * boardFirstFor, 0: boardFirstFor} {
		s := newSim(t, 1, uplinks(4, 64)...)
		if s.cloudlets[0].kbps = kbps; kbps > 0 {
			s.giveNew(0, 0, 1)
		}
		for row := range 3 {
			s.giveNew(1+row, uint64(1+row), 1)
		}
		s.step()
		s.publishRows(1, 4)
		for start := s.now; len(s.shots(0)) == 0 && s.now.Sub(start) < wait; s.step() {
			for _, transfer := range s.plan.transfers.all {
				if transfer.event > 0 {
					t.Fatalf("at %v kbps, after %v, a row's photo travels while the board has none", kbps, s.now.Sub(start))
				}
			}
		}
		s.await(4*time.Second, 1, 1, 2, 3)
	}
}

func TestARowWithNothingToFetchSleepsUntilAPhotoIsListed(t *testing.T) {
	const rows = 200
	s := newSim(t, 1, uplinks(2, 512)...)
	s.giveNew(0, 0, 1)
	s.giveNew(1, rows+1, 1)
	s.step()
	s.publishRows(1, 1+rows)
	s.run(5 * time.Second)
	if s.plan.rest > rows*restPerSearch/10 {
		t.Errorf("a pass with nothing to do is followed by a rest of %v", s.plan.rest)
	}
	for row := range uint64(5) {
		s.giveNew(1, 1+row, 1)
		if s.run(2 * simStep); len(s.plan.transfers.byEvent[1+row]) != 1 {
			t.Fatalf("row %d has not woken", 1+row)
		}
		s.await(3*time.Second, 1, 1+row)
	}
}

func TestHoldersAreNotAskedForPhotosWhileTheFleetsListsAreComing(t *testing.T) {
	const listing = 20
	s := newSim(t, 1, uplinks(listing+1, 512)...)
	for c := range s.cloudlets {
		s.giveNew(c, 99, 1)
	}
	s.step()
	s.cut++
	s.publish(1, false, 1)
	search := s.plan.current[0]
	for _, c := range s.cloudlets[:listing] {
		s.run(stockWait / 4)
		s.list(c)
	}
	if search.photosAsked > 0 {
		t.Errorf("%d holders were asked for what their lists would say", search.photosAsked)
	}
	if s.run(2 * stockWait); search.photosAsked != 1 {
		t.Errorf("%d holders were asked, and one has sent no list", search.photosAsked)
	}
}

func TestARowWaitsLongerThanTheBoardForTheFirstList(t *testing.T) {
	s := newSim(t, 1, uplinks(2, 512)...)
	s.giveNew(0, 0, 1)
	s.giveNew(1, 99, 1)
	s.want(1, 0)
	s.await(3*time.Second, 1, 0)
	s.cut++
	s.publishRows(2, 2)
	board, row := s.plan.current[0], s.plan.current[1]
	if s.run(boardFirstFor - simStep); board.photosAsked != 2 || row.photosAsked != 0 {
		t.Errorf("at first the board asks %d holders, and the row %d", board.photosAsked, row.photosAsked)
	}
	if s.run(stockWait); row.photosAsked != 2 {
		t.Errorf("in the end the row asks %d holders", row.photosAsked)
	}
}

func TestOnlyARowThatMayReachTheBoardFetchesFromAGuess(t *testing.T) {
	s := newSim(t, 1, uplinks(1, 512)...)
	s.publishRows(1, 3)
	s.run(2 * boardFirstFor)
	s.expect(0, 2)
	const afterTheCut = 1<<32 + 100
	guess := photo.Stock{Through: afterTheCut + 2}
	for row := range uint64(2) {
		guess.Changes = append(guess.Changes, photo.Change{Event: 1 + row, Fresh: []photo.Original{{Seq: afterTheCut + row, Digest: uint32(1 + row)}}})
	}
	s.plan.takeStock(s.now, s.plan.holders["p0"], guess)
	if starts := s.plan.next(s.now).starts; len(starts) != 1 || starts[0].event != 2 {
		t.Errorf("%d transfers start, and only the one for row 2 should", len(starts))
	}
}
