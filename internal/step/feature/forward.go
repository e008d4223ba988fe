package feature

import (
	"html"
	"regexp"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// The ways in which apps and people mark a text as somebody else's. "RT 9" is a
// route, so a retweet needs its handle or a colon.
const (
	forwardWord = `(?:fwd|fw|forwarded|reposted|repost|re-?enviad[oa]|transf[ée]r[ée]|encaminhad[oa]|copied|copiado)`
	forwardTail = `(?: (?:message|msg|text|as received|many times|and pasted|y pegado|muchas veces|varias veces|(?:tal )?como (?:me )?(?:lleg[oó]|lo recib[ií])|plusieurs fois))*`
	forwardFrom = `(?: (?:from|by|via|de|desde|por) [^:\])\n]{1,40}[:\])\n])?`
	forwardMark = `(?:mensaje |message )?` + forwardWord + forwardTail + forwardFrom
	retweetMark = `(?:rt|mt|retweet):? ?@\w+`
	otherMark   = `(?:(?:rt|rv|retweet|copy(?:/| and | & | )paste|passing (?:this|it) (?:on|along)|shar(?:ed|ing) as received|me (?:lo )?(?:reenviaron|pasaron))\s*:)`
	punctuation = `[^\pL\pN#]*`
)

var (
	opensForward  = regexp.MustCompile(`(?i)^(?:` + punctuation + `(?:` + retweetMark + `|` + otherMark + `|` + forwardMark + `(?:[^\pL\pN]|$)))+`)
	quotesForward = regexp.MustCompile(`(?i)(?:\s` + retweetMark + `|\s(?:fwd|fw):|--+ ?` + forwardMark + `)`)
	closesForward = regexp.MustCompile(`(?i)[(\[.!\n-]\s*` + forwardMark + punctuation + `$`)
)

// forwardClues spare nearly every report the patterns: each mark has one of these runs of
// plain letters. They are filed by length.
var forwardClues = func() (clues [16][]string) {
	//nolint:misspell // French
	for clue := range strings.FieldsSeq(`rt mt rv retweet fwd fw forwarded repost reposted reenviado reenviada enviado enviada reenviaron
		pasaron transf transfer transfere encaminhado encaminhada copied copiado paste passing shared sharing`) {
		clues[len(clue)] = append(clues[len(clue)], clue)
	}
	return clues
}()

// Forward identifies the whole text that a report passes on under a mark such as
// "Fwd:" or "RT @name". It ignores the marks, case, punctuation and links. It
// returns false for a report in the sender's own words.
func Forward(text string) (id uint64, ok bool) {
	if !mayForward(text) {
		return 0, false
	}
	body := withoutForwardMarks(text)
	if len(body) == len(text) {
		return 0, false
	}
	var words []byte
	for p := range pieces(html.UnescapeString(body)) {
		words = append(appendFolded(words, p.raw), ' ')
	}
	return xxhash.Sum64(words), len(words) > 0
}

func mayForward(text string) bool {
	for i := 0; i < len(text); i++ {
		from := i
		for i < len(text) && isLetter(text[i]) {
			i++
		}
		for _, clue := range forwardClues[min(i-from, len(forwardClues)-1)] {
			if text[from]|0x20 == clue[0] && strings.EqualFold(text[from:i], clue) {
				return true
			}
		}
	}
	return false
}

// withoutForwardMarks returns the text that is passed on, without any comment before it.
func withoutForwardMarks(text string) string {
	if at := quotesForward.FindStringIndex(text); at != nil {
		text = text[at[0]:]
	}
	return closesForward.ReplaceAllString(opensForward.ReplaceAllString(text, ""), "")
}
