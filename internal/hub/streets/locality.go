package streets

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

	"crest/internal/base/table"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// locality is what a call says of its house's town. What follows the address rules, since other words may be about the sender.
type locality struct {
	// towns are those that the book has. otherTown is true if the address goes on with a name that it lacks.
	towns     []string
	otherTown bool
	postcode  string
}

const mostTownWords = 4

var (
	// sentenceEnd spares the stop of a short word such as "St." or "Apt.".
	sentenceEnd = regexp.MustCompile(`([\pL\d]{4})\.(\s.*)?$|(?s)[!?;—].*`)
	// notATown matches a flat, a number, and the word that leads up to a town.
	notATown = regexp.MustCompile(`(?i)\b(apt|apartment|unit|suite|ste|lot|room|flat)\b\.? *#?\w+|\S*\d\S*|^\W*(in|en)\b`)
	// capitals matches the name with which some words begin.
	capitals = regexp.MustCompile(`^\W*(\p{Lu}\pL{2,}|\p{Lu}\p{Ll}\.? \p{Lu})`)
	// afterIn matches what may be a town anywhere in a text.
	afterIn = regexp.MustCompile(`(?i)\b(?:in|en) `)
	// decimal matches a number that is not whole.
	decimal = regexp.MustCompile(`^\d+\.\d*[1-9]\d*$`)
	// orAnother matches the start of a second address.
	orAnother = regexp.MustCompile(`^\W*or \d`)

	textReader = sync.OnceValue(func() *feature.Extractor { return feature.NewExtractor(rules.Default()) })
)

// tailsOf returns the rest of each sentence that has the call's address.
func tailsOf(c *call.Call) (tails []string) {
	place, spans := wordsOf(c.Place), word.FindAllStringIndex(c.Text, -1)
	same := func(span []int, word string) bool { return strings.EqualFold(c.Text[span[0]:span[1]], word) }
	for end := len(place); end <= len(spans) && len(place) > 0; end++ {
		if slices.EqualFunc(spans[end-len(place):end], place, same) {
			tails = append(tails, sentenceEnd.ReplaceAllString(c.Text[spans[end-1][1]:], "$1"))
		}
	}
	return tails
}

func (b *book) localityOf(c *call.Call, number string) (l locality) {
	for _, tail := range tailsOf(c) {
		l.postcode = cmp.Or(l.postcode, postcode.FindString(tail))
		b.readTail(tail, &l)
	}
	for _, code := range postcode.FindAllString(c.Text+" "+c.Detail, -1) {
		if code != number && l.postcode == "" {
			l.postcode = code
		}
	}
	if l.towns != nil && !l.otherTown {
		return l
	}
	if l.otherTown {
		// The reader may know another spelling of that name. One that stands before the town may be the end of the street's.
		standsAlone := l.towns == nil
		if l.towns = nil; standsAlone && b.has(c.Area) && areaOf("100 Main St"+strings.Join(tailsOf(c), ", ")) == c.Area {
			l.towns = []string{c.Area}
		}
		return l
	}
	for _, span := range afterIn.FindAllStringIndex(c.Text, -1) {
		if town := b.townAtStart(c.Text[span[1]:]); town != "" {
			l.towns = append(l.towns, town)
		}
	}
	if b.has(c.Area) {
		l.towns = append(l.towns, c.Area)
	}
	return l
}

// readTail reads the names that follow an address, up to the first words that are none.
func (b *book) readTail(tail string, l *locality) {
	for _, part := range strings.FieldsFunc(tail, func(r rune) bool { return strings.ContainsRune(",\n(", r) }) {
		part = notATown.ReplaceAllString(part, "")
		switch town := b.townAtStart(part); {
		case table.Words(part) == "":
		case town != "":
			written := word.FindAllString(part, -1)
			rest := strings.Join(written[min(len(strings.Fields(town)), len(written)):], " ")
			l.towns, l.otherTown = append(l.towns, town), l.otherTown || capitals.MatchString(rest) && !pleads(rest)
			return
		case capitals.MatchString(part) && !strings.HasPrefix(part, ".") && !pleads(part):
			l.otherTown = true
		default:
			return
		}
	}
}

// townAtStart returns the longest name of the book's towns with which a text begins, or nothing.
func (b *book) townAtStart(text string) string {
	words := strings.Fields(table.Words(text))
	for n := min(len(words), mostTownWords); n > 0; n-- {
		if town := strings.Join(words[:n], " "); b.has(town) && !postcode.MatchString(town) {
			return town
		}
	}
	return ""
}

// pleads knows the words that people add to an address in capitals.
func pleads(words string) bool {
	return slices.ContainsFunc(wordsOf(words), func(word string) bool { return word == "help" || word == "please" })
}

func phrasesOf(text string) []*feature.Phrase {
	return textReader().Extract(&report.Report{Text: text}, nil).Phrases
}

func areaOf(address string) string {
	if phrases := phrasesOf("Trapped at " + address); len(phrases) > 1 {
		return phrases[1].Names[0]
	}
	return ""
}

// tellsOfAnotherHouse reports whether a remark has an address among other words, as one that corrects the call's does.
func tellsOfAnotherHouse(remarks string, c *call.Call) bool {
	for remark := range strings.SplitSeq(remarks, "; ") {
		_, words, _ := strings.Cut(remark, ": ")
		noted := *c
		if noted.Text = words; strings.IndexAny(words, "0123456789") > 0 && givesTwoHouses(&noted) {
			return true
		}
	}
	return false
}

// givesTwoHouses reports whether a call has another address, which its words do not disown.
func givesTwoHouses(c *call.Call) bool {
	own := feature.HouseOf(c.House)
	return slices.ContainsFunc(tailsOf(c), orAnother.MatchString) || slices.ContainsFunc(phrasesOf(c.Text), func(p *feature.Phrase) bool {
		if !feature.IsHouse(p.Names[0]) {
			return false
		}
		other, there := feature.HouseOf(p.Names[0]), *c
		there.Place = p.Text
		return (other.Number != own.Number || other.Street != own.Street) && !disownsAddress(&there, other.Number)
	})
}

// mayBeLocality reports whether a cell is a postcode, or a name and nothing else.
func mayBeLocality(cell string) bool {
	if code := postcode.FindString(cell); code != "" {
		return strings.HasPrefix(cell, code) && !decimal.MatchString(cell)
	}
	if !strings.Contains(cell, " ") {
		cell = cases.Title(language.Und).String(cell)
	}
	words := strings.Fields(cell)
	isAName := len(words) > 0 && len(words) <= mostTownWords && !strings.ContainsAny(cell, "0123456789") && capitals.MatchString(words[len(words)-1])
	return isAName && areaOf("100 Main St, "+cell) != ""
}
