package gallery

import (
	"bytes"
	"context"
	"fmt"
	"image"
	"image/jpeg"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/cloudlet/photoserver"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/report"
	"crest/internal/ops/netem"
	"crest/internal/photo"
	"crest/internal/photo/phototest"
)

// field is a gallery and photo servers on real stores, joined by real, emulated links.
type field struct {
	t       testing.TB
	gallery *hub
	posts   []*post
}

// post is a cloudlet.
type post struct {
	config.Enrolled
	dir   string
	store *store.Store
	wire  *netem.Link
	// near is the cloudlet's end of its connection, and far the hub's.
	near, far atomic.Pointer[link.Conn]

	mu      sync.Mutex
	members map[uint64][]uint64
	// counted is closed at the next report.
	counted chan struct{}
}

func (p *post) Members(_ context.Context, q photo.Question) ([]uint64, bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.members[q.Event], true
}

// Newest is under another scheme than the rankings, so a ranked event's holders are asked as well.
func (p *post) Newest() (*photoserver.Count, <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	members := maps.Clone(p.members)
	each := func(yield func(event, seq uint64) bool) {
		for event, seqs := range members {
			for _, seq := range seqs {
				yield(event, seq)
			}
		}
	}
	return &photoserver.Count{Scheme: 1, Cut: p.store.Head(), Members: each}, p.counted
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// newField returns once every cloudlet is connected. The links have the
// declared rates, and otherwise the given shape.
func newField(t testing.TB, epoch time.Duration, shape netem.Shape, links ...config.Uplink) *field {
	f, hubDir := &field{t: t}, t.TempDir()
	var enrolled []config.Enrolled
	for i, u := range links {
		p := &post{dir: t.TempDir(), members: map[uint64][]uint64{}, counted: make(chan struct{})}
		p.Enrolled = config.Enrolled{ID: fmt.Sprint("p", i), PublicKey: must(link.NewKey(filepath.Join(p.dir, "key"))), Uplink: u}
		f.posts, enrolled = append(f.posts, p), append(enrolled, p.Enrolled)
	}
	hubKey := must(link.NewKey(filepath.Join(hubDir, "key")))
	listener := must(link.Listen(link.HubOptions{Addr: "127.0.0.1:0", KeyFile: filepath.Join(hubDir, "key"),
		Dir: hubDir, Epoch: epoch, Cloudlets: enrolled, Now: time.Now}))
	f.gallery = follower(t, hubDir, ledgertest.Open(t, t.TempDir()), enrolled).lead()
	var running sync.WaitGroup
	t.Cleanup(func() {
		running.Wait()
		f.gallery.stop()
		listener.Close()
	})
	for i, p := range f.posts {
		shape.Kbps = p.Kbps
		p.wire, p.store = must(netem.New(listener.Addr().String(), shape, uint64(i))), must(store.Open(p.dir))
		running.Go(func() { p.run(t.Context(), epoch, hubKey) })
	}
	running.Go(func() {
		for c, err := listener.Accept(t.Context()); err == nil; c, err = listener.Accept(t.Context()) {
			f.gallery.Connected(c)
			f.posts[slices.IndexFunc(f.posts, func(p *post) bool { return p.ID == c.Peer() })].far.Store(c)
		}
	})
	eventually(t, "the links", func() bool {
		return !slices.ContainsFunc(f.posts, func(p *post) bool { return p.near.Load() == nil || p.far.Load() == nil })
	})
	return f
}

func (p *post) run(ctx context.Context, epoch time.Duration, hubKey string) {
	defer p.store.Close()
	defer p.wire.Close()
	dialer := must(link.NewDialer(link.CloudletOptions{Hubs: []string{p.wire.Addr()}, KeyFile: filepath.Join(p.dir, "key"),
		Dir: p.dir, HubKeys: []string{hubKey}, Epoch: epoch, Uplink: p.Uplink, OnClock: func(_, _ time.Time, _ time.Duration) {}}))
	defer dialer.Close()
	a := photoserver.New(p.store, p)
	for c, err := dialer.Dial(ctx); err == nil; c, err = dialer.Dial(ctx) {
		p.near.Store(c)
		a.Serve(ctx, c)
	}
}

func (f *field) report(cloudlet int, event uint64, text string, photos ...[]byte) {
	p := f.posts[cloudlet]
	seq, _, err := p.store.Save(f.t.Context(), &report.Report{Text: text, Tags: []string{fmt.Sprint(event)}}, photos)
	if err != nil {
		f.t.Fatal(err)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.members[event] = append([]uint64{seq}, p.members[event]...)
	close(p.counted)
	p.counted = make(chan struct{})
}

func (f *field) want(epoch int64, events ...uint64) { f.gallery.want(epoch, f.wanted(events...)...) }

// wanted gives events, each with the cloudlets that have reports of it.
func (f *field) wanted(events ...uint64) (ranked []Wanted) {
	for _, e := range events {
		w := Wanted{Event: e}
		for _, p := range f.posts {
			if len(p.members[e]) > 0 {
				w.Holders = append(w.Holders, p.ID)
			}
		}
		ranked = append(ranked, w)
	}
	return ranked
}

func (f *field) await(n int, events ...uint64) {
	f.t.Helper()
	eventually(f.t, fmt.Sprint(n, " photos each"), func() bool {
		return !slices.ContainsFunc(events, func(e uint64) bool { return len(f.gallery.photos(e)) < n })
	})
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("timed out waiting for ", what)
		}
	}
}

func TestPhotosCrossARealLink(t *testing.T) {
	t.Parallel()
	f := newField(t, time.Minute, netem.Shape{Delay: 20 * time.Millisecond, Loss: 0.02}, uplinks(2, 512)...)
	f.report(0, 1, "The bridge is down", phototest.JPEG(1, 400, 300))
	f.report(1, 1, "Se cayó el puente", phototest.JPEG(1, 400, 300), phototest.JPEG(2, 400, 300), []byte("not a photo"))
	f.report(1, 2, "", phototest.JPEG(4, 400, 300)) // of an event that is not ranked
	f.want(1, 1)
	f.await(2, 1)
	f.report(0, 1, "", phototest.JPEG(3, 400, 300))
	f.want(2, 1)
	f.await(3, 1)

	var shots []photo.Shot
	for _, id := range f.gallery.photos(1) {
		data, _, err := f.gallery.Preview(id)
		if err != nil {
			t.Fatal(err)
		}
		p := must(photo.Parse(data))
		if p.ID.String() != id || p.Among(shots) != photo.Different {
			t.Errorf("photo %s is %v, beside %v", id, p.Shot, shots)
		}
		shots = append(shots, p.Shot)
	}
}

func TestPreviewCrossesARealLinkWithTheSmallestBudget(t *testing.T) {
	t.Parallel()
	f := newField(t, time.Second, netem.Shape{}, config.Uplink{Kbps: 256, BudgetBytes: 12_000})
	f.report(0, 1, "Roof gone", phototest.JPEG(1, 400, 300), phototest.JPEG(2, 400, 300))
	f.want(1, 1)
	f.await(2, 1)
}

// push has each cloudlet send a ranking message, and gives the time until all have arrived.
func (f *field) push() time.Duration {
	start := time.Now()
	for _, p := range f.posts {
		if err := p.near.Load().SendUrgent(make([]byte, 300)); err != nil {
			f.t.Fatal(err)
		}
	}
	for _, p := range f.posts {
		if _, err := p.far.Load().Receive(f.t.Context()); err != nil {
			f.t.Fatal(err)
		}
	}
	return time.Since(start)
}

func (f *field) full(id string) Full { return must(f.gallery.Full(id)) }

// static is a picture that JPEG cannot shrink.
func static(w, h int) []byte {
	img := image.NewGray(image.Rect(0, 0, w, h))
	_, _ = rand.NewChaCha8([32]byte{}).Read(img.Pix)
	var file bytes.Buffer
	if err := jpeg.Encode(&file, img, nil); err != nil {
		panic(err)
	}
	return file.Bytes()
}

func TestRoundGoesAheadOfTwoMegabytesAt50Kbps(t *testing.T) {
	t.Parallel()
	f := newField(t, 5*time.Minute, netem.Shape{Delay: 20 * time.Millisecond}, uplink(50))
	f.report(0, 1, "Roof gone", static(2400, 1800))
	f.want(1, 1)
	f.await(1, 1)
	id, conn := f.gallery.photos(1)[0], f.posts[0].near.Load()
	if err := f.gallery.RequestFull(id, time.Now()); err != nil {
		t.Fatal(err)
	}
	eventually(t, "a first slice", func() bool { return f.full(id).Received > 0 })
	if size := f.full(id).Size; size < 1_500_000 {
		t.Fatalf("only %d bytes are queued", size)
	}
	// The photo would take five minutes, and each of its slices takes four seconds.
	if took := f.push(); took > 2*time.Second {
		t.Errorf("a push in the midst of the photo took %v", took)
	}

	f.gallery.Pause(0, time.Minute)
	eventually(t, "the pause", func() bool {
		f.gallery.mu.Lock()
		defer f.gallery.mu.Unlock()
		return len(f.gallery.backfills) == 0
	})
	before := f.full(id).Received
	f.gallery.Pause(time.Minute, time.Minute)
	eventually(t, "the photo to go on", func() bool {
		full := f.full(id)
		if full.State != Fetching || full.Received < before {
			t.Fatalf("after %d bytes came %+v", before, full)
		}
		return full.Received > before
	})
	if f.posts[0].near.Load() != conn || conn.Err() != nil {
		t.Error("the link did not stay up")
	}
}

func TestAPhotoThatIsHiddenOnlyByItsIDDoesNotReturnAtAnotherSize(t *testing.T) {
	t.Parallel()
	f, file := newField(t, time.Minute, netem.Shape{}, uplink(512)), phototest.JPEG(1, 400, 300)
	usual, small := must(photo.Make(t.Context(), file, 12_000)), must(photo.Make(t.Context(), file, photo.SmallBytes))
	must(0, f.gallery.ledger.HidePhoto(usual.ID.String(), "Ana", true, time.Now()))
	eventually(t, "the hiding", func() (known bool) {
		f.gallery.tell(func(time.Time) { known = f.gallery.plan.hiddenByID })
		return known
	})
	f.report(0, 1, "", file)
	f.want(1, 1)
	if f.await(1, 1); f.gallery.photos(1)[0] != usual.ID.String() || small.ID == usual.ID {
		t.Errorf("the hidden %v came as %v", usual.ID, f.gallery.photos(1))
	}
}

func TestPreviewFetchedAheadIsNotFetchedAgain(t *testing.T) {
	t.Parallel()
	f := newField(t, time.Minute, netem.Shape{}, uplink(512))
	f.report(0, 1, "", phototest.JPEG(1, 400, 300))
	early := must(photo.Make(t.Context(), phototest.JPEG(1, 400, 300), 12_000))
	f.gallery.Expect([]uint64{1})
	eventually(t, "the preview on disk", func() bool { _, _, err := f.gallery.Preview(early.ID.String()); return err == nil })
	for seed := range uint64(5) {
		f.report(0, 1, "", phototest.JPEG(2+seed, 400, 300))
	}
	f.want(1, 1)
	f.await(3, 1)
	if shown := f.gallery.photos(1); shown[0] != early.ID.String() {
		t.Errorf("%v does not start with %v", shown, early.ID)
	}
}
