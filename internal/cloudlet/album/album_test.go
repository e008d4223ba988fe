package album

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/photo"
	"crest/internal/photo/phototest"
)

// memory is a log in which every report is a member of event 1.
type memory struct {
	mu     sync.Mutex
	texts  []string
	photos [][][]byte
	reads  int // of photos
}

func (m *memory) add(text string, photos ...[]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.texts, m.photos = append(m.texts, text), append(m.photos, photos)
}

func (m *memory) Head() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return uint64(len(m.texts))
}

func (m *memory) Scan(after, through uint64, fn func(store.Saved) error) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := after; i < min(through, uint64(len(m.texts))); i++ {
		if err := fn(store.Saved{Seq: i + 1, Received: time.Unix(int64(i+1), 0),
			Report: report.Report{Text: m.texts[i], Reporter: fmt.Sprint("phone-", i+1)}, Photos: len(m.photos[i])}); err != nil {
			return err
		}
	}
	return nil
}

func (m *memory) Photo(seq uint64, n int) ([]byte, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.reads++; seq-1 >= uint64(len(m.photos)) || n >= len(m.photos[seq-1]) {
		return nil, store.ErrNotFound
	}
	return m.photos[seq-1][n], nil
}

func (m *memory) members(_ context.Context, q photo.Question) (seqs []uint64, counted bool) {
	for seq := m.Head(); seq > 0 && q.Event == 1; seq-- {
		seqs = append(seqs, seq)
	}
	return seqs, q.Scheme == 0
}

func (m *memory) album() *Album {
	return &Album{reports: m, members: m.members, previews: newRenderer(m)}
}

func call(t *testing.T, a *Album, request photo.Request) *bufio.Reader {
	t.Helper()
	hub, s := phototest.Pipe()
	go a.handle(t.Context(), s)
	if err := photo.WriteRequest(hub, request); err != nil {
		t.Fatal(err)
	}
	hub.Close()
	return bufio.NewReader(hub)
}

// ask gets an answer that no hurry has shortened, however slow the machine.
func ask(t *testing.T, a *Album, q photo.Question) photo.Answer {
	t.Helper()
	if q.Photos > 0 {
		members, _ := a.members(t.Context(), q)
		a.offers(t.Context(), q, a.sources(members, 12_000), time.Now().Add(time.Hour))
	}
	answer, err := photo.ReadAnswer(call(t, a, photo.Ask{Target: 12_000, Questions: []photo.Question{q}}))
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func seqs(offers []photo.Offer) (seqs []uint64) {
	for _, o := range offers {
		seqs = append(seqs, o.Seq)
	}
	return seqs
}

func scene(seed uint64) []byte { return phototest.JPEG(seed, 160, 120) }

func TestOffersTheNewestThatLookDifferent(t *testing.T) {
	var m memory
	m.add("", scene(9))
	m.add("", scene(1))
	m.add("", scene(2))
	m.add("", phototest.JPEG(3, 200, 150)) // looks like report 6
	m.add("", scene(3))                    // is the same as report 6
	m.add("", []byte("not a photo"), scene(3))
	for range 5000 {
		m.add("")
	}
	a := m.album()
	if m.reads > 0 {
		t.Error("a photo was read before anyone asked")
	}
	q := photo.Question{Event: 1, Photos: 3}
	offers := ask(t, a, q).Offers
	if got := seqs(offers); !slices.Equal(got, []uint64{6, 3, 2}) || m.reads != 6 {
		t.Fatalf("offered reports %v after reading %d photos", got, m.reads)
	}

	q.Have = []photo.Shot{offers[0].Shot, offers[1].Shot, offers[2].Shot}
	answer := ask(t, a, q)
	if got := seqs(answer.Offers); !slices.Equal(got, []uint64{1, 4}) || answer.More || m.reads != 7 {
		t.Errorf("then offered reports %v, more %v, after reading %d photos", got, answer.More, m.reads)
	}
}

func TestInAHurryOneOfferWillDo(t *testing.T) {
	var m memory
	m.add("", scene(1), scene(2), scene(3))
	a := m.album()
	offers, more := a.offers(t.Context(), photo.Question{Photos: 3}, a.sources([]uint64{1}, 12_000), time.Time{})
	if len(offers) != 1 || !more {
		t.Errorf("%d offers, more %v", len(offers), more)
	}
}

func TestTextsAreDistinctAndNewestFirst(t *testing.T) {
	var m memory
	for _, text := range []string{"Oldest", "Help", "roof  GONE", "", "Roof gone", "Sin\nagua"} {
		m.add(text, scene(1))
	}
	a := m.album()
	expect := func(q photo.Question, want ...uint64) {
		t.Helper()
		var got []uint64
		q.Event, q.Texts = 1, 3
		for _, r := range ask(t, a, q).Texts {
			if got = append(got, r.Seq); r.Content.Text != m.texts[r.Seq-1] || r.Received.Unix() != int64(r.Seq) {
				t.Errorf("report %d came as %+v", r.Seq, r)
			}
		}
		if !slices.Equal(got, want) || m.reads > 0 {
			t.Errorf("texts of %v after reading %d photos, want %v", got, m.reads, want)
		}
	}
	expect(photo.Question{}, 6, 5, 2)
	expect(photo.Question{HaveTexts: []uint64{5}}, 6, 2, 1)
	m.add(strings.Repeat("A long story. ", 2000))
	expect(photo.Question{TextsAfter: time.Unix(5, 0)}, 6)
	expect(photo.Question{TextsAfter: time.Unix(6, 0)}, 7)
	if answer := ask(t, a, photo.Question{Event: 2, Photos: 3, Texts: 3}); len(answer.Offers)+len(answer.Texts) > 0 {
		t.Errorf("an event without members gives %+v", answer)
	}
}

func TestFetchResumesAfterARestart(t *testing.T) {
	var m memory
	m.add("", scene(1))
	o := ask(t, m.album(), photo.Question{Event: 1, Photos: 1}).Offers[0]
	fetch := func(f photo.Fetch) []byte {
		reply, err := io.ReadAll(call(t, m.album(), f))
		if err != nil {
			t.Fatal(err)
		}
		return reply
	}
	bytesOf := func(offset int) []byte {
		reply := bufio.NewReader(bytes.NewReader(fetch(photo.Fetch{ID: o.ID, Source: o.Source, Offset: offset})))
		status, _ := reply.ReadByte()
		if r, err := photo.ReadReport(reply); status != photo.Present || err != nil || r.Content.Reporter != "phone-1" {
			t.Fatalf("status %d, report %+v, %v", status, r, err)
		}
		data, _ := io.ReadAll(reply)
		return data
	}
	whole := bytesOf(0)
	if p, err := photo.Parse(whole); err != nil || p.Shot != o.Shot || len(p.Data) != o.Size {
		t.Fatalf("the preview is not what was offered: %v", err)
	}
	if !bytes.Equal(bytesOf(500), whole[500:]) || len(bytesOf(o.Size)) > 0 {
		t.Error("the rest does not continue the start")
	}
	for _, f := range []photo.Fetch{
		{Source: o.Source},
		{ID: o.ID, Source: o.Source, Offset: o.Size + 1},
		{ID: o.ID, Source: photo.Source{Seq: 77}},
	} {
		if reply := fetch(f); !bytes.Equal(reply, []byte{photo.Absent}) {
			t.Errorf("%+v gives %d bytes", f, len(reply))
		}
	}
}

func TestWatchIsSilentUntilTheFirstPhoto(t *testing.T) {
	var m memory
	m.add("text only")
	a := m.album()
	if a.stocked() {
		t.Fatal("stocked without a photo")
	}
	reply := call(t, a, photo.Watch{})
	m.add("", scene(1))
	if status, err := reply.ReadByte(); err != nil || status != photo.Present {
		t.Errorf("got %d, %v", status, err)
	}
}

func TestJunkAbortsItsStream(t *testing.T) {
	hub, s := phototest.Pipe()
	go new(memory).album().handle(t.Context(), s)
	fmt.Fprint(hub, "\x02\x09\x09")
	if _, err := io.ReadAll(hub); err == nil {
		t.Error("the stream ended as if answered")
	}
}

func TestSlicesMakeUpThePhotoThatThePreviewShows(t *testing.T) {
	var m memory
	m.add("", phototest.JPEG(1, 640, 480))
	m.add("", scene(2))
	o := ask(t, m.album(), photo.Question{Event: 1, Photos: 2}).Offers[1]
	slice := func(source photo.Source, offset int) (photo.Sheet, []byte) {
		reply := call(t, m.album(), photo.Slice{Shot: o.Shot, Source: source, FullTarget: 1 << 20, Offset: offset, Length: 30_000})
		sheet, err := photo.ReadSheet(reply)
		data, readErr := io.ReadAll(reply)
		if err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		return sheet, data
	}
	sheet, whole := slice(o.Source, 0)
	for len(whole) < sheet.Size {
		_, data := slice(o.Source, len(whole)) // each from a cloudlet that has just started
		whole = append(whole, data...)
	}
	if sheet.Size <= 30_000 || !photo.IsFull(whole, sheet.Sum) {
		t.Errorf("%d bytes do not make up %+v", len(whole), sheet)
	}
	for _, seq := range []uint64{2, 77} { // another photo, and none
		if sheet, data := slice(photo.Source{Seq: seq, Target: o.Target}, 0); sheet.Refusal == "" || len(data) > 0 {
			t.Errorf("report %d gives %+v", seq, sheet)
		}
	}
}

func TestOnlyACountCanSayThatAReportIsWithdrawn(t *testing.T) {
	var m memory
	m.add("Roof gone")
	if answer := ask(t, m.album(), photo.Question{Event: 1, Shown: []uint64{1, 2}}); !slices.Equal(answer.Withdrawn, []uint64{2}) {
		t.Errorf("with a count: %+v", answer)
	}
	if answer := ask(t, m.album(), photo.Question{Event: 2, Scheme: 8, Shown: []uint64{1}}); len(answer.Withdrawn) > 0 || !answer.Uncounted {
		t.Errorf("without one: %+v", answer)
	}
}

func TestPhotosThatAreAboutToFadeAreNotOffered(t *testing.T) {
	var m memory
	m.add("", scene(1))
	m.add("", scene(2))
	if got := seqs(ask(t, m.album(), photo.Question{Event: 1, Photos: 3, PhotosAfter: 1}).Offers); !slices.Equal(got, []uint64{2}) {
		t.Errorf("offered reports %v", got)
	}
}
