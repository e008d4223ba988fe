package feature

import "strings"

// seamOf returns where a space is missing from text, as in "floodingat", or 0. One
// side must be a long word that says what happened, and the other a stop word:
// "firestone" is no fire, and "marshall" no marsh.
func (v *vocabulary) seamOf(text string) int {
	const minTelling = 6
	stuck := func(a, b *word) bool { return a.class == telling && len(a.text) >= minTelling && b.class == stop }
	for at := 2; at < len(text)-1; at++ {
		if left, right := v.words[text[:at]], v.words[text[at:]]; left != nil && right != nil && (stuck(left, right) || stuck(right, left)) {
			return at
		}
	}
	return 0
}

// seam returns where in raw, which spells w, a space is missing, or 0. A capital
// shows it in "atHarbor" and "PelicanBridge", but not in "McNeil" or "DeSoto".
func (r *reading) seam(raw string, w *word) int {
	if w.spelt() {
		return 0
	}
	if at := humpLength(raw); at > 1 && at < len(raw) && !strings.ContainsFunc(raw[:at], isApostrophe) {
		if left, right := r.word(raw[:at]).class, r.word(raw[at:]).class; left != link && left != unknown || right == facility || right == telling {
			return at
		}
	}
	mayBeStreet := len(r.tokens) > 0 && r.tokens[len(r.tokens)-1].own.class == number // "968 alvarado lane"
	if w.seam == 0 || !w.strange() || caseOf(raw) == title || mayBeStreet {
		return 0
	}
	return letterOffset(raw, w.seam)
}

// strange reports whether nothing is known of w, even as a form or a typo.
func (w *word) strange() bool { return !w.spelt() && w.typoOf == nil && w.listedAs == 0 }

// moveSpace mends a space that was typed a letter early or late, as in "ga sleak"
// and "Tarpo nLevee", between the last two tokens. Both words must come out
// known, unless a capital shows where the second begins. Neither may be known as
// it stands, or "de lola" would be "del ola".
func (r *reading) moveSpace() {
	n := len(r.tokens)
	if n < 2 || r.tokens[n-1].gap != space {
		return
	}
	a, b := &r.tokens[n-2], &r.tokens[n-1]
	if a.own.spelt() || b.own.spelt() || a.tag || b.tag {
		return
	}
	var left, right string
	switch last := len(a.raw) - 1; {
	case len(b.raw) > 1 && b.shape != title && isLetter(b.raw[0]) && r.inLexicon(b.raw[1:]):
		left, right = a.raw+b.raw[:1], b.raw[1:]
		if !r.word(left).spelt() && (b.shape != lower || caseOf(right) != title) {
			return
		}
	case last > 0 && isLetter(a.raw[last]) && r.inLexicon(a.raw[:last]):
		left, right = a.raw[:last], a.raw[last:]+b.raw
		if !r.word(right).spelt() && (caseOf(left) == caseless || caseOf(right) != title) {
			return
		}
	default:
		return
	}
	first := *a
	r.tokens = r.tokens[:n-2]
	r.add(left, r.word(left), first.gap, false)
	r.add(right, r.word(right), space, false)
}

// joinLetters makes one word of the last tokens, if they are single letters that spell a word of trouble or a plea: "H E L P", "S.O.S.".
func (r *reading) joinLetters() {
	const shortest, longest = 3, 10
	raw := ""
	for from := len(r.tokens) - 1; from >= 0 && len(r.tokens[from].raw) == 1 && len(raw) < longest; from-- {
		if raw = r.tokens[from].raw + raw; len(raw) >= shortest && r.word(raw).cue&(cueBad|cueWant|cueWorse) != 0 {
			gap := r.tokens[from].gap
			r.tokens = r.tokens[:from]
			r.add(raw, r.word(raw), gap, false)
			return
		}
	}
}

// unmangled undoes what a gateway may do to a text: UTF-16 that was taken for bytes, and spaces that were left escaped.
func unmangled(text string) string {
	if !strings.Contains(text, " ") && !strings.Contains(text, "://") {
		text = strings.ReplaceAll(text, "%20", " ")
	}
	return strings.ReplaceAll(text, "\x00", "")
}

// spelt reports whether w is a word of the lexicon or the gazetteer as it stands.
func (w *word) spelt() bool { return w.class != unknown || w.listed || w.noun || w.formOf != nil }

func (r *reading) inLexicon(raw string) bool {
	r.buffer = appendFolded(r.buffer[:0], raw)
	return r.vocabulary.words[string(r.buffer)] != nil
}

func isLetter(b byte) bool { return 'a' <= b|0x20 && b|0x20 <= 'z' }
