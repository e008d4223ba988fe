package mix

// Odds are the chance of a set bit, in parts of certain.
const (
	oddsBits = 12
	certain  = 1 << oddsBits
)

// arithmetic is a binary arithmetic coder, in either direction. The bits so far leave the
// range from low to high. A leading byte that the two share is final, and is shifted out.
type arithmetic struct {
	low, high uint32
	// data is what has been written, or what is left to read. code holds the next four bytes read.
	data     []byte
	reads    bool
	code     uint32
	overread int
}

// bit codes one that has some odds of being set. A reader ignores the one given.
func (a *arithmetic) bit(set bool, odds int32) bool {
	middle := a.low + uint32(uint64(a.high-a.low)*uint64(odds)>>oddsBits)
	if a.reads {
		set = a.code <= middle
	}
	if set {
		a.high = middle
	} else {
		a.low = middle + 1
	}
	for (a.low^a.high)>>24 == 0 {
		if a.reads {
			a.readByte()
		} else {
			a.data = append(a.data, byte(a.low>>24))
		}
		a.low, a.high = a.low<<8, a.high<<8|0xff
	}
	return set
}

// readByte takes zeros for what follows the end.
func (a *arithmetic) readByte() {
	if a.code <<= 8; len(a.data) == 0 {
		a.overread++
		return
	}
	a.code, a.data = a.code|uint32(a.data[0]), a.data[1:]
}

// finish adds the one byte that, with zeros after it, lies within the range.
func (a *arithmetic) finish() []byte { return append(a.data, byte(a.high>>24)) }

// tailZeros is how many bytes a reader has taken past the end, once it has all the bits.
const tailZeros = 3

// A logit is ln(p/(1-p)) in 256ths, within mostLogit of zero.
const mostLogit = 2047

// squashed gives the odds of each logit, and stretched is its inverse. They are made
// without floating point, so every processor has the same.
var squashed, stretched = logisticTables()

func logisticTables() (squashed [2*mostLogit + 1]int16, stretched [certain]int16) {
	const one, step = 1 << 30, 1069555701 // step is exp(-1/256) of one
	for logit, power := 0, int64(one); logit <= mostLogit; logit, power = logit+1, power*step/one {
		odds := min(certain*one/(one+power), certain-1)
		squashed[mostLogit+logit], squashed[mostLogit-logit] = int16(odds), int16(certain-odds)
	}
	logit := -mostLogit
	for odds := range stretched {
		for logit < mostLogit && int(squashed[mostLogit+logit]) < odds {
			logit++
		}
		stretched[odds] = int16(logit)
	}
	return squashed, stretched
}
