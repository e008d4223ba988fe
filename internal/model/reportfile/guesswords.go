package reportfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

// isProse knows a sentence.
func isProse(cell string) bool {
	const leastWords = 4
	return len(strings.Fields(cell)) >= leastWords && !strings.ContainsAny(cell[:1], "0123456789{[-") && !isPosition(cell)
}

// holdsProse knows a column of different sentences.
func (c *candidate) holdsProse() bool {
	sentences, cells := 0, 0
	for cell, n := range c.counts {
		if cells += n; isProse(cell) {
			sentences++
		}
	}
	const manySentences = 50
	return 2*sentences > cells || sentences >= manySentences && c.most(isProse)
}

// holdsPositions takes two whole numbers for a range, or for a number with a decimal comma.
func (c *candidate) holdsPositions() bool {
	return c.most(func(cell string) bool {
		_, isNumber := table.Number(cell) // as 4.0E+01 is
		return !isNumber && strings.ContainsAny(cell, ".°+") && isPosition(cell)
	})
}

var fineDegrees = regexp.MustCompile(`^-?([1-9]\d?|1[0-7]\d)[.,]\d{4,}$`)

func (c *candidate) holdsDegrees() bool { return c.most(fineDegrees.MatchString) }

// guessByCells looks among the unknown columns for the text and for positions. Some name must be
// known or stand above dates, and none be a number, or the header may be a row of data.
func (g *guesser) guessByCells() {
	isNumber := func(c *candidate) bool {
		_, ok := table.Number(c.Name)
		return ok
	}
	showsHeader := func(c *candidate) bool {
		return c.heading.Fields != nil || c.Name != "" && !hasDigits(c.Name) && c.share(hasDate.MatchString) == 1
	}
	if !slices.ContainsFunc(g.columns, showsHeader) || slices.ContainsFunc(g.columns, isNumber) {
		return
	}
	g.findByCells(textField, func(c *candidate) bool { return !c.named(ofName().NotTheReport) && c.holdsProse() })
	for _, c := range g.with(asDetail) {
		if !g.decided(positionField, latField) && c.holdsPositions() {
			c.As, c.heading.Fit = as(positionField), byCells
		}
	}
	if !g.has(as(positionField)) {
		g.findByCells(latField, (*candidate).holdsDegrees)
		g.findByCells(lonField, (*candidate).holdsDegrees)
	}
}

// byCells is the Fit of a column whose name says nothing.
const byCells = 1 << 20

// findByCells gives a field that no name stands for the one unknown column that holds such cells.
func (g *guesser) findByCells(field int, holds func(*candidate) bool) {
	if g.decided(field) || len(g.with(as(field))) > 0 {
		return
	}
	likely := slices.DeleteFunc(g.with(asDetail), func(c *candidate) bool { return !holds(c) })
	for _, c := range likely {
		if c.As, c.heading.Fit = as(field), byCells; len(likely) > 1 && field != textField { // Several texts are joined.
			c.doubtf("both %.80q and %.80q may hold the %[3]s: name the column with --column %[3]s=NAME, or take none with --column %[3]s=", likely[0].Name, likely[1].Name, fieldNames[field])
		}
	}
}

// guessWords keeps another object's description, or a note on the response, from passing for the citizen's words.
func (g *guesser) guessWords() {
	objectOf := func(c *candidate) string { return c.Name[:strings.LastIndexByte(c.Name, '.')+1] }
	texts := g.filledWith(as(textField))
	for _, c := range g.with(as(textField), as(notesField)) {
		elsewhere := g.verbatim && len(texts) > 0 && objectOf(c) != objectOf(texts[0])
		ofResponse := c.As == as(notesField) && c.named(ofName().NotTheReport)
		c.Fallback = (elsewhere || ofResponse) && !g.decided(c.As.field())
	}
	for _, c := range g.with(asDetail) {
		if c.named(ofName().Translation) && !g.decided(notesField) {
			c.As, c.Fallback = as(notesField), true
		}
	}
}

// guessTags reads a column of 0 and 1 for each choice as the choices that were made. A "Type" that says how a
// message came is no tag, since it would be taken for the name of a place.
func (g *guesser) guessTags() {
	for _, c := range g.with(as(tagsField)) {
		switch slash := strings.LastIndexByte(c.title, '/'); {
		case slash >= 0 && c.most(isTick):
			c.become(asTick)
			c.Says = c.title[slash+1:]
		case g.decided(tagsField):
		case c.words == "need" || c.words == "needs":
			if c.any(isProse) {
				c.As = as(notesField)
			}
		case c.share(ofCell().Channel.in) == 1 && c.Outgoing == nil:
			c.become(asIgnore)
		default:
			for _, v := range c.values {
				if ofCell().Channel.in(v.Text) && !isAmong(c.Outgoing, v.Text) {
					c.replace(v.Text, "")
				}
			}
		}
	}
	for _, c := range g.with(asDetail, as(notesField)) {
		if c.named(ofName().Need) && c.most(isTick) && !g.decided(tagsField, notesField) {
			c.become(asTick)
			c.Says = c.words
		}
	}
}

func isShort(cell string) bool {
	const mostWords = 3
	return len(strings.Fields(cell)) <= mostWords
}

func hasLetters(cell string) bool { return strings.ContainsFunc(cell, unicode.IsLetter) }

// guessTheRest makes sure that no column which is left over holds something that matters.
func (g *guesser) guessTheRest() {
	isShortCall := func(cell string) bool { return isShort(cell) && namesPeril(cell) && g.isCall(cell) }
	placed, hasPhone := g.has(as(placeField), asStreet) || g.decided(placeField), g.has(as(phoneField)) || g.decided(phoneField)
	foreign := g.isForeign()
	for _, c := range g.filledWith(asDetail, asStatus) {
		saysNothing := len(g.with(as(titleField), as(textField), as(notesField), as(tagsField), asTick)) == 0
		if saysNothing && (placed || hasPhone || c.heading.InList) && !g.decided(textField) && c.any(g.isStrayCall) {
			c.As, c.heading.Fit = as(notesField), byCells
		}
	}
	g.checkForText()
	for _, c := range g.filledWith(asIgnore, asStatus, asDetail) {
		if cell, at, found := c.find(g.isGradeOfDanger); found && c.words != "truth" && !g.decided(dangerField) {
			c.doubtf("%v: %.80q is %.40q: read the column as danger in the mapping, with values that say which cells mean yes and no, or leave it out with --column danger=", at, c.Name, cell)
		}
	}
	for _, c := range g.filledWith(asStatus) {
		if strings.HasPrefix(c.words, "truth") {
			c.As = asIgnore
		}
	}
	for _, c := range g.filledWith(asDetail) {
		isCount := func(cell string) bool { return len(cell) <= 2 && hasDigits(cell) || isTick(cell) }
		mayAsk := foreign && !g.isEnglish() || ofCell().Yes.in(c.title) && len(c.title) > 1 || c.any(func(cell string) bool { return inEnglish(cell) == "yes" && cell != "yes" })
		switch {
		case c.heading.Name == "" && c.any(isProse):
			c.As, c.heading.Fit = as(notesField), byCells
		case mayAsk && c.most(isCount) && c.heading.Name != "" && !g.decided(dangerField):
			c.doubtf("%.80q holds answers, and may ask about danger: if so, add --column danger=%.80[1]q; otherwise read it as %s in the mapping", c.Name, asDetail)
		case isOthers(c.words):
			c.As = remarkOr(c, asDetail)
		case !hasPhone && (c.most(isSurelyPhone) || g.hasLostItsPlus(c)):
			c.As = asOtherTel
		case c.most(isShort) && !g.decided(tagsField) && !c.any(isProse) && c.any(isShortCall):
			c.As, c.heading.Fit = as(tagsField), byCells
		case !placed && !c.named(ofName().Somebody) && (c.most(ofCell().Address.in) || foreign && c.most(hasLetters)):
			c.doubtf("no column is named for the place, and %.80q may hold it: if so, add --column place=%.80[1]q, and otherwise --column place=", c.Name)
		case foreign && c.any(isProse):
			c.As, c.heading.Fit = as(notesField), byCells
		case c.heading.Name == "":
			c.As = remarkOr(c, asStatus)
		case !g.decided(notesField):
			c.As = remarkOr(c, asDetail)
		}
	}
}

// guessNames finds the unknown columns with more capitalised cells than a list of choices has.
func (g *guesser) guessNames() {
	const mostChoices = 20
	for _, c := range g.with(asDetail, asRemark) {
		c.Names = len(c.values) > mostChoices && c.most(isCapitalised)
	}
}

func isCapitalised(cell string) bool {
	return !slices.ContainsFunc(strings.Fields(cell), func(word string) bool { return word == strings.ToLower(word) || word == strings.ToUpper(word) })
}

// isGradeOfDanger knows a cell such as "Life threatening", which speaks of a danger and would be no call as a message.
func (g *guesser) isGradeOfDanger(cell string) bool {
	const longest = 40
	return len(cell) <= longest && hasLetters(cell) && ofName().Danger.in(cell) && !ofName().Reversed.in(cell) && !g.isCall(cell)
}

// remarkOr returns asRemark for a column with words enough for a call.
func remarkOr(c *candidate, otherwise Role) Role {
	if c.any(func(cell string) bool {
		return len(strings.Fields(cell)) > 2 && hasLetters(cell) && !strings.ContainsAny(cell[:1], "{[")
	}) {
		return asRemark
	}
	return otherwise
}

// isForeign reports whether the names are in a language of which crest knows only some words, so that an unknown name may mean anything.
func (g *guesser) isForeign() bool {
	translated, known := 0, 0
	for _, c := range g.columns {
		switch {
		case c.As == asDetail || c.heading.Fit == byCells:
		case squashed(c.title) != squashed(c.heading.Name):
			translated++
		default:
			known++
		}
	}
	textByCells := slices.ContainsFunc(g.with(as(textField)), func(c *candidate) bool { return c.heading.Fit == byCells })
	return translated > 0 && 2*translated > known || textByCells && len(g.filledWith(asDetail)) >= known
}

// isEnglish reports whether no name was translated, and the reader knows most of their words.
func (g *guesser) isEnglish() bool {
	var names []string
	for _, c := range g.columns {
		if squashed(c.title) != squashed(c.heading.Name) {
			return false
		}
		names = append(names, c.words)
	}
	return g.options.Read != nil && !g.sense(&report.Report{Text: strings.Join(names, " ")}).Foreign
}

func (g *guesser) checkForText() {
	if g.list(); g.mapping.saysSomething() || len(g.with(as(textField), as(tagsField))) > 0 {
		return
	}
	var names []string
	for _, c := range g.columns {
		if names = append(names, c.Name); c.As == asDetail {
			c.doubtf("the name %.80q is not known", c.Name)
		}
	}
	g.noText = fmt.Sprintf("there is no column for text or title or notes or tags or photos among %.600q: add a header line, or name the column with --column text=NAME", strings.Join(names, ", "))
}
