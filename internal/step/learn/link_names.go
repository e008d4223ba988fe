package learn

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// commonness is how widely a label or a word is used.
type commonness struct {
	// places counts by kind the bundles with ground that go by it, and kinds its uses with a sure kind.
	places, kinds counts[feature.Kind]
	// rarity is the odds against any one name, or word of a name, being this.
	rarity odds
	// bundles are those that go by it, the highest first.
	bundles []bearer
}

// measureRarity judges each label and word by how many known places go by it, and by how many troubles.
func (k *linker) measureRarity() {
	// A region has about so many more than any reports have given yet.
	labels, words, uses := 4000, 1000, 2000
	var ofKind [rules.MaxKinds + 1]int
	for _, b := range k.bundles {
		if b.witnesses < 2 {
			continue
		}
		for _, l := range b.labels.all {
			l.key.places.add(b.kind)
		}
		for _, w := range b.words.all {
			w.key.places.add(b.kind)
		}
		ofKind[b.kind] += len(b.labels.all)
		labels, words = labels+len(b.labels.all), words+len(b.words.all)
	}
	for _, st := range k.statements {
		for _, l := range st.labels {
			if uses++; st.Kind == 0 || st.Guessed {
				continue
			}
			l.kinds.add(st.Kind)
			for _, w := range l.words {
				w.kinds.add(st.Kind)
			}
		}
	}
	rarity := func(c *commonness, of int) odds {
		rarity := min(lnRatio(of, c.places.total+1), lnRatio(uses, k.beyondTroubles(&c.kinds, 2)+1))
		// The words for a rare trouble, such as "crane", are rare in the region and common among that trouble's places.
		for _, kind := range c.places.all {
			if kind.n >= solidPins {
				rarity = min(rarity, lnRatio(ofKind[kind.key]+fewLone, kind.n-2))
			}
		}
		return rarity
	}
	for _, l := range k.labels {
		if l.rarity = rarity(&l.commonness, labels); l.class == plain && len(l.words) == 1 {
			l.rarity -= nat
		}
	}
	for _, w := range k.words {
		w.rarity = rarity(&w.commonness, words)
	}
}

// measureOtherLandmarks finds how many of the further names that witnesses give a compact scene are landmarks.
// Some crowds' nicknames sound like those, and others' never do.
func (k *linker) measureOtherLandmarks() {
	// The usual share counts as so many names.
	landmarks, names := 2, 24
	for _, b := range k.bundles {
		main := b.anchorLabels.commonest((*label).isOwnLandmark)
		if main == nil || b.witnesses < cutPins || b.ground != nil {
			continue
		}
		for _, l := range b.anchorLabels.all {
			if slices.ContainsFunc(l.key.words, func(w *word) bool { return slices.Contains(main.words, w) }) {
				continue
			}
			if names++; l.key.isOwnLandmark() && l.n > 1 {
				landmarks++
			}
		}
	}
	k.otherLandmark = min(lnRatio(landmarks, names), -2*nat)
}

// beyondTroubles counts those of some kinds that so many troubles do not explain.
func (k *linker) beyondTroubles(kinds *counts[feature.Kind], troubles int) (n int) {
	var explained feature.KindSet
	for range troubles {
		main := kinds.commonest(func(kind feature.Kind) bool { return !explained.Has(kind) })
		explained |= 1<<main | k.kinds.Related(main)
	}
	for _, kind := range kinds.all {
		if !explained.Has(kind.key) {
			n += kind.n
		}
	}
	return n
}

// saysWhat reports whether a label is no name, but words for a trouble: many places have it, and nearly all have that trouble.
func (k *linker) saysWhat(l *label) bool {
	return !l.isLandmark() && l.places.total > fewestSampled && 5*k.beyondTroubles(&l.places, 1) <= l.places.total
}

// nameOdds returns the likelihood of some statements' labels, against that of any names. As in model.go, a report repeats
// a name about as often as it has been used, and is the likelier to bring a new one the more there are already.
func (k *linker) nameOdds(home *bundle, few []*statement, without *statement) (total odds) {
	named, different, own := home.labels.total, len(home.labels.all), 0
	if without != nil {
		named, own = named-len(without.labels), 1
		different -= count(without.labels, func(l *label) bool { return home.labels.of(l) == 1 })
	}
	for i, st := range few {
		for _, l := range st.labels {
			if n := home.labels.of(l) - own + usesOf(l, few[:i]); n > 0 {
				total += lnRatio(2*n-1, 2*named+1) + l.rarity
			} else {
				different++
				total += lnRatio(different, 2*named+1) + k.newNameOdds(home, few[:i], without, l, l == st.labels[0])
			}
			named++
		}
	}
	return total
}

// newNameOdds returns the likelihood of a label that neither home nor some earlier statements have, against that of
// any new name. It may be a known one in other words. One scene is seldom at two landmarks, but wide ground is, and
// a report may mention a second one after its subject.
func (k *linker) newNameOdds(home *bundle, earlier []*statement, without *statement, l *label, isSubject bool) (fresh odds) {
	const otherOnGround, otherSort, reworded = -nat / 2, -2 * nat, -7 * nat / 10
	landmarks := home.landmarks
	if without != nil {
		landmarks -= count(without.labels, (*label).isOwnLandmark)
	}
	hasLandmark := landmarks > 0 || slices.ContainsFunc(earlier, func(st *statement) bool { return slices.ContainsFunc(st.labels, (*label).isOwnLandmark) })
	if l.isOwnLandmark() && hasLandmark {
		mayBeWide := k.kinds.Of(home.kind).Spreads() && home.witnesses < fewestSampled
		if fresh = k.otherLandmark; !isSubject || mayBeWide || len(home.venues) > 0 && home.venues[0].variance > square(k.sceneM) {
			fresh = otherOnGround
		}
	}
	alike, sharesAWord := odds(0), false
	for _, w := range l.words {
		n := home.words.of(w) - without.usesOf(w)
		for _, st := range earlier {
			n += st.usesOf(w)
		}
		if n > 0 {
			alike, sharesAWord = alike+w.rarity+lnRatio(n, home.labels.total+len(earlier)+1), true
		} else {
			alike -= nat
		}
	}
	if !sharesAWord {
		return fresh
	}
	// Pelican School is not Pelican Bridge.
	if l.sort != "" && hasLandmark && home.sorts.total > 0 && home.sorts.of(l.sort) == 0 {
		alike += otherSort
	}
	return lnSum(fresh, min(alike, l.rarity)+reworded)
}

// usesOf counts its labels that have a word. It may be nil.
func (st *statement) usesOf(w *word) int {
	if st == nil {
		return 0
	}
	return count(st.labels, func(l *label) bool { return slices.Contains(l.words, w) })
}

// unheardOdds returns the odds against home's witnesses giving b's names as seldom as they do, if both are one event.
func unheardOdds(home, b *bundle) odds {
	var own, heard int64
	for _, l := range b.labels.all {
		if l.n > 1 {
			own, heard = own+int64(l.n), heard+int64(home.anchorLabels.of(l.key))
		}
	}
	// Each cloudlet has its favourite names, so somewhat fewer are to be expected.
	expected := nat * int64(home.anchorLabels.total) * own / int64(max(home.labels.total+b.labels.total, 1)) * 7 / 10
	if nat*heard >= expected {
		return 0
	}
	return expected - nat*heard + heard*lnRatio(nat*heard, expected)
}
