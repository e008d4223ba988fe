package streets

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"crest/internal/model/call"
)

// A text may give an address and still be about another place. Such a call keeps its words, and gets no position.

//nolint:misspell // Spanish and French
var (
	postcode = regexp.MustCompile(`\b\d{5}\b`)

	// placing words put a trouble at what follows.
	placing  = strings.Fields("at in on inside en dans au à nan")
	articles = strings.Fields("the our my el la le un una")
	// displacing words make what follows a place that was left or is still to be reached, or else make its number a count or a flat's.
	displacing = strings.Fields("left leaving fled evacuated not longer from to toward towards of apt apartment unit room lot " +
		"no de desde hacia dejamos pas quitté kite")
	// numberedThing matches the end of words after which a number is that thing's. "The trailer" is not known by a number.
	numberedThing = regexp.MustCompile(`(?i)(?:^|[,.;!?—] |\b(?:at|in|on|by|near|past|off|before|after|en|mile) )(?:mile|marker|milepost|mm|km|exit|ramp|gate|pier|dock|slip|berth|trailer|cabin|camp|site|space|` +
		`building|bldg|block|suite|station|stop|bus|route|pole|pump|salida|kil[oó]metro|edificio|lote)[ #]*$`)

	// partOfHouse matches the end of words such as "on the roof of", whose "of" puts somebody at the house.
	partOfHouse = regexp.MustCompile(`(?i)\b(?:on|in|inside|under|en) (?:the |el |la )?(?:\w+ )?(?:attic|roof|rooftop|floor|top|stairs|porch|balcony|basement|garage|kitchen|\w*room|rubble|techo|azotea|[aá]tico|piso|s[oó]tano) (?:of|de) $`)

	// atADistance matches the end of words such as "two miles past".
	atADistance = regexp.MustCompile(`(?i)\b(miles?|km|blocks?|yards|met(er|re)s|houses|doors) \pL+ $`)

	// notPresent matches the end of words that give an address as a home or as an earlier place, where nobody need be now.
	notPresent = regexp.MustCompile(`(?i)\b(liv(e[sd]?|ing)|resides?|address|home|was|were|viv(o|e|en|imos)|direcci[oó]n|estaba|est[aá]bamos|habite|adresse|rete)( (is|was|at|in|on|en|es|est|au|à|nan))*[: ]*$`)
	// placed matches words that put somebody at a certain place. After "in" or "on", that needs a word such as "the".
	placed = regexp.MustCompile(`(?i)\b(at|across|(in|on|inside|under|near|(?:roof|top|floor|attic) of|(?:went|gone|moved|fled|ran|swam) to) (the|my|our|his|her|their)|en (el|la|su)|dans (le|la|sa)|chez) [\pL'’]+( [\pL]+)?`)
	// anotherHouse matches a house that needs more words to be found.
	anotherHouse = regexp.MustCompile(`(?i)\b(house|apartment|trailer|building) (where|next|behind|near|beside|opposite|down the)\b`)
	// ofThatHouse matches those of such words that cannot mean another place than a house that has been named.
	ofThatHouse = regexp.MustCompile(`(?i). (attic|roof|rooftop|floor|stairs|porch|balcony|ceiling|basement|garage|kitchen|\w*room|closet|door|windows?|bed|yard|rubble|debris|water|dark|techo|[aá]tico|toit)\b|` +
		`^(at (home|least|once|risk|all|night|(the|this) (moment|time))|[\w ]+ (the|my|our|la) (house|home|apartment|apt|flat|trailer|building|casa|maison))\b`)
)

type wording []string

func wordsOf(text string) wording { return strings.FieldsFunc(strings.ToLower(text), partsWords) }

func partsWords(r rune) bool { return !unicode.IsLetter(r) && (r < '0' || r > '9') }

// before returns the last word before the i-th that is not among some, or nothing.
func (w wording) before(i int, skipped ...[]string) string {
	for _, word := range slices.Backward(w[:max(i, 0)]) {
		if !slices.ContainsFunc(skipped, func(some []string) bool { return slices.Contains(some, word) }) {
			return word
		}
	}
	return ""
}

// disownsAddress reports whether the words that lead up to a call's address say that it is not the scene.
func disownsAddress(c *call.Call, number string) bool {
	text := wordsOf(c.Text)
	i := slices.Index(text, number)
	summons := slices.ContainsFunc(text[:max(i, 0)], func(word string) bool { return word == "send" || word == "come" })
	if i > 1 && text[i-1] == "no" && strings.Contains(c.Place, "#") { // "Av. Juárez No. 120"
		i--
	}
	lead := text.before(i, wordsOf(c.Place), placing, articles)
	leadUp := leadUpTo(c.Text, number)
	if partOfHouse.MatchString(leadUp) {
		return false
	}
	return slices.Contains(displacing, lead) && (lead != "to" || !summons) || numberedThing.MatchString(leadUp) || atADistance.MatchString(leadUp)
}

// leadUpTo returns what stands before a word in a text, or nothing.
func leadUpTo(text, sought string) string {
	at := 0
	for word := range strings.FieldsFuncSeq(text, partsWords) {
		at += strings.Index(text[at:], word)
		if strings.EqualFold(word, sought) {
			return text[:at]
		}
		at += len(word)
	}
	return ""
}

// mayBeAwayFromHome reports whether a text gives its address only as a home or an earlier place, and puts somebody at what need not be that house.
func mayBeAwayFromHome(text, number string) bool {
	if !notPresent.MatchString(leadUpTo(text, number)) {
		return false
	}
	if anotherHouse.MatchString(text) {
		return true
	}
	for span := placed.FindStringSubmatchIndex(text); span != nil; span = placed.FindStringSubmatchIndex(text) {
		if !ofThatHouse.MatchString(text[span[0]:span[1]]) {
			return true
		}
		text = text[span[3]:]
	}
	return false
}

// mayGiveAnotherPlace reports whether the name beside a call's address may be its town, or where its trouble really is.
func mayGiveAnotherPlace(c *call.Call) bool {
	text, name := wordsOf(c.Text), strings.Fields(c.Area)
	if len(name) == 0 {
		return false
	}
	i := slices.IndexFunc(text, func(word string) bool {
		return slices.ContainsFunc(name, func(stem string) bool { return strings.HasPrefix(word, stem) })
	})
	lead, isBuilding := text.before(i, articles), c.Area == c.Name
	hasCapital, followsAddress := !strings.Contains(c.Text, name[0]), slices.Contains(wordsOf(c.Place), lead)
	return slices.Contains(placing, lead) || !isBuilding && (hasCapital || followsAddress)
}
