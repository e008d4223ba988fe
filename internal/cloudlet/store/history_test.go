package store

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"crest/internal/model/report"
)

// conversation is what four senders write. Each text is unique, and a correction names its target by CorrectsID.
func conversation(random *rand.Rand, size int) (reports []report.Report) {
	for i := range size {
		r := report.Report{ID: fmt.Sprint("id", i), Reporter: fmt.Sprint(random.IntN(4)), Text: fmt.Sprint("text ", i)}
		if i > 0 && random.IntN(2) == 0 {
			target := reports[random.IntN(i)]
			r.Reporter, r.CorrectsID, r.Withdraws = target.Reporter, target.ID, random.IntN(3) == 0
		}
		reports = append(reports, r)
	}
	return reports
}

// outcome lists a log's texts in order, each with whether it still counts.
func outcome(t *testing.T, s *Store) (lines []string) {
	all, err := scanAll(s)
	must(t, err)
	for _, saved := range all {
		corrected := slices.ContainsFunc(all, func(later Saved) bool {
			return later.Seq > saved.Seq && later.Report.Corrects == saved.Seq && later.Report.Reporter == saved.Report.Reporter
		})
		lines = append(lines, fmt.Sprint(saved.Report.Text, " counts: ", !corrected && !saved.Report.Standing().Withdraws))
	}
	return lines
}

func straight(t *testing.T, reports []report.Report) []string {
	s := openStore(t, t.TempDir())
	defer s.Close()
	for _, r := range reports {
		must(t, s.SaveAll(t.Context(), []Submission{{Report: &r}})[0].Err)
	}
	return outcome(t, s)
}

func TestAHistoryEndsAlikeThroughHoldsAndMerges(t *testing.T) {
	for seed := range uint64(25) {
		random := rand.New(rand.NewPCG(seed, 5))
		reports, dir := conversation(random, 40), t.TempDir()
		s := openStore(t, dir)
		identities := map[string]string{}
		note := func(saved Saved) error {
			if was, seen := identities[saved.Report.Text]; seen && was != saved.Identity() {
				return fmt.Errorf("seed %d: %q was %s, and is %s", seed, saved.Report.Text, was, saved.Identity())
			}
			identities[saved.Report.Text] = saved.Identity()
			return nil
		}
		// A report that is sent without its id can be corrected only by the seq that it has then.
		nameless := map[string]string{}
		for _, r := range reports {
			if text, ok := nameless[r.CorrectsID]; ok {
				must(t, s.Resume(t.Context()))
				all, err := scanAll(s)
				must(t, err)
				r.CorrectsID, r.Corrects = "", all[slices.IndexFunc(all, func(s Saved) bool { return s.Report.Text == text })].Seq
			}
			if random.IntN(3) == 0 {
				nameless[r.ID], r.ID = r.Text, ""
			}
			for tries := 1; tries <= 2 && (tries == 1 || r.ID != ""); tries++ {
				must(t, s.SaveAll(t.Context(), []Submission{{Report: new(r)}})[0].Err)
			}
			must(t, errors.Join(s.Scan(0, s.Head(), note), s.ScanHeld(0, func(_ uint64, saved Saved) error { return note(saved) })))

			fork := random.Uint64N(s.Head() + 1)
			switch random.IntN(12) {
			case 0, 1:
				must(t, s.Suspend(t.Context(), Holding))
			case 2:
				must(t, s.Resume(t.Context()))
			case 3:
				must(t, s.Close())
				s = openStore(t, dir)
			case 4:
				must(t, s.Repair(t.Context(), nil))
			case 5: // It yields to its twin.
				must(t, errors.Join(s.Suspend(t.Context(), Holding), s.Rewind(t.Context(), fork, fork)))
			case 6: // A rolled-back copy overrules it.
				must(t, s.Resume(t.Context()))
				older, extract := exportAll(t, s, 0), exportAll(t, s, fork)
				older.records, older.source.Reach, older.source.Head = older.records[:fork], fork, fork
				must(t, s.Close())
				dir = t.TempDir()
				s = openStore(t, dir)
				must(t, errors.Join(s.Suspend(t.Context(), Holding), s.Adopt(t.Context(), older), s.Shelter(t.Context())(extract)))
			}
		}
		must(t, s.Resume(t.Context()))
		must(t, s.Scan(0, s.Head(), note))
		if got, want := outcome(t, s), straight(t, reports); !slices.Equal(got, want) {
			t.Fatalf("seed %d:\n%q\nwant\n%q", seed, got, want)
		}
		must(t, s.Close())
	}
}

// standing returns the text that counts for each family whose last version is no withdrawal. It goes by the seqs, as a ranking does.
func standing(t *testing.T, reports []report.Report) (texts []string) {
	s := openStore(t, t.TempDir())
	defer s.Close()
	for _, r := range reports {
		must(t, s.SaveAll(t.Context(), []Submission{{Report: &r}})[0].Err)
	}
	all, err := scanAll(s)
	must(t, err)
	first, newest := map[uint64]uint64{}, map[uint64]*report.Report{}
	for _, saved := range all {
		first[saved.Seq] = cmp.Or(first[saved.Report.Corrects], saved.Seq)
		newest[first[saved.Seq]] = saved.Report.Standing()
	}
	for _, r := range newest {
		if !r.Withdraws {
			texts = append(texts, r.Text)
		}
	}
	return slices.Sorted(slices.Values(texts))
}

// promised is standing by the ids alone. Of the versions of a family that no other corrects, the last to arrive stands.
func promised(reports []report.Report) (texts []string) {
	target, corrected, stands := map[string]string{}, map[string]bool{}, map[string]report.Report{}
	for _, r := range reports {
		target[r.ID], corrected[r.CorrectsID] = r.CorrectsID, true
	}
	for _, r := range reports {
		first := r.ID
		for target[first] != "" {
			first = target[first]
		}
		if !corrected[r.ID] {
			stands[first] = r
		}
	}
	for _, r := range stands {
		if !r.Withdraws {
			texts = append(texts, r.Text)
		}
	}
	return slices.Sorted(slices.Values(texts))
}

// Only where a sender corrects one report twice does the order matter.
func TestTheSameReportsCountInWhateverOrderTheyArrive(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 6))
		reports := conversation(random, 30)
		unrivalled, corrected := slices.Clone(reports), map[string]string{}
		for i := range unrivalled { // Each corrects the newest version of what it named.
			r := &unrivalled[i]
			for corrected[r.CorrectsID] != "" {
				r.CorrectsID = corrected[r.CorrectsID]
			}
			if r.CorrectsID != "" {
				corrected[r.CorrectsID] = r.ID
			}
		}
		inTurn := standing(t, unrivalled)
		random.Shuffle(len(reports), func(i, j int) {
			reports[i], reports[j], unrivalled[i], unrivalled[j] = reports[j], reports[i], unrivalled[j], unrivalled[i]
		})
		if got := standing(t, unrivalled); !slices.Equal(got, inTurn) {
			t.Fatalf("seed %d, without rivals:\n%q\nwant\n%q", seed, got, inTurn)
		}
		if got, want := standing(t, reports), promised(reports); !slices.Equal(got, want) {
			t.Fatalf("seed %d:\n%q\nwant\n%q", seed, got, want)
		}
	}
}

func TestOneVersionOfALargeFamilyCountsInAnyOrder(t *testing.T) {
	for seed := range uint64(40) {
		random, reports := rand.New(rand.NewPCG(seed, 8)), make([]report.Report, 24)
		for i := range reports { // One sender has two families.
			reports[i] = report.Report{ID: fmt.Sprint("id", i), Reporter: "ana", Text: fmt.Sprint("text ", i)}
			if i >= 2 {
				reports[i].CorrectsID = fmt.Sprint("id", i-2-2*random.IntN(min(i/2, 3)))
			}
		}
		random.Shuffle(len(reports), func(i, j int) { reports[i], reports[j] = reports[j], reports[i] })
		if got, want := standing(t, reports), promised(reports); len(got) != 2 || !slices.Equal(got, want) {
			t.Fatalf("seed %d: %q count, want %q", seed, got, want)
		}
	}
}

func TestAWithdrawalFollowsTheLaterOfTwoReportsWithOneID(t *testing.T) {
	s, elsewhere := openStore(t, t.TempDir()), openStore(t, t.TempDir())
	for log, text := range map[*Store]string{s: "first", elsewhere: "second"} {
		must(t, log.SaveAll(t.Context(), []Submission{{Report: &report.Report{ID: "a", Reporter: "ana", Text: text}}})[0].Err)
	}
	must(t, s.Shelter(t.Context())(exportAll(t, elsewhere, 0)))
	must(t, s.SaveAll(t.Context(), []Submission{{Report: &report.Report{Reporter: "ana", CorrectsID: "a", Withdraws: true}}})[0].Err)
	if got := outcome(t, s); !slices.Equal(got, []string{"first counts: true", "second counts: false", " counts: false"}) {
		t.Errorf("got %q", got)
	}
}

// Each operation on the disk fails in turn, alone or as the first of a spell. Callers try again until they succeed.
func TestADiskThatFailsAndHealsChangesNoOutcome(t *testing.T) {
	reports := conversation(rand.New(rand.NewPCG(7, 7)), 8)
	want := straight(t, reports)
	for _, spell := range []int64{1, 4} {
		for first, reached := int64(1), true; reached; first++ {
			s := openStore(t, t.TempDir())
			var operations atomic.Int64
			fault := func() error {
				if n := operations.Add(1); n >= first && n < first+spell {
					return syscall.EIO
				}
				return nil
			}
			s.disk.fault = fault
			s.persist = func(entries []entry) error { // A commit may also fail after it has taken effect.
				return errors.Join(s.disk.write(entries), fault())
			}
			persevere := func(do func() error) {
				t.Helper()
				for tries := range 20 {
					err := do()
					if err == nil {
						return
					}
					if errors.Is(err, ErrNotFound) || errors.Is(err, ErrConflict) || errors.Is(err, ErrCorrupt) || errors.Is(err, ErrNoClock) || tries == 19 {
						t.Fatalf("from operation %d on, %d fail, and that is taken for: %v", first, spell, err)
					}
					_ = s.change(t.Context(), func(state) error { return nil }) // It stands for the writer's own retry.
				}
			}
			persevere(func() error { return s.SetClock(time.Now(), time.Now(), 0) })
			for i, r := range reports {
				persevere(func() error { return s.SaveAll(t.Context(), []Submission{{Report: new(r)}})[0].Err })
				persevere(func() error { _, err := s.Find(r.Reporter, r.ID); return err })
				switch i {
				case 1:
					persevere(func() error { return s.Suspend(t.Context(), Holding) })
				case 3:
					persevere(func() error { return s.Repair(t.Context(), nil) })
					persevere(func() error { return s.Rewind(t.Context(), 1, 1) })
				case 5:
					persevere(func() error { return s.Resume(t.Context()) })
				}
			}
			var cut uint64
			persevere(func() (err error) { cut, err = s.CutAt(t.Context(), time.Now().Add(2*time.Millisecond)); return err })
			reached = operations.Swap(first+spell) >= first
			position, _ := s.Position()
			if got := outcome(t, s); !slices.Equal(got, want) || position.Voids > 0 || cut != uint64(len(want)) {
				t.Fatalf("from operation %d on, %d fail: cut %d at %+v\n%q\nwant\n%q", first, spell, cut, position, got, want)
			}
			must(t, s.Close())
		}
	}
}
