package train

import (
	"cmp"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"crest/internal/model/rules"
	"crest/internal/step/gloss"
	"crest/internal/step/sense"
)

func mustCorpus(t *testing.T) []Message {
	t.Helper()
	corpus, err := Corpus()
	if err != nil {
		t.Fatal(err)
	}
	return slices.DeleteFunc(corpus, Message.hasSlots)
}

func TestTrainingBeatsTheLexiconOnOtherMessages(t *testing.T) {
	if testing.Short() {
		t.Skip("it trains a model")
	}
	var taught, heldOut []Message
	for _, m := range mustCorpus(t) {
		switch xxhash.Sum64String(m.Text) % 8 {
		case 0, 2, 3:
			taught = append(taught, m)
		case 1:
			heldOut = append(heldOut, m)
		}
	}
	weights, _ := Train(Course{Corpus: taught}, 7, 10) // Decode fails if this does.
	model, err := sense.Decode(weights)
	if err != nil {
		t.Fatal(err)
	}
	with, alone := NewJudge(model).Score(heldOut), NewJudge(nil).Score(heldOut)
	if with.RightKind.Had <= alone.RightKind.Had || 2*with.FalseEvents.Had >= alone.FalseEvents.Had {
		t.Errorf("with the model:\n%v\nthe lexicon alone:\n%v", with, alone)
	}
}

// A change to the lexicon or to the features can leave the weights behind.
func TestTheBuiltInWeightsFitTheCorpus(t *testing.T) {
	s := NewJudge(sense.Builtin()).Score(mustCorpus(t))
	if s.Counted.Value() < 0.98 || s.RightKind.Value() < 0.97 || s.FalseCounts.Value() > 0.03 || s.DangerRecall.Value() < 0.99 {
		t.Errorf("train the model again, as doc.go says:\n%v", s)
	}
}

func TestNoSettledReadingIsWrong(t *testing.T) {
	settled, err := AllSettled()
	if err != nil || len(settled) == 0 {
		t.Fatal(len(settled), err)
	}
	judge := NewJudge(sense.Builtin())
	for _, s := range settled {
		if miss := judge.Misreads(s); miss != "" {
			t.Error(miss)
		}
	}
}

func TestTheModelKnowsTheBuiltInKinds(t *testing.T) {
	var names []string
	for _, k := range rules.Default().Lexicon.Kinds {
		names = append(names, k.Name)
	}
	if !slices.Equal(names, sense.Kinds[:]) {
		t.Errorf("the rules have %v, and the model %v", names, sense.Kinds)
	}
}

func TestParseReadsLabelsAndNamesABadLine(t *testing.T) {
	got, err := Parse("# a comment\n= trouble rescue ?flood -fire danger\r\nup on the roof|sos\n")
	if err != nil || len(got) != 1 {
		t.Fatal(got, err)
	}
	if m := got[0]; m.Text != "up on the roof" || !slices.Equal(m.Tags, []string{"sos"}) || m.Stance != Trouble || !m.Danger ||
		m.Kinds != sense.SetOf("rescue") || m.Maybe != sense.SetOf("flood") || m.Not != sense.SetOf("fire") {
		t.Errorf("got %+v", m)
	}
	for _, text := range []string{"\nno label", "\n=", "\n= rumour", "\n= trouble flod"} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), "line 2") {
			t.Errorf("%q: got %v", text, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add("= trouble ?flood danger\nhelp|sos")
	f.Fuzz(func(t *testing.T, text string) {
		messages, _ := Parse(text)
		if slices.ContainsFunc(messages, func(m Message) bool { return m.Stance == Unlabelled }) {
			t.Errorf("%q gives a message without a stance", text)
		}
	})
}

func TestEachLanguageIsToldFromTheOthers(t *testing.T) {
	reader, told := NewJudge(sense.Builtin()).reader, map[string]*Share{}
	for _, m := range mustCorpus(t) {
		language, _ := reader.Gloss(WithoutAccents(m.Text))
		told[m.Language] = cmp.Or(told[m.Language], new(Share))
		if told[m.Language].add(language == m.Language); language != m.Language {
			t.Logf("%q is taken for %q", m.Text, language)
		}
	}
	for language, share := range told {
		if share.Value() < 0.97 || language == "" && share.Value() < 0.999 {
			t.Errorf("of those in %q, %v are known for it", language, share)
		}
	}
}

func TestHeldOutMessagesOfEachLanguage(t *testing.T) {
	judge := NewJudge(sense.Builtin())
	for _, l := range gloss.All() {
		text, err := os.ReadFile("testdata/" + l.Code + ".txt")
		for _, typed := range []string{string(text), WithoutAccents(string(text))} {
			messages, parseErr := Parse(typed)
			if s := judge.Score(messages); s.DangerRecall.Value() < 0.9 || s.DangerPrecision.Value() < 0.75 || s.RightKind.Value() < 0.85 {
				t.Errorf("%s: %v\n%v", l.Code, cmp.Or(err, parseErr), s)
			}
		}
	}
}

func TestThePairsAreThoseOfTheCorpus(t *testing.T) {
	files, err := Pairs()
	for _, l := range gloss.All() {
		if err != nil || !strings.HasSuffix(l.Source, files[l.Code+".pairs"]) {
			t.Errorf("count the pairs of %s again, as doc.go says: %v", l.Code, err)
		}
	}
}
