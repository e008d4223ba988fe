package reportfile

import (
	"regexp"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
)

var (
	// surveyGroup matches what a survey writes before a question: a path, or ODK's prefix.
	surveyGroup = regexp.MustCompile(`^([^ (]*[/.])[^ ]+$|^([^ ]*_[^ ]*-|[^ ]*-)[^ -]*_[^ -]*$|^([^(]*/)[^/(]+ [^/]+$`)
	// answerHint matches the answers that a question offers.
	answerHint = regexp.MustCompile(`(?i)[ :-]+(yes|y|s[ií]|oui) ?/ ?(no|n|non)\??$`)
	// oneQuestion matches a question in which a slash means "or".
	oneQuestion = regexp.MustCompile(`(?i)^¿?(is|are|do|does|has|have|anyone|anybody|someone|hay|alguien) [^?]*\?$`)
	// goesOn splits a question from the request that follows it, as in "Are you trapped? If yes, give details".
	goesOn = regexp.MustCompile(`(?i)^([^?]+?)(?:[?.,;:-]+ +(?:if (?:yes|so|not?)|please|por favor|si (?:es|s[ií]|oui))(?:\PL.*)?|\? +[^/]+|\?)$`)
	// abbreviatedNumber matches the "No." of "No. injured", and its French.
	abbreviatedNumber = regexp.MustCompile(`(?i)^no(\. |\.? ?of |_of_)|^nombre[ _]de[ _]`)
)

// splitGroup parts a column's own question from its survey group.
func splitGroup(name string) (group, question string) {
	name = answerHint.ReplaceAllString(name, "")
	if parts := surveyGroup.FindStringSubmatch(name); parts != nil && !oneQuestion.MatchString(name) {
		group = strings.Join(parts[1:], "")
	}
	return group, name[len(group):]
}

func isNoQuestion(words string) bool {
	return ofName().NoQuestion.MatchString(ofName().AnyKind.ReplaceAllString(words, ""))
}

// questionIn returns the role of a column that asks about danger or harm, and not only by its group's name. That is
// asDoubt if a yes may mean no danger, and empty if it asks nothing.
func questionIn(name string) Role {
	n := ofName()
	group, question := splitGroup(abbreviatedNumber.ReplaceAllString(name, ""))
	all, own := table.NameWords(group+question), table.NameWords(question)
	endsInQuestion := func(match []int) bool { return match[1] > len(table.NameWords(group)) }
	switch asksDanger := slices.ContainsFunc(n.Danger.FindAllStringIndex(all, -1), endsInQuestion) && !isNoQuestion(all); {
	case asksDanger && n.Reversed.MatchString(all):
		return asDoubt
	case asksDanger:
		return as(dangerField)
	case isNoQuestion(own) || n.NotOfPeople.MatchString(own):
	case n.Harm.MatchString(own):
		return asHarm
	case n.Urgency.MatchString(own):
		return asUrgent
	case n.Safety.MatchString(own):
		return asSafe
	}
	return ""
}

// openingQuestion returns the role of the question with which a name begins, if it goes on.
func openingQuestion(name string) Role {
	parts := goesOn.FindStringSubmatch(name)
	if parts == nil {
		return ""
	}
	_, question := splitGroup(parts[1])
	switch role := questionIn(parts[1] + "?"); {
	case role == asDoubt, ofName().OpenQuestion.in(question):
		return ""
	case role == as(dangerField): // whose answers may be the details alone
		return asHarm
	default:
		return role
	}
}

// guessQuestions finds the columns whose answers can make a call.
func (g *guesser) guessQuestions() {
	if g.decided(dangerField) {
		for _, c := range g.with(append(questions, asDoubt)...) {
			if !slices.Contains(c.heading.Fields, dangerField) {
				c.As = asIgnore
			}
		}
		return
	}
	for _, c := range g.with(asDoubt) {
		c.As = asIgnore
		c.doubtf("a yes under %.80[1]q may mean a life in danger, or none: if a danger, add --column danger=%.80[1]q; "+
			"otherwise read it as %[2]s in the mapping, or leave it out with --column danger=", c.Name, asSafe)
	}
	for _, c := range g.with(as(textField), as(notesField)) {
		if role := openingQuestion(c.title); role != "" {
			c.also = append(c.also, role)
		}
	}
	for _, c := range g.with(asDetail, asStatus) {
		g.guessSlash(c)
	}
	for _, c := range g.with(as(dangerField)) {
		// A column of grades, such as low and high, would make a call of every row.
		const manyRows = 10
		if unclear := c.share(isUnclear) * float64(c.filled); unclear >= manyRows && 2*unclear > float64(g.profile.rows) {
			c.doubtf("most cells of %.80q say neither yes nor no: give them values in the mapping, or leave the column out with --column danger=", c.Name)
		}
	}
}

// guessOtherQuestions reads the name of any other column of yes and no as its sender's statement. A yes makes a
// call if the statement would be one. A no does if its denial would be one, or if the statement says that all is well.
func (g *guesser) guessOtherQuestions() {
	for _, c := range g.filledWith(asDetail, asStatus) {
		_, question := splitGroup(c.title)
		words := table.NameWords(question)
		if !g.decided(dangerField) && question == c.title && g.countsVictims(c) {
			c.As = asHarm
			continue
		}
		if g.decided(dangerField) || !c.any(isTick) || isNoQuestion(words) || ofName().NotOfPeople.MatchString(words) || ofName().ChoiceOfNone.MatchString(words) {
			continue
		}
		stated, denied := statementsOf(words)
		ifYes, ifNo := (!isShort(stated) || namesPeril(stated)) && g.isCall(stated), g.isCall(denied)
		switch {
		case denied != "" && c.most(isTick) && !ifYes && (ifNo || ofName().Wellbeing.MatchString(words)):
			c.As = asSafe
		case ifYes && (!ifNo || strings.HasPrefix(stated, "someone ")) && (denied != "" || question == c.title):
			c.As = asUrgent
		}
	}
}

// countsVictims knows a column of small numbers whose name, after a number, tells of a grave trouble.
func (g *guesser) countsVictims(c *candidate) bool {
	isCount := func(cell string) bool { return len(cell) <= 2 && strings.Trim(cell, "0123456789") == "" }
	isLarger := func(cell string) bool { n, _ := table.Number(cell); return n >= 100 }
	if c.As != asDetail || 2*c.share(isCount) < 1 || c.any(isLarger) || c.named(ofName().NotOfPeople) {
		return false
	}
	if slices.ContainsFunc(strings.Fields(c.words), isShortForVictims) {
		return true
	}
	said := g.sense(&report.Report{Text: "2 " + strings.ReplaceAll(c.heading.Name, "_", " ")})
	return said.Call && said.HasKind && said.Grave
}

// isShortForVictims knows the two ways in which people shorten a word: by its end, and by its vowels.
func isShortForVictims(word string) bool {
	const fewestLetters = 3
	return len(word) >= fewestLetters && slices.ContainsFunc(strings.Split(patternParts()["shortened"], "|"), func(whole string) bool {
		return strings.HasPrefix(whole, word) || strings.HasPrefix(consonantsOf(whole), word)
	})
}

// consonantsOf keeps the first letter too, and writes a double consonant once.
func consonantsOf(word string) string {
	return word[:1] + string(slices.Compact(slices.DeleteFunc([]rune(word[1:]), func(r rune) bool { return strings.ContainsRune("aeiou", r) })))
}

var (
	asksYesOrNo = regexp.MustCompile(`^(are|is|can|do|does|have|has) (you all|you|they|everyone|everybody|anyone|anybody|there|(?:the|your|all) \w+) (.+)$`)
	isNeeded    = regexp.MustCompile(`^(?:is |are )?(.+) (?:needed|required|requested)$`)
	ownVoice    = strings.NewReplacer(" you ", " we ", " your ", " our ", " anyone ", " someone ", " anybody ", " someone ")
)

// statementsOf turns "can you get out" into "we can get out" and "we can not get out", and reads "boat needed" as such a question.
// Other words are their own statement, and have no denial.
func statementsOf(words string) (stated, denied string) {
	parts := asksYesOrNo.FindStringSubmatch(isNeeded.ReplaceAllString(words, "do you need $1"))
	if parts == nil {
		return words, ""
	}
	say := func(verb string) string {
		return strings.TrimSpace(ownVoice.Replace(" " + parts[2] + " " + verb + " " + parts[3]))
	}
	return say(parts[1]), say(parts[1] + " not")
}

func isUnclear(answer string) bool {
	said, _ := answerToDanger(inEnglish(answer))
	_, isCount := table.Number(answer)
	return said == unclear && !isCount
}

var firstWord = regexp.MustCompile(`^[\pL\pM]+`)

// inEnglish translates the yes or the no that an answer begins with.
func inEnglish(answer string) string {
	word := firstWord.FindString(answer)
	if english := terms().answers[table.Words(word)]; english != "" {
		return english + answer[len(word):]
	}
	return answer
}

func (g *guesser) translateAnswers() {
	for _, c := range g.with(append(questions, asTick, asForOthers)...) {
		for _, v := range c.values {
			for _, answer := range answersIn(v.Cell) {
				c.replace(answer, inEnglish(answer))
			}
		}
	}
}

func (c *candidate) replace(cell, by string) {
	if cell == by {
		return
	}
	if c.Values == nil {
		c.Values = map[string]string{}
	}
	c.Values[cell] = by
}

// A slash means "or" in "Injuries/Deaths", and ends a survey's group in "injuries/photo_taken". The file's other names help to tell which.
type slashReading int

const (
	endsGroup slashReading = iota
	meansOr
	eitherWay
)

// guessSlash is for a name that speaks of harm only before its slash.
func (g *guesser) guessSlash(c *candidate) {
	if group, choice := splitPath(c.title); isNo(choice) && group != "" && questionIn(group[:len(group)-1]) == asSafe {
		c.As = asUrgent // as a survey writes "Are you safe?/No"
		return
	}
	reading := g.readSlash(c.title)
	if reading == endsGroup {
		return
	}
	if reading == meansOr {
		c.As = asHarm
	}
	cell, at, found := c.find(func(answer string) bool {
		said, _ := answerOf(answer)
		_, isCount := table.Number(answer)
		isClear := said == yes || isCount || ofCell().Peril.in(answer) || g.pleads(answer)
		return (tellsOfHarm(answer, asHarm) || g.pleads(answer)) && isClear != (reading == meansOr)
	})
	if found {
		c.doubtf("%v: %.40q under %.80q may mean a life in danger: if so, read the column as %s in the mapping; "+
			"or name the only column that makes calls with --column danger=NAME, or none with --column danger=", at, cell, c.Name, asHarm)
	}
}

func (g *guesser) readSlash(name string) slashReading {
	n := ofName()
	group, question := splitGroup(name)
	if group == "" {
		return endsGroup
	}
	parent := group[:len(group)-1]
	before := strings.TrimSpace(parent[strings.LastIndexByte(parent, '/')+1:])
	words, asks := table.NameWords(question), roleOfName(before, true)
	if !slices.Contains([]Role{as(dangerField), asHarm, asUrgent}, asks) {
		return endsGroup
	}
	// A survey's "select many" has a column for each choice, beside one with the whole answer.
	hasParent := g.survey && slices.ContainsFunc(g.columns, func(c *candidate) bool { return c.title == parent })
	isChoice := hasParent || n.ChoiceOfNone.MatchString(words) || ofCell().Harmless.MatchString(words)
	asksElse := n.Section.MatchString(table.NameWords(before)) || n.NoQuestion.MatchString(words) || n.NotOfPeople.MatchString(words)
	hasSiblings := slices.ContainsFunc(g.columns, func(c *candidate) bool { return strings.HasPrefix(c.title, group) && !strings.HasPrefix(c.title, name) })
	needsItsGroup := n.NoSubject.MatchString(words) || strings.HasSuffix(before, "?") && !n.WholeQuestion.MatchString(words)
	isProgramsName := name == strings.ToLower(name) && !strings.Contains(name, " ")
	switch {
	case isChoice, asksElse:
		return endsGroup
	case asks != asUrgent && needsItsGroup:
		return meansOr
	case !strings.HasSuffix(group, "/"), strings.Contains(name, "_"), n.WholeQuestion.MatchString(words), hasSiblings && (g.survey || isProgramsName):
		return endsGroup
	case hasSiblings, g.survey, asks == asUrgent:
		return eitherWay
	}
	return meansOr
}
