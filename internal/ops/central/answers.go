package central

import (
	"reflect"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// answers is what one producer's window has given. An epoch may have dozens of revisions, and each asks nearly the same again.
type answers struct {
	reader  *tally.Reader
	window  windowID
	samples map[sampleKey][]tally.Drawn
	// The rest is of the scheme counted. guards takes the place of the sums' own.
	counted entries.Digest
	sums    *tally.Sums
	guards  []guard.Sum
	members []tally.Member
}

// windowID tells a window from any other of its producer, a clone's included.
type windowID struct {
	epoch int64
	hash  uint64
	cuts  ranking.Cuts
}

type sampleKey struct {
	query string
	under entries.Digest
	limit int
}

// answersOf returns a producer's, which start empty whenever its window changes.
func (f *Fold) answersOf(epoch int64, p ranking.StepProducer, reader *tally.Reader) *answers {
	window := windowID{epoch, p.Hash, p.Cuts}
	if a := f.answers[p.ID]; a == nil || a.reader != reader || !reflect.DeepEqual(a.window, window) {
		f.answers[p.ID] = &answers{reader: reader, window: window, samples: map[sampleKey][]tally.Drawn{}}
	}
	return f.answers[p.ID]
}

func (a *answers) sample(key sampleKey, draw func() ([]tally.Drawn, uint64)) []tally.Drawn {
	if _, known := a.samples[key]; !known {
		a.samples[key], _ = draw()
	}
	return a.samples[key]
}

// count counts again under closings, since a later step may name other censuses.
func (a *answers) count(w *tally.Window, s *tally.Scheme) (*tally.Sums, []tally.Member) {
	if a.sums == nil || a.counted != s.Digest || len(w.Censuses) > 0 {
		members := make([]tally.Member, 0, len(tally.After(w.Votes, tally.Start(w.Cuts))))
		a.sums = w.CountWith(s, func(m tally.Member) { members = append(members, m) })
		a.counted, a.members, a.guards = s.Digest, members, slices.Grow(a.guards[:0], len(a.sums.Guards))
		for key, score := range a.sums.Guards {
			a.guards = append(a.guards, guard.Sum{Key: key, Score: score})
		}
		a.sums.Guards = nil
	}
	return a.sums, a.members
}
