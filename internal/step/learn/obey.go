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
		default:
			d.unsplit(o)
		}
	}
	for _, o := range filter(known, holds) {
		if o.Closes() && o.Seq > uint64(heard) {
			d.putBack(o.Parts)
		}
		d.restore(o.Seq, noCause)
	}
	d.keepRuled()
	return d.finish()
}

// Unsplit returns a rewound catalog whose faded events are whole, although rulings after its epoch have split them in latest.
func Unsplit(prev, latest *catalog.Catalog, in Input) *catalog.Catalog {
	later := filter(latest.Orders, func(o catalog.Order) bool { return o.Action == rules.Split && o.Seq > uint64(len(in.Rules.Rulings)) })
	if len(later) == 0 {
		return prev
	}
	d := newDraft(prev, in)
	for _, o := range slices.Backward(later) {
		if d.isFaded(d.Heir(o.Events[0])) {
			d.unsplit(o)
		}
	}
	return d.finish()
}

// unsplit joins the parts of a split, if the smaller is known only from later epochs.
func (d *draft) unsplit(o catalog.Order) {
	if o.Action == rules.Split && d.isFaded(o.Events[1]) {
		d.keepToFreeGround(d.Find(o.Events[1]))
		d.rejoin(o)
	}
}

// keepToFreeGround takes from an entry of later epochs the ground that a live event of its kind has.
func (d *draft) keepToFreeGround(later *catalog.Event) {
	later.Shape = filter(later.Shape, func(disc catalog.Disc) bool { return !d.HasAnotherOn(disc, later) })
}

func (d *draft) isFaded(id catalog.ID) bool {
	return slices.ContainsFunc(d.Faded, func(e catalog.Event) bool { return e.ID == id })
}
