package feature

import (
	"reflect"
	"testing"

	"crest/internal/model/rules"
)

func TestForgettingWordsEmptiesTheCachesAndChangesNoReading(t *testing.T) {
	e := NewExtractor(rules.Default())
	held := func() (words int) {
		for i := range e.words {
			if e.words[i].Load() != nil {
				words++
			}
		}
		return words
	}
	const text = "the brigde on Zarnow Road is undr water, 3 people trapped"
	before := e.Extract(say(text), nil)
	e.Extract(say("quorble flimmet vandrosk"), nil)
	withBoth := held()
	ForgetWords()
	if after := e.Extract(say(text), nil); !reflect.DeepEqual(before, after) {
		t.Errorf("%+v became %+v", before, after)
	}
	if held() > withBoth-3 {
		t.Errorf("it holds %d words, and held %d", held(), withBoth)
	}
}
