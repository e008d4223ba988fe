package cloudlet

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/rounds"
)

func TestACacheOfAnotherFormatIsPassedOver(t *testing.T) {
	f, r := heldFiles{t.TempDir()}, rules.Default()
	vocabulary, err := rounds.ParseVocabulary("v1", r.Vocabulary().Entries())
	if err != nil {
		t.Fatal(err)
	}
	var sets rounds.Sets
	sets.Frames[1], sets.Schemes[3], sets.Committed = r.Frame(), entries.Set{"a"}, entries.Set{"b"}
	f.saveSets(sets, nil)
	f.saveVocabulary(vocabulary, "")
	if got := f.vocabulary(); !reflect.DeepEqual(f.sets(), sets) || got.Version != "v1" || got.Entries().Digest() != r.Vocabulary().Entries().Digest() {
		t.Fatal("the rules did not come back")
	}
	path := filepath.Join(f.dir, vocabularyFile)
	data, _ := os.ReadFile(path)
	if err := os.WriteFile(path, bytes.Replace(data, []byte(heldFormat), []byte("crest-held/9"), 1), 0o600); err != nil {
		t.Fatal(err)
	}
	if f.vocabulary() != nil {
		t.Error("a later format was read")
	}
}

func TestARestartKeepsTheLastTwoVocabularies(t *testing.T) {
	f := heldFiles{t.TempDir()}
	named := func(version string) *rounds.Vocabulary {
		v, err := rounds.ParseVocabulary(version, rules.Default().Vocabulary().Entries())
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
	enrolledAgain := heldFiles{t.TempDir()}
	enrolledAgain.vocabularies(named("v0"))
	if older, newer := enrolledAgain.vocabularies(named("v1")); older.Version != "v0" || newer.Version != "v1" {
		t.Errorf("with new settings it holds %v and %v", older, newer)
	}
	first, before := named("v0"), "v0"
	if older, newer := f.vocabularies(first); older != first || newer != nil {
		t.Errorf("a new cloudlet holds %v and %v", older, newer)
	}
	for _, version := range []string{"v1", "v2", "v3"} {
		f.saveVocabulary(named(version), before)
		if older, newer := f.vocabularies(first); older.Version != before || newer.Version != version {
			t.Errorf("after %s it holds %s and %s", version, older.Version, newer.Version)
		}
		before = version
	}
	f.saveVocabulary(named("v4"), "v2")
	if older, newer := f.vocabularies(first); older.Version != "v2" || newer.Version != "v4" {
		t.Errorf("after v3 was undone it holds %s and %s", older.Version, newer.Version)
	}
}

func TestARestartReadsByNoVocabularyThatWasUndone(t *testing.T) {
	f, entries := heldFiles{t.TempDir()}, rules.Default().Vocabulary().Entries()
	first, _ := rounds.ParseVocabulary("first", entries)
	undone, _ := rounds.ParseVocabulary("undone", entries)
	f.vocabularies(first)
	f.saveVocabulary(undone, first.Version)
	for _, used := range []*rounds.Vocabulary{undone, first, undone} {
		f.saveSets(rounds.Sets{}, used)
		if got := f.inUse(f.vocabularies(first)); got.Version != used.Version {
			t.Errorf("it read by %s, and now reads by %s", used.Version, got.Version)
		}
	}
}
