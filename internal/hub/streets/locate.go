package streets

import (
	"cmp"
	"errors"
	"io/fs"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/base/table"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

const (
	// precisionM is that of an address. Files give a roof, a gate or the middle of a plot.
	precisionM = 100
	// townM is how far from its sender's cloudlet a house may be.
	townM = 20_000
	// roughSlack is how many times its stated error a coarse fix may be off.
	roughSlack = 3
)

// Locate places those of a cloudlet's calls that have an address and no better position. The site may be nil, and the book may be missing.
// A wrong house is worse than none, so a call stays as it is unless one house alone fits all that it says.
func Locate(path string, calls []call.Call, site *geo.Point) error {
	if !slices.ContainsFunc(calls, func(c call.Call) bool { return needsPosition(&c) }) {
		return nil
	}
	b, err := open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for i := range calls {
		c := &calls[i]
		if !needsPosition(c) {
			continue
		}
		if at, found := b.locate(c, site); found && b.err == nil {
			c.At, c.PrecisionM, c.AtSite, c.Indirect, c.Listed = at, precisionM, false, true, ""
		}
	}
	return errors.Join(b.err, b.file.Close())
}

func needsPosition(c *call.Call) bool { return feature.IsHouse(c.House) && !c.Exact() }

func (b *book) locate(c *call.Call, site *geo.Point) (_ geo.Point, found bool) {
	number := feature.HouseOf(c.House).Number
	typed := *c
	text, remarks, _ := strings.Cut(c.Text, report.RemarksFollow)
	typed.Text = text
	if disownsAddress(&typed, number) || mayBeAwayFromHome(text, number) || givesTwoHouses(&typed) || tellsOfAnotherHouse(remarks, c) {
		return geo.Point{}, false
	}
	houses, tails := b.housesOf(&typed, strings.TrimRightFunc(number, unicode.IsLetter), remarks)
	said := b.localityOf(&typed, number, tails)
	// A house has a record for each name of its town, and one for its postcode.
	for _, fits := range b.townTests(&typed, said, site) {
		fitting := map[geo.Point]bool{}
		for _, r := range houses {
			fitting[r.at] = fitting[r.at] || fits(r)
		}
		houses = slices.DeleteFunc(houses, func(r record) bool { return !fitting[r.at] })
	}
	if len(houses) == 0 || slices.ContainsFunc(houses, func(r record) bool { return r.at.Distance(houses[0].at) > 2*precisionM }) {
		return geo.Point{}, false
	}
	if b.remarksDisagree(remarks, houses, said) {
		return geo.Point{}, false
	}
	return houses[len(houses)/2].at, true
}

// housesOf returns the records that fit the call's number and street each time that its text has them, and what follows there.
func (b *book) housesOf(c *call.Call, number, remarks string) (houses []record, tails []string) {
	for i, m := range mentionsOf(c, number) {
		street, tail, ok := b.readStreet(m)
		if !ok || strings.Contains(tail, cutShort) {
			return nil, nil
		}
		found := b.findNumbered(number, cmp.Or(partAfter(number, c.Text), partAmong(cellsOf(remarks))), street.name)
		fitting := slices.DeleteFunc(found, func(r record) bool { return !street.fits(r) || i > 0 && !slices.Contains(houses, r) })
		houses, tails = fitting, append(tails, tail)
	}
	return houses, tails
}

// cutShort stands where a cloudlet has left out part of a long text.
const cutShort = " … "

// findNumbered returns the records under the most exact of a house's numbers that the book has.
func (b *book) findNumbered(number, part, street string) (found []record) {
	for _, sought := range soughtNumbers(number, part) {
		if found = b.find(houseKey(sought, street)); len(found) > 0 {
			break
		}
	}
	return found
}

// remarksDisagree reports whether a cell that an import did not understand may be another town or postcode than the house's.
// If the address itself has neither, any name or postcode may be that of a town which the book lacks.
func (b *book) remarksDisagree(remarks string, house []record, said locality) bool {
	townIsOpen := said.towns == nil && !b.has(said.postcode)
	return slices.ContainsFunc(strings.Split(remarks, "; "), func(remark string) bool {
		cell := cellsOf(remark)[0]
		if namesNoPlace.MatchString(table.NameWords(strings.TrimSuffix(remark, cell))) || isTruthValue.MatchString(cell) {
			return false
		}
		name, code := stateAndPostcode.ReplaceAllString(cell, "$1"), postcode.FindString(cell)
		isAnothers := func(town string) bool { return !slices.ContainsFunc(house, in(town)) }
		town := townOf(tokensOf(name))
		return isAnothers(town) && (b.has(town) || townIsOpen && mayBeLocality(name)) || b.has(code) && isAnothers(code)
	})
}

var (
	// namesNoPlace matches the name of a column that holds a person or a program's setting. Any other may hold a town.
	namesNoPlace = regexp.MustCompile(`\b(\w+ed by|taker|person|(contact|caller|sender|user|first|last|full|fields) name|currency|price unit|channel|flow|language|type|scheme|coding|version)$|^to$`)
	isTruthValue = regexp.MustCompile(`(?i)^(true|false|yes|no)$`)
)

// stateAndPostcode matches what follows a town's name.
var stateAndPostcode = regexp.MustCompile(`(\pL)(,.*|( \pL\pL)? \d{5}(-\d{4})?| \pL\pL)$`)

func cellsOf(remarks string) (cells []string) {
	for remark := range strings.SplitSeq(remarks, "; ") {
		cells = append(cells, strings.TrimSpace(remark[strings.LastIndex(remark, ": ")+1:]))
	}
	return cells
}

type test func(record) bool

func near(p geo.Point, metres int64) test {
	return func(r record) bool { return r.at.Distance(p) <= metres }
}

// in takes a town or a postcode, or nothing for a house whose file gave no town.
func in(town string) test {
	return func(r record) bool { return r.town == uint32(hash(town)) }
}

func nowhere(record) bool { return false }

// townTests returns a test for each thing that a call says of where its house lies. The house must pass all.
func (b *book) townTests(c *call.Call, said locality, site *geo.Point) (tests []test) {
	for _, town := range said.towns {
		tests = append(tests, in(town))
	}
	if b.has(said.postcode) || said.postcode != "" && b.has(somePostcode) {
		tests = append(tests, in(said.postcode))
	}
	// The book may lack a town, and have its address in another.
	inListed := near(c.At, roughSlack*int64(c.PrecisionM))
	switch {
	case said.otherState:
		return []test{nowhere}
	case tests != nil && said.towns == nil && said.otherTown:
		return append(tests, in(""))
	case tests != nil:
		return tests
	case c.Listed != "" && said.otherTown:
		return []test{inListed, in("")}
	case c.Listed != "" && c.Area != c.Name:
		inside := near(c.At, int64(c.PrecisionM))
		return []test{inListed, func(r record) bool { return r.town == 0 || inside(r) }}
	case c.Listed == "" && (said.otherTown || said.postcode != "" || mayGiveAnotherPlace(c)):
		return []test{nowhere}
	case c.PrecisionM > 0 && !c.AtSite:
		return []test{near(c.At, roughSlack*int64(c.PrecisionM))}
	case site != nil && !c.Relayed:
		return []test{near(*site, townM)}
	case site != nil:
		return []test{near(*site, position.ReachM)}
	}
	return nil
}
