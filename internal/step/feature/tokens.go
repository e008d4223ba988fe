package feature

import (
	"slices"
	"strings"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
	trained "crest/internal/step/sense"
)

// All of a valid report's text and tags is read. A file may hold longer ones, and none may take long.
const (
	maxTextBytes = report.MaxTextBytes
	maxTagBytes  = report.MaxTagBytes
	maxTags      = report.MaxTags
)

// token is a word in its context.
type token struct {
	raw string
	// own is the word as spelled, and as the word that it is taken for.
	own, as *word
	class   class
	gap     gap
	shape   letterCase
	// tag is true in a tag or hashtag, and initial where a capital means nothing.
	tag, initial bool
	// proper is true for a capital that marks a name.
	proper bool
	// headline is true in a clause that has a capital on nearly every word.
	headline bool
	// name says whether the word belongs to a name, whatever else it may mean.
	name certainty
	// listed is true inside a name from the gazetteer.
	listed bool
	// asks is true before a question mark.
	asks bool
	// opens is true for the first word of a clause, or the first after "ok" or "thanks".
	opens bool
	// and, numbered and colon are those of its piece.
	and, numbered, colon bool
}

type certainty uint8

const (
	unlikely certainty = iota
	perhaps
	surely
)

// keyWord returns the word whose key stands for t in names.
func (t *token) keyWord() *word {
	if t.as.translated() {
		return t.as
	}
	return t.own
}

// reading holds the working memory for one report or phrase.
type reading struct {
	*Extractor
	// lookup returns the word for a folded spelling.
	lookup func(folded []byte) *word

	tokens []token
	// inBox is the first token of the place box, which comes after the text and the tags.
	inBox int
	fleet map[string]geo.Point
	doubt position.Doubt
	// unit is the flat, room or lot that the report gives.
	unit string
	// foreign is true for a text in a language that the lexicon lacks.
	foreign bool
	// explained is true if the lexicon knows what happened.
	explained bool
	// dying is true if the model takes a danger in the text to be a matter of minutes.
	dying  bool
	stated Stated
	// named are the kinds that the lexicon has any clue to in the text.
	named KindSet
	// typed is the report's text, and glossed the same as it is read. verbatim keeps any text from being glossed.
	typed    string
	glossed  glossed
	verbatim bool
	// isPart is true while the text is only some clauses of a report's.
	isPart bool

	tags       []tagSpan
	hits       []hit
	addresses  []address
	mentions   []mention
	candidates []candidate
	buffer     []byte
	text       trained.Text
	// part is some of text, to be read by itself.
	part trained.Text
}

// nobody stands beyond the ends of a run of words.
var nobody = func() *token {
	w := newWord("", stop)
	return &token{own: w, as: w, class: stop, gap: sentence}
}()

// before returns the token that could share a name with token i, on its left.
func (r *reading) before(i int) *token {
	if i == 0 || r.tokens[i].gap > space {
		return nobody
	}
	return &r.tokens[i-1]
}

// after is before, on the right.
func (r *reading) after(i int) *token {
	if i+1 >= len(r.tokens) || r.tokens[i+1].gap > space {
		return nobody
	}
	return &r.tokens[i+1]
}

func (r *reading) addText(text string) {
	for p := range pieces(text) {
		first := len(r.tokens)
		if p.hashtag || numberStart(p.raw) > 0 || startsUnspaced(p.raw) {
			r.addPiece(p, p.hashtag)
		} else {
			r.addWord(p)
		}
		r.noteSigns(first, p)
		if n := len(r.tokens); n > 0 && p.asks {
			r.tokens[n-1].asks = true
		}
	}
}

// noteSigns gives token i the signs that stood before its piece.
func (r *reading) noteSigns(i int, p piece) {
	if i < len(r.tokens) {
		r.tokens[i].and, r.tokens[i].numbered, r.tokens[i].colon = p.and && i > 0, p.numbered, p.colon
	}
	// "C/ Olmo" is "calle Olmo", but "Ave C/5th" is a corner.
	if i > 0 && i < len(r.tokens) && p.and && r.tokens[i-1].own.text == "c" && r.before(i-1).class != facility && r.tokens[i].shape == title {
		c, w := &r.tokens[i-1], r.word("calle")
		c.raw, c.own, c.as, c.class, c.shape = "Calle", w, w, w.class, title
		r.tokens[i].gap, r.tokens[i].and, r.tokens[i].initial = space, false, false
	}
}

// addBox reads the place box as if it followed "at". No word in it says what happened.
func (r *reading) addBox(box string) {
	if r.inBox = len(r.tokens); box == "" {
		return
	}
	r.addText("at " + r.hereInEnglish(box))
	for i := r.inBox; i < len(r.tokens); i++ {
		if t := &r.tokens[i]; t.class == telling && r.after(i).class == facility {
			t.class = plain
		}
	}
}

func (r *reading) addWord(p piece) {
	w := r.word(p.raw)
	if at := r.seam(p.raw, w); at > 0 {
		r.add(p.raw[:at], r.word(p.raw[:at]), p.gap, false)
		p.raw, p.gap = p.raw[at:], space
		w = r.word(p.raw)
	}
	r.add(p.raw, w, p.gap, false)
	r.moveSpace()
	r.joinLetters()
}

// addPiece splits a hashtag at its capitals, or else at known words: the capitals
// in "#MagatorBridge" show that there is no gator.
func (r *reading) addPiece(p piece, tag bool) {
	if startsUnspaced(p.raw) && r.Extractor != nil { // the gazetteer's own names are whole words
		r.addUnspaced(p, tag)
		return
	}
	camel := p.hashtag && humpLength(p.raw) < len(p.raw)
	for raw, g := p.raw, p.gap; raw != ""; g = joined {
		n := len(raw)
		if p.hashtag {
			n = r.partLength(raw)
		}
		if start := numberStart(raw[:n]); start > 0 {
			n = start
		}
		if w := r.word(raw[:n]); p.hashtag && (!camel || caseOf(raw[:n]) != title) && w.runTogether() {
			r.addParts(raw[:n], w, g)
		} else {
			r.add(raw[:n], w, g, tag)
		}
		raw = raw[n:]
	}
}

// runTogether reports whether w, in a hashtag, may be several words.
func (w *word) runTogether() bool { return len(w.text) >= minSplitBytes && w.strange() }

func (r *reading) addParts(raw string, w *word, g gap) {
	r.buffer = append(r.buffer[:0], w.text...)
	start := 0
	for _, letters := range *r.splits.get(r.buffer, r.splitPoints) {
		if end := letterOffset(raw, letters); end > start {
			r.add(raw[start:end], r.word(raw[start:end]), g, true)
			start, g = end, joined
		}
	}
}

func (r *reading) word(raw string) *word {
	r.buffer = appendFolded(r.buffer[:0], raw)
	return r.lookup(r.buffer)
}

// maxAbbreviation is the longest word that a full stop may follow inside a
// name, as in "St. Mary" and "Av. Central".
const maxAbbreviation = 2

// abbreviated reports whether t is a facility cut short that opens a name, as in "Col. Roma".
func (t *token) abbreviated() bool {
	return t.leads() && len(t.own.text) == maxAbbreviation+1 && !strings.ContainsAny(t.own.text[maxAbbreviation:], "aiou")
}

var interjections = strings.Fields("ok okay yes yeah yep thanks thx ty update nvm help please pls")

// add appends a token, unless its word folds to nothing. So every token has a first
// byte in its spelling and its key, and no name has an empty word.
func (r *reading) add(raw string, w *word, g gap, tag bool) {
	if w.text == "" {
		return
	}
	t := token{raw: raw, own: w, as: w, class: w.class, gap: g, shape: caseOf(raw), tag: tag, initial: g >= comma}
	if n := len(r.tokens); n > 0 && g == period {
		last := &r.tokens[n-1]
		switch short := last.own.translated() && len(last.own.text) <= maxAbbreviation || last.abbreviated(); {
		case r.endsInTitle():
			t.gap, t.initial = space, false
		case short && !r.endsSentence(&t):
			t.gap = space
		}
	}
	if t.opens = t.gap >= comma; !t.opens && len(r.tokens) > 0 {
		last := &r.tokens[len(r.tokens)-1]
		t.opens = last.opens && slices.Contains(interjections, last.own.text)
	}
	r.tokens = append(r.tokens, t)
}
