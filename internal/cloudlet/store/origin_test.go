package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/family"
	"crest/internal/model/report"
)

// counting returns the origins of the versions that a ranking would take from a log, by their links alone.
func counting(t tester, s *Store) []report.OriginID {
	all, err := scanAll(s)
	must(t, err)
	first, last := map[uint64]uint64{}, map[uint64]report.OriginID{}
	for _, saved := range all {
		first[saved.Seq] = cmp.Or(first[saved.Report.Corrects], saved.Seq)
		if last[first[saved.Seq]] = saved.Report.Origin.ID; saved.Report.Replaced {
			delete(last, first[saved.Seq])
		}
	}
	return slices.SortedFunc(maps.Values(last), report.OriginID.Compare)
}

func TestCopiesInAnyOrderKeepTheirOriginsAndLeaveTheSameReportsStanding(t *testing.T) {
	folder := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(folder, "")
		must(t, err)
		defer os.RemoveAll(dir)
		s, err := Open(dir, WithProducer("carrier"))
		must(t, err)
		defer func() { _ = s.Close() }()

		written, arrived := make([]report.Report, 10), map[report.OriginID]*report.Report{}
		for i := range written {
			r, at := &written[i], time.Unix(rapid.Int64Range(1, 9).Draw(t, "time"), 0).UTC()
			r.Reporter, r.Text = rapid.SampledFrom([]string{"ana", "ben"}).Draw(t, "reporter"), fmt.Sprint(i)
			r.Origin = report.Origin{ID: report.OriginID{Producer: "home", Boot: rapid.Uint64Max(1).Draw(t, "boot"), Counter: uint64(i + 1)}, Earliest: at, Latest: at}
			if rapid.Bool().Draw(t, "has an id") {
				r.ID = r.Text
			}
			if target := rapid.IntRange(-1, i-1).Draw(t, "target"); target >= 0 {
				r.Reporter, r.CorrectsID, r.CorrectsOrigin = written[target].Reporter, written[target].ID, written[target].Origin.ID
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"carry": func(t *rapid.T) {
				var batch []Submission
				for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(written)-1), 1, 4).Draw(t, "batch") {
					batch, arrived[written[i].Origin.ID] = append(batch, Submission{Report: &written[i]}), &written[i]
				}
				if write := s.persist; rapid.Bool().Draw(t, "fails first") {
					takesEffect := rapid.Bool().Draw(t, "takes effect")
					s.persist = func(entries []entry) error {
						if takesEffect {
							_ = write(entries)
						}
						return os.ErrInvalid
					}
					s.SaveAll(t.Context(), batch)
					s.persist = write
				}
				for _, result := range s.SaveAll(t.Context(), batch) {
					must(t, result.Err)
				}
			},
			"fault": func(t *rapid.T) {
				switch fork := rapid.Uint64Max(s.Head()).Draw(t, "fork"); rapid.IntRange(0, 9).Draw(t, "kind") {
				case 7:
					must(t, s.Close())
					s, err = Open(dir)
					must(t, err)
				case 8:
					must(t, s.Repair(t.Context(), nil))
				case 9:
					must(t, errors.Join(s.Suspend(t.Context(), Holding), s.Rewind(t.Context(), fork, fork), s.Resume(t.Context())))
				}
			},
			"": func(t *rapid.T) {
				var versions []family.Version
				for id, sent := range arrived {
					if got, err := s.FindOrigin(id); err != nil || got.Report.Origin != sent.Origin || got.Report.Text != sent.Text {
						t.Fatalf("%+v has become %+v, %v", sent, got, err)
					}
					versions = append(versions, family.VersionOf(sent))
				}
				var want []report.OriginID
				for i, stands := range family.Standing(versions) {
					if i == stands {
						want = append(want, versions[i].Origin.ID)
					}
				}
				all, err := scanAll(s)
				firsts := slices.DeleteFunc(all, func(saved Saved) bool { return saved.Report.Again })
				if slices.SortFunc(want, report.OriginID.Compare); !slices.Equal(counting(t, s), want) || len(firsts) != len(arrived) {
					t.Fatalf("%v count, want %v; %d are saved as %d, %v", counting(t, s), want, len(arrived), len(firsts), err)
				}
			},
		})
	})
}

func TestAMergeMayPartALogAtAnySeq(t *testing.T) {
	origin := func(i int) report.OriginID { return report.OriginID{Producer: "home", Counter: uint64(i + 1)} }
	times, targets := []int64{1, 1, 5, 2, 1, 1}, []int{-1, 0, 0, 0, 2, 0}
	for fork := range uint64(8) {
		s, err := Open(t.TempDir(), WithProducer("carrier"))
		must(t, err)
		// The last to come ends the winner, so that an earlier loser is saved again.
		for _, i := range []int{0, 2, 5, 3, 1, 4} {
			at := time.Unix(times[i], 0).UTC()
			r := &report.Report{Reporter: "ana", Text: fmt.Sprint(i), Origin: report.Origin{ID: origin(i), Earliest: at, Latest: at}}
			if targets[i] >= 0 {
				r.CorrectsOrigin = origin(targets[i])
			}
			must(t, s.SaveAll(t.Context(), []Submission{{Report: r}})[0].Err)
		}
		must(t, errors.Join(s.Suspend(t.Context(), Holding), s.Rewind(t.Context(), fork, fork), s.Resume(t.Context())))
		if got := counting(t, s); !slices.Equal(got, []report.OriginID{origin(3)}) {
			t.Errorf("after a parting at %d, %v count", fork, got)
		}
		must(t, s.Close())
	}
}

func TestACorrectionReachesAFamilyFromLongAgoInFewReads(t *testing.T) {
	const own, others = 100, 12_000
	s := openStore(t, t.TempDir())
	var all []Submission
	add := func(reporter, id, corrects string) {
		all = append(all, Submission{Report: &report.Report{Reporter: reporter, ID: id, CorrectsID: corrects, Text: id}})
	}
	for _, ids := range [][2]string{{"v0", ""}, {"v1", "v0"}, {"v3", "v2"}, {"v2", "v1"}} {
		add("desk", ids[0], ids[1])
	}
	for i := range own {
		add("desk", fmt.Sprint("a", i), "")
		add("desk", fmt.Sprint("b", i), fmt.Sprint("a", i))
	}
	for i := range others {
		add(fmt.Sprint(i), "a", "")
	}
	add("desk", "y", "x")
	add("desk", "x", "")
	must(t, errors.Join(s.SaveAll(t.Context(), all)[0].Err, s.Close()))

	s, all = openStore(t, s.dir), nil
	for i := range own {
		add("desk", fmt.Sprint("c", i), fmt.Sprint("a", i))
	}
	add("desk", "w", "v0")
	before := s.disk.reads.Load()
	last, err := s.Get(s.SaveAll(t.Context(), all)[own].Seq)
	if reads := s.disk.reads.Load() - before; err != nil || last.Report.Corrects != 3 || reads > 20*own {
		t.Errorf("it corrects %d after %d reads, %v", last.Report.Corrects, reads, err)
	}
	if versions, err := s.Versions(last); len(versions) != 5 || err != nil {
		t.Errorf("its family is %v, %v", versions, err)
	}
}

func TestAReportIsSupersededOnlyWhileItStands(t *testing.T) {
	s, winner := openStore(t, t.TempDir()), report.OriginID{Producer: "p9", Boot: 1, Counter: 1}
	saved := s.SaveAll(t.Context(), []Submission{
		{Report: &report.Report{ID: "a", Reporter: "ana", Text: "fire"}},
		{Report: &report.Report{ID: "b", Reporter: "ana", Text: "smoke", CorrectsID: "a"}},
		{Report: &report.Report{ID: "b", Reporter: "ben", Text: "smoke", CorrectsID: "a"}},
	})
	if saved[0].Stray || saved[1].Stray || !saved[2].Stray {
		t.Errorf("the results are %+v", saved)
	}
	for i, target := range []int{0, 1, 1} {
		stands, err := s.Supersede(t.Context(), saved[target].Origin, winner)
		must(t, err)
		if got, err := s.FindOrigin(stands); err != nil || (got.Report.ReplacedBy == winner) != (i > 0) || s.Head() != uint64(3+target) {
			t.Errorf("call %d leaves %+v standing in %d reports, %v", i, got, s.Head(), err)
		}
	}
}

func TestNobodyCorrectsAnothersReportByItsOrigin(t *testing.T) {
	s := openStore(t, t.TempDir())
	first := s.SaveAll(t.Context(), []Submission{{Report: &report.Report{ID: "a", Reporter: "ana", Text: "fire"}}})[0]
	got := s.SaveAll(t.Context(), []Submission{{Report: &report.Report{Reporter: "ben", CorrectsOrigin: first.Origin, Withdraws: true}}})[0]
	if !got.Stray || !slices.Contains(counting(t, s), first.Origin) {
		t.Errorf("the withdrawal gets %+v", got)
	}
}

// The log is of 068a042: ana's v0, v1, v3 and v2, of which each corrects the one with the next lower number, then
// a report of ben's without an id, and his correction of that by its seq.
func TestTheReportsOfFormat4GetOriginsThatLast(t *testing.T) {
	dir := released(t, "log-068a042")
	stopped, err := OpenReadOnly(dir, WithProducer("p0"))
	must(t, err)
	before, err := scanAll(stopped)
	must(t, errors.Join(err, stopped.Close()))
	for _, saved := range before {
		if want := (report.OriginID{Producer: "p0", Boot: stopped.LogID() | report.UpgradedBoot, Counter: saved.Seq}); saved.Report.Origin.ID != want {
			t.Errorf("report %d has the origin %v", saved.Seq, saved.Report.Origin.ID)
		}
	}
	if len(before) != 6 || before[5].Report.CorrectsOrigin != before[4].Report.Origin.ID {
		t.Fatalf("the log is %+v", before)
	}

	s, err := Open(dir, WithProducer("p0"))
	must(t, err)
	defer s.Close()
	added := s.SaveAll(t.Context(), []Submission{
		{Report: &report.Report{Reporter: "ana", CorrectsID: "v0", Withdraws: true}},
		{Report: &report.Report{Reporter: "ben", Corrects: 5, Withdraws: true}},
	})
	if got := counting(t, s); !slices.Equal(got, []report.OriginID{added[0].Origin, added[1].Origin}) {
		t.Errorf("after two withdrawals %v count", got)
	}
	// A merge moves them all, and a loss gives the log another identity.
	must(t, errors.Join(s.Suspend(t.Context(), Holding), s.Rewind(t.Context(), 0, 1), s.Resume(t.Context())))
	for _, was := range before {
		if got, err := s.FindOrigin(was.Report.Origin.ID); err != nil || got.Seq != was.Seq+1 || got.Report.Text != was.Report.Text {
			t.Errorf("report %d has become %+v, %v", was.Seq, got, err)
		}
	}
	// A copy of the folder gave seq 5 to another report before the upgrade.
	other := before[4].Report
	other.Text = "another"
	for _, again := range []bool{false, true} {
		if got := s.SaveAll(t.Context(), []Submission{{Report: &other}})[0]; got.Repeated != again || got.Origin == other.Origin.ID || got.Err != nil {
			t.Errorf("again=%t: the other report gets %+v", again, got)
		}
	}
}

// The folder is of 068a042, and holds the same reports but for the last.
func TestTheReportsThatFormat4HeldKeepTheOriginsOfTheirExport(t *testing.T) {
	dir := released(t, "held-068a042")
	stopped, err := OpenReadOnly(dir)
	must(t, err)
	var held []Saved
	must(t, errors.Join(stopped.EachHeld(func(saved Saved, _ []Digest) error { held = append(held, saved); return nil }), stopped.Close()))
	all, err := scanAll(openStore(t, dir))
	same := func(a, b Saved) bool {
		return a.Report.Origin.ID == b.Report.Origin.ID && a.Report.Text == b.Report.Text
	}
	if len(held) != 5 || !slices.EqualFunc(held, all, same) {
		t.Errorf("%+v were held, and the log is %+v, %v", held, all, err)
	}
}

// Two corrections of one report are carried in, the newer first, and a merge then moves the older.
func TestAMergeLeavesACarriedReportInItsPlaceInTheOrder(t *testing.T) {
	s, err := Open(t.TempDir(), WithProducer("carrier"))
	must(t, err)
	defer s.Close()
	var origins []report.OriginID
	for _, counter := range []uint64{3, 2} {
		at := time.Unix(int64(counter), 0).UTC()
		origin := report.Origin{ID: report.OriginID{Producer: "home", Counter: counter}, Earliest: at, Latest: at}
		must(t, s.SaveAll(t.Context(), []Submission{{Report: &report.Report{Reporter: "ana", Text: "fire", CorrectsID: "a", Origin: origin}}})[0].Err)
		origins = append(origins, origin.ID)
	}
	must(t, errors.Join(s.Suspend(t.Context(), Holding), s.Rewind(t.Context(), 1, 1), s.Resume(t.Context())))
	if got := counting(t, s); !slices.Equal(got, origins[:1]) {
		t.Errorf("%v count, want the newer", got)
	}
}
