package strays

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/model/roaming"
	"crest/internal/model/rules"
)

// finish works the links and passes endings on, until those have led to no more.
func (f *fleet) finish() {
	for range 3 {
		f.settle()
		for _, s := range f.sites {
			f.spread(s)
		}
	}
	f.settle()
}

func TestACopyThatComesAfterItsEndingIsWithdrawn(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 3)
	f.must(os.WriteFile(f.sites[1].desk.early.path, []byte{40, 0}, 0o600)) // a write that a power cut ended
	f.restart(f.sites[1])
	f.send(f.sites[0], version("a", ""))
	f.send(f.sites[0], version("b", "a"))
	f.finish()
	f.restart(f.sites[1])
	f.send(f.sites[1], version("a", ""))
	f.want(0, "b")
	f.send(f.sites[2], report.Report{ID: "a", Reporter: "ann", Text: "another device's flood"})
	f.want(0, "a", "b")
}

func TestAWithdrawalByOriginEndsResentCopiesAndSparesANamesake(t *testing.T) {
	for _, at := range []int{1, 2, 3} {
		f := newFleet(t, t.TempDir(), t.Cleanup, 4)
		origin := f.send(f.sites[0], version("a", ""))
		f.send(f.sites[1], version("a", ""))
		flood := f.send(f.sites[2], report.Report{ID: "a", Reporter: "ann", Text: "another device's flood"})
		f.send(f.sites[at], report.Report{Reporter: "ann", CorrectsOrigin: origin, Withdraws: true})
		f.finish()
		f.want(0, "a")
		if others, err := f.sites[2].desk.familyOf(flood); err != nil || others.standing.Withdraws {
			t.Errorf("the flood is withdrawn: %v", err)
		}
	}
}

func TestACorrectionThatWasGivenUpStillFindsACloudletThatReturns(t *testing.T) {
	for _, newLeader := range []bool{false, true} {
		f := newFleet(t, t.TempDir(), t.Cleanup, 2)
		here, away := f.sites[0], f.sites[1]
		f.send(away, version("a", ""))
		f.send(here, version("b", "a"))
		f.sites = f.sites[:1]
		f.settle()
		f.board.Expire(time.Now().AddDate(0, 0, 8))
		f.want(0, "b")
		if f.sites = append(f.sites, away); newLeader {
			f.changeLeader()
			here.desk.meet(string(f.board.FromTheStart()))
		} else {
			_, err := away.desk.Endings(rules.Settings{})(t.Context(), roaming.Endings{List: f.board.TakeUnfound()[:1]}.Encode())
			f.must(err)
		}
		f.want(0, "b")
	}
}

// Each version corrects the one before. They are sent in any order, some more than once, among carrying and faults.
// Only the last may count, and like any report it may do so at each cloudlet that it was sent to.
func TestOneVersionCountsAlthoughSomeAreSentAgainAndCarried(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		f, ids := newFleet(t, dir, t.Cleanup, 3), []string{"", "a", "b", "c", "d", "e"}[:rapid.IntRange(3, 6).Draw(t, "versions")]
		sends := append(rapid.SliceOfN(rapid.SampledFrom(ids[1:]), 0, 3).Draw(t, "again"), ids[1:]...)
		var story []string
		sent, receipts := map[string]report.Report{}, map[string]report.OriginID{}
		for _, id := range rapid.Permutation(sends).Draw(t, "order") {
			way := rapid.Permutation([]int{0, 1, 2}).Draw(t, "way")
			if _, isRetry := sent[id]; !isRetry {
				r := version(id, ids[slices.Index(ids, id)-1])
				if receipt, has := receipts[r.CorrectsID]; has && rapid.Bool().Draw(t, "by origin") {
					r.CorrectsID, r.CorrectsOrigin = "", receipt
				}
				sent[id] = r
			}
			receipts[id] = f.send(f.sites[way[0]], sent[id])
			story = append(story, fmt.Sprint(id, sent[id].CorrectsOrigin.Producer, " at ", way[0]))
			if f.churn(t); rapid.Bool().Draw(t, "carry") {
				f.carry(f.sites[way[0]], f.sites[way[1]])
				story = append(story, fmt.Sprint("carried to ", way[1]))
			}
		}
		if f.finish(); !slices.Equal(slices.Compact(f.counted()), ids[len(ids)-1:]) {
			t.Fatalf("%v count after %q", f.counted(), story)
		}
	})
}

func TestTheOriginOfAHeldRetryNamesItsReportAtAnotherCloudlet(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	home, second := f.sites[0], report.OriginID{Producer: "p0", Boot: 9, Counter: 1}
	first, dir := f.send(home, version("a", "")), home.desk.log.Dir()
	f.must(home.desk.log.Close())
	f.must(os.WriteFile(dir+"/origins.json", fmt.Appendf(nil, "{%q: %q}", second, first), 0o600))
	log, err := store.Open(dir, store.WithProducer("p0"))
	f.must(err)
	defer log.Close()
	home.desk = New(log)
	f.send(f.sites[1], report.Report{Reporter: "ann", CorrectsOrigin: second, Withdraws: true})
	f.want(0)
}

func TestAResentCorrectionUndoesNoLaterOneThatNamedItByOrigin(t *testing.T) {
	for _, at := range []int{0, 2} {
		f, b, c := newFleet(t, t.TempDir(), t.Cleanup, 3), version("b", ""), version("c", "")
		b.CorrectsOrigin = f.send(f.sites[1], version("a", ""))
		c.CorrectsOrigin = f.send(f.sites[1], b)
		f.send(f.sites[0], c)
		f.want(0, "c")
		f.send(f.sites[at], b)
		f.want(0, "c")
	}
}

func TestANewFolderAsksOnceForAllEndings(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 1)
	f.send(f.sites[0], version("a", ""))
	f.send(f.sites[0], version("b", "a"))
	for start := range 2 {
		data, err := New(f.sites[0].desk.log).Endings(rules.Default().Settings)(t.Context(), roaming.Endings{}.Encode())
		if answer, _ := roaming.DecodeEndings(data); err != nil || len(answer.List) != start {
			t.Errorf("at start %d it answers %+v, %v", start, answer, err)
		}
	}
}

func TestALateCopyYieldsOnlyToACorrectionThatIsStillThere(t *testing.T) {
	for _, withdraws := range []bool{false, true} {
		f, b := newFleet(t, t.TempDir(), t.Cleanup, 2), version("b", "a")
		home, other := f.sites[0], f.sites[1]
		b.Withdraws = withdraws
		f.send(home, version("a", ""))
		f.send(home, b)
		f.finish()
		f.sites = []*site{other}
		f.restart(other)
		if f.send(other, version("a", "")); withdraws {
			f.want(0)
			continue
		}
		f.want(1, "a")
		f.restart(other)
		f.sites = append(f.sites, home)
		f.want(0, "b")
	}
}

func TestAnEndingSparesANamesakeWithAnotherPinOrTag(t *testing.T) {
	f, pinned, tagged := newFleet(t, t.TempDir(), t.Cleanup, 3), version("a", ""), version("a", "")
	pinned.Location, tagged.Tags = &report.Location{Lat: 29, Lon: -90}, []string{"gas"}
	f.send(f.sites[0], version("a", ""))
	f.send(f.sites[0], report.Report{Reporter: "ann", CorrectsID: "a", Withdraws: true})
	f.finish()
	f.send(f.sites[1], pinned)
	f.send(f.sites[2], tagged)
	f.want(0, "a", "a")
}

// Until its export is imported, a correction on a retired disk is as unknown as any report there.
func TestARetiredCloudletsUnheardCorrectionTakesEffectWithItsExport(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 3)
	retired := f.sites[2]
	f.sites = f.sites[:2]
	f.send(f.sites[0], version("a", ""))
	f.send(retired, report.Report{Reporter: "ann", CorrectsID: "a", Withdraws: true})
	f.want(0, "a")
	f.carry(retired, f.sites[1])
	f.want(0)
}

// The first report's cloudlet is away while a flood pushes its correction off the board, and returns under another leader.
func TestACorrectionThatWasGivenUpOutlastsAFloodAndHoldsUpNoNewOne(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	here, away := f.sites[0], f.sites[1]
	f.send(away, version("a", ""))
	f.send(away, version("b", ""))
	f.sites = f.sites[:1]
	f.send(here, report.Report{Reporter: "ann", CorrectsID: "a", Withdraws: true})
	var flood []store.Submission
	for i := range maxAwaited + 1 {
		flood = append(flood, store.Submission{Report: &report.Report{Reporter: fmt.Sprint("bot", i), CorrectsID: "x", Withdraws: true}})
	}
	here.desk.log.SaveAll(t.Context(), flood)
	work := func() {
		for f.up(here) || f.down(here) {
		}
	}
	work()
	f.board.Expire(time.Now().AddDate(0, 0, 8))
	work()

	f.changeLeader()
	here.desk.meet(string(f.board.FromTheStart()))
	fresh := f.send(here, report.Report{Reporter: "ann", CorrectsID: "b", Withdraws: true})
	claims, _, err := here.desk.next(true)
	if f.must(err); len(claims) == 0 || claims[0].Version.Origin != fresh {
		t.Errorf("a new correction waits behind %+v", claims)
	}
	work()
	f.sites = append(f.sites, away)
	_, err = away.desk.Endings(rules.Settings{})(t.Context(), roaming.Endings{List: f.board.TakeUnfound()}.Encode())
	f.must(err)
	f.want(roaming.MaxClaims - 1)
}

// Their own cloudlet claims the copies too, once it has a link. Nobody else knows of the carrier's own correction.
func TestACarriersOwnCorrectionWaitsBehindNoCopies(t *testing.T) {
	f := newFleet(t, t.TempDir(), t.Cleanup, 2)
	home, carrier := f.sites[0], f.sites[1]
	var strays []store.Submission
	for i := range 100 {
		strays = append(strays, store.Submission{Report: &report.Report{Reporter: fmt.Sprint("phone", i), CorrectsID: "x", Withdraws: true}})
	}
	home.desk.log.SaveAll(t.Context(), strays)
	f.carry(home, carrier)
	f.up(carrier)
	own := f.send(carrier, version("b", "a"))
	claims, _, err := carrier.desk.next(false)
	if f.must(err); len(claims) == 0 || claims[0].Version.Origin != own {
		t.Errorf("it next claims %+v", claims)
	}
}
