package feature

import (
	"slices"

	"crest/internal/model/position"
	"crest/internal/model/report"
)

// Doubt is the Doubt of Placing. It reads the words only where they could
// cast doubt: beside a pin that is out of town, or if they hold a position.
func (e *Extractor) Doubt(rep *report.Report, where Where) position.Doubt {
	site, pin := where.Site, where.spotOf(rep.Location, nil)
	positioned := func(text string) bool {
		_, fix := cutPosition(text, maxTextBytes, coarsestM, site, position.Find)
		return fix.PrecisionM > 0
	}
	inTown := pin.doubt == position.None && site != nil && (!pin.usable() || site.Distance(pin.at) <= townM)
	if inTown && rep.Place == "" && !positioned(rep.Text) && !slices.ContainsFunc(rep.Tags, positioned) {
		return position.None
	}
	// Only a listed place, a written position or a relative elsewhere can add to the pin's own doubt, or lift it.
	onlyThePinTells := false
	e.skim(rep, where, func(r *reading, written position.Fix) {
		onlyThePinTells = len(r.hits) == 0 && written.PrecisionM == 0 && !r.tellsOfRelative()
	})
	if onlyThePinTells && !rep.Withdraws {
		return pin.doubt
	}
	return e.Placing(rep, where).Doubt
}
