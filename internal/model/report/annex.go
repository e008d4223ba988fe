package report

import (
	"strings"
	"time"

	"crest/internal/base/wire"
)

// A cloudlet with a new disk runs its installed release until it has restored its log, and that release refuses
// a record with bytes after its last field. So later fields are stored in an annex, in the place of Time, which it keeps unread.

// annexMark begins an annex. It is no UTF-8.
const annexMark = "\xff\xfe"

// The bits of the number that follows an annex's texts.
const annexLapses, annexNoDanger = 1, 2

func annexOf(r *Report) string {
	isPlain := r.Marks == "" && r.Remarks == "" && r.Unknown == "" && !r.NoDanger && r.LapsesAt.IsZero() && r.LapsesIf == 0
	if isPlain && !strings.HasPrefix(r.Time, annexMark) {
		return r.Time
	}
	w := wire.Writer(annexMark)
	for _, text := range []string{r.Time, string(r.Marks), r.Remarks, r.Unknown} {
		w.Text(text)
	}
	var flags uint64
	if r.NoDanger {
		flags = annexNoDanger
	}
	if r.LapsesAt.IsZero() {
		w.Uint(flags)
	} else {
		w.Uint(flags | annexLapses)
		w.Int(r.LapsesAt.UnixMilli())
	}
	w.Uint(r.LapsesIf)
	for _, hash := range r.LapsesIfAny()[1:] {
		w.Fixed64(hash)
	}
	return string(w)
}

// openAnnex moves the fields of an annex in Time to their places.
func (r *Report) openAnnex() {
	content, isAnnex := strings.CutPrefix(r.Time, annexMark)
	if !isAnnex {
		return
	}
	in, whole := wire.NewReader([]byte(content)), *r
	whole.Time, whole.Marks, whole.Remarks, whole.Unknown = in.Text(), Marks(in.Text()), in.Text(), in.Text()
	flags := in.UintUpTo(annexLapses | annexNoDanger)
	if whole.NoDanger = flags&annexNoDanger != 0; flags&annexLapses != 0 {
		whole.LapsesAt = time.UnixMilli(in.Int()).UTC()
	}
	for whole.LapsesIf = in.Uint(); whole.LapsesIf != 0 && in.More() && in.Err() == nil; {
		whole.LapsesIfLater = append(whole.LapsesIfLater, in.Fixed64())
	}
	if in.End() == nil {
		*r = whole
	}
}
