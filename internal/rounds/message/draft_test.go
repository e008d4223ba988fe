package message

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/google/go-cmp/cmp"

	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// drifting returns a function that gives a reply to the request, a little unlike the one before.
func drifting(random *rand.Rand, request *bounds.Request, changes int) func() *bounds.Reply {
	sums := &tally.Sums{Events: map[int]tally.Sum{}, Members: map[int]tally.ByKind{}, Guards: map[guard.Key]uint64{}}
	sums.All, sums.Unmatched = tally.Load{Reports: 300, Mass: 1000}, tally.Load{Reports: 1, Mass: 2}
	drawn := map[uint64]bool{}
	sums.Latest = func(uint64, tally.Strides, int) (sample []tally.Drawn, floor uint64) {
		for seq := range uint64(request.Latest.Limit + 1) {
			if drawn[seq] {
				sample = append(sample, tally.Drawn{Vote: &tally.Vote{Seq: seq, Reporter: seq}})
			}
		}
		return sample, 1
	}
	change := func(times int) {
		for range times {
			event, reporters := random.IntN(80), random.Uint64N(40)
			if sums.Events[event], sums.Members[event] = (tally.Sum{Score: 5 * reporters, Reporters: reporters}), nil; reporters > 0 {
				sums.Members[event] = tally.ByKind{{Kind: 2, Reports: reporters + random.Uint64N(2)}}
			}
			key := guard.Key(random.IntN(200)<<14 | random.IntN(2))
			if sums.Guards[key] = random.Uint64N(30); sums.Guards[key] == 0 {
				delete(sums.Guards, key)
			}
			drawn[1+random.Uint64N(uint64(request.Latest.Limit))] = random.IntN(4) > 0
		}
	}
	change(300)
	return func() *bounds.Reply { change(changes); return bounds.Answer(sums, request) }
}

func draftedQuestion() *Question {
	q := exchanges()[1].question
	q.Sums.Latest.Limit = 60
	return q
}

func TestAnAnswerComesBackWholeAfterAnyDrafts(t *testing.T) {
	for seed := range uint64(200) {
		random, q := rand.New(rand.NewPCG(seed, 0)), draftedQuestion()
		next, sender, receiver := drifting(random, q.Sums, random.IntN(100)), codec, codec
		for left := random.IntN(4); left >= 0; left-- {
			sent := &Answer{ID: q.ID, Draft: left > 0, Sums: next()}
			data := sender.Encode(q, sent)
			got, err := receiver.Decode(q, data)
			if diff := cmp.Diff(sent, got, alike); err != nil || diff != "" || IsDraft(data) != sent.Draft {
				t.Fatalf("seed %d: %v\n%s", seed, err, diff)
			}
			sender.Draft, receiver.Draft = sent.Sums, got.Sums
		}
	}
}

func TestAnAnswerIsNeverRebuiltWronglyFromAnotherDraft(t *testing.T) {
	for seed := range uint64(200) {
		random, q := rand.New(rand.NewPCG(seed, 0)), draftedQuestion()
		next, sender, receiver := drifting(random, q.Sums, 1), codec, codec
		receiver.Draft, sender.Draft = next(), next()
		sent := &Answer{ID: q.ID, Sums: next()}
		if got, err := receiver.Decode(q, sender.Encode(q, sent)); err == nil && !cmp.Equal(sent, got, alike) {
			t.Fatalf("seed %d: %s", seed, cmp.Diff(sent, got, alike))
		}
	}
}

func TestAnAnswerAfterItsDraftIsShort(t *testing.T) {
	q, drafted := draftedQuestion(), codec
	next := drifting(rand.New(rand.NewPCG(1, 0)), q.Sums, 2)
	drafted.Draft = next()
	answer := &Answer{Sums: next()}
	if alone, after := len(codec.Encode(q, answer)), len(drafted.Encode(q, answer)); after > alone/5 {
		t.Errorf("it takes %d bytes, and %d without a draft", after, alone)
	}
}

// However many drafts come, the hub's rows rise, and its sample keeps within the limit.
func FuzzAfterADraft(f *testing.F) {
	q, drafted := draftedQuestion(), codec
	next := drifting(rand.New(rand.NewPCG(1, 0)), q.Sums, 9)
	drafted.Draft = next()
	f.Add(drafted.Encode(q, &Answer{Sums: next()}))
	f.Add(drafted.Encode(q, &Answer{Draft: true, Sums: next()}))
	f.Fuzz(func(t *testing.T, data []byte) {
		answer, err := drafted.Decode(q, data)
		if err != nil || answer.Sums == nil {
			return
		}
		r := answer.Sums
		for _, keys := range [][]uint64{column(r.Events, eventKey), column(r.Guards, guardKey), column(r.Latest.Votes, voteKey)} {
			if !slices.IsSorted(keys) || len(slices.Compact(slices.Clone(keys))) < len(keys) || len(r.Latest.Votes) > q.Sums.Latest.Limit {
				t.Fatalf("accepted %+v", r)
			}
		}
	})
}
