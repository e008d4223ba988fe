package sense

import (
	"math/rand/v2"
	"strings"
	"testing"
)

func TestAModelHasTheWeightsThatWereEncoded(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	w := Weights{Dense: make([]int16, DenseLen), Words: map[Feature]Usage{}, Vectors: map[Feature][Dim]int8{}}
	for range 5000 {
		w.Words[Feature(dice.Uint32()|1)], w.Vectors[Feature(dice.Uint32()|1)] = Usage(1+dice.IntN(2)), [Dim]int8{Dim - 1: int8(dice.Int())}
	}
	m, err := Decode(w.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for f, usage := range w.Words {
		if got := m.words.find(f); len(got) != 1 || Usage(got[0]) != usage || m.words.find(f-1) != nil {
			t.Fatalf("word %d has %v, not %v", f, got, usage)
		}
	}
	for f, vector := range w.Vectors {
		if got := m.vectors.find(f); len(got) != Dim || int8(got[Dim-1]) != vector[Dim-1] || m.vectors.find(f-1) != nil {
			t.Fatalf("feature %d has %v, not %v", f, got, vector)
		}
	}
}

func textOf(m *Model, words string) *Text {
	t := new(Text)
	for clause := range strings.SplitSeq(words, ",") {
		for i, word := range strings.Fields(clause) {
			t.Tokens = append(t.Tokens, Token{Word: m.Word(word), Pause: i == 0})
		}
	}
	return t
}

// fixedBytes is the length of the weights before their tables.
var fixedBytes = 2*DenseLen + WordingRows*Worded

func FuzzDecode(f *testing.F) {
	f.Add([]byte{1, 0, 0, 0, 7, 0, 0, 0, 2}, "fire at 12 oak, no")
	f.Fuzz(func(_ *testing.T, tables []byte, words string) {
		if m, err := Decode(append(builtinWeights[:fixedBytes:fixedBytes], tables...)); err == nil {
			m.Read(textOf(m, words))
		}
	})
}

func FuzzRead(f *testing.F) {
	f.Add("the fire is out, but we have no water")
	f.Add("")
	f.Fuzz(func(t *testing.T, words string) {
		if v := Builtin().Read(textOf(Builtin(), words)); v.Danger && !v.Trouble || v.Trouble && v.Dispute {
			t.Errorf("got %+v", v)
		}
	})
}

func TestWeightsThatAreCutShortAreRefused(t *testing.T) {
	for _, size := range []int{0, 2*DenseLen - 1, fixedBytes - 1, fixedBytes + 3, fixedBytes + 9, len(builtinWeights) - 1} {
		if _, err := Decode(builtinWeights[:size]); err == nil {
			t.Errorf("their first %d bytes were taken", size)
		}
	}
}

func TestATextIsReadAlikeWhateverItsMemoryHeld(t *testing.T) {
	m, used := Builtin(), new(Text)
	for _, words := range []string{"the fire is out, but we have no water, and no food", "", "we are trapped", "thanks, all good"} {
		fresh := textOf(m, words)
		used.Reset()
		used.Tokens = append(used.Tokens, fresh.Tokens...)
		if got, want := m.Read(used), m.Read(fresh); got != want {
			t.Errorf("%q: got %+v, want %+v", words, got, want)
		}
	}
}

func TestInflectionsShareAStem(t *testing.T) {
	owner := map[string]string{}
	for _, forms := range []string{
		"collapse collapsed collapsing collapses", "inundar inundado inundadas inundando inundaron", "stab stabbed", "injury injuries",
		"fire fires", "fir", "casa casas", "case",
	} {
		want := stem(strings.Fields(forms)[0])
		for form := range strings.FieldsSeq(forms) {
			if got := stem(form); got != want || owner[got] != "" && owner[got] != forms {
				t.Errorf("%q has the stem %q, want %q for these alone", form, got, want)
			}
		}
		owner[want] = forms
	}
}
