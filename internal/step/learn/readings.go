package learn

import (
	"slices"

	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
)

// A gazetteer reads a place's aliases as its name. So the same words give one name under one vocabulary and
// another under the next, and an entry, its reports and a past epoch may each have been read under any. What
// they have in common is the words as written, which are the name or one of its aliases.

// reading is a name that the evidence has as a whole phrase.
type reading struct {
	phrase *feature.Phrase
	// written holds the keys that its words may have without a gazetteer, its own first.
	written []string
	// by holds the vocabularies that gave it, as in Input.ReadBy.
	by []string
}

func (r *reading) key() string { return r.written[0] }

// toldFrom reports whether some vocabulary gives both names, and so holds them to be two places.
func (r *reading) toldFrom(other *reading) bool {
	return slices.ContainsFunc(r.by, func(vocabulary string) bool { return slices.Contains(other.by, vocabulary) })
}

// readings finds a sample's readings by their own keys, and by each way to write them.
type readings struct {
	all       []*reading
	byKey     map[string]*reading
	byWritten map[string][]*reading
	// unlisted holds the key of each alias that has been read without a gazetteer.
	unlisted map[string][]string
	words    *rules.Vocabulary
}

func newReadings(in Input, items []*Evidence) *readings {
	x := &readings{byKey: map[string]*reading{}, byWritten: map[string][]*reading{}, unlisted: map[string][]string{}, words: in.Rules.Vocabulary()}
	for _, it := range items {
		var vocabulary string
		if it.Producer < len(in.ReadBy) {
			vocabulary = in.ReadBy[it.Producer]
		}
		for _, p := range it.Phrases {
			r := x.byKey[p.Names[0]]
			if r == nil {
				r = &reading{phrase: p, written: p.Names[:1:1]}
				x.all, x.byKey[r.key()] = append(x.all, r), r
			}
			if !slices.Contains(r.by, vocabulary) {
				r.by, r.written = append(r.by, vocabulary), append(r.written, x.asWritten(p.Aliases)...)
			}
		}
	}
	for _, r := range x.all {
		for _, key := range r.written {
			x.byWritten[key] = append(x.byWritten[key], r)
		}
	}
	return x
}

// unlistedReader reads by a vocabulary's lexicon, as if no place were listed.
var unlistedReader = rules.Derive(func(r *rules.Rules) *feature.Extractor {
	return feature.NewExtractor(&rules.Rules{Settings: r.Settings, Lexicon: r.Lexicon})
})

// asWritten returns the keys that some aliases have without a gazetteer.
func (x *readings) asWritten(aliases []string) (keys []string) {
	for _, alias := range aliases {
		if _, known := x.unlisted[alias]; !known {
			x.unlisted[alias] = nil
			for _, p := range unlistedReader(x.words).Extract(&report.Report{Place: alias}, nil).Phrases {
				x.unlisted[alias] = append(x.unlisted[alias], p.Names[0])
			}
		}
		keys = append(keys, x.unlisted[alias]...)
	}
	return keys
}

// standIns gives one phrase to the names that are the same words under several vocabularies, so that they form one group.
// It is that of the rules' own vocabulary, if a cloudlet reads by that.
func (x *readings) standIns() map[string]*feature.Phrase {
	standIn := map[string]*feature.Phrase{}
	ofTheRules := func(r *reading) bool { return slices.Contains(r.by, "") }
	for _, r := range slices.Concat(filter(x.all, ofTheRules), filter(x.all, func(r *reading) bool { return !ofTheRules(r) })) {
		if standIn[r.key()] != nil {
			continue
		}
		standIn[r.key()] = r.phrase
		for _, key := range r.written {
			for _, other := range x.byWritten[key] {
				if standIn[other.key()] == nil && !r.toldFrom(other) {
					standIn[other.key()] = r.phrase
				}
			}
		}
	}
	for _, r := range x.all {
		if standIn[r.key()] == r.phrase {
			delete(standIn, r.key())
		}
	}
	return standIn
}

// inEveryReading returns e with the names that the evidence has for its own under other vocabularies.
func (x *readings) inEveryReading(e catalog.Event) catalog.Event {
	gazetteer := catalog.GazetteerOf(x.words)
	// own stands for e's names, as far as a vocabulary is known to give them still.
	own, written := &reading{}, x.asWritten(e.Aliases)
	for _, n := range e.Names {
		if written = append(written, n.Key); len(gazetteer.Named(n.Text)) > 0 {
			own.by = append(own.by, "")
		}
		if r := x.byKey[n.Key]; r != nil {
			own.by, written = append(own.by, r.by...), append(written, r.written...)
		}
	}
	recurs := slices.ContainsFunc(e.Names, func(n catalog.Name) bool { return n.Recurs })
	for _, key := range written {
		for _, r := range x.byWritten[key] {
			if !r.toldFrom(own) && !hasKey(e.Names, r.key()) && len(e.Names) < 2*maxNames {
				e.Names = append(slices.Clip(e.Names), catalog.Name{Key: r.key(), Recurs: recurs})
			}
		}
	}
	return e
}

// aliasesOf returns the aliases of e's names, in the rules' gazetteer and in those that the evidence was read by.
// If the rules list none of its names, it keeps those that it had: its reports may all have used one.
func (x *readings) aliasesOf(e *catalog.Event) (aliases []string) {
	listed := false
	for _, n := range e.Names {
		for _, place := range catalog.GazetteerOf(x.words).Named(n.Text) {
			listed, aliases = true, append(aliases, place.Aliases...)
		}
		if r := x.byKey[n.Key]; r != nil {
			aliases = append(aliases, r.phrase.Aliases...)
		}
	}
	if !listed {
		aliases = append(aliases, e.Aliases...)
	}
	return slices.Compact(slices.Sorted(slices.Values(aliases)))
}
