package learn

import (
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// Each statement is judged by those of its bundle that come before it: its kind, its names and its cloudlet are the
// likelier the more of those have them. Where a function takes a statement to do without, that is nil, or else
// the only one that it judges, which is among home's members already.

// asEvent returns the likelihood of a few statements as an event by themselves, given that of their places.
func (k *linker) asEvent(few []*statement, kind feature.Kind, places odds) odds {
	return places + sizing(int64(len(few))) + k.kindShares[kind] + k.kindOdds(&noBundle, kind, few, nil) + k.nameOdds(&noBundle, few, nil)
}

// asPart returns their likelihood as a part of home's event.
func (k *linker) asPart(home *bundle, few []*statement, without *statement) odds {
	n := int64(len(home.members))
	if without != nil {
		n--
	}
	places := never
	for i := range home.venues {
		places = lnSum(places, home.venues[i].odds+k.placeOdds(home, &home.venues[i], few, without))
	}
	return places + sizing(n+int64(len(few))) - sizing(n) + k.kindOdds(home, home.kind, few, without) + k.nameOdds(home, few, without)
}

// gain returns the odds that b is a part of home, given the likelihood of its few statements as an event.
func (k *linker) gain(home, b *bundle, alone odds) odds {
	// The few pass for a lighter event than b is, which is the likelier to be a part.
	shortfall := int64(min(b.witnesses, len(b.few))+2) * lnRatio(len(b.members), len(b.few))
	gain := k.asPart(home, b.few, nil) - alone - shortfall
	// Two thinly pinned scenes may be one that is wider than either, unless each has its own name. Its pins fit a bell less well than a scene's do.
	areThin := b.witnesses > 0 && home.witnesses > 0 && home.witnesses < settledPins
	if areThin && gain < sureGain && k.groundConnects(home, b) && (!b.hasOtherName(home) || !home.hasOtherName(b)) {
		const misfit = 2 * nat
		both := slices.Concat(home.few, b.few)
		whole := k.asEvent(both, home.kind, likelihoodOf(k.venuesOf(both, home.kind)))
		gain = max(gain, whole+misfit-k.asEvent(home.few, home.kind, home.placeOdds)-alone)
	}
	return gain - unheardOdds(home, b)
}

// kindOdds returns the likelihood of some statements' kinds in an event of a kind.
func (k *linker) kindOdds(home *bundle, kind feature.Kind, few []*statement, without *statement) (total odds) {
	// The usual mix of kinds counts as so many statements.
	const weight = 4
	for i, st := range few {
		var usual odds
		switch {
		case st.Kind == kind:
			usual = lnRatio(3, 4)
		case st.Kind == 0 || k.akin(kind, st.Kind) || st.Kinds.Has(kind):
			usual = lnRatio(1, 10)
		case st.Guessed:
			usual = guessedWrong
		default:
			usual = readWrong + nat
		}
		same, all := home.kinds.of(st.Kind)+count(few[:i], func(earlier *statement) bool { return earlier.Kind == st.Kind }), home.kinds.total+i
		if without != nil {
			same, all = same-1, all-1
		}
		if usual += ln(weight); same > 0 {
			usual = lnSum(usual, ln(same))
		}
		total += usual - ln(all+weight)
	}
	return total
}

// measureKinds judges each kind by how many known places have it.
func (k *linker) measureKinds() {
	const usualKinds = 16
	var kinds [rules.MaxKinds + 1]int
	all := usualKinds
	for _, b := range k.bundles {
		if b.witnesses > 1 {
			kinds[b.kind], all = kinds[b.kind]+1, all+1
		}
	}
	for kind, n := range kinds {
		k.kindShares[kind] = lnRatio(n+1, all)
	}
	k.kindShares[0] = lnRatio(1, 10) // Chatter has no places.
}
