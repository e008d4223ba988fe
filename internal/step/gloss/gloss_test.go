package gloss

import (
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

const sample = `
plurals: s
suffixes: m
[near]
at: kor
[places]
bridge: zup
[kin]
mother: mamu; house: dòm
[@ kin]
<my: m
[@ end]
?: ka
[words]
I: m; not: ka; fire: vúr; run: vùr; fire truck: vúr tok; truck: tok; truck stop sign: tok halt mark; -: la; >us: nus; saved: salvat; there is: esti
`

func mustParse(t *testing.T, source, pairs string) *Language {
	t.Helper()
	l, err := Parse("xx", source, pairs)
	if err != nil {
		t.Fatal(err)
	}
	return l
}

func never(string) bool { return false }

func TestEachPartOfTheFormat(t *testing.T) {
	l := mustParse(t, sample, "")
	for text, want := range map[string]string{
		"vúr tok, vúr. Tok!": "fire truck, fire. truck!", "vúr tok halt mark": "fire truck stop sign", "mamu m": "my mother", "mamum": "my mother", "m vùr": "I run",
		"mamu, m vùr": "mother, I run", "ka vúr ka": "not fire?", "la vúr la, la tok": "fire, truck", "mamus nus salvat": "mother saved us", "dm": "house",
		"vúr kor zup Long Bien": "fire at Long Bien Bridge", "vúr kor Tok": "fire at Tok", "esti Tok": "there is truck", "vúr #tok http://a.b/tok": "fire #tok http://a.b/tok",
		"vúr kor Tok-la-Mamu": "fire at Tok-la-Mamu", "VÚR 12 zork": "fire 12 zork", "m'esti": "I there is", norm.NFD.String("vùr vúr"): "run fire",
	} {
		if got := l.English(Split(text), never); got != want {
			t.Errorf("%q gives %q, want %q", text, got, want)
		}
	}
}

func TestAccentsAreRestoredByTheirNeighbours(t *testing.T) {
	l := mustParse(t, "tones:"+sample, CountPairs(strings.Split(strings.Repeat("m vùr|esti vúr|", 9), "|")))
	if got := l.English(Split("esti vur, m vur"), never); got != "there is fire, I run" {
		t.Error(got)
	}
}

func TestRestoringFindsTheLikeliestOfAllSpellings(t *testing.T) {
	spellings := strings.Fields("a á à b bé c cá cà cả")
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.Map(rapid.SliceOfN(rapid.SampledFrom(spellings), 1, 5), func(words []string) string { return strings.Join(words, " ") })
		u := newUsage(CountPairs(append(rapid.SliceOf(text).Draw(t, "sample"), spellings...)), nil)
		words := Split(text.Draw(t, "text")).words
		var best func(last *form, rest []word) int
		best = func(last *form, rest []word) (top int) {
			if len(rest) == 0 {
				return u.odds(last, &u.pause)
			}
			for i, f := range u.forms[rest[0].folded] {
				if odds := u.odds(last, f) + best(f, rest[1:]); i == 0 || odds > top {
					top = odds
				}
			}
			return top
		}
		u.restore(words)
		got, last := 0, &u.pause
		for _, w := range words {
			got, last = got+u.odds(last, u.formOf(w)), u.formOf(w)
		}
		if got, want := got+u.odds(last, &u.pause), best(&u.pause, words); got != want {
			t.Errorf("the odds are %d, and the best %d", got, want)
		}
	})
}

func TestABadLineIsNamed(t *testing.T) {
	for _, source := range []string{"\ncolour: red", "\nrespell: a", "[words]\nfire", "[words]\nfire: a, b: c", "[words]\n<: a", "[places]\n-: a"} {
		if _, err := Parse("xx", source, ""); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q gives %v", source, err)
		}
	}
}

func FuzzEnglish(f *testing.F) {
	f.Add(sample, ". m 2\nm vùr 1", "mamum kor zup Tok, nus-")
	f.Add("", "", "Cứu với! m'ap mouri à Port-au-Prince ́ -")
	f.Fuzz(func(t *testing.T, source, pairs, text string) {
		languages := All()
		if l, err := Parse("xx", source, pairs); err == nil {
			languages = append([]*Language{l}, languages...)
		}
		Split(text).Language()
		for _, l := range languages {
			if got := l.English(Split(text), never); utf8.ValidString(text) && utf8.ValidString(source) && !utf8.ValidString(got) {
				t.Errorf("%s makes %q of %q", l.Code, got, text)
			}
		}
	})
}
