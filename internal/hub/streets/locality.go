package streets

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/cases"
	"golang.org/x/text/language"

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
	// otherState is true if it puts the town in a state where the book has no such town.
	otherState bool
	postcode   string
}

var (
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

// localityOf reads what follows each mention of the call's street, and then the rest of its text.
func (b *book) localityOf(c *call.Call, number string, tails []string) (l locality) {
	for _, tail := range tails {
		l.postcode = cmp.Or(l.postcode, postcode.FindString(tail))
		b.readTail(tail, &l)
	}
	for _, code := range postcode.FindAllString(c.Text+" "+c.Detail, -1) {
		if code != number && l.postcode == "" {
			l.postcode = code
		}
	}
	if l.towns == nil && !l.otherTown {
		for _, span := range afterIn.FindAllStringIndex(c.Text, -1) {
			if town, n := b.townAtStart(tokensOf(c.Text[span[1]:])); n > 0 {
				l.towns = append(l.towns, town)
			}
		}
		if area := townOf(tokensOf(c.Area)); b.has(area) {
			l.towns = append(l.towns, area)
		}
		l.otherTown = slices.ContainsFunc(l.towns, func(town string) bool { return isPartOfAName(town, c.Text) })
	}
	if l.otherTown {
		l.towns = nil
	}
	return l
}

// readTail reads the names that follow an address, up to the first words that are none.
func (b *book) readTail(tail string, l *locality) {
	clauses := clausesOf(tail)
	for i, part := range clauses {
		part = notATown.ReplaceAllString(part, "")
		words := tokensOf(part)
		switch town, n := b.townAtStart(words); {
		case len(words) == 0:
		case n > 0:
			rest := part[token.FindAllStringIndex(part, n)[n-1][1]:]
			state := stateAtStart(rest)
			if n == len(words) && i+1 < len(clauses) {
				state = stateAtStart(clauses[i+1])
			}
			goesOn := n < len(words) && state == "" && !strings.HasPrefix(rest, ".") && (isAffix(words[n]) || capitals.MatchString(rest) && !pleads(rest))
			l.towns, l.otherTown = append(l.towns, town), l.otherTown || goesOn
			l.otherState = l.otherState || state != "" && b.has(inState(town, someState)) && !b.has(inState(town, state))
			return
		case capitals.MatchString(part) && !strings.HasPrefix(part, ".") && !pleads(part) && !shoutsATrouble(part), b.endsInATown(words), readsAsAName(words):
			l.otherTown = true
		default:
			return
		}
	}
}

// readsAsAName reports whether the reader takes the first of some words, after any such as "west", for a place's name, though it has no capital.
func readsAsAName(words []string) bool {
	name := words[max(slices.IndexFunc(words, func(word string) bool { return !isAffix(word) }), 0)]
	return !pleads(name) && areaOf("100 Main St, "+name) != ""
}

// endsInATown reports whether a few words are a town of the book with another before it, as "grand isle" is to "Isle".
func (b *book) endsInATown(words []string) bool {
	return len(words) > 1 && !slices.Contains(placing, words[0]) && b.has(townOf(words[1:]))
}

// pleads knows the words that people add to an address in capitals.
func pleads(words string) bool {
	return slices.ContainsFunc(wordsOf(words), func(word string) bool { return word == "help" || word == "please" })
}

// shoutsATrouble reports whether some words are all in capitals, which then mark no name, and only say what happened.
func shoutsATrouble(words string) bool {
	if words != strings.ToUpper(words) {
		return false
	}
	f := textReader().Extract(&report.Report{Text: words}, nil)
	return f.Stance == feature.Happening && f.Kinds != 0 && !f.Guessed && len(f.Phrases) == 0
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
	offersAnother := func(m mention) bool { return orAnother.MatchString(m.tail) }
	differ := func(a, b string) bool { return a != "" && b != "" && a != b }
	return slices.ContainsFunc(mentionsOf(c, own.Number), offersAnother) || slices.ContainsFunc(phrasesOf(c.Text), func(p *feature.Phrase) bool {
		if !feature.IsHouse(p.Names[0]) {
			return false
		}
		other, there := feature.HouseOf(p.Names[0]), *c
		there.Place = p.Text
		isOther := other.Number != own.Number || other.Street != own.Street || differ(other.Direction, own.Direction) || differ(other.Sort, own.Sort)
		return isOther && !disownsAddress(&there, other.Number)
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
