package squeeze

// A text is coded a byte at a time, in small letters, and each letter's case follows it. Where the last letters have come before,
// one bit says whether the same byte follows again. Otherwise each of the byte's bits is predicted from four contexts, and those are mixed.

const (
	// endMark ends a text. UTF-8 has no such byte, and one bit tells the end from one that a text has all the same.
	endMark = 0xff
	// A guess is tried after leastRun letters that have come before, and trusted more up to longestRun.
	leastRun, longestRun = 3, 15
	firstWeight          = 22_000
)

// Each stage of a byte has its own weights.
const (
	guessing = iota
	spelling
	spellingAfterMiss
	stages
)

// weights are in 65,536ths.
type weights [4]int32

// history has the last texts, and finds where their end has come before.
type history struct {
	past [8 << 10]byte
	// places has, by the hash of some letters, the end at which they last came.
	places [1 << 12]uint16
	// The run letters before end are also before match.
	end, match uint16
	run        int
	// recent has the last eight letters.
	recent uint64
}

func small(b byte) byte {
	return b | byte(oneIf(b-'A' < 26))*('a'-'A')
}

func isLetter(b byte) bool { return b-'a' < 26 }

func (h *history) byteAt(place uint16) byte { return h.past[int(place)%len(h.past)] }

func (h *history) last(letters int) uint64 { return h.recent & (1<<(8*letters) - 1) }

func (h *history) add(b byte) {
	if h.run > 0 && small(h.byteAt(h.match)) == small(b) {
		h.run, h.match = min(h.run+1, longestRun), h.match+1
	} else {
		h.run = 0
	}
	h.past[int(h.end)%len(h.past)] = b
	h.end, h.recent = h.end+1, h.recent<<8|uint64(small(b))
	for _, letters := range [...]int{5, 3, 2} {
		place := &h.places[hash(h.last(letters), ofLetters, 0)%uint32(len(h.places))]
		if h.run <= letters {
			h.try(*place)
		}
		*place = h.end
	}
}

func (h *history) try(place uint16) {
	run := uint16(0)
	for run < longestRun && small(h.byteAt(place-1-run)) == small(h.byteAt(h.end-1-run)) {
		run++
	}
	if int(run) > max(h.run, 1) {
		h.match, h.run = place, int(run)
	}
}

// Text codes any bytes.
func (m *Model) Text(field Field, text string) string {
	m.add(byte(field))
	m.add(' ') // a name begins as it does within a sentence
	var got []byte
	for capitals := uint64(0); !m.failed; {
		b := byte(endMark)
		if len(got) < len(text) {
			b = text[len(got)]
		}
		letter := m.letter(field, small(b))
		switch {
		case letter == endMark && m.code(certain-1, oneIf(len(got) >= len(text))) == 1:
			m.add(endMark)
			return string(got)
		case isLetter(letter):
			capital := m.capital(field, letter, capitals&3<<1|uint64(oneIf(got == nil)), oneIf(b != letter))
			letter, capitals = letter-byte(capital)*('a'-'A'), capitals<<1|uint64(capital)
		}
		m.add(letter)
		got, m.room = append(got, letter), m.room-1
		m.failed = m.failed || m.decoding && m.room < 0
	}
	return ""
}

func (m *Model) capital(field Field, letter byte, context uint64, bit int32) int32 {
	guess := m.byteAt(m.match)
	guessed := m.run > 0 && small(guess) == letter
	context = context<<3 | uint64(oneIf(isLetter(byte(m.recent)))<<2|oneIf(guessed)<<1|oneIf(guessed && guess != letter))
	return m.bit(hash(context, ofCase, field), bit)
}

func (m *Model) letter(field Field, letter byte) byte {
	guess, stage, trust := uint32(small(m.byteAt(m.match)))|256, spelling, uint64(m.run)
	if m.run >= leastRun {
		at := m.contexts(field, guess)
		at[0] = hash(0, ofField, field) >> (32 - fewBits)
		if m.mix(&m.mixers[field][guessing], &at, 0, hash(trust, ofGuess, field), oneIf(letter == byte(guess))) == 1 {
			return byte(guess)
		}
		stage = spellingAfterMiss
	}
	node, half := uint32(1), uint32(1)
	var at [3]uint32
	for i := 7; i >= 0; i-- {
		if i%4 == 3 { // the counters of half a byte lie together
			at, half = m.contexts(field, node), 1
		}
		if stage == spellingAfterMiss {
			trust = longestRun + 1 + uint64(i)
		}
		var expected uint64
		if m.run > 0 && guess>>(i+1) == node {
			expected = trust<<1 | uint64(guess>>i&1)
		}
		bit := uint32(m.mix(&m.mixers[field][stage], &at, half, hash(expected, ofGuess, TextFields), int32(letter>>i&1)))
		node, half = node<<1|bit, half<<1|bit
	}
	return byte(node)
}

// contexts returns where the counters of a field, of the last letter and of the last two lie.
func (m *Model) contexts(field Field, node uint32) [3]uint32 {
	return [...]uint32{
		hash(uint64(node), ofField, field) >> (32 - fewBits),
		hash(m.last(1), ofLetters, Field(node)) >> (32 - manyBits),
		hash(m.last(2), ofLetters, Field(node)) >> (32 - manyBits),
	}
}

// mix codes a bit by a weighted sum of four counters' odds, and moves the weights towards those that were right.
func (m *Model) mix(w *weights, at *[3]uint32, node, ofGuess uint32, bit int32) int32 {
	// A loop over the four costs a third more.
	a, b := &m.few[(at[0]^node)%(1<<fewBits)], &m.many[(at[1]^node)%(1<<manyBits)]
	c, d := &m.many[(at[2]^node)%(1<<manyBits)], &m.few[ofGuess>>(32-fewBits)]
	ofA, ofB, ofC, ofD := a.odds(), b.odds(), c.odds(), d.odds()
	sum := int64(ofA)*int64(w[0]) + int64(ofB)*int64(w[1]) + int64(ofC)*int64(w[2]) + int64(ofD)*int64(w[3])
	p := int32(probabilityOf[longestOdds+min(max(sum>>16, -longestOdds), longestOdds)])
	bit = m.code(p, bit)
	miss := bit<<probabilityBits - p
	w[0], w[1], w[2], w[3] = nudged(w[0], ofA*miss), nudged(w[1], ofB*miss), nudged(w[2], ofC*miss), nudged(w[3], ofD*miss)
	a.learn(bit)
	b.learn(bit)
	c.learn(bit)
	d.learn(bit)
	return bit
}

func nudged(weight, by int32) int32 {
	const heaviest = 1 << 20
	return min(max(weight+by/2048, -heaviest), heaviest)
}
