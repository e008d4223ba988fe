package photoserver

import (
	"bufio"
	"bytes"
	"context"
	"crypto/sha256"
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
	// start is the last report that has faded, and counts has a value for each new count.
	start  uint64
	counts chan struct{}
	// moved, unless nil, is closed at the next report.
	moved chan struct{}
}

func (m *memory) add(text string, photos ...[]byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.texts, m.photos = append(m.texts, text), append(m.photos, photos)
	if m.moved != nil {
		close(m.moved)
		m.moved = nil
	}
}

func (m *memory) Position() (store.Position, <-chan struct{}) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.moved == nil {
		m.moved = make(chan struct{})
	}
	return store.Position{Head: uint64(len(m.texts))}, m.moved
}

func (m *memory) Head() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return uint64(len(m.texts))
}

func (m *memory) Scan(after, through uint64, fn func(store.Saved) error) error {
	m.mu.Lock()
	texts, photos := m.texts, m.photos
	m.mu.Unlock()
	for i := after; i < min(through, uint64(len(texts))); i++ {
		if err := fn(store.Saved{Seq: i + 1, Received: time.Unix(int64(i+1), 0),
			Report: report.Report{Text: texts[i], Reporter: fmt.Sprint("phone-", i+1)}, Photos: len(photos[i])}); err != nil {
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

func (*memory) Versions(of store.Saved) ([]store.Saved, error) { return []store.Saved{of}, nil }

func (m *memory) Digests(seq uint64) (digests []store.Digest, _ error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if seq-1 >= uint64(len(m.photos)) {
		return nil, store.ErrNotFound
	}
	for _, file := range m.photos[seq-1] {
		sum := sha256.Sum256(file)
		digests = append(digests, store.Digest(sum[:]))
	}
	return digests, nil
}

func (m *memory) Newest() (*Count, <-chan struct{}) {
	seqs, _ := m.Members(context.Background(), photo.Question{Event: 1})
	members := func(yield func(event, seq uint64) bool) {
		for _, seq := range seqs {
			yield(1, seq)
		}
	}
	return &Count{Scheme: 7, Start: m.start, Cut: seqs[0], Members: members}, m.counts
}

func (m *memory) Members(_ context.Context, q photo.Question) (seqs []uint64, counted bool) {
	for seq := m.Head(); seq > m.start && q.Event == 1; seq-- {
		seqs = append(seqs, seq)
	}
	return seqs, q.Scheme == 0
}

func (m *memory) server() *Server { return New(m, m) }

func call(t *testing.T, a *Server, request photo.Request) *bufio.Reader {
	t.Helper()
	hub, s := phototest.Pipe()
	go a.handle(t.Context(), s)
	if err := photo.WriteRequest(hub, request); err != nil {
		t.Fatal(err)
	}
	hub.Close()
	return bufio.NewReader(hub)
}

func ask(t *testing.T, a *Server, q photo.Question) photo.Answer {
	t.Helper()
	answer, err := photo.ReadAnswer(call(t, a, photo.Ask{Questions: []photo.Question{q}}))
	if err != nil {
		t.Fatal(err)
	}
	return answer
}

func seqs(list []photo.Original) (seqs []uint64) {
	for _, o := range list {
		seqs = append(seqs, o.Seq)
	}
	return seqs
}

// fetch gives a nil offer for a photo that is absent. Each reply comes from a cloudlet that has just started.
func fetch(t *testing.T, m *memory, f photo.Fetch) (*photo.Offer, photo.Report, []byte) {
	t.Helper()
	reply := call(t, m.server(), f)
	if status, _ := reply.ReadByte(); status == photo.Absent {
		return nil, photo.Report{}, nil
	}
	o, r, err := photo.ReadOffer(reply)
	data, readErr := io.ReadAll(reply)
	if err != nil || readErr != nil {
		t.Fatal(err, readErr)
	}
	return &o, r, data
}

func scene(seed uint64) []byte { return phototest.JPEG(seed, 160, 120) }

func TestListsTheNewestFilesOnceEachWithoutReadingThem(t *testing.T) {
	var m memory
	for i := range 20 {
		m.add("", []byte{byte(i)})
	}
	m.add("", []byte{18}, []byte{99})
	m.add("")
	got := seqs(ask(t, m.server(), photo.Question{Event: 1, Photos: true}).Photos)
	if len(got) != photo.MaxListedPhotos || !slices.Equal(got[:4], []uint64{21, 21, 20, 18}) || m.reads > 0 {
		t.Errorf("listed reports %v after reading %d photos", got, m.reads)
	}
}

func TestTextsAreDistinctAndNewestFirst(t *testing.T) {
	var m memory
	for _, text := range []string{"Oldest", "Help", "roof  GONE", "", "Roof gone", "Sin\nagua"} {
		m.add(text, scene(1))
	}
	a := m.server()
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
	if answer := ask(t, a, photo.Question{Event: 2, Photos: true, Texts: 3}); len(answer.Photos)+len(answer.Texts) > 0 {
		t.Errorf("an event without members gives %+v", answer)
	}
}

func TestFetchResumesAfterARestart(t *testing.T) {
	var m memory
	m.add("", scene(1), []byte("not a photo"))
	listed, source := ask(t, m.server(), photo.Question{Event: 1, Photos: true}).Photos[0], photo.Source{Seq: 1, Target: 12_000}
	o, r, whole := fetch(t, &m, photo.Fetch{Source: source})
	if p, err := photo.Parse(whole); err != nil || p.Shot != o.Shot || len(whole) != o.Size || o.Digest != listed.Digest || r.Content.Reporter != "phone-1" {
		t.Fatalf("the preview is not as described in %+v and %+v: %v", o, r, err)
	}
	for f, want := range map[photo.Fetch][]byte{
		{ID: o.ID, Source: source, Offset: 500}:        whole[500:],
		{ID: o.ID, Source: source, Offset: o.Size + 1}: nil,
		{ID: photo.ID{1}, Source: source, Offset: 500}: whole,
	} {
		if _, _, data := fetch(t, &m, f); !bytes.Equal(data, want) {
			t.Errorf("%+v gives %d bytes", f, len(data))
		}
	}
	for _, source := range []photo.Source{{Seq: 1, Index: 1}, {Seq: 1, Index: 2}, {Seq: 77}} {
		if o, _, _ := fetch(t, &m, photo.Fetch{Source: source}); o != nil {
			t.Errorf("%+v gives %+v", source, o)
		}
	}
}

func TestWatchIsSilentUntilTheFirstPhotoAndThenFollowsTheCounts(t *testing.T) {
	m := memory{counts: make(chan struct{})}
	m.add("text only")
	a := m.server()
	if a.stocked() {
		t.Fatal("stocked without a photo")
	}
	reply := call(t, a, photo.Watch{Most: 3})
	var list []photo.Original
	expect := func(fresh int, want ...uint64) {
		t.Helper()
		stock, err := photo.ReadStock(reply)
		if err != nil || len(stock.Changes) != 1 || len(stock.Changes[0].Fresh) != fresh || stock.Scheme != 7 || stock.Through != m.Head() {
			t.Fatalf("got %+v, %v", stock, err)
		}
		if list = stock.Changes[0].Apply(list); !slices.Equal(seqs(list), want) {
			t.Errorf("the hub's list is %v, want %v", seqs(list), want)
		}
	}
	m.add("", scene(1), scene(2))
	expect(2, 2, 2)
	m.add("", scene(3), scene(4))
	m.counts <- struct{}{}
	expect(2, 3, 3, 2)
	m.start = 2
	m.counts <- struct{}{}
	expect(0, 3, 3)
}

func TestListsThatAreCutTooShortSaySo(t *testing.T) {
	var m memory
	m.add("", scene(1), scene(2), scene(3))
	count, _ := m.Newest()
	if stock, lists := m.server().list(count, 2); stock.Scheme != 0 || len(lists[1]) != 2 {
		t.Errorf("got %+v with %v", stock, lists)
	}
}

func TestJunkAbortsItsStream(t *testing.T) {
	hub, s := phototest.Pipe()
	go new(memory).server().handle(t.Context(), s)
	fmt.Fprint(hub, "\x02\x09\x09")
	if _, err := io.ReadAll(hub); err == nil {
		t.Error("the stream ended as if answered")
	}
}

func TestSlicesMakeUpThePhotoThatThePreviewShows(t *testing.T) {
	var m memory
	m.add("", phototest.JPEG(1, 640, 480))
	m.add("", scene(2))
	o, _, _ := fetch(t, &m, photo.Fetch{Source: photo.Source{Seq: 1, Target: 12_000}})
	slice := func(source photo.Source, offset int) (photo.Sheet, []byte) {
		reply := call(t, m.server(), photo.Slice{Shot: o.Shot, Source: source, FullTarget: 1 << 20, Offset: offset, Length: 30_000})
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
	if answer := ask(t, m.server(), photo.Question{Event: 1, Shown: []uint64{1, 2}}); !slices.Equal(answer.Withdrawn, []uint64{2}) {
		t.Errorf("with a count: %+v", answer)
	}
	if answer := ask(t, m.server(), photo.Question{Event: 2, Scheme: 8, Shown: []uint64{1}}); len(answer.Withdrawn) > 0 || !answer.Uncounted {
		t.Errorf("without one: %+v", answer)
	}
}

func (*memory) FindOrigin(report.OriginID) (store.Saved, error) {
	return store.Saved{}, store.ErrNotFound
}
