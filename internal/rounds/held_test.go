package rounds

import (
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/feature"
)

func TestAReplacedVocabularyLosesItsIndexesUntilItIsNeeded(t *testing.T) {
	listing := func(place string) *rules.Rules {
		r := rules.Default()
		r.Places = []rules.Place{{Name: place, At: geo.FromDegrees(29.3, -89.9)}}
		return r
	}
	next, err := Compact(listing("Quillon Marina"))
	if err != nil {
		t.Fatal(err)
	}
	r := NewResponder("p", NewLibrary(), listing("Tarrow Wharf"), Sets{}, next)
	r.Hello(message.Hello{})
	ask := func(slot int, epoch int64) *feature.Extractor {
		q := message.Question{Epoch: epoch, Vocabulary: slot, Sample: &message.Sample{Stride: 1}}
		got, err := r.Receive(q.Encode())
		if err != nil {
			t.Fatal(err)
		}
		return got.Task.Reader.Extractor
	}
	old, fresh := ask(0, 100), feature.ExtractorOf(next.shared)
	ask(0, 110)
	if ask(1, 111) != fresh {
		t.Error("a vocabulary lost its indexes before its first use")
	}
	if ask(1, 112); ask(0, 105) != old {
		t.Error("the old indexes went while revisions used them")
	}
	ask(1, 115)
	if again := ask(0, 105); again == old || again == nil {
		t.Error("the old indexes were kept, or not built again")
	}
	if ask(1, 116) != fresh {
		t.Error("the vocabulary in use lost its indexes")
	}
}
