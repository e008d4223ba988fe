package strays

import (
	"context"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
)

// fleet is a board and some desks, with links that a test works by hand.
type fleet struct {
	t      rapid.TB
	board  *roaming.Board
	boards uint64
	sites  []*site
	// lostClaim means that a cloudlet has restarted with an open claim.
	lostClaim bool
}

type site struct {
	id     string
	desk   *Desk
	linked bool
	cursor roaming.Cursor
	// These are under way.
	claims, news []byte
}

func newFleet(t rapid.TB, dir string, cleanup func(func()), size int) *fleet {
	f := &fleet{t: t}
	for i := range size {
		folder, err := os.MkdirTemp(dir, "")
		f.must(err)
		id := fmt.Sprint("p", i)
		log, err := store.Open(folder, store.WithProducer(id))
		f.must(err)
		cleanup(func() { log.Close(); os.RemoveAll(folder) })
		now := time.Now()
		f.must(log.SetClock(now, now, 0))
		f.sites = append(f.sites, &site{id: id, desk: New(log)})
	}
	f.changeLeader()
	return f
}

func (f *fleet) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fleet) changeLeader() {
	f.boards++
	f.board = roaming.NewBoard(f.boards)
	for _, s := range f.sites {
		f.reconnect(s)
	}
}

func (f *fleet) reconnect(s *site) {
	*s = site{id: s.id, desk: s.desk}
	f.board.Reconnect(s.id)
}

func (f *fleet) restart(s *site) {
	f.lostClaim = f.lostClaim || len(s.desk.open) > 0
	s.desk = New(s.desk.log)
	f.reconnect(s)
}

// up moves a cloudlet's claims one step on, and reports whether there was anything to do.
func (f *fleet) up(s *site) bool {
	if len(s.claims) > 0 {
		claims, err := roaming.DecodeClaims(s.claims)
		f.must(err)
		f.board.Post(s.id, claims, time.Now())
		s.claims = nil
		return true
	}
	claims, more, err := s.desk.next(!s.linked)
	f.must(err)
	s.linked, s.claims = true, roaming.EncodeClaims(claims)
	return more || len(claims) > 0
}

// down is up for the hub's news.
func (f *fleet) down(s *site) bool {
	if s.news != nil {
		answer, err := s.desk.Hear(context.Background(), s.news)
		f.must(err)
		s.cursor, err = roaming.DecodeCursor(answer)
		f.must(err)
		s.news = nil
		return true
	}
	news, ok := f.board.Next(s.id, s.cursor)
	if ok {
		s.news = news.Encode()
	}
	return ok
}

// settle works the links until they fall silent.
func (f *fleet) settle() {
	f.t.Helper()
	for range 5000 {
		busy := false
		for _, s := range f.sites {
			up, down := f.up(s), f.down(s)
			busy = busy || up || down
		}
		if !busy {
			return
		}
	}
	f.t.Fatal("the links never fall silent")
}

// conclude settles, and then does those of a hub's periodic chores that the run has given cause for.
func (f *fleet) conclude() {
	if f.settle(); f.lostClaim {
		f.board.Expire(time.Now())
		f.settle()
	}
	for _, s := range f.sites {
		cameReplaced := false
		f.must(s.desk.log.Scan(0, s.desk.log.Head(), func(saved store.Saved) error {
			cameReplaced = cameReplaced || saved.Report.Replaced && saved.Report.CarriedTo(s.id)
			return nil
		}))
		if cameReplaced {
			f.spread(s)
			f.settle()
		}
	}
}

func (f *fleet) send(s *site, r report.Report) report.OriginID {
	result := s.desk.log.SaveAll(context.Background(), []store.Submission{{Report: &r}})[0]
	f.must(result.Err)
	// The next report must be newer by every log's clock. On a busy machine those are set some milliseconds apart.
	sent, _ := s.desk.log.Now()
	for _, other := range f.sites {
		for now, _ := other.desk.log.Now(); now.Sub(sent) < 2*time.Millisecond; now, _ = other.desk.log.Now() {
			time.Sleep(time.Millisecond)
		}
	}
	return result.Origin
}

// carry takes a whole log to another cloudlet by hand.
func (f *fleet) carry(from, to *site) {
	f.must(from.desk.log.Scan(0, from.desk.log.Head(), func(saved store.Saved) error {
		return to.desk.log.SaveAll(context.Background(), []store.Submission{{Report: &saved.Report}})[0].Err
	}))
}

// counted lists the IDs that a complete ranking would count, by the links between seqs alone. It counts no copy.
func (f *fleet) counted() (ids []string) {
	for _, s := range f.sites {
		chain, last, votesByCopy := map[uint64]uint64{}, map[uint64]report.Report{}, map[uint64]bool{}
		f.must(s.desk.log.Scan(0, s.desk.log.Head(), func(saved store.Saved) error {
			if chain[saved.Seq] = saved.Seq; saved.Report.Corrects != 0 {
				chain[saved.Seq] = chain[saved.Report.Corrects]
			}
			if last[chain[saved.Seq]] = saved.Report; !saved.Report.PhotosOnly {
				votesByCopy[chain[saved.Seq]] = saved.Report.CarriedTo(s.id)
			}
			return nil
		}))
		for first, r := range last {
			if !r.Withdraws && !r.Replaced && !votesByCopy[first] {
				ids = append(ids, r.ID)
			}
		}
	}
	slices.Sort(ids)
	return ids
}

func (f *fleet) openClaims() (n int) {
	for _, s := range f.sites {
		n += len(s.desk.open)
	}
	return n
}

func (f *fleet) want(openClaims int, ids ...string) {
	f.t.Helper()
	if f.settle(); !slices.Equal(f.counted(), ids) || f.openClaims() != openClaims {
		f.t.Fatalf("%v count and %d claims are open, want %v and %d", f.counted(), f.openClaims(), ids, openClaims)
	}
}

func (f *fleet) churn(t *rapid.T) {
	for _, n := range rapid.SliceOfN(rapid.IntRange(0, 1<<20), 0, 60).Draw(t, "steps") {
		switch s, what := f.sites[n%len(f.sites)], n/len(f.sites)%41; {
		case what == 40:
			f.changeLeader()
		case what == 39:
			f.restart(s)
		case what == 38:
			f.reconnect(s)
		case what == 37:
			s.desk.keptAt = time.Time{}
		case what == 36:
			f.settle()
		case what == 35:
			f.spread(s)
		case what%2 == 0:
			f.up(s)
		default:
			f.down(s)
		}
	}
}

func TestOneVersionOfEachFamilyCountsInTheWholeFleet(t *testing.T) { checkFamilies(t, false) }
func TestOneVersionCountsAlthoughLogsAreCarriedAbout(t *testing.T) { checkFamilies(t, true) }

// Each version corrects an earlier one, or begins a family. Sent in that order, the last of each
// family must count, and in any other order just one of each.
func checkFamilies(t *testing.T, carried bool) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		f := newFleet(t, dir, t.Cleanup, 3)
		count := rapid.IntRange(2, 9).Draw(t, "versions")
		target, root, order := make([]int, count), make([]int, count), make([]int, count)
		lastOf := map[int]string{}
		for i := range count {
			target[i], root[i], order[i] = rapid.IntRange(0, i).Draw(t, "target"), i, i
			root[i] = root[target[i]]
			lastOf[root[i]] = fmt.Sprint(i)
		}
		if rapid.Bool().Draw(t, "shuffled") {
			order = rapid.Permutation(order).Draw(t, "order")
		}
		origins := make([]report.OriginID, count)
		for _, i := range order {
			r := report.Report{ID: fmt.Sprint(i), Reporter: fmt.Sprint("phone", root[i]%2), Text: fmt.Sprint("fire ", i)}
			if receipt := origins[target[i]]; !receipt.IsZero() && rapid.Bool().Draw(t, "by origin") {
				r.CorrectsOrigin = receipt
			} else if target[i] != i {
				r.CorrectsID = fmt.Sprint(target[i])
			}
			if carried && rapid.Bool().Draw(t, "restates") {
				r.Text = "fire"
			}
			origins[i] = f.send(f.sites[rapid.IntRange(0, 2).Draw(t, "site")], r)
			f.churn(t)
			if carried && rapid.Bool().Draw(t, "carry") {
				way := rapid.Permutation([]int{0, 1, 2}).Draw(t, "way")
				f.carry(f.sites[way[0]], f.sites[way[1]])
				f.churn(t)
			}
		}
		f.conclude()
		counted := f.counted()
		for _, id := range counted {
			family := root[id[0]-'0']
			if last, first := lastOf[family]; !first || slices.IsSorted(order) && id != last {
				t.Fatalf("%v count, of versions that correct %v and came as %v", counted, target, order)
			}
			delete(lastOf, family)
		}
		if len(lastOf) > 0 || f.openClaims() > 0 {
			t.Fatalf("%v count and %d claims are open, of versions that correct %v and came as %v", counted, f.openClaims(), target, order)
		}
	})
}

func TestASearchIsRepeatedIfARestartLosesItsAnswer(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	home, away := f.sites[0], f.sites[1]
	f.send(home, version("a", ""))
	f.send(away, version("b", "a"))
	for len(f.board.OpenAt(home.id)) == 0 {
		f.up(away)
		f.down(home)
		f.up(home)
	}
	f.restart(home)
	f.conclude()
	f.want(0, "b")
}

func TestACopyThatAnswersASearchLeavesNoOriginalStanding(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	f.send(f.sites[0], version("b", "a"))
	f.up(f.sites[0])
	f.up(f.sites[0])
	f.restart(f.sites[0])
	f.send(f.sites[1], version("a", ""))
	f.down(f.sites[0])
	f.carry(f.sites[1], f.sites[0])
	f.down(f.sites[0])
	f.up(f.sites[0])
	f.conclude()
	f.want(0, "b")
}

func TestAWithdrawalOfACopyReachesTheOriginal(t *testing.T) {
	for _, at := range []int{1, 2} {
		f := newFleet(t, t.TempDir(), t.Cleanup, 3)
		all := f.sites
		f.send(all[0], report.Report{ID: "1", Reporter: "ann", Text: "fire"})
		f.carry(all[0], all[1])
		f.send(all[at], report.Report{ID: "2", Reporter: "ann", CorrectsID: "1", Withdraws: true})
		f.sites = all[1:]
		f.settle()
		f.sites = all
		f.want(0)
	}
}

func TestACarriedNoteLeavesItsWinnerStanding(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	f.send(f.sites[0], report.Report{ID: "1", Reporter: "ann", Text: "fire"})
	f.send(f.sites[1], report.Report{ID: "2", Reporter: "ann", CorrectsID: "1", Text: "flood"})
	f.want(0, "2")
	f.carry(f.sites[0], f.sites[1])
	f.want(0, "2")
}

func TestNobodyWithdrawsAnothersReport(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	theirs := f.send(f.sites[0], report.Report{ID: "1", Reporter: "ann", Text: "fire"})
	f.send(f.sites[1], report.Report{ID: "2", Reporter: "bob", CorrectsID: "1", Withdraws: true})
	f.send(f.sites[1], report.Report{ID: "3", Reporter: "bob", CorrectsOrigin: theirs, Withdraws: true})
	f.want(2, "1")
}

func TestASearchInVainEndsAndTheCorrectionCounts(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	f.send(f.sites[1], report.Report{ID: "2", Reporter: "ann", CorrectsID: "1", Text: "fire"})
	f.want(1, "2")
	f.board.Expire(time.Now().AddDate(0, 0, 6))
	f.want(1, "2")
	f.board.Expire(time.Now().AddDate(0, 0, 8))
	f.want(0, "2")
}

func TestAFloodOfStraysIsBoundedAndStopsNoLaterCorrection(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	f.send(f.sites[0], report.Report{ID: "1", Reporter: "ann", Text: "fire"})
	var flood []store.Submission
	for i := range roaming.MaxClaims + 200 {
		flood = append(flood, store.Submission{Report: &report.Report{Reporter: fmt.Sprint("bot", i%50), CorrectsID: fmt.Sprint(i), Withdraws: true}})
	}
	f.sites[1].desk.log.SaveAll(t.Context(), flood)
	f.want(roaming.MaxClaims, "1")
	f.send(f.sites[1], report.Report{ID: "2", Reporter: "ann", CorrectsID: "1", Text: "flood"})
	f.want(roaming.MaxClaims-1, "2")
}

func TestACarriedNoteLeavesAResentCorrectionStanding(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	f.send(f.sites[0], report.Report{ID: "1", Reporter: "ann", Text: "fire"})
	for _, s := range f.sites {
		f.send(s, report.Report{ID: "2", Reporter: "ann", CorrectsID: "1", Text: "flood"})
	}
	f.want(0, "2")
	f.carry(f.sites[0], f.sites[1])
	f.carry(f.sites[1], f.sites[0])
	f.want(0, "2")
}

func TestNoVersionYieldsToOneOnAFolderThatIsGone(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 1)
	s, correction := f.sites[0], report.Report{ID: "2", Reporter: "ann", CorrectsID: "1", Text: "flood"}
	f.send(s, report.Report{ID: "1", Reporter: "ann", Text: "fire"})
	f.send(s, correction)
	original := s.desk
	s.desk = newFleet(t, t.TempDir(), t.Cleanup, 1).sites[0].desk
	f.restart(s)
	f.send(s, correction)
	f.want(1, "2")
	s.desk = original
	f.restart(s)
	f.want(0, "2")
}
