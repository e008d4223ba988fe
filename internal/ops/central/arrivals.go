package central

import (
	"errors"
	"fmt"
	"hash/maphash"
	"strings"

	"crest/internal/workload"
)

// arrivals tells a report's first line from its retries, as its cloudlet would.
type arrivals struct {
	numbered bool
	seed     maphash.Seed
	// seen gives the seq of a report by a hash of its id, and of the seq that its line has.
	seen map[uint64]uint64
	// producers holds one copy of each producer's ID, and counts its lines.
	producers map[string]*arrivalCount
}

type arrivalCount struct {
	id    string
	lines uint64
}

func newArrivals(numbered bool) *arrivals {
	return &arrivals{numbered, maphash.MakeSeed(), map[uint64]uint64{}, map[string]*arrivalCount{}}
}

// admit reports whether the line is new, and gives it a seq if it needs one.
func (a *arrivals) admit(line *workload.Line) (first bool, err error) {
	count := a.producers[line.Producer]
	if count == nil {
		count = &arrivalCount{id: strings.Clone(line.Producer)}
		a.producers[count.id] = count
	}
	line.Producer = count.id

	bySeq := func(seq uint64) uint64 { return maphash.Comparable(a.seed, arrivalCount{line.Producer, seq}) }
	byID := func(id string) uint64 { return maphash.Comparable(a.seed, [3]string{line.Producer, line.Reporter, id}) }
	switch {
	case a.numbered && line.Seq == 0:
		return false, fmt.Errorf("report %q has no seq; to follow a cluster's steps, give each report the seq of its receipt", line.ID)
	case !a.numbered && line.Received.IsZero():
		return false, errors.New(`no "received": add the time at which the cloudlet got it, or use --steps`)
	case a.numbered:
		first = a.seen[bySeq(line.Seq)] == 0
		a.seen[bySeq(line.Seq)] = line.Seq
		return first, nil
	case line.ID != "" && a.seen[byID(line.ID)] != 0:
		return false, nil
	}

	// The report gets a new seq, and a correction must follow its original to that one's.
	if line.CorrectsID != "" {
		line.Corrects = a.seen[byID(line.CorrectsID)]
	} else if line.Corrects != 0 && line.Seq != 0 {
		line.Corrects = a.seen[bySeq(line.Corrects)]
	}
	if count.lines++; line.ID != "" {
		a.seen[byID(line.ID)] = count.lines
	}
	if line.Seq != 0 {
		a.seen[bySeq(line.Seq)] = count.lines
	}
	line.Seq = count.lines
	return true, nil
}
