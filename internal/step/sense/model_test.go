package sense

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestAModelHasTheWeightsThatWereEncoded(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	weights := map[Feature][]Weight{}
	for range 5000 {
		f := Feature(dice.Uint32() &^ 0x1f0) // many share a slot
		weights[f] = nil
		for _, output := range dice.Perm(Outputs)[:1+dice.IntN(Outputs)] {
			weights[f] = append(weights[f], Weight{uint8(output), int8(dice.Uint32())})
		}
	}
	m, err := Decode(Encode(weights))
	if err != nil {
		t.Fatal(err)
	}
	for _, f := range slices.Sorted(maps.Keys(weights)) {
		var got, want sums
		for _, w := range weights[f] {
			want[w.Output] = int32(w.Value)
		}
		if m.add(&got, []Feature{f, f | 0x10}); got != want {
			t.Fatalf("feature %x and an unknown one have %v, want %v", f, got, want)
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

func FuzzDecode(f *testing.F) {
	f.Add(Encode(map[Feature][]Weight{Bias: {{1, -5}}, 7: {{0, 3}, {40, 9}}}), "fire at 12 oak, no")
	f.Fuzz(func(t *testing.T, data []byte, words string) {
		if m, err := Decode(data); err == nil {
			if v := m.Read(textOf(m, words)); v.Danger && !v.Trouble || v.Trouble && v.Dispute {
				t.Errorf("%q is read as %+v", words, v)
			}
		}
	})
}

func TestWeightsThatAreCutShortAreRefused(t *testing.T) {
	if _, err := Decode(builtinWeights[:len(builtinWeights)-1]); err == nil {
		t.Error("they were taken")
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
