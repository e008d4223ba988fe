package scene_test

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// drawTexts draws one device's pleas and words, of which some give one of two addresses.
func drawTexts(t *rapid.T) (sent []scene.Message) {
	device := rapid.SampledFrom([]string{"sms-1", "phone", "form-1"}).Draw(t, "device")
	for n := range rapid.IntRange(2, scene.Recent).Draw(t, "messages") {
		m := from(device, n+1, call.Danger, fmt.Sprint("words ", n))
		if n > 0 && rapid.Bool().Draw(t, "a word") {
			m.Says = call.FollowUp
		}
		m.AboutSenderOnly = rapid.Bool().Draw(t, "bare")
		if m.OnlyPlaceOrContact = m.AboutSenderOnly && m.Says != call.Danger; device == "sms-1" {
			m.Contact = "+15045550142"
		}
		sent = append(sent, at(rapid.SampledFrom([]string{"", "", "12 elm", "7 oak"}).Draw(t, "house"), m))
	}
	return sent
}

func has(row *scene.Whole, m scene.Message) bool {
	return slices.ContainsFunc(row.History, func(it scene.Item) bool { return it.Key == m.Key && it.Weighs })
}

// Commanders have closed all that they saw. Then a plea without a place arrives.
func TestAPleaIsInAnOpenRowWithItsDevicesAddress(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := drawTexts(t)
		sent[0] = at("12 elm", sent[0])
		last := &sent[len(sent)-1]
		last.Says, last.House, last.Place = call.Danger, "", ""
		var closings []call.Effect
		for i, row := range scene.Rows(sent[:len(sent)-1], nil) {
			closings = append(closings, decide(uint64(i+1), 0, row, call.Closed))
		}
		rows := scene.Rows(sent, closings)
		leadsToIt := func(row *scene.Whole) bool {
			return row.State() == call.Open && row.Heading.House != "" && has(row, *last)
		}
		if !slices.ContainsFunc(rows, leadsToIt) {
			t.Fatal("the rows are", summary(rows))
		}
	})
}

func TestALateMessageReopensOnlyTheRowsThatGainOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := drawTexts(t)
		late := rapid.IntRange(1, len(sent)-1).Draw(t, "late")
		sent[late].Says, sent[late].House, sent[late].Place = call.Danger, "9 fir", "9 fir"
		var closings []call.Effect
		closed := map[uint64]*scene.Whole{}
		for i, row := range scene.Rows(slices.Delete(slices.Clone(sent), late, late+1), nil) {
			closings, closed[row.First] = append(closings, decide(uint64(i+1), 0, row, call.Closed)), row
		}
		same := func(a, b scene.Item) bool {
			return a.Key == b.Key && min(a.As, call.Mentioned) == min(b.As, call.Mentioned)
		}
		for _, row := range scene.Rows(sent, closings) {
			if was := closed[row.First]; was != nil && slices.EqualFunc(was.History, row.History, same) && row.State() != call.Closed {
				t.Fatalf("%+v is open again", row)
			}
		}
	})
}

// Commanders decide on every row. Then more messages come, which may set the rows apart.
func TestADecisionStaysWithTheCallThatItWasMadeOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sent := drawTexts(t)
		sent[0] = at("12 elm", sent[0])
		var made []call.Effect
		madeOn := map[uint64]uint64{}
		for i, row := range scene.Rows(sent, nil) {
			made, madeOn[uint64(i+1)] = append(made, decide(uint64(i+1), 0, row, call.Acknowledged)), row.First
		}
		word := at("9 fir", from(sent[0].Reporter, len(sent)+1, call.FollowUp, "he is at 9 fir"))
		word.Contact, word.OnlyPlaceOrContact, word.Whose = sent[0].Contact, true, call.Anothers
		for _, row := range scene.Rows(append(sent, word), made) {
			if slices.ContainsFunc(row.Decisions, func(d scene.Decided) bool { return madeOn[d.Key] != row.First }) {
				t.Fatalf("%+v has another row's decision", row)
			}
		}
	})
}
