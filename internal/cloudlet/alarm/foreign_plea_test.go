package alarm

import (
	"slices"
	"testing"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// The reader takes all the words of these for names. Whether it also takes one for a call depends on its training.
var foreignPleas = []string{"Tulong po, nasa bubong kami", "Помогите, мы на крыше", "Saklolo po, lumulubog na ang bahay namin"}

func TestAPleaInAnUnknownLanguageIsNoMerePlace(t *testing.T) {
	for _, plea := range foreignPleas {
		b := newBench(t)
		first := b.send(says("tablet", "We are trapped at 12 Elm Street", ""), time.Now())
		b.save(says("tablet", plea, ""))
		r := b.alarm.reader()
		got := r.read(b.alarm.stamped(must(b.Log.Get(2))))
		got.Danger = true
		second := scene.Message{Producer: b.Producer, Call: r.callWith(got, &word{says: call.Danger})}
		second.Received = first.Received.Add(time.Minute)
		if rows := scene.Rows([]scene.Message{first, second}, nil); len(rows) != 2 {
			t.Errorf("%q as a call leaves %d rows", plea, len(rows))
		}
	}
}

func TestNoAllClearEndsAPleaInAnUnknownLanguage(t *testing.T) {
	for _, plea := range foreignPleas {
		for _, before := range [][]report.Report{nil, {texts("We are trapped on the roof, please help")}} {
			rows := newBoard(newBench(t)).saveEach(append(before, texts(plea), texts("We are safe now, thank you"))...)
			if slices.ContainsFunc(rows, isMarked) {
				t.Errorf("%q leaves %s", plea, summary(rows))
			}
		}
	}
}
