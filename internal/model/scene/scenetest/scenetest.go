// Package scenetest draws random messages for the tests of what sorts them.
package scenetest

import (
	"fmt"
	"time"

	"pgregory.net/rapid"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// Noon is when the first message may have come.
var Noon = time.Date(2027, 1, 5, 12, 0, 0, 0, time.UTC)

// Readings draws messages that a few senders wrote at two cloudlets, with few places and contacts between them, so that most bear
// on others. Some are read twice. They need not make sense: a correction may name a later message, itself or a stranger's.
func Readings(t *rapid.T) (readings []scene.Message) {
	count := uint64(rapid.IntRange(1, 30).Draw(t, "messages"))
	for n := range count {
		m := message(t, n+1, count)
		if m.Corrects != 0 && m.Corrects <= n && !rarely(t, "of a stranger's") {
			m.Reporter = readings[m.Corrects-1].Reporter
		}
		readings = append(readings, m)
	}
	for _, m := range readings {
		switch rapid.IntRange(0, 9).Draw(t, "other reading") {
		case 8: // while it was held for a mirror
			m.Seq, m.Corrects, m.Crowd, m.Received = 0, 0, false, m.Received.Add(time.Minute)
			readings = append(readings, m)
		case 9:
			m.Producer, m.Seq, m.More, m.Others, m.Senders = "carrier", m.Seq+100, 0, 0, nil
			readings = append(readings, m)
		}
	}
	return readings
}

func rarely(t *rapid.T, name string) bool { return rapid.IntRange(0, 4).Draw(t, name) == 4 }

func message(t *rapid.T, n, count uint64) scene.Message {
	text := func(name string, values ...string) string { return rapid.SampledFrom(values).Draw(t, name) }
	m := scene.Message{Producer: text("producer", "p1", "p2")}
	m.Call = call.Call{
		Seq: n, Key: n, Origin: report.OriginID{Producer: m.Producer, Boot: 1, Counter: n}, ID: call.ShortID(n),
		Received: Noon.Add(rapid.SampledFrom([]time.Duration{time.Second, 0, time.Hour}).Draw(t, "pace") * time.Duration(n)),
		Says:     call.Word(max(rapid.IntRange(-2, int(call.FollowUp)+2).Draw(t, "says"), 0)),
		Reporter: text("reporter", "a", "b", "form-c", ""), Text: text("text", "help", "hurry", ""), Contact: text("contact", "", "", "555 0101", "555 0102"),
		Flood: rarely(t, "flood"), Indirect: rarely(t, "indirect"), MayBeStale: rarely(t, "stale"),
	}
	m.PlacesNobody, m.AboutSenderOnly = rarely(t, "places nobody"), !rarely(t, "of others")
	m.OnlyPlaceOrContact = m.AboutSenderOnly && m.Says != call.Danger
	m.Says, m.House = min(m.Says, call.FollowUp), text("house", "", "", "#1 oak", "#2 oak")
	if m.Says == call.FollowUp && rapid.Bool().Draw(t, "doubtful") {
		m.Kind, m.PleaChance, m.OnlyPlaceOrContact, m.DeniesDanger = call.DoubtfulKind, 5, false, rarely(t, "denies")
	}
	m.Place, m.PrecisionM = m.House, rapid.SampledFrom([]int32{10, 0, 200}).Draw(t, "precision")
	if rapid.IntRange(0, 2).Draw(t, "an onlooker") == 2 {
		m.Call = call.Call{Seq: n, Key: n, Origin: m.Origin, Received: m.Received, Reporter: text("onlooker", fmt.Sprint("o", n), "a", ""), Text: text("words", "help", "hurry")}
		m.Name, m.PrecisionM, m.Crowd, m.Event = "school", 10, rapid.Bool().Draw(t, "crowd"), rapid.Uint64Range(1, 2).Draw(t, "event")
	}
	if m.PrecisionM > 0 {
		m.At = geo.FromDegrees(29, -90).Move(rapid.Int64Range(0, 100).Draw(t, "metres"), 0)
	}
	if rarely(t, "corrects") {
		m.Corrects = rapid.Uint64Range(1, count+1).Draw(t, "corrected")
	} else if rarely(t, "corrects by ID") {
		m.CorrectsID = call.ShortID(rapid.Uint64Range(1, count+1).Draw(t, "corrected ID"))
	}
	if rarely(t, "folded") {
		m.More, m.Others, m.Senders = 3, 2, []uint64{call.SenderKey("b")}
	}
	return m
}
