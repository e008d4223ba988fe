package patch

import (
	"cmp"
	"encoding/binary"
	"io"
	"slices"
	"sort"
)

// move says that what lay at from in a space, or after it and before the next move, has moved by so much.
type move struct{ from, by uint32 }

// moves has those of each space, in order.
type moves [spaces][]move

func (m *moves) apply(s space, target uint32) uint32 {
	if n := sort.Search(len(m[s]), func(i int) bool { return m[s][i].from > target }); n > 0 {
		return target + m[s][n-1].by
	}
	return target
}

// relocate points each reference of a program at where its target has moved to. Nothing changes its place.
func (m *moves) relocate(file []byte) {
	p := programOf(file)
	for r := range p.references() {
		pc := r.at + p.toAddress
		target := m.apply(r.space, r.target(file[r.at:], pc))
		if r.form != word {
			pc = m.apply(addresses, pc)
		}
		r.point(file[r.at:], pc, target)
	}
}

// withoutReferences returns a copy of a program in which no reference says what it points at.
func withoutReferences(file []byte) []byte {
	file = slices.Clone(file)
	for r := range programOf(file).references() {
		r.point(file[r.at:], 0, 0)
	}
	return file
}

// movesBetween compares each reference of old with what next has in the same place of a stretch that lines up.
func movesBetween(old, next []byte, stretches []stretch) (m moves) {
	from, to := programOf(old), programOf(next)
	references := slices.SortedFunc(from.references(), func(a, b reference) int { return cmp.Compare(a.at, b.at) })
	// Each entry of the index of functions has only references, so it cannot be lined up. A record's own place says how it has moved.
	count, index := from.functions()
	_, nextIndex := to.functions()
	references = slices.DeleteFunc(references, func(r reference) bool { return r.at-index < 8*count })
	var seen [spaces][]uint64 // a target, and then how far it moved
	note := func(s space, was, is uint32) { seen[s] = append(seen[s], uint64(was)<<32|uint64(is-was)) }
	for _, s := range stretches {
		first := sort.Search(len(references), func(i int) bool { return int(references[i].at) >= s.start+s.shift })
		for _, r := range references[first:] {
			at := uint32(int(r.at) - s.shift)
			if int(at+r.size()) > s.end {
				break
			}
			wasAt, isAt := r.at+from.toAddress, at+to.toAddress
			if note(r.space, r.target(old[r.at:], wasAt), r.target(next[at:], isAt)); r.form != word {
				note(addresses, wasAt, isAt)
			} else if r.space == code {
				// The index has this reference again, and one to its record, which is sure enough to count twice.
				note(code, order.Uint32(old[r.at:]), order.Uint32(next[at:]))
				note(functionRecords, r.at-index, at-nextIndex)
				note(functionRecords, r.at-index, at-nextIndex)
			}
		}
	}
	for s := range seen {
		m[s] = likeliest(seen[s])
	}
	return m
}

// likeliest gives each target the move that was seen most often for it. A move that one reference alone has would cost more than it saves.
func likeliest(seen []uint64) (found []move) {
	const leastVotes = 2
	slices.Sort(seen)
	var present, by uint32
	var pending move
	votes := 0
	for len(seen) > 0 {
		target, most := uint32(seen[0]>>32), 0
		for len(seen) > 0 && uint32(seen[0]>>32) == target {
			n := 1
			for n < len(seen) && seen[n] == seen[0] {
				n++
			}
			if n > most || n == most && uint32(seen[0]) == present {
				most, by = n, uint32(seen[0])
			}
			seen = seen[n:]
		}
		if by != pending.by {
			pending, votes = move{target, by}, 0
		}
		if votes += most; by != present && votes >= leastVotes {
			found, present = append(found, pending), by
		}
	}
	return found
}

// appendTo writes, for each space, the number of its moves, how far each starts from the last, and how its distance differs from the last.
func (m *moves) appendTo(b []byte) []byte {
	for _, list := range m {
		b = binary.AppendUvarint(b, uint64(len(list)))
		var last move
		for _, next := range list {
			b, last.from = binary.AppendUvarint(b, uint64(next.from-last.from)), next.from
		}
		for _, next := range list {
			b, last.by = binary.AppendVarint(b, int64(int32(next.by-last.by))), next.by
		}
	}
	return b
}

// readMoves reads what appendTo wrote, of which no space may have more than so many.
func readMoves(r io.ByteReader, most int) (m moves, _ error) {
	for s := range m {
		n, err := binary.ReadUvarint(r)
		if err != nil || n > uint64(most) {
			return m, errDamaged
		}
		var last move
		for range n {
			gap, err := binary.ReadUvarint(r)
			if err != nil {
				return m, errDamaged
			}
			last.from += uint32(gap)
			m[s] = append(m[s], last)
		}
		for i := range m[s] {
			change, err := binary.ReadVarint(r)
			if err != nil {
				return m, errDamaged
			}
			last.by += uint32(change)
			m[s][i].by = last.by
		}
	}
	return m, nil
}
