package feature

import (
	"math/bits"
	"slices"
	"strings"
	"sync"

	"crest/internal/model/rules"
	trained "crest/internal/step/sense"
)

// bridge joins the model, which was taught the built-in lexicon, to the rules in force.
type bridge struct {
	// kindOf gives the kind of each of the model's, or zero for one that the rules lack.
	kindOf [len(trained.Kinds)]Kind
	// known holds those that the rules have.
	known   trained.Set
	outputs kindOutputs
	// changes holds the entries that the operator added, moved or removed, by their first word.
	changes map[string][]change
}

type change struct {
	rest []string
	// kinds is what the entry now stands for, if it was added.
	kinds KindSet
}

var builtinLexicon = sync.OnceValue(func() *rules.Lexicon { return &rules.Default().Lexicon })

func wordLists(k *rules.Kind) [][]string {
	return [][]string{k.Words, k.Hints, k.Things, k.Supplies, k.Subjects, k.Signs, k.Background}
}

func newBridge(l *rules.Lexicon) *bridge {
	b, builtin := &bridge{changes: map[string][]change{}}, builtinLexicon()
	taught := make([][]*rules.Kind, len(l.Kinds)+1)
	for i := range builtin.Kinds {
		old := &builtin.Kinds[i]
		if output := slices.Index(trained.Kinds[:], old.Name); output >= 0 {
			k := heir(l, old)
			b.kindOf[output], taught[k] = k, append(taught[k], old)
			if b.outputs[k] |= 1 << output; k != 0 {
				b.known |= 1 << output
			}
		}
	}
	for i := range l.Kinds {
		k, kind := &l.Kinds[i], KindSet(1)<<(i+1)
		for n, now := range wordLists(k) {
			var before []string
			for _, old := range taught[i+1] {
				before = append(before, wordLists(old)[n]...)
			}
			b.note(missingFrom(before, now), kind)
			b.note(missingFrom(now, before), 0)
		}
		if len(taught[i+1]) == 0 {
			b.note([]string{k.Name}, kind)
		}
	}
	b.note(missingFrom(builtin.Damage, l.Damage), ^KindSet(0))
	b.note(missingFrom(builtin.Lack, l.Lack), ^KindSet(0))
	b.note(missingFrom(builtin.Neutral, l.Neutral), 0)
	return b
}

// heir returns the kind of l that has old's name, or else most of its entries.
func heir(l *rules.Lexicon, old *rules.Kind) Kind {
	if i := slices.IndexFunc(l.Kinds, func(k rules.Kind) bool { return k.Name == old.Name }); i >= 0 {
		return Kind(i + 1)
	}
	entries := slices.Concat(wordLists(old)...)
	best, fewest := Kind(0), (len(entries)+1)/2
	for i := range l.Kinds {
		if lost := len(missingFrom(slices.Concat(wordLists(&l.Kinds[i])...), entries)); lost < fewest {
			best, fewest = Kind(i+1), lost
		}
	}
	return best
}

// missingFrom returns the entries that list lacks.
func missingFrom(list, entries []string) (missing []string) {
	if slices.Equal(list, entries) {
		return nil
	}
	has := make(map[string]bool, len(list))
	for _, entry := range list {
		has[foldPhrase(entry)] = true
	}
	for _, entry := range entries {
		if !has[foldPhrase(entry)] {
			missing = append(missing, entry)
		}
	}
	return missing
}

func (b *bridge) note(entries []string, kinds KindSet) {
	for _, entry := range entries {
		if words := strings.Fields(foldPhrase(entry)); len(words) > 0 {
			b.changes[words[0]] = append(b.changes[words[0]], change{words[1:], kinds})
		}
	}
}

// kindOutputs gives the model's kinds that each of the rules' stands for.
type kindOutputs [rules.MaxKinds + 1]trained.Set

func (o *kindOutputs) of(kinds KindSet) (set trained.Set) {
	for ; kinds != 0; kinds &= kinds - 1 {
		set |= o[kinds.lowest()]
	}
	return set
}

func (b *bridge) fromModel(set trained.Set) (kinds KindSet) {
	for ; set != 0; set &= set - 1 {
		kinds |= 1 << b.kindOf[bits.TrailingZeros64(uint64(set))]
	}
	return kinds &^ 1
}

// hideChanged hides from the model the spelling of each entry that the operator
// changed, since what it learnt of those no longer holds. It returns the kinds
// that the added ones stand for, and whether it hid any word.
func (r *reading) hideChanged(inText int) (own KindSet, hid bool) {
	for i := range r.tokens {
		for _, c := range r.changesAt(i) {
			end := r.changeEnd(i, c.rest)
			if end > 0 {
				own |= c.kinds
			}
			for j := i; j < min(end, inText); j++ {
				r.text.Tokens[j].Word, hid = trained.Unspelt, true
				r.text.Tokens[j].Class = trained.Other
				if c.kinds != 0 {
					r.text.Tokens[j].Class = max(r.tokens[j].as.part(), trained.Thing)
				}
			}
		}
	}
	return own, hid
}

// changesAt returns the changed entries whose first word token i may be.
func (r *reading) changesAt(i int) (changes []change) {
	if len(r.bridge.changes) == 0 {
		return nil
	}
	for _, first := range r.tokens[i].forms() {
		changes = append(changes, r.bridge.changes[first]...)
	}
	return changes
}

// part returns the class of w in an entry that the operator added.
func (w *word) part() trained.Class {
	if w.sense.things|w.sense.supplies|w.sense.subjects != 0 {
		return trained.Thing
	}
	return trained.KindWord
}

// changeEnd returns the end of the words rest if they follow token i, or 0.
func (r *reading) changeEnd(i int, rest []string) int {
	for spare := maxFillers; len(rest) > 0; i++ {
		switch t := r.after(i); {
		case t != nobody && slices.Contains(t.forms(), rest[0]):
			rest = rest[1:]
		case t.as.sense.roles&filler != 0 && spare > 0:
			spare--
		default:
			return 0
		}
	}
	return i + 1
}

// forms returns the entries that t may stand for. A removed entry is not in the
// vocabulary, so the endings are tried without it.
func (t *token) forms() []string {
	text := t.own.text
	if text == "" {
		return nil
	}
	forms := []string{text, t.as.text}
	for _, e := range endings[text[len(text)-1]] {
		if stem, ok := strings.CutSuffix(text, e.inflected); ok && len(stem) >= minStem {
			forms = append(forms, stem+e.base)
		}
	}
	return forms
}

// kindSorts are the rules' kinds that the reader treats specially.
type kindSorts struct {
	// lives are about people.
	lives, rescue, medical, missing KindSet
	// perils can kill whoever is there.
	perils KindSet
	// needs and services are of things that can be lacked.
	needs, services KindSet
	// spreading may come from their scene, and solid are of structures that nothing is in.
	spreading, solid                   KindSet
	fire, leaks, flood, road, collapse KindSet
	// comings are over when something has left, lacks when something has come, and breaks when something is sound.
	comings, lacks, breaks KindSet
	// ofPeople befall somebody, and no thing.
	ofPeople KindSet
}

func newKindSorts(b *bridge) kindSorts {
	of := func(names ...string) KindSet { return b.fromModel(trained.SetOf(names...)) }
	return kindSorts{
		lives: of("rescue", "medical", "missing"), rescue: of("rescue"), medical: of("medical"), missing: of("missing"),
		perils: of("fire", "gas", "chemical", "explosion", "flood", "tsunami", "landslide", "collapse", "tornado", "crash", "rescue", "medical"),
		needs:  of("water", "food", "shelter", "supplies", "fuel"), services: of("power", "communications"),
		spreading: of("flood", "fire", "gas", "chemical", "security", "tree", "debris", "animal", "tornado", "sewage", "crash", "disease"), solid: of("bridge", "levee"),
		fire: of("fire"), leaks: of("gas", "chemical"), flood: of("flood"), road: of("road"), collapse: of("collapse"),
		comings:  of("fire", "flood", "gas", "chemical", "security", "sewage", "landslide", "sinkhole", "tornado", "tsunami", "disease"),
		ofPeople: of("rescue", "medical", "missing", "death"),
		lacks:    of("power", "communications", "water", "food", "fuel", "supplies"), breaks: of("bridge", "levee", "building", "collapse"),
	}
}
