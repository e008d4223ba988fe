package squeeze

import "crest/internal/base/wire"

// A probability is that of a 1, in 4096ths. It is never 0 or certain.
const (
	probabilityBits = 12
	certain         = 1 << probabilityBits
)

// coder is a binary arithmetic coder, for either direction.
type coder struct {
	decoding bool
	// Every value from low through high stands for the bits so far. A decoder's own is at.
	low, high, at uint32
	data          []byte
	// overrun counts the zeros that a decoder has read past its data, and room the bytes of text that it may still read.
	overrun, room int
	failed        bool
}

func (c *coder) shiftIn() {
	if c.at <<= 8; len(c.data) > 0 {
		c.at, c.data = c.at|uint32(c.data[0]), c.data[1:]
	} else if c.overrun++; c.overrun > 4 {
		c.failed = true
	}
}

// code writes a bit and returns it, or returns the one that it reads.
func (c *coder) code(probability, bit int32) int32 {
	middle := c.low + uint32(uint64(c.high-c.low)*uint64(probability)>>probabilityBits)
	if c.decoding {
		bit = oneIf(c.at <= middle)
	}
	if bit == 1 {
		c.high = middle
	} else {
		c.low = middle + 1
	}
	for (c.low^c.high)>>24 == 0 {
		if c.decoding {
			c.shiftIn()
		} else {
			c.data = append(c.data, byte(c.low>>24))
		}
		c.low, c.high = c.low<<8, c.high<<8|0xff
	}
	return bit
}

func (c *coder) finish() ([]byte, error) {
	switch {
	case c.failed || c.decoding && len(c.data) > 0:
		return nil, wire.ErrMalformed
	case c.decoding || c.low == 0:
		return c.data, nil
	}
	return append(c.data, byte(c.high>>24)), nil
}

func oneIf(holds bool) int32 {
	if holds {
		return 1
	}
	return 0
}

// counter learns the probability of one bit. It has that, less a half, in its top 13 bits, and how many bits it has seen in the rest.
type counter int16

const mostSeen = 7

// steps gives, in 65,536ths, how far a counter moves towards a bit.
var steps = [mostSeen + 1]int32{43690, 26214, 18724, 14563, 10922, 8192, 5461, 2600}

func (c counter) probability() int32 { return max(int32(c>>4)+certain/2, 1) }

func (c counter) seen() int32 { return int32(c & mostSeen) }

func (c *counter) learn(bit int32) {
	p, seen := int32(*c>>3), c.seen()
	p += (bit*(2*certain-1) - certain - p) * steps[seen] / 65536
	*c = counter(p<<3 | min(seen+1, mostSeen))
}

// Odds are logarithms, in 256ths. Both tables come from whole numbers alone, so every machine has the same.
const longestOdds = 2047

var probabilityOf, oddsOf = func() (probabilities [2*longestOdds + 1]int16, odds [certain]int16) {
	const one = 1 << 32
	for x, ratio := 0, uint64(one); x <= longestOdds; x, ratio = x+1, ratio+ratio/256 {
		p := int16(certain * ratio / (ratio + one))
		probabilities[longestOdds+x], probabilities[longestOdds-x] = p, certain-p
	}
	for p, x := certain/2, 0; p < certain; p++ {
		for x < longestOdds && int(probabilities[longestOdds+x]) < p {
			x++
		}
		odds[p], odds[certain-p] = int16(x), int16(-x)
	}
	return probabilities, odds
}()

func (c counter) odds() int32 { return int32(oddsOf[c.probability()]) }
