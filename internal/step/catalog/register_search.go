package catalog

import (
	"bytes"
	"slices"
	"strings"

	"crest/internal/model/geo"
)

// Wanted is what a search asks of retired events.
type Wanted struct {
	// An event fits if its entry has all of Words, in any case, or one of the names with the Keys.
	Words, Keys []string
	// It also fits if it lies within ReachM of At, unless that is nil.
	At     *geo.Point
	ReachM int64
}

// Candidates returns the IDs of up to most retired events that may fit, the latest first. It goes through the
// whole register, but takes under a hundredth of the time that describing each event would. An ID may repeat.
func (r *Register) Candidates(w Wanted, most int) (ids []ID) {
	var words, keys [][]byte
	for _, word := range w.Words {
		words = append(words, []byte(strings.ToLower(word)))
	}
	for _, key := range w.Keys {
		keys = append(keys, []byte(`"key":"`+key+`"`))
	}
	var text []byte
	has := func(part []byte) bool { return bytes.Contains(text, part) }
	lacks := func(part []byte) bool { return !has(part) }
	for _, b := range slices.Backward(r.all()) {
		for i := len(b.entries) - 1; i >= 0 && len(ids) < most; i-- {
			e := &b.entries[i]
			isNear := w.At != nil && e.radiusM > 0 && Disc{e.centre, int64(e.radiusM)}.Holds(*w.At, w.ReachM)
			if text = bytes.ToLower(b.text(i)); isNear || len(words) > 0 && !slices.ContainsFunc(words, lacks) || slices.ContainsFunc(keys, has) {
				ids = append(ids, e.id)
			}
		}
	}
	return ids
}
