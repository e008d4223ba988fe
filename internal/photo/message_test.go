package photo

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
)

func reader(b []byte) *bufio.Reader { return bufio.NewReader(bytes.NewReader(b)) }

// samples are messages at their limits.
func samples() ([]Request, Answer) {
	shot := Shot{ID{1, 15: 2}, math.MaxUint64}
	source := Source{math.MaxUint64, maxIndex, MaxBytes}
	at := time.UnixMilli(1_800_000_000_123).UTC()
	question := Question{Epoch: math.MinInt64, Scheme: 7, Event: math.MaxUint64, Through: 90, Shown: []uint64{3, 4},
		Basis:  &Basis{ranking.Cuts{Cut: 90, Earlier: []uint64{80, 2}}, []byte("scheme"), 95, 1 << 60, Senders{Muted: []string{"phone"}}},
		Photos: true, Texts: 1, TextsAfter: at, HaveTexts: []uint64{4}}
	requests := []Request{Watch{MaxStock}, Ask{slices.Repeat([]Question{question}, MaxQuestions)}, Fetch{shot.ID, source, 77},
		Slice{shot, source, MaxFullBytes, 77, 4000}}
	return requests, Answer{[]Original{{math.MaxUint64, maxIndex, 7}},
		[]Report{{5, at, report.Report{Text: "Se cayó el puente", Reporter: "phone-7"}}}, []uint64{3}, true, []byte("touches")}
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
		if got, err := ReadRequest(reader(b.Bytes())); err != nil || !cmp.Equal(got, request, cmpopts.EquateEmpty()) {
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
		_, unstorable := json.Marshal(a.Texts)
		if len(a.Photos) > MaxListedPhotos || len(a.Texts) > PerEvent || unstorable != nil {
			t.Fatalf("accepted %+v", a)
		}
	})
}

func FuzzStock(f *testing.F) {
	var b bytes.Buffer
	_ = WriteStock(&b, Stock{7, 90, []Change{{1, []Original{{3, 1, 9}}, 2}}})
	f.Add(b.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := ReadStock(reader(data))
		for _, c := range s.Changes {
			if list := c.Apply(make([]Original, MaxListedPhotos)); err == nil && len(list) > MaxListedPhotos {
				t.Fatalf("accepted %+v", s)
			}
		}
	})
}

func TestChangesTurnAnyListsIntoAnyOthers(t *testing.T) {
	original := rapid.Custom(func(t *rapid.T) Original { return Original{Seq: rapid.Uint64Range(1, 3).Draw(t, "seq")} })
	lists := rapid.MapOf(rapid.Uint64Range(1, 4), rapid.SliceOfN(original, 1, MaxListedPhotos))
	rapid.Check(t, func(t *rapid.T) {
		from, to := lists.Draw(t, "from"), lists.Draw(t, "to")
		var b bytes.Buffer
		_ = WriteStock(&b, Stock{Changes: Changes(from, to)})
		stock, err := ReadStock(reader(b.Bytes()))
		for _, c := range stock.Changes {
			if from[c.Event] = c.Apply(from[c.Event]); len(from[c.Event]) == 0 {
				delete(from, c.Event)
			}
		}
		if err != nil || !cmp.Equal(from, to) || len(Changes(to, to)) > 0 {
			t.Fatalf("got %v, %v", from, err)
		}
	})
}

func FuzzSheet(f *testing.F) {
	for _, sheet := range []Sheet{{Sum: ID{7}, Size: MaxFullBytes}, {Refusal: "gone"}} {
		var b bytes.Buffer
		_ = WriteSheet(&b, sheet)
		if got, err := ReadSheet(reader(b.Bytes())); err != nil || got != sheet {
			f.Fatalf("%v came back as %v, %v", sheet, got, err)
		}
		f.Add(b.Bytes())
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if s, err := ReadSheet(reader(data)); err == nil && (s.Size > MaxFullBytes || s.Size <= 0 && s.Refusal == "") {
			t.Fatalf("accepted %+v", s)
		}
	})
}

// The file never changes: another encoding is another version, with a file of its own.
func TestMessagesAreAsRecordedForTheirVersion(t *testing.T) {
	var b bytes.Buffer
	requests, answer := samples()
	for _, request := range requests {
		_ = WriteRequest(&b, request)
	}
	_ = errors.Join(WriteAnswer(&b, answer), WriteOffer(&b, Offer{Size: 9000, Digest: 7}, answer.Texts[0]), WriteStock(&b, Stock{7, 90, []Change{{1, answer.Photos, 2}}}),
		WriteSheet(&b, Sheet{Sum: ID{7}, Size: 9000}), WriteSheet(&b, Sheet{Refusal: "gone"}))
	if want, err := os.ReadFile(fmt.Sprint("testdata/messages-", version)); !bytes.Equal(b.Bytes(), want) {
		t.Errorf("the encoding has changed, so the version must (%v)", err)
	}
}

func TestAnotherVersionIsNamed(t *testing.T) {
	for _, first := range []byte{1, (version + 1) << 4} {
		if _, err := ReadRequest(reader([]byte{1, first})); !errors.Is(err, ErrVersion) {
			t.Errorf("a request that starts with %#x gives %v", first, err)
		}
	}
}

func TestExcerptIsOneShortValidLine(t *testing.T) {
	if got, want := Excerpt(" <b>Roof</b>\r\n\tgone\x00 "), "<b>Roof</b> gone"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	start := strings.Repeat("x", MaxTextBytes-12)
	if got := Excerpt(start + " ana.ruiz@example.org"); got != start+"…" {
		t.Errorf("a word was cut: %q", got)
	}
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.StringN(0, 2*MaxTextBytes, -1).Draw(t, "text") + string(rapid.SliceOf(rapid.Byte()).Draw(t, "junk"))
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
	for _, text := range []string{"", "../gallery.db", strings.Repeat("z", 32), want.String() + "00", strings.ToUpper(want.String())} {
		if got.UnmarshalText([]byte(text)) == nil {
			t.Errorf("accepted %q", text)
		}
	}
}
