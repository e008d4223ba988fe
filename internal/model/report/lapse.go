package report

import (
	"strconv"
	"strings"
)

// Hashes are those of a log at some cuts. As text they are decimal numbers, with commas between.
type Hashes []uint64

// MarshalText implements encoding.TextMarshaler.
func (h Hashes) MarshalText() (text []byte, _ error) {
	for i, hash := range h {
		if i > 0 {
			text = append(text, ',')
		}
		text = strconv.AppendUint(text, hash, 10)
	}
	return text, nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hashes) UnmarshalText(text []byte) error {
	*h = nil
	for number := range strings.SplitSeq(string(text), ",") {
		hash, err := strconv.ParseUint(number, 10, 64)
		if err != nil {
			return err
		}
		*h = append(*h, hash)
	}
	return nil
}

// LapsesIfAny returns LapsesIf and LapsesIfLater together. A lone zero means that a copy's LapsesAt has no condition.
func (r *Report) LapsesIfAny() Hashes {
	if r.LapsesIf == 0 {
		return Hashes{0}
	}
	return append(Hashes{r.LapsesIf}, r.LapsesIfLater...)
}
