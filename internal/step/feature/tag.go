package feature

import (
	"cmp"
	"regexp"
	"strings"

	trained "crest/internal/step/sense"
)

// addTag reads a tag without spaces as a hashtag.
func (r *reading) addTag(tag string) {
	tag = strings.TrimSpace(tag)
	tag = r.withoutKey(r.asCode(tag))
	from := len(r.tokens)
	add := func(tag string) {
		compact := !strings.Contains(tag, " ")
		for p := range pieces(tag) {
			p.hashtag = p.hashtag || compact
			r.addPiece(p, true)
		}
	}
	if add(tag); !strings.ContainsAny(tag, ":="+digits) { // which is a code, in no language
		r.putInEnglish(from, tag, add)
	}
	if len(r.tokens) > from {
		r.tags = append(r.tags, tagSpan{from, len(r.tokens), strings.HasPrefix(tag, "#")})
	}
}

// tagSpan is one of a report's tags.
type tagSpan struct {
	from, to int // tokens
	hashtag  bool
}

// tagText returns a tag as the model reads it by itself. That holds until the next call.
func (r *reading) tagText(tag tagSpan) *trained.Text {
	inText := len(r.text.Tokens)
	text := r.alone(tag.from, r.text.Tags[tag.from-inText:tag.to-inText])
	text.IsTag = true
	return text
}

// tagBar is higher than a message's bar, since a tag that is misread is so on every report that has it.
const tagBar = trained.Unit

// hearTags makes a call of a report with a tag that says by itself that a life is in danger, such as the type
// TRAPPED. The text then gives only details, so no calm word in it outweighs the tag. Only an all-clear does.
func (r *reading) hearTags(f *Features, inText int) {
	if f.Danger || r.model == nil {
		return
	}
	for _, tag := range r.tags {
		text := r.tagText(tag)
		kinds := r.bridge.fromModel(text.Clued()) & r.sorts.lives
		slogan := tag.hashtag && kinds == 0 // "#SOS" is on posts of every sort
		if slogan || f.Stance != Happening && r.isTopic(tag) || r.model.Score(text)[trained.Danger] <= tagBar || r.endsPlea(f, kinds, inText) {
			continue
		}
		if f.Stance != Happening {
			f.Kinds, f.Kind, f.Guessed = 0, 0, false
		}
		if f.Kinds |= kinds; f.Kind == 0 && kinds != 0 {
			f.Kind = kinds.lowest()
		}
		f.Stance, f.Danger, f.Over = Happening, true, nil
		return
	}
}

// isTopic reports whether a tag may only say what a message is about, as "rescue" does on an offer of a boat.
func (r *reading) isTopic(tag tagSpan) bool {
	first := &r.tokens[tag.from].as.sense
	return tag.hashtag || tag.to-tag.from == 1 && first.named|first.supplies != 0
}

// endsPlea reports whether f's text would end a plea of some kinds that its sender had made before.
func (r *reading) endsPlea(f *Features, kinds KindSet, inText int) bool {
	plea := Features{Kinds: cmp.Or(kinds, r.sorts.rescue), Danger: true}
	plea.Kind, plea.People = plea.Kinds.lowest(), r.peopleAtStake(&plea, inText)
	return f.Ends(plea.Trouble())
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
