package photo

import (
	"strings"
	"unicode"
	"unicode/utf8"
)

// OneLine gives all of a report's text as one line.
func OneLine(text string) string {
	isGap := func(r rune) bool { return unicode.IsSpace(r) || unicode.IsControl(r) }
	return strings.Join(strings.FieldsFunc(strings.ToValidUTF8(text, "\uFFFD"), isGap), " ")
}

// Excerpt gives a report's text as one line of at most MaxTextBytes.
func Excerpt(text string) string {
	const ellipsis = "…"
	text = OneLine(text)
	if len(text) <= MaxTextBytes {
		return text
	}
	end := MaxTextBytes - len(ellipsis)
	for !utf8.RuneStart(text[end]) {
		end--
	}
	// Half of an e-mail address would not be known as one, and so not be redacted.
	if gap := strings.LastIndexByte(text[:end+1], ' '); gap > end/2 {
		end = gap
	}
	return text[:end] + ellipsis
}

// Wording is the same for two texts whose excerpts differ only in letter case.
func Wording(text string) string { return strings.ToLower(Excerpt(text)) }

// Bytes is about how much room a report takes.
func (r *Report) Bytes() int {
	const rest = 200
	return rest + len(r.Content.Text) + len(r.Content.Place) + len(r.Content.Reporter) + len(r.Content.Contact) + len(strings.Join(r.Content.Tags, ""))
}
