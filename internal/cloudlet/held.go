package cloudlet

import (
	"cmp"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/durable"
	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/mirror"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/step/tally"
)

// heldFiles keep the vocabulary, the frames and the schemes that came over the link,
// so that a restart does not fetch them again. Each set carries its digest, so a torn file is passed over,
// and so is one of another format. Only the vocabularies are synced, since the book needs them.
type heldFiles struct{ dir string }

const (
	setsFile       = "held.cache"
	vocabularyFile = mirror.RulesFile
	// olderFile holds the vocabulary before that one. The book needs it to take in a ranking that was read by it.
	olderFile = "vocabulary.older"
	// heldFormat begins each file. It covers the encoding of the rules and the scheme too.
	heldFormat = "crest-held/5"
	// A vocabulary of this format is encoded alike. Until it had come again, calls would lose their places.
	earlierVocabulary = "crest-held/4"
)

func (f heldFiles) sets() (sets rounds.Sets) {
	if _, held := f.load(setsFile); len(held) >= len(sets.Frames)+len(sets.Schemes) {
		held = held[copy(sets.Frames[:], held):]
		if held = held[copy(sets.Schemes[:], held):]; len(held) > 0 {
			sets.Committed = held[0]
		} else {
			sets.Committed = newestScheme(sets)
		}
	}
	return sets
}

// newestFrame returns nil if there is none. Rulings only rise.
func newestFrame(sets rounds.Sets) (frame *rules.Rules) {
	for _, set := range sets.Frames {
		if r, err := rules.FromEntries(set); err == nil && (frame == nil || lastRuling(r) >= lastRuling(frame)) {
			frame = r
		}
	}
	return frame
}

// newestScheme stands for the committed one in an earlier release's file, which does not say. IDs only rise.
func newestScheme(sets rounds.Sets) (newest entries.Set) {
	frame, lastID := newestFrame(sets), uint64(0)
	if frame == nil {
		return nil
	}
	for _, set := range sets.Schemes {
		kept, err := tally.ParseScheme(frame, set)
		if err != nil {
			set = schemeOf068a042(set)
			kept, err = tally.ParseScheme(frame, set)
		}
		if err != nil || kept.Filtered() || len(kept.Events) == 0 {
			continue
		}
		if id := uint64(kept.Events[len(kept.Events)-1].ID); id >= lastID {
			newest, lastID = set, id
		}
	}
	return newest
}

// saveSets also notes which vocabulary is in use, unless that is nil.
func (f heldFiles) saveSets(sets rounds.Sets, inUse *rounds.Vocabulary) {
	path, label := filepath.Join(f.dir, setsFile), ""
	if inUse != nil {
		label = inUse.Version
	}
	err := os.WriteFile(path+".new", encodeHeld(label, append(slices.Concat(sets.Frames[:], sets.Schemes[:]), sets.Committed)...), 0o600)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	warnUnsaved(err)
}

// vocabulary returns nil if none is kept.
func (f heldFiles) vocabulary() *rounds.Vocabulary { return f.vocabularyIn(vocabularyFile) }

// vocabularies returns the last two that the cloudlet has had, given the one in its settings. The newer is nil if none has come.
// The first is kept too, since a new enrolment may replace it while the book still needs it.
func (f heldFiles) vocabularies(first *rounds.Vocabulary) (older, newer *rounds.Vocabulary) {
	newer, path := f.vocabulary(), filepath.Join(f.dir, olderFile)
	if kept, _ := os.ReadFile(path); labelOf(kept) == first.Version {
		return first, newer
	}
	if older = f.vocabularyIn(olderFile); older == nil {
		warnUnsaved(durable.WriteFile(path, encodeHeld(first.Version, first.Entries())))
		return first, newer
	}
	if newer == nil {
		f.saveVocabulary(first, older.Version)
	}
	return older, cmp.Or(newer, first)
}

// inUse returns the newer of two vocabularies, unless the hubs last read by the older, as they do after an undo.
func (f heldFiles) inUse(older, newer *rounds.Vocabulary) *rounds.Vocabulary {
	if version, _ := f.load(setsFile); newer != nil && version == older.Version {
		return older
	}
	return newer
}

// labelOf returns the version in a vocabulary's file, or nothing.
func labelOf(file []byte) string {
	r := wire.NewReader(file)
	r.Text()
	return r.Text()
}

func (f heldFiles) vocabularyIn(name string) (v *rounds.Vocabulary) {
	if version, held := f.load(name); len(held) == 1 {
		v, _ = rounds.ParseVocabulary(version, held[0])
	}
	return v
}

// inherited returns the first vocabulary with the places in a cache of format 2, or nil. No
// hub knows it, so it serves only for calls and the form, until the hub's has come.
func (f heldFiles) inherited(first *rules.Rules) *rounds.Vocabulary {
	data, _ := os.ReadFile(filepath.Join(f.dir, setsFile))
	r := wire.NewReader(data)
	if r.Text() != firstFormat {
		return nil
	}
	set, _ := entries.Patch(nil, r.Bytes()) // A torn one has no entries.
	words := &rules.Rules{Settings: first.Settings, Lexicon: first.Lexicon}
	for _, entry := range set {
		if in := wire.NewReader([]byte(entry)); in.Byte() == placeEntry {
			p := rules.Place{At: geo.Point{Lat: int32(in.Int()), Lon: int32(in.Int())}, Name: in.Text()}
			if alias := in.Text(); alias != "" {
				p.Aliases = []string{alias}
			}
			words.Places = append(words.Places, p)
		}
	}
	if len(words.Places) == 0 {
		return nil
	}
	v, _ := rounds.Compact(words)
	return v
}

// saveVocabulary is given the version of the one that stays. After an undo, that is the older.
func (f heldFiles) saveVocabulary(v *rounds.Vocabulary, beside string) {
	path := filepath.Join(f.dir, vocabularyFile)
	newer, _ := os.ReadFile(path) // There is none before the first.
	if newer != nil && labelOf(newer) == beside {
		warnUnsaved(durable.WriteFile(filepath.Join(f.dir, olderFile), newer))
	}
	warnUnsaved(durable.WriteFile(path, encodeHeld(v.Version, v.Entries())))
}

// load returns no sets unless the file is sound.
func (f heldFiles) load(name string) (label string, sets []entries.Set) {
	if name == setsFile {
		return f.loadAs(name, heldFormat)
	}
	return f.loadAs(name, heldFormat, earlierVocabulary)
}

func (f heldFiles) loadAs(name string, formats ...string) (label string, sets []entries.Set) {
	data, _ := os.ReadFile(filepath.Join(f.dir, name))
	r := wire.NewReader(data)
	if !slices.Contains(formats, r.Text()) {
		return "", nil
	}
	label = r.Text()
	for range r.Len() {
		set, err := entries.Patch(nil, r.Bytes())
		if err != nil {
			return "", nil
		}
		sets = append(sets, set)
	}
	return label, sets
}

func encodeHeld(label string, sets ...entries.Set) (w wire.Writer) {
	w.Text(heldFormat)
	w.Text(label)
	w.Len(len(sets))
	for _, set := range sets {
		diff := entries.Diff(nil, set)
		w.Len(len(diff))
		w = slices.Insert(diff, 0, w...) // in place, since a gazetteer is large
	}
	return w
}

func warnUnsaved(err error) {
	if err != nil {
		slog.Warn("cannot cache the rules and the catalog", "error", err)
	}
}
