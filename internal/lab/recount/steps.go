package recount

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
)

// steps is /v1/steps.
type steps struct {
	Steps []step
	Rules map[string]struct {
		Lexicon struct {
			Kinds []struct {
				Name   string
				Weight uint64
			}
		}
	}
}

type step struct {
	Edition
	Rules     string
	Producers []window
}

// window is the part of a cloudlet's log that a step counts.
type window struct {
	Producer
	// Earlier has the cut of each epoch before, newest first. It is empty if nothing fades.
	Earlier []uint64 `json:"earlier_cuts"`
}

// value returns the window's length less the age of a report up to the cut, or 1 if nothing fades.
func (w window) value(seq uint64) uint64 {
	if len(w.Earlier) == 0 {
		return min(seq, 1)
	}
	if age := slices.IndexFunc(w.Earlier, func(cut uint64) bool { return seq > cut }); age >= 0 {
		return uint64(len(w.Earlier) - age)
	}
	return 0
}

// readSteps keeps those that gave a ranking.
func readSteps(from io.Reader) (*steps, error) {
	var all steps
	err := json.NewDecoder(from).Decode(&all)
	all.Steps = slices.DeleteFunc(all.Steps, func(s step) bool { return s.Revision == 0 })
	return &all, err
}

// of returns an edition's step, or one without producers.
func (all *steps) of(e Edition) step {
	if i := slices.IndexFunc(all.Steps, func(s step) bool { return s.Edition == e }); i >= 0 {
		return all.Steps[i]
	}
	return step{}
}

func (all *steps) weights(s step) map[string]uint64 {
	weights := map[string]uint64{}
	for _, kind := range all.Rules[s.Rules].Lexicon.Kinds {
		weights[kind.Name] = kind.Weight
	}
	return weights
}

// movedCuts holds the cuts that give reports their ages to those that the earlier epochs had themselves.
func (all *steps) movedCuts() (violations []string) {
	type moment struct {
		producer string
		epoch    int64
	}
	cuts := map[moment]uint64{}
	for _, s := range all.Steps {
		for _, w := range s.Producers {
			for age, cut := range slices.Concat([]uint64{w.Cut}, w.Earlier) {
				m := moment{w.ID, s.Epoch - int64(age)}
				if before, known := cuts[m]; known && before != cut {
					violations = append(violations, fmt.Sprintf("epoch %d revision %d moves the cut of %s for epoch %d from %d to %d", s.Epoch, s.Revision, w.ID, m.epoch, before, cut))
				}
				cuts[m] = cut
			}
		}
	}
	return violations
}
