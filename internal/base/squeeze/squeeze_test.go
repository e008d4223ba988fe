package squeeze

import (
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestEachMessageOfAStreamComesBack(t *testing.T) {
	words := rapid.SliceOf(rapid.SampledFrom([]string{"Trapped ", "trapped ", "HELP", "\xff", "\x00", "ñ", strings.Repeat("water ", 3000)}))
	texts := rapid.OneOf(rapid.Map(rapid.SliceOf(rapid.Byte()), func(b []byte) string { return string(b) }), rapid.Map(words, func(w []string) string { return strings.Join(w, "") }))
	rapid.Check(t, func(t *rapid.T) {
		writer, reader := New(), New()
		for _, text := range rapid.SliceOf(texts).Draw(t, "texts") {
			field, learnt, n := Field(rapid.IntRange(0, int(TextFields)-1).Draw(t, "field")), rapid.IntRange(0, 64).Draw(t, "learnt"), rapid.Uint64().Draw(t, "number")
			writer.BeginWriting()
			writer.Text(field, text)
			writer.Number(field, learnt, n)
			data, _ := writer.End()
			reader.BeginReading(data, len(text))
			gotText, gotNumber := reader.Text(field, ""), reader.Number(field, learnt, 0)
			if _, err := reader.End(); err != nil || gotText != text || gotNumber != n {
				t.Fatalf("got %q and %d (%v)", gotText, gotNumber, err)
			}
		}
	})
}

func TestTheFormatStaysAsItIs(t *testing.T) {
	m := New()
	m.BeginWriting()
	m.Text(Prose, "We are trapped in the attic and the water is rising, please send a boat")
	if data, _ := m.End(); hex.EncodeToString(data) != "1c0e84dacd6b337c79b455a76c5578c6a8eb79d6" {
		t.Errorf("it is written as %x; if that is meant, raise the link's version", data)
	}
}

func FuzzReading(f *testing.F) {
	f.Add([]byte{0, 0, 0, 0, 0, 0, 0, 0})
	f.Add([]byte("\xff\xff any bytes at all"))
	f.Fuzz(func(t *testing.T, data []byte) {
		const most = 1000
		m := New()
		m.BeginReading(data, most)
		m.Number(0, 8, 0)
		if got := m.Text(Prose, "") + m.Text(1, ""); len(got) > most {
			t.Errorf("it has read %d bytes", len(got))
		}
	})
}

// BenchmarkAFleetsStreams reads two texts from each of many streams in turn, as a hub does, so that no model is in the cache.
func BenchmarkAFleetsStreams(b *testing.B) {
	const streams = 4000
	words, dice := strings.Fields(primer), rand.New(rand.NewPCG(1, 1))
	writers, readers, messages := make([]*Model, streams), make([]*Model, streams), make([][]byte, b.N)
	for i := range streams {
		writers[i], readers[i] = New(), New()
	}
	for n := range messages {
		m := writers[n%streams]
		m.BeginWriting()
		for range 2 {
			var text string
			for range 16 {
				text += words[dice.IntN(len(words))] + " "
			}
			m.Text(Prose, text)
		}
		messages[n], _ = m.End()
	}
	b.ResetTimer()
	for n, data := range messages {
		m := readers[n%streams]
		m.BeginReading(data, 1000)
		m.Text(Prose, "")
		m.Text(Prose, "")
	}
}
