package learn

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
)

// Obey returns prev, which has heard so many rulings, under those in force in an epoch that was
// missed. It has no evidence, and needs none: latest has the orders that the rulings led to.
func Obey(prev *catalog.Catalog, heard int, latest *catalog.Catalog, in Input) *catalog.Catalog {
	d := newDraft(prev, in)
	inForce := in.Rules.InForce()
	holds := func(o catalog.Order) bool {
		return slices.ContainsFunc(inForce, func(r rules.Ruling) bool { return r.Seq == o.Seq })
	}
	known := slices.Concat(latest.Orders, latest.Undone)
	slices.SortStableFunc(known, catalog.BySeq)
	d.Undone = filter(known, func(o catalog.Order) bool { return !d.hasOrders(o.Seq) })

	earlier := rules.Rules{Rulings: in.Rules.Rulings[:min(heard, len(in.Rules.Rulings))]}
	for _, gone := range filter(missing(earlier.InForce(), inForce), changesGazetteer) {
		d.unlearn(gone)
	}
	for _, o := range slices.Backward(known) {
		switch {
		case holds(o):
		case d.hasOrders(o.Seq):
			d.retract(o.Seq, noCause)
		case o.Action == rules.Split && d.isFaded(o.Events[1]):
			d.rejoin(o) // its part is known only from later epochs
		}
	}
	for _, o := range filter(known, holds) {
		if d.restore(o.Seq, noCause) && o.Action == rules.Split && !slices.Contains(d.Heard, o.Seq) {
			d.shrinkToPart(o)
		}
	}
	d.keepRuled()
	return d.finish()
}

// shrinkToPart gives the event that a split left its own ground, in a catalog that knew only the whole.
func (d *draft) shrinkToPart(split catalog.Order) {
	if kept := d.Find(split.Events[0]); kept != nil && len(split.Parts[0].Shape) > 0 {
		kept.Shape = split.Parts[0].Shape
	}
}

func (d *draft) isFaded(id catalog.ID) bool {
	return slices.ContainsFunc(d.Faded, func(e catalog.Event) bool { return e.ID == id })
}
