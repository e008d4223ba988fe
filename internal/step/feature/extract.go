package feature

import (
	"cmp"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/geo"
	"crest/internal/model/position"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	trained "crest/internal/step/sense"
)

// The sizes of the caches. An entry takes a few hundred bytes once it is filled.
var wordSlots, phraseSlots, splitSlots = 1 << 15, 1 << 16, 1 << 13

// KeepFewWords shrinks the caches to what one cloudlet's reports need, which saves 35 MB
// once they are full, and has its two readers share each reading. It must come before any Extractor is made.
func KeepFewWords() { wordSlots, phraseSlots, handoverRoom = 1<<13, 1<<13, 1<<13 }

// Extractor reads reports by one version of the rules. It is safe for
// concurrent use, and its results depend on nothing that it read before.
type Extractor struct {
	// MissesCries, if it is set before any use, finds only the dangers that earlier releases surely found too.
	MissesCries bool

	siteM      int64
	kinds      int
	vocabulary *vocabulary
	gazetteer  *gazetteer
	dictionary dictionary
	model      *trained.Model
	bridge     *bridge
	sorts      kindSorts
	arbiter    *arbiter

	words    cache[*word]
	others   cache[*trained.Word] // pictures, and the words of glossed texts
	splits   cache[[]int]
	phrases  cache[Phrase]
	kept     cache[Phrase]
	listed   cache[*Phrase] // by name
	readings sync.Pool
	handover *handover
	// forgotten is the number of forgettings that it has heeded.
	forgotten atomic.Uint64
}

// NewExtractor prepares to read reports by r, which must be valid.
func NewExtractor(r *rules.Rules) *Extractor { return NewExtractorWith(r, trained.Builtin()) }

// NewExtractorWith is NewExtractor with another model, for training and comparison.
// With none, the lexicon reads alone and every report is Happening.
func NewExtractorWith(r *rules.Rules, model *trained.Model) *Extractor {
	v := newVocabulary(&r.Lexicon)
	g := newGazetteer(r, v)
	b := newBridge(&r.Lexicon)
	sorts := newKindSorts(b)
	return &Extractor{
		siteM:      r.Settings.SiteM,
		kinds:      len(r.Lexicon.Kinds),
		vocabulary: v,
		gazetteer:  g,
		dictionary: newDictionary(v),
		model:      model,
		bridge:     b,
		handover:   newHandover(),
		sorts:      sorts,
		arbiter:    &arbiter{model, b.outputs},
		words:      make(cache[*word], wordSlots),
		others:     make(cache[*trained.Word], splitSlots),
		splits:     make(cache[[]int], splitSlots),
		phrases:    make(cache[Phrase], phraseSlots),
		kept:       make(cache[Phrase], phraseSlots),
		listed:     make(cache[*Phrase], min(8*g.Len()+1, phraseSlots)),
	}
}

// Extract returns the features of a report received at site, which may be nil, in a fleet of one.
func (e *Extractor) Extract(rep *report.Report, site *geo.Point) Features {
	return e.ExtractAt(rep, Where{Site: site})
}

// ExtractAt returns the features of a report.
func (e *Extractor) ExtractAt(rep *report.Report, where Where) (f Features) {
	e.readOrRaise(rep, where, func(_ *reading, read Features) { f = read })
	return f
}

// take fills r with a report's tokens, places and addresses. It returns its text in English,
// the number of tokens in that, and the position that it writes, if that has a precision.
func (r *reading) take(rep *report.Report, where Where) (text string, inText int, written position.Fix) {
	site := where.Site
	r.tokens, r.tags = r.tokens[:0], r.tags[:0]
	box, inBox := cutPosition(rep.Place, maxTagBytes, coarsestM, site, position.Parse)
	text, written = cutPosition(withoutAnsweringNo(unmangled(rep.Text)), maxTextBytes, coarsestM, site, position.Find)
	r.addText(text)
	r.typed = text
	r.glossed = r.putInEnglish(0, text, r.addText)
	r.dropPastCause()
	inText = len(r.tokens)
	for _, tag := range rep.Tags[:min(len(rep.Tags), maxTags)] {
		// A coarse position is the code of a grid's cell.
		tag, inTag := cutPosition(tag, maxTagBytes, compactM, site, position.Find)
		written = cmp.Or(written, inTag)
		r.addTag(tag)
	}
	written = cmp.Or(inBox, written)
	r.addBox(box)

	r.readContext()
	if written.PrecisionM > 0 && !written.Short() && !written.View {
		r.findPlaces(spot{at: written.At, precisionM: written.PrecisionM}, site)
	} else {
		r.findPlaces(where.spotOf(rep.Location, nil), site)
	}
	r.markNames()
	r.findAddresses()
	return r.glossed.english, inText, written
}

func (r *reading) read(rep *report.Report, site *geo.Point) Features {
	where := Where{site, r.fleet}
	r.tokens, r.doubt, r.unit = r.tokens[:0], position.None, ""
	if rep.Withdraws {
		return Features{Stance: Aside}
	}
	text, inText, written := r.take(rep, where)
	f := Features{Tagged: r.inBox > inText, PhotoOnly: r.inBox == 0 && strings.TrimSpace(rep.Text) == "" && !rep.Danger}

	// The place box never says what happened.
	all := r.tokens
	r.unit = r.findUnit()
	r.tokens = all[:r.inBox]
	told := r.judge(&f, text, inText)
	r.keepPlea(&f, r.typed, inText)
	r.keepRunOnPlea(&f, text, inText)
	if r.tokens = all; rep.Danger {
		f.Danger, f.Stance, f.Over = true, Happening, nil
	}
	r.hearTags(&f, inText)
	if f.Danger || rep.NoDanger {
		f.PleaChance = 0
	}
	mayBeAway := false
	if r.LivesAtStake(&f) {
		f.People = r.withSex(r.peopleAtStake(&f, inText), inText)
		f.Plight = r.readPlight(&f, inText)
		mayBeAway = r.dropDoubtfulTowns(&f, where, rep.Relayed)
	}
	if f.Stance == Happening {
		f.Terms = r.termsOfReport(f.Kinds)
		r.putSceneFirst(told, inText)
	}
	f.Phrases = r.readPhrases(rep, told, inText, f.Stance)
	r.locate(&f, rep, where, written)
	if mayBeAway && f.Source == Site {
		f = f.Unpinned()
	}
	f.Relayed, f.InTown = rep.Relayed && f.Source == Nowhere, f.Source == Pin && r.wordsAsTown(&f, inText)
	f.setHousesApart()
	f.placeEnding()
	f.PhotoOnly = f.PhotoOnly && len(f.Phrases) == 0
	return f
}

func (e *Extractor) newReading() *reading {
	e.forgetIfAsked()
	if r, ok := e.readings.Get().(*reading); ok {
		r.fleet = nil
		return r
	}
	return &reading{Extractor: e, lookup: e.lookupWord}
}

func (e *Extractor) lookupWord(folded []byte) *word { return *e.words.get(folded, e.describe) }

// describe says what a spelling is or may be. A word of the gazetteer is never a typo.
func (e *Extractor) describe(text string) *word {
	if w := e.vocabulary.words[text]; w != nil {
		return w
	}
	w := e.vocabulary.stranger(text)
	w.listed = e.gazetteer.lists(w.key)
	if w.class != unknown || w.listed || w.formOf != nil {
		return w
	}
	e.vocabulary.findTypo(w)
	w.seam = utf8.RuneCountInString(text[:e.vocabulary.seamOf(text)])
	if key, how := e.gazetteer.correct(w.key); how != unrelated {
		w.listedAs = xxhash.Sum64String(key)
	}
	return w
}
