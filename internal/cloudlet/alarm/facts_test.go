package alarm

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// send saves a report at a cloudlet that knows its sender for a caller, and returns it as it travels.
func (b *bench) send(content report.Report, at time.Time) scene.Message {
	b.save(content)
	b.alarm.visitors.add([]call.Caller{{Sender: call.SenderKey(content.Reporter), At: time.Now()}}, time.Now())
	r := b.alarm.reader()
	got := r.read(b.alarm.stamped(must(b.Log.Get(b.Log.Head()))))
	if got.Danger {
		b.alarm.noteCall(r, got)
	}
	c := r.callWith(got, must(b.alarm.wordOf(r, got)))
	c.Received = at
	return scene.Message{Producer: b.Producer, Call: c}
}

// A phone calls at p1, and writes on at either cloudlet. The model goes by what each sentence means: the first address
// of somebody in the call fills its row, any other heads a row of its own, and only a correction that retells the call lowers its count.
func TestAConversationMakesTheSameRowsWhereverItIsWrittenAndInAnyOrder(t *testing.T) {
	const ours, hers = "9 of us are trapped, water rising", "My mother and 8 more people are trapped, water rising"
	placesIn := map[string][]string{
		"@": {ours, hers}, "my mom lives at @": {hers}, "she lives at @": {hers}, "my son lives at @": nil,
		"we were going to @": nil, "A tree is down across the road at @": nil, "The power is out at @": nil,
	}
	sentences := slices.Sorted(maps.Keys(placesIn))
	cloudlets, conversations := []*bench{newBenchAt(t, "p1"), newBenchAt(t, "p2")}, 0
	rapid.Check(t, func(t *rapid.T) {
		conversations++
		plea, began := rapid.SampledFrom([]string{ours, hers}).Draw(t, "plea"), time.Now()
		phone := report.Report{Reporter: fmt.Sprint("phone-", conversations), Contact: fmt.Sprint(5550000 + conversations), ID: "call", Text: plea}
		sent, filled, apart := []scene.Message{cloudlets[0].send(phone, began)}, "", []string{}
		write := func(id, text, corrects string) {
			phone.ID, phone.Text, phone.CorrectsID = id, text, corrects
			sent = append(sent, rapid.SampledFrom(cloudlets).Draw(t, "cloudlet").send(phone, began.Add(time.Duration(len(sent))*time.Minute)))
		}
		for n := range rapid.IntRange(0, 3).Draw(t, "addresses") {
			sentence, address := rapid.SampledFrom(sentences).Draw(t, "sentence"), fmt.Sprint(500+n, " Heron Drive")
			if write(address, strings.Replace(sentence, "@", address, 1), ""); filled == "" && slices.Contains(placesIn[sentence], plea) {
				filled = address
			} else {
				apart = append(apart, address)
			}
		}
		people := sent[0].Plight.People
		switch rapid.IntRange(0, 2).Draw(t, "correction") {
		case 1:
			write("adds", "2 kids cannot swim, please hurry, they will drown", "call")
		case 2:
			write("retells", "4 of us are trapped, water rising", "call")
			people = 4
		}

		rows := scene.Rows(rapid.Permutation(sent).Draw(t, "order"), nil)
		var names []string
		var counted int32
		for _, row := range rows {
			names = append(names, row.Heading.Place)
		}
		for _, it := range rows[0].History {
			m := sent[slices.IndexFunc(sent, func(m scene.Message) bool { return m.Key == it.Key })]
			counted = max(counted, it.Counted(m.Plight).People)
		}
		if !slices.Equal(names, append([]string{filled}, apart...)) || len(rows[0].History) != len(sent) || counted != people {
			t.Fatalf("the rows are at %q, and the first has %d people and %d messages; want %q, %q and %d", names, counted, len(rows[0].History), filled, apart, people)
		}
	})
}
