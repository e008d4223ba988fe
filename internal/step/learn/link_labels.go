package learn

import (
	"cmp"
	"slices"
	"strings"

	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/parallel"
)

// label is a name as a whole region uses it, with its misspellings folded in.
type label struct {
	key string
	// words are those of it that are no facility, and sort is the last that is.
	words []*word
	sort  string
	class catalog.NameClass
	// listed holds the places of that name, and phrase is the one that gave them, or nil.
	phrase *feature.Phrase
	listed []listing
	// isTown is true if it is listed, and says only which town a report is of.
	isTown, isHouse, isRoad bool
	// isTalk is true if it comes with every trouble, as the name of a storm or of a real town does.
	isTalk bool
	// uses counts its reports, and heardIn their neighbourhoods.
	uses, heardIn int
	lastIn        *sample
	// told counts the kinds that it comes with, and following those where it is listed and follows another name.
	told, following counts[feature.Kind]
	commonness
}

// word is a part of labels, with its misspellings folded in.
type word struct{ commonness }

// listing is a place in the gazetteer, or a town that pins show it to lack.
type listing struct {
	standpoint
	extentM   int64
	isLearned bool
}

func (l *listing) variance() int64 { return square(l.extentM) / 4 }

// reachM returns how far from the middle of a town its troubles are.
func (l *listing) reachM() int64 { return max(2*l.extentM, townM) }

func (l *label) isLandmark() bool { return l.class == landmark }

// isOwnLandmark is false of one that says only what sort of place it is: "the school".
func (l *label) isOwnLandmark() bool { return l.isLandmark() && len(l.words) > 0 }

// usesOf counts the statements that have a label.
func usesOf(l *label, few []*statement) int {
	return count(few, func(st *statement) bool { return slices.Contains(st.labels, l) })
}

// readLabels gives each statement its labels and its town.
func (k *linker) readLabels() {
	byKey := k.findLabels()
	k.foldLabels(byKey)
	parallel.Map(k.statements, func(st *statement) bool {
		for _, p := range st.Phrases {
			switch l := byKey[p.Names[0]]; {
			case l.isTown && st.town == nil && !strings.HasPrefix(p.Text, "#"):
				st.town = l
				st.givesOwnTown = st.Site != nil && slices.ContainsFunc(l.listed, func(town listing) bool { return town.at.Distance(*st.Site) <= town.reachM() })
			case !l.isTown && !l.isTalk && k.mayNameAScene(st, p, l) && !slices.Contains(st.labels, l):
				st.labels = append(st.labels, l)
			}
		}
		return true
	})
	for _, st := range k.statements {
		for _, l := range st.labels {
			if l.heardIn < fewestSampled && l.lastIn != st.in {
				l.heardIn, l.lastIn = l.heardIn+1, st.in
			}
		}
	}
}

// findLabels makes one for each name, the commonest first.
func (k *linker) findLabels() map[string]*label {
	byKey := map[string]*label{}
	for _, st := range k.statements {
		for i, p := range st.Phrases {
			l := byKey[p.Names[0]]
			if l == nil {
				l = &label{key: p.Names[0], isHouse: p.Address && !isCorner(p), isRoad: !k.isNoisy && !p.Address && k.isRoad(&name{key: p.Names[0]})}
				byKey[l.key], k.labels = l, append(k.labels, l)
			}
			if l.uses++; l.class < landmark {
				l.class = max(l.class, k.facilities.NameClass(p))
			}
			if st.Kind != 0 {
				l.told.add(st.Kind)
			}
			if !p.Listed {
				continue
			}
			if l.phrase == nil || len(p.Namesakes) > len(l.phrase.Namesakes) {
				l.phrase = p
			}
			if i > 0 && !strings.HasPrefix(p.Text, "#") && !slices.Contains(p.Names, st.Phrases[0].Names[0]) {
				l.following.add(st.Kind)
			}
		}
	}
	parallel.Map(k.labels, func(l *label) bool {
		k.judgeLabel(l)
		return true
	})
	sortDown(k.labels, func(l *label) int64 { return int64(l.uses) })
	return byKey
}

// judgeLabel finds a label's listed places, and whether it is a town's or common talk.
func (k *linker) judgeLabel(l *label) {
	if l.phrase != nil {
		// A town may be called Pearl Landing. It follows other names, whatever the trouble.
		followsAnything := 4*l.following.total >= l.uses && len(l.following.all) >= fewestSampled
		l.listed, l.isTown = k.listingsOf(catalog.Listed(l.phrase)), k.isTown(l.phrase) || followsAnything
	}
	if !l.isTown {
		l.isTalk = l.class < landmark && k.beyondTroubles(&l.told, 2) >= max(2*sureItems, len(k.statements)/100)
		return
	}
	l.isTalk = fairPart*k.beyondTroubles(&l.told, 1) > l.told.total
	// A marsh or a canal is as large as a town, but is what its one trouble goes by.
	l.isTown = !k.isNoisy || l.isTalk || l.uses < solidPins || fairPart*l.following.total > l.uses
}

func (k *linker) listingsOf(places []*feature.Phrase) (listed []listing) {
	for _, place := range places {
		// A namesake in a far region changes nothing here.
		if p := k.zones.standpoint(place.At); p.zone.at.Distance(place.At) <= earshotM {
			listed = append(listed, listing{standpoint: p, extentM: int64(place.ExtentM)})
		}
	}
	return listed
}

// foldLabels replaces each label by a commoner one that it misspells, or that has the same two words, as a corner
// has however it is written. It gives the rest their words.
func (k *linker) foldLabels(byKey map[string]*label) {
	spellings, wordSpellings, words, byWords := catalog.Spellings{}, catalog.Spellings{}, map[string]*word{}, map[[2]*word]*label{}
	var near []string
	wordOf := func(text string, isRepeated bool) *word {
		if near = near[:0]; words[text] == nil {
			near = wordSpellings.Near(near, text)
		}
		switch {
		case len(near) > 0:
			words[text] = words[near[0]]
		case words[text] == nil:
			words[text] = new(word)
			if k.words = append(k.words, words[text]); isRepeated {
				wordSpellings.Add(text)
			}
		}
		return words[text]
	}
	k.labels = filter(k.labels, func(l *label) bool {
		if near = spellings.Near(near[:0], l.key); len(near) > 0 && l.listed == nil {
			byKey[l.key] = byKey[near[0]]
			return false
		}
		if l.uses > 1 {
			spellings.Add(l.key)
		}
		for text := range strings.FieldsSeq(l.key) {
			if k.facilities.In(text) || feature.IsStreetSort(text) {
				l.sort = text
			} else {
				l.words = append(l.words, wordOf(text, l.uses > 1))
			}
		}
		if len(l.words) != 2 || l.isHouse || l.isTown {
			return true
		}
		same := cmp.Or(byWords[[2]*word(l.words)], byWords[[2]*word{l.words[1], l.words[0]}])
		if same == nil {
			byWords[[2]*word(l.words)] = l
		}
		if same == nil || l.listed != nil && same.listed != nil || same.sort != l.sort && same.sort != "" && l.sort != "" {
			return true
		}
		byKey[l.key], same.class, same.listed = same, max(same.class, l.class), append(same.listed, l.listed...)
		return false
	})
}

// mayNameAScene is false of a district, of a word for a trouble, and of a person's first name.
func (k *linker) mayNameAScene(st *statement, p *feature.Phrase, l *label) bool {
	if n := st.nameOf(p.Names[0]); n != nil && n.class < landmark && (n.district || n.kindWord) {
		return false
	}
	return !k.kinds.Of(st.Kind).Person() || l.isLandmark() || len(l.words) > 1
}

// findUnlistedTowns lists a town wherever the witnesses of a noisy crowd give it, although the gazetteer has only its namesakes.
func (k *linker) findUnlistedTowns() {
	telling := filter(k.statements, func(st *statement) bool {
		return k.isNoisy && st.town != nil && st.pinned && (st.anchors || st.sentNear(st.Place)) &&
			!slices.ContainsFunc(st.town.listed, func(town listing) bool { return town.at.Distance(st.Place) <= catalog.AfarM })
	})
	for _, same := range partition(telling, func(st *statement) *label { return st.town }) {
		for _, town := range areas(same, func(st *statement) cell { return cellOf(st.Place, townM/2) }) {
			if i := slices.IndexFunc(town, func(st *statement) bool { return st.anchors }); i >= 0 && len(town) > 1 {
				town[i].town.listed = append(town[i].town.listed, listing{standpoint: k.zones.standpoint(town[i].Place), isLearned: true})
			}
		}
	}
}
