package replica

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/step/tally"
)

const logLength = 40

func drawSpan(t *rapid.T) Span {
	after := rapid.Uint64Range(0, logLength).Draw(t, "after")
	return Span{after, rapid.Uint64Range(after, min(after+15, logLength)).Draw(t, "through")}
}

func seqsOf(has func(uint64) bool) (seqs []uint64) {
	for seq := range uint64(logLength + 2) {
		if has(seq) {
			seqs = append(seqs, seq)
		}
	}
	return seqs
}

func TestSpansAreSetsOfReports(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		listed := Spans(rapid.SliceOfN(rapid.Custom(drawSpan), 0, 5).Draw(t, "listed"))
		a, b := Spans(nil).With(listed...), Spans(nil).With(rapid.SliceOfN(rapid.Custom(drawSpan), 0, 5).Draw(t, "b")...)
		for name, c := range map[string]struct {
			got  Spans
			want func(uint64) bool
		}{
			"union":        {b.With(listed...), func(seq uint64) bool { return listed.Has(seq) || b.Has(seq) }},
			"difference":   {a.Without(b), func(seq uint64) bool { return listed.Has(seq) && !b.Has(seq) }},
			"intersection": {a.Within(b), func(seq uint64) bool { return listed.Has(seq) && b.Has(seq) }},
		} {
			if want := seqsOf(c.want); !slices.Equal(seqsOf(c.got.Has), want) || c.got.Len() != uint64(len(want)) || !slices.Equal(c.got, c.got.With()) {
				t.Fatalf("the %s of %v and %v is %v", name, a, b, c.got)
			}
		}
	})
}

// Every third report is muted, and every fifth only changes photos.
func TestAReplicaHasWhatItWasGivenAndHasKept(t *testing.T) {
	var log tally.Window
	for seq := uint64(1); seq <= logLength; seq++ {
		if seq%5 == 0 {
			log.PhotoVersions = append(log.PhotoVersions, tally.PhotoVersion{Seq: seq, Of: seq - 1})
		} else if seq%3 != 0 {
			log.Votes = append(log.Votes, tally.Vote{Seq: seq, Reporter: seq * seq})
		}
	}
	rapid.Check(t, func(t *rapid.T) {
		var r Replica
		held, windows := map[uint64]bool{}, map[*tally.Window][]tally.Vote{}
		for range rapid.IntRange(1, 12).Draw(t, "changes") {
			if span := drawSpan(t); rapid.IntRange(0, 3).Draw(t, "trims") == 0 {
				r.Keep(Spans{span})
				for seq := range held {
					held[seq] = held[seq] && span.Has(seq)
				}
			} else {
				r.Add(RunOf(&log, span))
				for _, seq := range seqsOf(span.Has) {
					held[seq] = true
				}
			}
			has := func(seq uint64) bool { return held[seq] }
			w := r.Window(nil, ranking.Cuts{})
			windows[w] = those(log.Votes, voteSeq, has)
			lacking := seqsOf(func(seq uint64) bool { return seq > 0 && seq <= logLength && !held[seq] })
			if !slices.Equal(w.PhotoVersions, those(log.PhotoVersions, versionSeq, has)) || !slices.Equal(seqsOf(r.Lacks(Span{0, logLength}).Has), lacking) {
				t.Fatalf("it holds %v with the versions %v, and should lack %v", r.Held(), w.PhotoVersions, lacking)
			}
		}
		for w, want := range windows {
			if !slices.EqualFunc(w.Votes, want, func(a, b tally.Vote) bool { return a.Seq == b.Seq && a.Reporter == b.Reporter }) {
				t.Fatalf("a window has %v for %v", w.Votes, want)
			}
		}
	})
}
