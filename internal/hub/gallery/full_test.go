package gallery

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"image/jpeg"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"crest/internal/base/ports"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/hub/peers"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/ops/netem"
	"crest/internal/photo"
	"crest/internal/photo/phototest"
)

// enlarger is a fake that also has the full-size photo, and falls silent after limit bytes of it.
type enlarger struct {
	*fake
	sheet photo.Sheet
	data  []byte
	limit int

	mu      sync.Mutex
	offsets []int
}

func newEnlarger(t *testing.T, seed uint64) *enlarger {
	data := phototest.JPEG(seed, 1600, 1200)
	return &enlarger{fake: newFake(t, 1), sheet: photo.Sheet{Sum: photo.Sum(data), Size: len(data)}, data: data, limit: len(data)}
}

func (e *enlarger) open(context.Context) (photo.Stream, error) {
	hub, s := phototest.Pipe()
	go func() {
		request, _ := photo.ReadRequest(bufio.NewReader(s))
		r, ok := request.(photo.Slice)
		if !ok {
			e.reply(s, request)
			return
		}
		e.mu.Lock()
		e.offsets = append(e.offsets, r.Offset)
		e.mu.Unlock()
		_ = photo.WriteSheet(s, e.sheet)
		if r.Offset < e.limit {
			_, _ = s.Write(e.data[r.Offset:min(r.Offset+r.Length, e.limit)])
			s.Close()
		}
	}()
	return hub, nil
}

func (e *enlarger) firstOffset() int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.offsets[0]
}

// show has a gallery show the enlarger's preview, and gives its ID.
func (e *enlarger) show(t *testing.T, g *hub) string {
	g.connected(t.Context(), "a", e.open)
	g.want(1, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, e.preview)
	return e.preview.ID.String()
}

func awaitFull(t *testing.T, g *hub, id, state string, received int) Full {
	t.Helper()
	eventually(t, fmt.Sprint(state, " at ", received), func() bool {
		full, _ := g.Full(id)
		return full.State == state && full.Received == int64(received)
	})
	return must(g.Full(id))
}

func request(t *testing.T, g *hub, id string) {
	t.Helper()
	if err := g.RequestFull(id, time.Now()); err != nil {
		t.Fatal(err)
	}
}

// sharingGalleries have one ledger, which stands for its replicas.
func sharingGalleries(t *testing.T) (galleries []*hub) {
	var hubs []*config.Hub
	var all []config.Peer
	hubLedger := ledgertest.Open(t, t.TempDir())
	for _, id := range []string{"h0", "h1", "h2"} {
		cfg := &config.Hub{ID: id, Peer: must(ports.Free(1))[0], Key: filepath.Join(t.TempDir(), "key")}
		hubs, all = append(hubs, cfg), append(all, config.Peer{ID: id, Address: cfg.Peer, PublicKey: must(link.NewKey(cfg.Key))})
	}
	for _, cfg := range hubs {
		cfg.Hubs = all
		network, g := must(peers.Listen(cfg)), follower(t, t.TempDir(), hubLedger, fakeFleet)
		t.Cleanup(func() { network.Close() })
		g.Share(network)
		galleries = append(galleries, g)
	}
	return galleries
}

func TestFullIsAskedOfAnyHubResumedByTheNextLeaderAndKeptByAll(t *testing.T) {
	t.Parallel()
	hubs, stalling, healthy := sharingGalleries(t), newEnlarger(t, 1), newEnlarger(t, 1)
	stalling.limit = 70_000
	id := stalling.show(t, hubs[0].lead())
	awaitPhoto(t, hubs[1], stalling.preview)
	awaitFull(t, hubs[1], id, None, 0)
	request(t, hubs[1], id)
	if full := awaitFull(t, hubs[2], id, Fetching, 70_000); full.Size != int64(len(healthy.data)) || full.Data != nil {
		t.Errorf("progress is %d of %d bytes", full.Received, full.Size)
	}

	hubs[0].stop()
	hubs[2].lead().connected(t.Context(), "a", healthy.open)
	for _, g := range hubs[1:] {
		if full := awaitFull(t, g, id, Ready, len(healthy.data)); !bytes.Equal(full.Data, healthy.data) || full.ContentType != "image/jpeg" {
			t.Errorf("%d other bytes of %q", len(full.Data), full.ContentType)
		}
	}
	if got := healthy.firstOffset(); got != 70_000 {
		t.Errorf("resumed at %d", got)
	}
}

func TestFullSurvivesARestartAndStartsOverIfItsBytesChange(t *testing.T) {
	t.Parallel()
	g, before, after := loneHub(t), newEnlarger(t, 1), newEnlarger(t, 2)
	before.limit = 5000
	id := before.show(t, g)
	request(t, g, id)
	awaitFull(t, g, id, Fetching, 5000)

	g = g.restart(t, g.dir())
	g.connected(t.Context(), "a", after.open)
	if full := awaitFull(t, g, id, Ready, len(after.data)); !bytes.Equal(full.Data, after.data) || after.firstOffset() != 5000 {
		t.Errorf("the photo is mixed, or did not resume: first offset %d", after.firstOffset())
	}
}

func TestFailedFullSaysWhyAndCanBeAskedForAgain(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*enlarger) (received int){
		"refused": func(e *enlarger) int { e.sheet = photo.Sheet{Refusal: "gone"}; return 0 },
		"damaged": func(e *enlarger) int { e.data[9000]++; return 0 },
	} {
		g, bad, good := loneHub(t), newEnlarger(t, 1), newEnlarger(t, 1)
		received := spoil(bad)
		id := bad.show(t, g)
		request(t, g, id)
		if full := awaitFull(t, g, id, Failed, received); full.Reason == "" || full.Data != nil {
			t.Errorf("%s: the reason %q, with %d bytes", name, full.Reason, len(full.Data))
		}
		g.connected(t.Context(), "a", good.open)
		request(t, g, id)
		awaitFull(t, g, id, Ready, len(good.data))
	}
}

func TestFullWaitsForPreviewsAndLeavesThemBudget(t *testing.T) {
	h, now := newHolder(config.Enrolled{Uplink: uplink(64)}), time.Now()
	h.online, h.queued = true, 1
	if room := h.backfillRoom(now); room != 0 {
		t.Errorf("%d bytes beside a preview", room)
	}
	for h.queued = 0; h.backfillRoom(now) > 0; {
		h.spentOnBackfills += h.backfillRoom(now)
	}
	if int64(h.spentOnBackfills) != h.uplink.BudgetBytes/2 || !h.affords(h.target) {
		t.Errorf("took %d of %d bytes", h.spentOnBackfills, h.uplink.BudgetBytes)
	}
}

// The field's sideways phone photo, from a real store over a real link.
func TestEveryCopyIsUprightWithoutMetadata(t *testing.T) {
	t.Parallel()
	const exif = "\xFF\xE1\x00\x2CExif\x00\x00MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00GPS 29.31N"
	f := newField(t, time.Minute, netem.Shape{}, uplink(512))
	f.report(0, 1, "Roof gone", slices.Insert(phototest.JPEG(1, 40, 20), 2, []byte(exif)...))
	f.want(1, 1)
	f.await(1, 1)
	id := f.gallery.photos(1)[0]
	request(t, f.gallery, id)
	eventually(t, "the full-size photo", func() bool { return f.full(id).State == Ready })
	preview, _, _ := f.gallery.Preview(id)
	for _, data := range [][]byte{preview, f.full(id).Data} {
		if c := must(jpeg.DecodeConfig(bytes.NewReader(data))); c.Width != 20 || c.Height != 40 || bytes.Contains(data, []byte("GPS")) {
			t.Errorf("a copy of %dx%d, or one with its metadata", c.Width, c.Height)
		}
	}
}

func TestARequestStandsWhileTheHubsLackThePreviewsBytes(t *testing.T) {
	t.Parallel()
	g, silent, healthy := loneHub(t), newEnlarger(t, 1), newEnlarger(t, 1)
	silent.limit = 0
	id := silent.show(t, g)
	request(t, g, id)

	g = g.restart(t, t.TempDir())
	if full, err := g.Full(id); err != nil || full.State != Fetching {
		t.Fatalf("the request is %q: %v", full.State, err)
	}
	healthy.limit = 5000
	g.connected(t.Context(), "a", healthy.open)
	awaitPhoto(t, g, healthy.preview) // it does not wait for the full size
	awaitFull(t, g, id, Fetching, 5000)
}
