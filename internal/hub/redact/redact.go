package redact

import (
	"math"
	"regexp"
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/text/width"
)

// What stands in place of the hidden text.
const (
	hiddenContact  = "[contact]"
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
)

// Text returns text without its phone numbers, house numbers, positions, links,
// handles and e-mail addresses, and without the names of those who introduce themselves or are given as a contact.
func Text(text string) string {
	const longestKept = 2000
	shown, kept := lately.Get(text)
	if !kept {
		if shown = hide(text); len(text) <= longestKept {
			lately.Add(text, shown)
		}
	}
	return shown
}

// lately has the last results of Text, since a page is made again whenever one of its rows changes.
var lately, _ = lru.New[string, string](8192) // only a size below 1 fails

func hide(text string) string {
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
	return hideNumbers(text)
}

// All returns a redacted copy of texts.
func All(texts []string) []string {
	texts = slices.Clone(texts)
	for i := range texts {
		texts[i] = Text(texts[i])
	}
	return texts
}
