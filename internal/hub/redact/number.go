package redact

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const numberWords = digitWords + `|` + tensWords + `|ten|eleven|twelve|(?:thir|four|fif|six|seven|eigh|nine)teen|thousand|` +
	`diez|once|doce|trece|catorce|quince|(?:dieci|veinti)\pL+|cien|ciento|\pL+cient[oa]s|quinient[oa]s|mil|` +
	`deux|trois|quatre|cinq|sept|huit|neuf|dix|onze|douze|treize|quatorze|quinze|vingt|trente|(?:quar|cinqu|soix)ante`

var (
	// number is 12, 12B, 12-14, 12/3 or 1,200 in any script's digits, a number in Chinese characters, or any word, which may spell one.
	number = regexp.MustCompile(`\pN+(?:[-/.,:]\pN+)*(?:(?i:st|nd|rd|th|am|pm|ft|[a-z])\b)?|[〇零一二三四五六七八九十百千]+[号號番]|\p{Latin}+`)
	// spelled matches the words that do.
	spelled = regexp.MustCompile(`(?i)^(?:` + numberWords + `)$`)
	// plainNumber matches ordinals, which name streets, times of day and depths.
	plainNumber = regexp.MustCompile(`(?i)^(?:\d{1,3}(?:st|nd|rd|th|ft)|\d\d?(?::\d\d)?[ap]m|\d\d?:\d\d)$`)
	// pluralName ends the name of a place that counts something: "Seven Oaks".
	pluralName = regexp.MustCompile(`^ \p{Lu}\p{Ll}+s\b`)

	// alsoWords spell a number, but mostly mean something else: "no one", "at once", "ten cuidado".
	alsoWords = strings.Fields(`oh one uno once ten mil neuf sept`)
	// labels announce a house or a flat. With a stop, they end no sentence.
	labels = strings.Fields(`number numero número num núm nro house casa apartment apartamento apt apto depto dpto flat unit room lot lote calle`)
	// countedPeople follow a count in any case of letters: "3 Kids".
	countedPeople = strings.Fields(`people persons families kids children adults babies elderly patients residents dead injured hurt
		men women victims wounded trapped stuck personas familias niños heridos muertos atrapados personnes familles enfants moun`)
	// counted things follow a count: "4 feet".
	counted = slices.Concat(countedPeople, strings.Fields(`homes houses cars deaths tents percent million feet foot ft inches yards miles km meters metres
		minutes hours days weeks am pm years casas metros horas días años`))
	// partOf follows "of" in a count: "3 of us".
	partOf = strings.Fields(`us them those these our my his her their`)
	// openers end no street's name, so a number after one is not that street's.
	openers = strings.Fields(`with and or but for of about around over under than least nearly almost only all another other last past since after
		is are was were has have had got see need needs left killed kills my our his her their the those these
		help please sos urgent trapped stuck injured dead missing fire flood flooding water rising collapsed
		con y o pero de desde hace por para hay son somos tengo tenemos tiene unos unas mis sus los las casi ayuda auxilio socorro urgente avec et gen`)
	// ways end the name of a street, which may be any word: "17 Days Lane".
	ways = strings.Fields(`street st road rd lane ln avenue ave av drive dr court ct way place pl boulevard blvd circle cir terrace ter
		trail trl parkway pkwy loop alley square sq row cove crossing close crescent highway hwy`)
	// streetAhead matches the last words of a street's name.
	streetAhead = regexp.MustCompile(`(?i)^ ?(\pL[\pL.'’-]*) (?:(\pL[\pL.'’-]*) )?(?:` + strings.Join(ways, "|") + `)\b`)
	// streetBehind matches a text that ends within the name of a street whose number follows it.
	streetBehind = regexp.MustCompile(`(?:^|\PL)(?:c/|(?:calle|cll|blvd|carretera|ctra|avenida|av|avda|paseo|pasaje|callej[oó]n|calzada|camino|carrera|privada|cerrada|andador|jir[oó]n|bulevar|plaza|colonia|col|rue|rua|via)[^\pL\pN])[^\pL\pN]*(?:[\pL\pN]+[^\pL\pN]+){0,5}$`)
	// joiners stand between a count or a road and a street: "Highway 90 at Oak Street".
	joiners = strings.Fields(`at on in and near by off to`)
	// numbered things are not houses: "Route 9 Bridge", "E-142".
	numbered = strings.Fields(`route highway hwy interstate i- us- e- sr fm pier ward exit gate zone sector district ruta carretera`)
	// beforeNumbered may stand before one of those, as openers and joiners may.
	beforeNumbered = strings.Fields(`us state county old from into as along en la el del`)
)

// hideNumbers hides every number that is not shown to be harmless.
func hideNumbers(text string) string {
	var out strings.Builder
	done := 0
	for _, at := range number.FindAllStringIndex(text, -1) {
		before, n, after := text[:at[0]], text[at[0]:at[1]], text[at[1]:]
		if isNumber(before, n, after) && !isHarmless(before, n, after) {
			out.WriteString(text[done:at[0]] + hiddenNumber)
			done = at[1]
		}
	}
	return out.String() + text[done:]
}

func isNumber(before, n, after string) bool {
	if first, _ := utf8.DecodeRuneInString(n); !unicode.Is(unicode.Latin, first) {
		return true
	}
	if !spelled.MatchString(n) {
		return false
	}
	rest, last, gap := lastWord(before)
	if slices.Contains(labels, strings.ToLower(last)) || strings.Contains(gap, "#") || strings.EqualFold(last, "no") && strings.HasPrefix(gap, ".") {
		return true
	}
	if slices.Contains(alsoWords, strings.ToLower(n)) {
		followsName := gap == " " && last != strings.ToLower(last) && !opens(rest, nil)
		return followsName || strings.HasPrefix(after, " ") && startsWithCapital(after[1:])
	}
	namesPlace := startsWithCapital(n) && pluralName.MatchString(after)
	return !namesPlace || startsWithStreet(after)
}

func startsWithCapital(text string) bool {
	first, _ := utf8.DecodeRuneInString(text)
	return unicode.IsUpper(first)
}

// isHarmless asks both sides of a number, since a house's may come before its street or after it.
func isHarmless(before, n, after string) bool {
	const longestCount = 5
	if plainNumber.MatchString(n) || isDistance(n, after) {
		return true
	}
	isShort := len(n) <= longestCount || spelled.MatchString(n)
	isCount := isShort && (opens(before, nil) && startsWithCounted(after) || isHeadCount(before, after))
	return (isCount || isNumbered(before, n)) && !startsWithStreet(after)
}

func isNumbered(before, n string) bool {
	const longest = 7
	if _, err := strconv.Atoi(n); err != nil || len(n) > longest {
		return false
	}
	rest, thing, gap := lastWord(strings.ToLower(before))
	switch {
	case gap != "" && gap != " " && gap != "-":
		return false
	case thing == "road":
		return strings.HasSuffix(rest, "county ")
	}
	// A street's name may end in such a word too, and a flat's begin with such a letter: "Queens Gate 12", "apt E-14".
	isThing := slices.Contains(numbered, thing) || slices.Contains(numbered, thing+gap)
	isRoad := slices.Contains([]string{"route", "highway", "hwy", "interstate"}, thing)
	return isThing && (isRoad || opens(rest, slices.Concat(joiners, beforeNumbered)))
}

// opens reports whether what follows a text is no part of an address in it: the text is empty, or ends a sentence, or ends in an opener or one of more.
func opens(text string, more []string) bool {
	const longestShortForm = 3
	rest, last, gap := lastWord(strings.ToLower(text))
	switch {
	case strings.ContainsAny(gap, "#№°º—") || strings.ContainsFunc(gap, unicode.IsNumber):
		return false
	case rest == "" && last == "", strings.ContainsAny(gap, "!?¡¿"):
		return true
	case strings.HasPrefix(gap, ".") && utf8.RuneCountInString(last) > longestShortForm && !slices.Contains(labels, last):
		// A last word with a capital may be any street's name, unless it says that the name is over.
		_, written, _ := lastWord(text)
		named := startsWithCapital(written) && strings.ContainsFunc(rest, unicode.IsLetter) && !slices.Contains(ways, last) && !slices.Contains(openers, last)
		return !named && !streetBehind.MatchString(rest)
	}
	return slices.Contains(openers, last) || slices.Contains(more, last)
}

// lastWord cuts a text before and after its last run of letters.
func lastWord(text string) (rest, word, gap string) {
	through := strings.TrimRightFunc(text, func(r rune) bool { return !unicode.IsLetter(r) })
	rest = strings.TrimRightFunc(through, unicode.IsLetter)
	return rest, through[len(rest):], text[len(through):]
}

// startsWithCounted takes things only in lower case, since a word with a capital may be a street's name.
func startsWithCounted(after string) bool {
	words := append(strings.FieldsFunc(after, func(r rune) bool { return !unicode.IsLetter(r) }), "", "")
	next := strings.ToLower(words[1])
	endsName := next == words[1] && next != "" || slices.Contains(countedPeople, next) || slices.Contains(joiners, next)
	isCounted := slices.Contains(counted, words[0]) || slices.Contains(countedPeople, strings.ToLower(words[0])) && endsName
	return strings.HasPrefix(after, " "+words[0]) && (isCounted || words[0] == "of" && slices.Contains(partOf, words[1]))
}

func startsWithStreet(after string) bool {
	name := streetAhead.FindStringSubmatch(strings.ToLower(after))
	return name != nil && !slices.Contains(joiners, name[1]) && !slices.Contains(joiners, name[2])
}
