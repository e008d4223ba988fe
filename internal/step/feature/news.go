package feature

import (
	"cmp"
	"reflect"
	"slices"

	"crest/internal/base/wire"
	trained "crest/internal/step/sense"
)

// News is what is kept of a denial or an all-clear, for the model to judge each of its sender's reports by.
type News struct {
	Gist trained.Gist
	// Named are the kinds that the lexicon has any clue to, and About those that the model takes it to be of.
	Named, About KindSet
	// Spared are those that it does not surely end, whatever the model makes of it.
	Spared KindSet
	People People
	// Which are the flat and the person that it names, and any thing whose going is good news only if that was the trouble.
	Which Terms
	// Words are what it speaks of, the most stressed first.
	Words []Stressed
	// Closes is true if it ends a report of any trouble. Recants is true if it does so as "my mistake" does, and "resolved" does not.
	Closes, Recants bool
	arbiter         *arbiter
}

// Stressed is a term of a message, and how much it matters whether a report has that too.
type Stressed struct {
	Term   Term
	Stress uint8
}

// arbiter is what News needs of its Extractor. Votes outlive that, and must not keep its caches.
type arbiter struct {
	model   *trained.Model
	outputs kindOutputs
}

// Equal reports whether n and other were read alike, by whichever Extractors.
func (n *News) Equal(other *News) bool { return reflect.DeepEqual(n, other) }

// readEnding returns what a text that the model has just read says is over. That is nil if it is only narrowly a dispute, and ends no kind.
func (r *reading) readEnding(f *Features, v *trained.Verdict, spared reservation, inText int) *Ending {
	over := &Ending{News: r.readNews(f, v, inText), Kinds: ^KindSet(0)}
	if spared != (reservation{}) {
		over.News.Spared, over.News.Which = spared.kinds, over.News.Which.and(spared.unless)
		over.News.Closes, over.News.Recants = false, false
	}
	if over.News.Closes {
		return over
	}
	over.Kinds = 0
	for k := range Kind(r.kinds + 1) {
		if over.Ends(r.Fitting(over.News, k)) {
			over.Kinds |= 1 << k
		}
	}
	if over.Kinds == 0 && v.Scores[trained.Dispute] < slices.Max(v.Scores[trained.Question:trained.Danger])+2*trained.Unit {
		return nil
	}
	over.Kinds &^= r.sorts.lives &^ f.Kinds // "We are safe" is no word on others who are trapped.
	return over
}

func (r *reading) readNews(f *Features, v *trained.Verdict, inText int) *News {
	n := &News{Gist: r.model.Gist(&r.text), Named: r.named, About: f.Kinds, Which: r.unitTerm().and(r.nameTerm(0, inText)), arbiter: r.arbiter}
	n.Closes = v.Scores[trained.Closes] > 0
	n.Recants = n.Closes && v.Scores[trained.Recants] > 0
	for at, term := range r.termsByPlace(inText) {
		if stress := r.text.Stress(at); term != 0 && stress > 0 {
			n.Words = append(n.Words, Stressed{term, stress})
		}
	}
	slices.SortStableFunc(n.Words, func(a, b Stressed) int { return cmp.Compare(b.Stress, a.Stress) })
	n.Words = n.Words[:min(len(n.Words), mostTerms)]
	for i := range inText {
		if !r.partOfName(i) {
			n.People |= r.tokens[i].pronoun() | r.person(i)
		}
		if r.isSpanishHe(i) {
			n.People |= somebody
		}
	}
	if n.People = r.withSex(n.People, inText); n.People != 0 {
		r.doubtUnknownWords(n)
	}
	return n
}

// doubtUnknownWords reads a text again without the words that the model was not taught, and leaves n as the reading
// that is less sure to end a plea. The model guesses at such words by their letters, and a guess must show nobody as safe.
func (r *reading) doubtUnknownWords(n *News) {
	known := r.knownWords()
	if isGloss := len(r.text.Own) > 0; isGloss || len(known.Tokens) == len(r.text.Tokens) {
		return
	}
	scores, careful := r.model.Score(known), *n
	careful.Gist, careful.Closes = r.model.Gist(known), n.Closes && scores[trained.Closes] > 0
	careful.Recants = n.Recants && careful.Closes
	if plea := (Trouble{Danger: true}); (&Ending{News: &careful}).Sureness(plea) < (&Ending{News: n}).Sureness(plea) {
		*n = careful
	}
}

// knownWords returns the text without the words that neither the model nor the lexicon knows. That holds until the next call.
func (r *reading) knownWords() *trained.Text {
	known := &r.part
	known.Reset()
	for i, token := range r.text.Tokens {
		if token.Class == trained.Other && !token.Word.Familiar() {
			continue
		}
		for _, clue := range r.text.Clues {
			if clue.Token == i {
				clue.Token = len(known.Tokens)
				known.Clues = append(known.Clues, clue)
			}
		}
		known.Tokens = append(known.Tokens, token)
	}
	return known
}

// termsByPlace returns the term at each of the model's places, or zero. Names have none, since they are compared as places.
func (r *reading) termsByPlace(inText int) []Term {
	terms := make([]Term, len(r.text.Places))
	for at, place := range r.text.Places {
		if i := int(place.Token); 0 <= i && i < inText && !r.partOfName(i) {
			terms[at] = r.termOf(i, r.named)
		}
	}
	return terms
}

// Fitting returns a report of one kind that speaks of just what a message does.
func (e *Extractor) Fitting(news *News, k Kind) Trouble {
	t := Trouble{Kinds: 1 << k &^ 1, Kind: k, Terms: news.Which, Danger: e.sorts.lives.Has(k)}
	for _, word := range news.Words {
		t.Terms = t.Terms.with(word.Term)
	}
	if t.Danger {
		t.People = cmp.Or(news.People&others, news.People, sender)
	}
	return t
}

// encodeEnding appends the fields of an Ending and of its News, each after a byte that says whether there is one.
func encodeEnding(w *wire.Writer, over *Ending) {
	if w.Bool(over != nil); over == nil {
		return
	}
	for _, set := range [...]uint64{uint64(over.Kinds), over.Place.First, over.Place.All} {
		w.Uint(set)
	}
	n := over.News
	if w.Bool(n != nil); n == nil {
		return
	}
	for _, set := range [...]uint64{uint64(n.Named), uint64(n.About), uint64(n.People), uint64(n.Which)} {
		w.Uint(set)
	}
	spared := n.Spared
	if n.Closes {
		spared |= 1 // which is no kind's bit
	}
	w.Uint(uint64(spared))
	w.Bool(n.Recants)
	for _, value := range n.Gist {
		w.Byte(byte(value))
	}
	w.Len(len(n.Words))
	for _, word := range n.Words {
		*w = append(*w, byte(word.Term), word.Stress)
	}
}

func (e *Extractor) decodeEnding(r *wire.Reader) *Ending {
	if !r.Bool() {
		return nil
	}
	over := &Ending{Kinds: KindSet(r.Uint()), Place: Naming{r.Uint(), r.Uint()}}
	if !r.Bool() {
		return over
	}
	n := &News{
		Named: KindSet(r.Uint()), About: KindSet(r.Uint()), People: People(r.UintUpTo(uint64(everyone))), Which: Terms(r.Uint()), arbiter: e.arbiter,
	}
	spared := KindSet(r.Uint())
	n.Spared, n.Closes, n.Recants = spared&^1, spared.Has(0), r.Bool()
	for i := range n.Gist {
		n.Gist[i] = int8(r.Byte())
	}
	for range r.UintUpTo(mostTerms) {
		n.Words = append(n.Words, Stressed{Term(r.Byte()), r.Byte()})
	}
	over.News = n
	return over
}
