package learn

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Obey returns prev, which has heard so many rulings, with the rest carried out. It serves an
// epoch that was missed, so it has no evidence, and a later catalog has announced them.
func Obey(prev *catalog.Catalog, heard int, later *catalog.Catalog, in Input) *catalog.Catalog {
	d := newDraft(prev, in)
	d.growOnly = true
	d.Heard = filter(d.Heard, func(seq uint64) bool { return seq <= uint64(heard) })
	d.Waiting = nil
	d.hearRulings()
	for i, o := range d.Orders {
		// The survivor of a merge is the one that was announced.
		same := func(told catalog.Order) bool { return told.Seq == o.Seq && told.Action == rules.Merge }
		if at := slices.IndexFunc(later.Orders, same); at >= 0 && o.Action == rules.Merge {
			d.Orders[i] = later.Orders[at]
		}
	}
	d.keepRuled()
	return d.finish()
}
