package recount

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
)

// logs holds each cloudlet's reports, with the one of a seq at that position.
type logs map[string][]report

type report struct {
	// sender numbers the pairs of cloudlet and reporter, from 1. It is zero if the seq has no receipt.
	sender uint32
	// event is the number in the ID of the one that the report stands for, or zero.
	event uint32
	// forwarded, unless it is zero, is the value that later copies give a forward.
	forwarded uint32
}

// matches is a line of `crest rank --matches`.
type matches struct {
	Edition
	Events []Row
	// Reports gives each producer's changes, as a seq, an event and the value of a forward.
	Reports map[string][][3]uint32
}

func readLogs(from io.Reader) (logs, error) {
	type sender struct{ Producer, Reporter string }
	type line struct {
		sender
		Seq uint32
	}
	all, numbers, last := logs{}, map[sender]uint32{}, uint32(0)
	return all, eachValue(from, func(l line) error {
		if countsByItself := l.Reporter == ""; countsByItself || numbers[l.sender] == 0 {
			last++
			numbers[l.sender] = last
		}
		all.at(l.Producer, l.Seq).sender = numbers[l.sender]
		return nil
	})
}

func (all logs) at(producer string, seq uint32) *report {
	if lacking := int(seq) + 1 - len(all[producer]); lacking > 0 {
		all[producer] = append(all[producer], make([]report, lacking)...)
	}
	return &all[producer][seq]
}

func (all logs) follow(m matches) {
	for producer, changes := range m.Reports {
		for _, change := range changes {
			r := all.at(producer, change[0])
			r.event, r.forwarded = change[1], change[2]
		}
	}
}

// count scores the known events, and returns those that have a score: the highest first, and of equals the older.
func (all logs) count(known []Row, s step, weights map[string]uint64) ([]Row, error) {
	events, byNumber := slices.Clone(known), map[uint32]*Row{}
	for i, e := range events {
		byNumber[numberOf(e)] = &events[i]
	}
	for _, w := range s.Producers {
		votes, err := all.votes(w)
		if err != nil {
			return nil, err
		}
		heard := map[*Row]bool{}
		for v, value := range votes {
			e := byNumber[v.event]
			if e == nil {
				return nil, fmt.Errorf("a report at %s stands for E-%d, which is no event", w.ID, v.event)
			}
			e.Score += value * max(weights[e.Kind], 1)
			e.Reporters++
			heard[e] = true
		}
		for e := range heard {
			e.Cloudlets++
		}
	}
	events = slices.DeleteFunc(events, func(e Row) bool { return e.Score == 0 })
	slices.SortFunc(events, func(a, b Row) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(numberOf(a), numberOf(b)))
	})
	return events, nil
}

type vote struct{ sender, event uint32 }

// votes returns the value of each sender's newest report on each event.
func (all logs) votes(w window) (map[vote]uint64, error) {
	votes, log := map[vote]uint64{}, all[w.ID]
	for seq := w.Cut; w.value(seq) > 0; seq-- {
		if seq >= uint64(len(log)) || log[seq].sender == 0 {
			return nil, fmt.Errorf("it counts seq %d at %s, which has no receipt", seq, w.ID)
		}
		if r := log[seq]; r.event != 0 {
			v := vote{r.sender, r.event}
			votes[v] = max(votes[v], w.value(seq), uint64(r.forwarded))
		}
	}
	return votes, nil
}

// numberOf returns the number in an event's ID. Older events have lower ones.
func numberOf(e Row) uint32 {
	n, _ := strconv.ParseUint(strings.TrimPrefix(e.ID, "E-"), 10, 32) // No report stands for any other ID.
	return uint32(n)
}
