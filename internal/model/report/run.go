package report

import (
	"cmp"
	"slices"

	"crest/internal/base/wire"
)

// Run is Count reports that one cloudlet saved in a row, in one boot.
type Run struct {
	First OriginID `json:"first"`
	Count uint64   `json:"count"`
}

// End returns the identity after the run's last.
func (r Run) End() OriginID {
	r.First.Counter += r.Count
	return r.First
}

// Locate returns 0 if the run has id, -1 if the run sorts before id, and else 1. It suits a binary search.
func (r Run) Locate(id OriginID) int {
	if CompareByBoot(r.End(), id) <= 0 {
		return -1
	}
	return max(CompareByBoot(r.First, id), 0)
}

// CompareByBoot sorts identities so that those of a Run are together. It says nothing of time.
func CompareByBoot(a, b OriginID) int {
	return cmp.Or(cmp.Compare(a.Producer, b.Producer), cmp.Compare(a.Boot, b.Boot), cmp.Compare(a.Counter, b.Counter))
}

// Write writes the first identity and the count.
func (r Run) Write(w *wire.Writer) {
	r.First.Write(w)
	w.Uint(r.Count)
}

// ReadRun reads what Run.Write wrote, and fails on a run that is empty or has no end.
func ReadRun(in *wire.Reader) Run {
	r := Run{ReadOriginID(in), in.Uint()}
	if r.First.IsZero() || r.End().Counter <= r.First.Counter {
		in.Fail()
	}
	return r
}

// Runs is a set of identities, as the fewest runs, in the order of CompareByBoot.
type Runs []Run

// Has reports whether id is in the set.
func (runs Runs) Has(id OriginID) bool {
	_, found := slices.BinarySearchFunc(runs, id, Run.Locate)
	return found
}

// Count returns how many identities the set has.
func (runs Runs) Count() (n uint64) {
	for _, run := range runs {
		n += run.Count
	}
	return n
}

// Add puts an identity in the set.
func (runs *Runs) Add(id OriginID) {
	if !runs.Has(id) {
		runs.AddRun(Run{id, 1})
	}
}

// AddRun puts in the set a run of which it has nothing yet.
func (runs *Runs) AddRun(run Run) {
	at, _ := slices.BinarySearchFunc(*runs, run.First, Run.Locate)
	all := slices.Insert(*runs, at, run)
	for _, i := range []int{at, at - 1} {
		if i >= 0 && i+1 < len(all) && all[i].End() == all[i+1].First {
			all[i].Count += all[i+1].Count
			all = slices.Delete(all, i+1, i+2)
		}
	}
	*runs = all
}

// Within returns the part of the set that is in a run.
func (runs Runs) Within(bounds Run) (part Runs) {
	at, _ := slices.BinarySearchFunc(runs, bounds.First, Run.Locate)
	for _, run := range runs[at:] {
		if CompareByBoot(run.First, bounds.End()) >= 0 {
			break
		}
		end := min(run.End().Counter, bounds.End().Counter)
		run.First.Counter = max(run.First.Counter, bounds.First.Counter)
		part = append(part, Run{run.First, end - run.First.Counter})
	}
	return part
}

// Union returns a new set with the identities of both.
func (runs Runs) Union(other Runs) (both Runs) {
	all := slices.Concat(runs, other)
	slices.SortFunc(all, func(a, b Run) int { return CompareByBoot(a.First, b.First) })
	for _, run := range all {
		if n := len(both) - 1; n >= 0 && CompareByBoot(run.First, both[n].End()) <= 0 {
			both[n].Count = max(both[n].Count, run.End().Counter-both[n].First.Counter)
		} else {
			both = append(both, run)
		}
	}
	return both
}

// Without returns a new set with the identities that other lacks.
func (runs Runs) Without(other Runs) (left Runs) {
	for _, run := range runs {
		next := run.First
		for _, gap := range append(other.Within(run), Run{First: run.End()}) {
			if gap.First != next {
				left = append(left, Run{next, gap.First.Counter - next.Counter})
			}
			next = gap.End()
		}
	}
	return left
}
