package message

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// A draft is a reply about sums that is sent before its cut. The next reply to that question,
// draft or answer, names the rows of it that have gone, and gives only those that are new or changed.
// This only shortens the answer. The hub gets the whole reply back, which a digest proves, and nothing rests on a draft.

// IsDraft tells a draft from the answer to the same question.
func IsDraft(data []byte) bool { return wire.NewReader(data).Uint()%2 == 1 }

func eventKey(e bounds.EventSum) uint64 { return uint64(e.Index) }
func guardKey(g guard.Sum) uint64       { return uint64(g.Key) }
func voteKey(v tally.Vote) uint64       { return v.Seq }

// digestOf covers all that a reply may take from a draft.
func digestOf(reply *bounds.Reply) uint32 {
	var w wire.Writer
	add := func(numbers ...uint64) {
		for _, n := range numbers {
			w.Uint(n)
		}
	}
	for _, e := range reply.Events {
		if e.Reporters|e.Disputed|e.Closed|e.Moved != 0 {
			add(uint64(e.Index), e.Reporters, e.Disputed, e.Closed, e.Moved)
		}
		if e.Reporters == 0 { // No more of it travels.
			continue
		}
		add(e.Score, e.Repeaters, e.RepeatScore, e.Roamers)
		for _, count := range e.Members {
			add(uint64(count.Kind), count.Reports)
		}
	}
	for _, g := range reply.Guards {
		add(uint64(g.Key), g.Score)
	}
	if reply.Summary != nil {
		for _, c := range reply.Summary.Buckets {
			add(uint64(c.Of), uint64(c.Level))
		}
	}
	if reply.Latest != nil {
		add(column(reply.Latest.Votes, voteKey)...)
	}
	return uint32(xxhash.Sum64(w))
}

// subtract writes which rows of the draft are gone, and returns the part of the reply that it lacks.
func subtract(w *wire.BitWriter, reply, draft *bounds.Reply) *bounds.Reply {
	rest := *reply
	rest.Events = subtractRows(w, reply.Events, draft.Events, eventKey, func(a, b bounds.EventSum) bool {
		return a.Sum == b.Sum && slices.Equal(a.Members, b.Members)
	})
	rest.Guards = subtractRows(w, reply.Guards, draft.Guards, guardKey, func(a, b guard.Sum) bool { return a == b })
	if reply.Latest != nil {
		votes := subtractRows(w, reply.Latest.Votes, draft.Latest.Votes, voteKey, func(_, _ tally.Vote) bool { return true })
		rest.Latest = &bounds.Sample{Floor: reply.Latest.Floor, Votes: votes}
	}
	return &rest
}

// subtractRows takes rows by rising key.
func subtractRows[T any](w *wire.BitWriter, rows, draft []T, key func(T) uint64, same func(a, b T) bool) (rest []T) {
	var gone []uint64
	next := 0
	for _, row := range rows {
		for ; next < len(draft) && key(draft[next]) < key(row); next++ {
			gone = append(gone, uint64(next))
		}
		if next == len(draft) || key(draft[next]) > key(row) {
			rest = append(rest, row)
		} else if next++; !same(draft[next-1], row) {
			rest = append(rest, row)
		}
	}
	for ; next < len(draft); next++ {
		gone = append(gone, uint64(next))
	}
	w.Rising(gone, 1)
	return rest
}

// remaining reads what subtract wrote, and returns the rest of the draft.
func remaining(r *wire.BitReader, draft *bounds.Reply) *bounds.Reply {
	kept := &bounds.Reply{Events: remainingRows(r, draft.Events), Guards: remainingRows(r, draft.Guards)}
	if draft.Latest != nil {
		kept.Latest = &bounds.Sample{Votes: remainingRows(r, draft.Latest.Votes)}
	}
	return kept
}

func remainingRows[T any](r *wire.BitReader, draft []T) []T {
	gone := r.Rising(1, len(draft), uint64(len(draft)))
	kept := make([]T, 0, len(draft)-len(gone))
	for i, row := range draft {
		if len(gone) > 0 && gone[0] == uint64(i) {
			gone = gone[1:]
		} else {
			kept = append(kept, row)
		}
	}
	return kept
}

// complete adds to a reply the kept rows that it does not replace.
func complete(reply, kept *bounds.Reply) {
	reply.Events, reply.Guards = mergeRows(reply.Events, kept.Events, eventKey), mergeRows(reply.Guards, kept.Guards, guardKey)
	if reply.Latest != nil {
		reply.Latest.Votes = mergeRows(reply.Latest.Votes, kept.Latest.Votes, voteKey)
	}
}

func mergeRows[T any](rows, kept []T, key func(T) uint64) []T {
	all := slices.Concat(rows, kept)
	slices.SortStableFunc(all, func(a, b T) int { return cmp.Compare(key(a), key(b)) })
	return slices.CompactFunc(all, func(a, b T) bool { return key(a) == key(b) })
}
