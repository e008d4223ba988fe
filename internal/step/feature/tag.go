package feature

import (
	"regexp"
	"strings"
)

// addTag reads a tag without spaces as a hashtag.
func (r *reading) addTag(tag string) {
	tag = strings.TrimSpace(tag)
	tag = r.withoutKey(r.asCode(tag))
	compact := !strings.Contains(tag, " ")
	for p := range pieces(tag) {
		p.hashtag = p.hashtag || compact
		r.addPiece(p, true)
	}
}

// withoutKey returns what a tag such as "loc:pelican-bridge" says. An unknown key
// is an app's word, which every report shares. A number needs its key: "zone:4".
func (r *reading) withoutKey(tag string) string {
	at := strings.IndexAny(tag, ":=")
	if at < 1 || at == len(tag)-1 || strings.ContainsAny(tag[:at], " #") || tag[at+1] == '/' {
		return tag
	}
	key, value := r.word(tag[:at]), strings.TrimSpace(tag[at+1:])
	switch {
	case key.class != stop && strings.Trim(value, digits) == "":
		return tag[:at] + "_" + value
	case key.class == unknown && !key.listed && key.formOf == nil:
		return value
	}
	return tag
}

// gridCode matches a tag such as "cell:12_-34" or "r12-c7".
var gridCode = regexp.MustCompile(`^#?([A-Za-z]*)[:=_/-]{0,2}[A-Za-z]?[0-9.]+(?:[:_,/-]{1,2}[A-Za-z]?[0-9.]+)+$`)

// codeMarks spells a code's marks as letters.
var codeMarks = strings.NewReplacer("#", "", ":", "x", "=", "x", "_", "x", ",", "x", "/", "x", "-", "m", ".", "p")

// asCode makes one word of a tag of several numbers. As separate words they would
// be compared in any order, and each would name a whole row of a grid.
func (r *reading) asCode(tag string) string {
	if tag == "" || !isDigit(tag[len(tag)-1]) || !strings.ContainsAny(tag, ":_,/-") {
		return tag
	}
	parts := gridCode.FindStringSubmatch(tag)
	if parts == nil || len(parts[1]) != 1 && r.word(parts[1]).class == stop {
		return tag
	}
	return codeMarks.Replace(tag)
}
