// Package redact takes out of people's words and positions what would lead to
// one person or one house. A number is hidden unless its neighbours show it to
// be harmless, since no list of patterns covers every way to write an address.
package redact

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"golang.org/x/text/width"
)

// What stands in place of the hidden text.
const (
	hiddenEmail    = "[e-mail]"
	hiddenHandle   = "[handle]"
	hiddenLink     = "[link]"
	hiddenPhone    = "[phone]"
	hiddenPosition = "[position]"
	hiddenName     = "[name]"
	hiddenNumber   = "[no.]"
)

const (
	// perDegree is the grid of a coarse position: about a kilometre.
	perDegree = 100
	// shiftM is the farthest that Degrees moves a position.
	shiftM = 800
	// radiusStepM keeps a radius from telling a house from a street.
	radiusStepM = 500
)

// Degrees returns a latitude or longitude on the coarse grid.
func Degrees(d float64) float64 { return math.Round(d*perDegree) / perDegree }

// Radius returns a coarse radius around a coarse position that holds all of the true circle.
func Radius(m int64) int64 { return (m + shiftM + radiusStepM - 1) / radiusStepM * radiusStepM }

const (
	digitWords = `zero|oh|one|two|three|four|five|six|seven|eight|nine|cero|uno|dos|tres|cuatro|cinco|seis|siete|ocho|nueve`
	tensWords  = `twenty|thirty|forty|fifty|sixty|seventy|eighty|ninety|hundred|veinte|treinta|cuarenta|cincuenta|sesenta|setenta|ochenta|noventa`
	person     = `\p{Lu}[\p{L}'’-]+(?: \p{Lu}[\p{L}'’-]+){0,2}`
)

// patterns are replaced in order, before the numbers that are left are judged one by one.
var patterns = []struct {
	*regexp.Regexp
	with string
}{
	{regexp.MustCompile(`(?i)(?:\b(?:https?:|geo:|www\.)|///|\b[\w.-]+\.\pL{2,}/)\S+`), hiddenLink},
	{regexp.MustCompile(`(?i)[\pL\pN._%+'-]+(?:@| ?[(\[]at[)\]] ?)[\pL\pN-]+(?:\.[\pL\pN-]+)*`), hiddenEmail},
	{regexp.MustCompile(`(?i)\S+ (?:at|arroba) \S+ (?:dot|punto) \pL+`), hiddenEmail},
	{regexp.MustCompile(`\S+ (?i:arroba|@) ?[\pL\pN.-]+\.(?:[a-z]{2,}|COM|ORG|NET)\b`), hiddenEmail},
	{regexp.MustCompile(`@[\pL\pN_]+(?:\.[\pL\pN_]+)*`), hiddenHandle},
	{regexp.MustCompile(`(?i)\b(ig|insta|instagram|fb|facebook|twitter|tiktok|telegram|snapchat|whatsapp|signal)(: ?| )(?:\pL[\pL\pN]*[._][\pL\pN._]*[\pL\pN])`), "$1$2" + hiddenHandle},
	{regexp.MustCompile(`(?i)\b[2-9CFGHJMPQRVWX]{4,8}\+[2-9CFGHJMPQRVWX]{2,}\b`), hiddenPosition},
	{regexp.MustCompile(`-?\b\d{1,2}\.\d{3,}[,;]? ?-?\d{1,3}\.\d{3,}\b`), hiddenPosition},
	{regexp.MustCompile(`\+?\(?\p{Nd}(?:[\s\pZ\p{Pd}\p{Cf}()./_,*]{0,3}\p{Nd}){6,}`), hiddenPhone},
	{regexp.MustCompile(`(?i)\b(?:` + digitWords + `)(?:[ ,-]+(?:` + digitWords + `)){2,}\b`), hiddenPhone},
	{regexp.MustCompile(`(?i)\b(?:` + tensWords + `)(?: y |[ -])(?:` + digitWords + `)\b`), hiddenNumber},
	{regexp.MustCompile(`(?i)\b(?:` + digitWords + `|` + tensWords + `|ten|eleven|twelve|\pL+teen)( \pL+ (?:street|st|lane|road|avenue|ave|drive|court))\b`), hiddenNumber + "$1"},
	{regexp.MustCompile(`\b((?i:i am|i['’]m|soy|this is) )\p{Lu}\p{Ll}+ ` + person), "$1" + hiddenName},
	{regexp.MustCompile(`\b((?i:my name is|name's|named|me llamo|mi nombre es|se llama|mr|mrs|ms|miss|sr|sra|srta|señora?)\.? )` + person), "$1" + hiddenName},
	{regexp.MustCompile(`\b((?i:call|contact|text|phone|ask for|llam(?:e|en|ar) a):? )` + person + `((?: at| on| al)?[,:]? \(?\[(?:phone|e-mail|handle)\])`), "$1" + hiddenName + "$2"},
}

var (
	// spelledEmail also matches a sentence that runs into the next: "trapped at home.she cannot walk".
	spelledEmail = regexp.MustCompile(`\S+ (?i:at) [\pL\pN.-]+\.(?:[a-z]{2,}|COM|ORG|NET)\b`)
	// likeEmail tells the two apart by a mailbox that is no word, a longer domain, or an ending that is no word.
	likeEmail = regexp.MustCompile(`(?i)^\S*[\d._+]\S+ | \S+\.\S+\.\pL+$|\.(?:com|org|net|edu|gov|mil|info|biz)$`)
	mailWords = regexp.MustCompile(`(?i)mail|correo|courriel|write|escrib|contact`)
	// number is 12, 12B, 12-14, 12/3 or 1,200, in any script's digits.
	number = regexp.MustCompile(`\pN+(?:[-/.,:]\pN+)*(?:(?i:st|nd|rd|th|am|pm|ft|[a-z])\b)?`)
	// plainNumber matches ordinals, which name streets, times of day and depths.
	plainNumber = regexp.MustCompile(`(?i)^(?:\d{1,3}(?:st|nd|rd|th|ft)|\d\d?(?::\d\d)?[ap]m|\d\d?:\d\d)$`)

	// countedPeople follow a count in any case of letters: "3 Kids".
	countedPeople = strings.Fields(`people persons families kids children adults babies elderly patients residents dead injured hurt
		men women victims wounded trapped stuck personas familias niños heridos muertos atrapados personnes familles enfants moun`)
	// counted things follow a count: "4 feet".
	counted = slices.Concat(countedPeople, strings.Fields(`homes houses cars deaths tents percent million feet foot ft inches yards miles km meters metres
		minutes hours days weeks am pm years casas metros horas días años`))
	// partOf follows "of" in a count: "3 of us".
	partOf = strings.Fields(`us them those these our my his her their`)
	// ways end the name of a street, which may be any word: "17 Days Lane".
	ways = strings.Fields(`street st road rd lane ln avenue ave av drive dr court ct way place pl boulevard blvd circle cir terrace ter
		trail trl parkway pkwy loop alley square sq row cove crossing close crescent highway hwy`)
	// streetAhead matches the last words of a street's name.
	streetAhead = regexp.MustCompile(`(?i)^ ?(\pL[\pL.'’-]*) (?:(\pL[\pL.'’-]*) )?(?:` + strings.Join(ways, "|") + `)\b`)
	// joiners stand between a count or a road and a street: "Highway 90 at Oak Street".
	joiners = strings.Fields(`at on in and near by off to`)
	// numbered things are not houses: "Route 9 Bridge", "E-142".
	numbered = strings.Fields(`route highway hwy interstate i- us- e- sr fm pier ward exit gate zone sector district ruta carretera`)
)

// Text returns text without its phone numbers, house numbers, positions, links,
// handles and e-mail addresses, and without the names of those who introduce themselves or are given as a contact.
func Text(text string) string {
	text = width.Fold.String(text)
	for _, p := range patterns {
		text = p.ReplaceAllString(text, p.with)
	}
	spokeOfMail := mailWords.MatchString(text)
	text = spelledEmail.ReplaceAllStringFunc(text, func(words string) string {
		if spokeOfMail || likeEmail.MatchString(words) || strings.HasSuffix(text, words) {
			return hiddenEmail
		}
		return words
	})
	var out strings.Builder
	done := 0
	for _, at := range number.FindAllStringIndex(text, -1) {
		if !isHarmless(text[:at[0]], text[at[0]:at[1]], text[at[1]:]) {
			out.WriteString(text[done:at[0]] + hiddenNumber)
			done = at[1]
		}
	}
	return out.String() + text[done:]
}

func isHarmless(before, n, after string) bool {
	const longestCount = 5
	if len(n) > len("12:30pm") {
		return false
	}
	before = strings.ToLower(strings.TrimSuffix(before, " "))
	lead := before[len(strings.TrimRightFunc(strings.TrimSuffix(before, "-"), unicode.IsLetter)):]
	_, notWhole := strconv.Atoi(n)
	isCount := len(n) <= longestCount && lead != "at" && startsWithCounted(after)
	isNumbered := notWhole == nil && (slices.Contains(numbered, strings.TrimSuffix(lead, "-")) || slices.Contains(numbered, lead) || strings.HasSuffix(before, "county road"))
	return plainNumber.MatchString(n) || (isCount || isNumbered) && !startsWithStreet(after)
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

// All returns a redacted copy of texts.
func All(texts []string) []string {
	texts = slices.Clone(texts)
	for i := range texts {
		texts[i] = Text(texts[i])
	}
	return texts
}
