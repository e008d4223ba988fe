package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// reread gives e its names and kind as the rules now read them. It keeps the old readings
// too, for the cloudlets that the new words have not reached.
func (d *draft) reread(s *sample, e *catalog.Event) {
	d.noteBorrowed(e)
	e.Stale = true
	for _, old := range e.Names {
		for _, n := range d.newReadings(old) {
			if !hasKey(e.Names, n.Key) && len(e.Names) < 2*maxNames {
				e.Names = append(slices.Clip(e.Names), catalog.Name{Key: n.Key, Recurs: old.Recurs})
			}
		}
	}
	// A lexicon that lacks the event's kind may know the word for its trouble.
	if s.kinds.Number(e.Kind) == 0 && e.Topic != "" {
		if read := feature.ExtractorOf(d.words).Extract(&report.Report{Text: e.Topic}, nil); read.Kind != 0 && !read.Guessed {
			e.Also, e.Kind = append(slices.Clip(e.Also), e.Kind), s.kinds.Of(read.Kind).Name
		}
	}
}

// rereadOrders adds to the names in orders those that the rules now read them as, so that each ruling keeps its meaning.
func (d *draft) rereadOrders() {
	for _, orders := range [][]catalog.Order{d.Orders, d.Undone} {
		for i := range orders {
			o := &orders[i]
			for _, n := range o.Names {
				o.Names = append(slices.Clip(o.Names), filter(d.newReadings(n), func(n catalog.Name) bool { return !hasKey(o.Names, n.Key) })...)
			}
			if o.Border != nil {
				o.Border = d.rereadBorder(*o.Border)
			}
		}
	}
	d.setOrders(d.Orders)
}

// rereadBorder gives no side a name that the other has.
func (d *draft) rereadBorder(b catalog.Border) *catalog.Border {
	for i, side := range b.Sides {
		for _, key := range side.Names {
			for _, n := range d.newReadings(catalog.Name{Key: key}) {
				if !slices.Contains(slices.Concat(b.Sides[0].Names, b.Sides[1].Names), n.Key) {
					b.Sides[i].Names = append(slices.Clip(b.Sides[i].Names), n.Key)
				}
			}
		}
	}
	return &b
}

// newReadings returns the names that the rules now read one as, or nothing if they still read it as itself.
func (d *draft) newReadings(old catalog.Name) []catalog.Name {
	if readings := d.namesIn(cmp.Or(old.Text, old.Key)); !hasKey(readings, old.Key) {
		return readings
	}
	return nil
}

// readyForAnyReader returns e with its names as cloudlets read them with the rules' gazetteer and
// without it. Its evidence may have come from only one sort, and its next reports from the other.
func (d *draft) readyForAnyReader(s *sample, e catalog.Event) catalog.Event {
	gazetteer := catalog.GazetteerOf(d.words)
	for _, known := range e.Names {
		if known.Text == "" {
			continue
		}
		readings := d.namesIn(known.Text)
		for _, key := range s.readings.asWritten(gazetteer.Aliases(known.Text)) {
			readings = append(readings, catalog.Name{Key: key})
		}
		for _, n := range readings {
			if !hasKey(e.Names, n.Key) && len(e.Names) < 2*maxNames {
				e.Names = append(slices.Clip(e.Names), catalog.Name{Key: n.Key, Recurs: known.Recurs})
			}
		}
	}
	return e
}

// unlearn takes an undone ruling's aliases from the events that go by its place, and
// stops showing the place's name. What the reports bear out is learnt again.
func (d *draft) unlearn(gone rules.Ruling) {
	aliases := d.namesIn(gone.Aliases...)
	isPlace := func(n catalog.Name) bool { return strings.EqualFold(n.Text, gone.Name) }
	for _, events := range [][]catalog.Event{d.Events, d.Faded} {
		for i := range events {
			e := &events[i]
			if strings.EqualFold(e.Called, gone.Name) {
				e.Called = ""
			}
			if !slices.ContainsFunc(e.Names, isPlace) {
				continue
			}
			if len(e.Shape) == 1 && e.Shape[0].RadiusM == d.in.Rules.Settings.SceneM {
				d.misplaced = append(d.misplaced, e.ID)
			}
			e.Names = filter(e.Names, func(n catalog.Name) bool { return !hasKey(aliases, n.Key) })
			for j, n := range e.Names {
				if isPlace(n) {
					e.Names[j].Text = ""
				}
			}
		}
	}
}

// readOtherwise reports whether two groups of unrelated kinds at one spot have no
// cloudlet in common, as when some cloudlets read by newer words than others.
func (s *sample) readOtherwise(a, b *group) bool {
	if s.akin(a.kind, b.kind) || len(a.pins) == 0 || len(b.pins) == 0 || a.extent().centre.Distance(b.extent().centre) > s.sceneM {
		return false
	}
	tells := map[int]bool{}
	for _, it := range a.pins {
		tells[it.Producer] = true
	}
	return !slices.ContainsFunc(b.pins, func(it *item) bool { return tells[it.Producer] })
}
