package feature

import (
	"slices"

	"crest/internal/model/position"
	"crest/internal/model/report"
)

// The flats of one house are one event, and as many households.

// UnitOf returns the number of the first flat, room or lot that a report gives, in lower case, or "".
func (e *Extractor) UnitOf(rep *report.Report) (unit string) {
	if !rep.Withdraws {
		e.skim(rep, Where{}, func(r *reading, _ position.Fix) { unit = r.findUnit() })
	}
	return unit
}

func (r *reading) findUnit() string {
	for i := range r.tokens {
		t := &r.tokens[i]
		afterWord := i > 0 && r.tokens[i-1].own.isUnit && t.gap != comma && (isDigit(t.raw[0]) || len(t.raw) == 1 && t.own.text != "i" && t.shape != lower)
		endsAddress := t.numbered && slices.ContainsFunc(r.addresses, func(a address) bool { return a.to == i+1 && a.house != i })
		if afterWord || endsAddress {
			return t.own.text
		}
	}
	return ""
}

func (r *reading) unitTerm() Terms {
	if r.unit == "" {
		return 0
	}
	return termFor("#" + r.unit)
}
