package photo

import (
	"bufio"
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"
	"pgregory.net/rapid"
)

func reader(b []byte) *bufio.Reader { return bufio.NewReader(bytes.NewReader(b)) }

// samples are messages at their limits.
func samples() ([]Request, Answer) {
	shot := Shot{ID{1, 15: 2}, math.MaxUint64}
	source := Source{math.MaxUint64, maxIndex, MaxBytes}
	question := Question{math.MinInt64, math.MaxUint64, PerEvent, 1, []Shot{shot, shot, shot}}
	requests := []Request{Watch{}, Ask{usualBytes, slices.Repeat([]Question{question}, MaxQuestions)}, Fetch{shot.ID, source, 77}}
	return requests, Answer{[]Offer{{shot, source, 9000}}, []string{"Se cayó el puente"}, true}
}

// FuzzRequest checks that whatever is accepted survives a round trip.
func FuzzRequest(f *testing.F) {
	requests, _ := samples()
	for _, request := range requests {
		var b bytes.Buffer
		_ = WriteRequest(&b, request)
		if got, err := ReadRequest(reader(b.Bytes())); err != nil || !cmp.Equal(got, request) {
			f.Fatalf("%T came back as %v, %v", request, got, err)
		}
		f.Add(b.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		request, err := ReadRequest(reader(data))
		if err != nil {
			return
		}
		var b bytes.Buffer
		_ = WriteRequest(&b, request)
		if got, err := ReadRequest(reader(b.Bytes())); err != nil || !cmp.Equal(got, request) {
			t.Fatalf("%v came back as %v, %v", request, got, err)
		}
	})
}

func FuzzAnswer(f *testing.F) {
	_, answer := samples()
	var b bytes.Buffer
	_ = WriteAnswer(&b, answer)
	if got, err := ReadAnswer(reader(b.Bytes())); err != nil || !cmp.Equal(got, answer) {
		f.Fatalf("%v came back as %v, %v", answer, got, err)
	}
	f.Add(b.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		a, err := ReadAnswer(reader(data))
		if err != nil {
			return
		}
		tooLarge := slices.ContainsFunc(a.Offers, func(o Offer) bool { return o.Size < 0 || o.Size > MaxBytes })
		unclean := slices.ContainsFunc(a.Texts, func(s string) bool { return s != Excerpt(s) })
		if len(a.Offers) > PerEvent || len(a.Texts) > PerEvent || tooLarge || unclean {
			t.Fatalf("accepted %+v", a)
		}
	})
}

func TestExcerptIsOneShortValidLine(t *testing.T) {
	if got, want := Excerpt(" <b>Roof</b>\r\n\tgone\x00 "), "<b>Roof</b> gone"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(0, 300, -1).Draw(t, "text") + string(rapid.SliceOf(rapid.Byte()).Draw(t, "junk"))
		got := Excerpt(text)
		if len(got) > MaxTextBytes || !utf8.ValidString(got) || strings.Contains(got, "\n") || Excerpt(got) != got {
			t.Fatalf("got %q", got)
		}
	})
}

func TestIDAsText(t *testing.T) {
	want := ID{0xAB, 15: 1}
	var got ID
	if err := got.UnmarshalText([]byte(want.String())); err != nil || got != want {
		t.Errorf("got %v, %v", got, err)
	}
	for _, text := range []string{"", "../gallery.db", strings.Repeat("z", 32), want.String() + "00"} {
		if got.UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted %q", text)
		}
	}
}
