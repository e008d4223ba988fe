package reportfile

import (
	"regexp"
	"strconv"

	"golang.org/x/text/unicode/norm"

	"crest/internal/base/table"
	"crest/internal/model/plight"
	"crest/internal/model/report"
)

// What a column of numbers may give, by the names of the form's fields.
const (
	People  = "people"
	WaterCm = "water_cm"
)

// headCount matches the whole name of a column that can only be a count of people.
var headCount = regexp.MustCompile(`^((number|no|num|total|how many|numero|nombre) (of |de )?)?(people|persons|personas|personnes)( count)?$|^head ?count$`)

// guessAmounts leaves each such column its role, so that its cell still shows beside the call, and a change to it is still a note.
func (g *guesser) guessAmounts() {
	for _, c := range g.with(asDetail, asRemark) {
		_, question := splitGroup(c.title)
		if words := table.NameWords(question); headCount.MatchString(words) {
			c.Gives = People
		} else if table.AllWords(question) == "water cm" {
			c.Gives = WaterCm
		}
	}
}

func (d *draft) readAmounts() {
	for _, e := range d.entries {
		if e.rule.Gives != "" {
			d.setAmount(e.rule.Gives, e.Text)
		}
	}
}

// setAmount takes People or WaterCm, and ignores a cell that is no number.
func (r *Row) setAmount(name, cell string) {
	if n, isNumber := table.Number(norm.NFKC.String(cell)); isNumber {
		cell = strconv.FormatFloat(n, 'f', -1, 64)
	}
	switch name {
	case People:
		r.People = max(r.People, report.Amount(cell, plight.MostPeople))
	case WaterCm:
		r.WaterCm = max(r.WaterCm, report.Amount(cell, plight.MostWaterCm))
	}
}
