package sense

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
)

// Beside the network, a table has weights for each word, and for words that stand together. It is trained by itself, and so errs
// on other texts. Stance and danger are the mean of the two. journal/wording-table.md has what that gains.

const (
	// Worded is how many outputs the table has, from Trouble on.
	Worded = Dying + 1 - Trouble
	// WordingRows is the table's length. Wordings that hash alike share a row.
	WordingRows = 1 << 18
	// WordingBits is the fixed point of its weights.
	WordingBits = 5
)

// WordingShare is how much each row counts in a text of some places, in Units.
func WordingShare(places int) int32 { return 14 * Unit / (int32(places) + 6) }

// The ways in which two things stand together.
const (
	nextSpelling Feature = iota
	nextSymbol
	nextRole
	nearRole
	laterSymbol
)

// reach is how many of the different symbols before it a symbol is paired with.
const reach = 12

// AppendWording appends the table's rows for a text that has been laid out.
func (t *Text) AppendWording(rows []Feature) []Feature {
	from := len(rows)
	var lastID Feature
	var lastSymbols [2]Feature
	var lastRoles [3]Feature
	seen := make([]Feature, 0, 4*reach)
	for _, place := range t.Places {
		w := place.Word
		role, symbol := cmp.Or(w.topic, w.symbol, w.id), w.symbol
		if w.Text == "" {
			symbol = w.id
		}
		rows = append(append(rows, w.fields...), w.id, w.stem, w.topic, w.symbol,
			(lastID + nextSpelling).with(w.id), (lastSymbols[0] + nextSymbol).with(symbol), lastSymbols[1].with(lastSymbols[0]).with(symbol), (lastRoles[0] + nextRole).with(role))
		for _, near := range lastRoles {
			rows = append(rows, (near + nearRole).with(role))
		}
		if w.symbol != 0 && !slices.Contains(seen, symbol) {
			for _, earlier := range seen[max(len(seen)-reach, 0):] {
				rows = append(rows, (earlier + laterSymbol).with(symbol))
			}
			seen = append(seen, symbol)
		}
		lastID, lastSymbols, lastRoles = w.id, [...]Feature{symbol, lastSymbols[0]}, [...]Feature{role, lastRoles[0], lastRoles[1]}
	}
	for _, mark := range t.marks {
		rows = append(rows, mark.fixed...)
	}
	for i := range rows[from:] {
		rows[from+i] %= WordingRows
	}
	return rows
}

// sumWording adds up some rows. A row's eight weights are made positive, and added as two words of four lanes each.
func (m *Model) sumWording(rows []Feature) (sums [Worded]int32) {
	const signs, lowBytes, rowsInALane = 0x8080808080808080, 0x00ff00ff00ff00ff, 256
	for some := range slices.Chunk(rows, rowsInALane) {
		var even, odd uint64
		for _, row := range some {
			weights := binary.LittleEndian.Uint64(m.wording[int(row)*Worded:]) ^ signs
			even, odd = even+weights&lowBytes, odd+weights>>8&lowBytes
		}
		for o := range sums {
			sums[o] += int32(uint16([...]uint64{even, odd}[o%2]>>(o/2*16))) + math.MinInt8*int32(len(some))
		}
	}
	return sums
}

// weighWording moves the network's scores half way to the table's.
func (m *Model) weighWording(t *Text, scores *[Worded]int32) {
	t.wording = t.AppendWording(t.wording[:0])
	for o, sum := range m.sumWording(t.wording) {
		scores[o] = (scores[o] + sum*WordingShare(len(t.Places))>>WordingBits) / 2
	}
}
