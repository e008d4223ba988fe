package cloudlet

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/rounds"
)

// heldFiles keep the vocabulary, the frames and the schemes that came over the link,
// so that a restart does not fetch them again. They are only a cache: they are not
// synced, and each set carries its digest, so a torn or missing file costs only bytes.
// So does one of another format, which is passed over.
type heldFiles struct{ dir string }

const (
	setsFile       = "held.cache"
	vocabularyFile = "vocabulary.cache"
	// heldFormat begins each file. It covers the encoding of the rules and the scheme too.
	heldFormat = "crest-held/5"
)

func (f heldFiles) sets() (sets rounds.Sets) {
	if _, held := f.load(setsFile); len(held) == len(sets.Frames)+len(sets.Schemes) {
		copy(sets.Schemes[:], held[copy(sets.Frames[:], held):])
	}
	return sets
}

func (f heldFiles) saveSets(sets rounds.Sets) {
	f.save(setsFile, "", append(sets.Frames[:], sets.Schemes[:]...)...)
}

// vocabulary returns nil if none is kept.
func (f heldFiles) vocabulary() (v *rounds.Vocabulary) {
	if version, held := f.load(vocabularyFile); len(held) == 1 {
		v, _ = rounds.ParseVocabulary(version, held[0])
	}
	return v
}

func (f heldFiles) saveVocabulary(v *rounds.Vocabulary) {
	f.save(vocabularyFile, v.Version, v.Entries())
}

// load returns no sets unless the file is sound.
func (f heldFiles) load(name string) (label string, sets []entries.Set) {
	data, _ := os.ReadFile(filepath.Join(f.dir, name))
	r := wire.NewReader(data)
	if r.Text() != heldFormat {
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

func (f heldFiles) save(name, label string, sets ...entries.Set) {
	var w wire.Writer
	w.Text(heldFormat)
	w.Text(label)
	w.Len(len(sets))
	for _, set := range sets {
		diff := entries.Diff(nil, set)
		w.Len(len(diff))
		w = slices.Insert(diff, 0, w...) // in place, since a gazetteer is large
	}
	path := filepath.Join(f.dir, name)
	err := os.WriteFile(path+".new", w, 0o600)
	if err == nil {
		err = os.Rename(path+".new", path)
	}
	if err != nil {
		slog.Warn("cannot cache the rules and the catalog", "error", err)
	}
}
