package gallery

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/photo"
	"crest/internal/photo/phototest"
	"crest/internal/step/tally"
)

// fake is a cloudlet that has one photo for every event, and lists it only when asked.
type fake struct {
	preview *photo.Preview
	digest  uint32
	// send replies to a fetch, and answer to a question.
	send    func(to io.Writer, reply []byte)
	answer  func(to io.Writer, a photo.Answer)
	fetches atomic.Int64
	offset  atomic.Int64 // of the last fetch
}

var fakeReport = photo.Report{Seq: 1, Content: report.Report{Text: "Roof gone", Reporter: "phone-7", Tags: []string{"1"}}}

func (f *fake) fetchReply(source photo.Source, rest []byte) []byte {
	reply := bytes.NewBuffer([]byte{photo.Present})
	_ = photo.WriteOffer(reply, photo.Offer{Shot: f.preview.Shot, Source: source, Size: len(f.preview.Data), Digest: f.digest}, fakeReport)
	return append(reply.Bytes(), rest...)
}

func newFake(t *testing.T, seed uint64) *fake {
	return &fake{
		preview: must(photo.Make(t.Context(), phototest.JPEG(seed, 160, 120), 12_000)),
		digest:  uint32(seed),
		send:    func(to io.Writer, reply []byte) { _, _ = to.Write(reply) },
		answer:  func(to io.Writer, a photo.Answer) { _ = photo.WriteAnswer(to, a) },
	}
}

// open never ends a reply, so one that is cut short is a stall.
func (f *fake) open(context.Context) (photo.Stream, error) {
	hub, s := phototest.Pipe()
	go func() {
		request, _ := photo.ReadRequest(bufio.NewReader(s))
		f.reply(s, request)
	}()
	return hub, nil
}

func (f *fake) reply(to io.Writer, request photo.Request) {
	switch r := request.(type) {
	case photo.Watch:
		_ = photo.WriteStock(to, photo.Stock{})
	case photo.Ask:
		for range r.Questions {
			f.answer(to, photo.Answer{Photos: []photo.Original{{Seq: 1, Digest: f.digest}}, Texts: []photo.Report{fakeReport}})
		}
	case photo.Fetch:
		f.offset.Store(int64(r.Offset))
		f.send(to, f.fetchReply(r.Source, f.preview.Data[r.Offset:]))
		f.fetches.Add(1)
	}
}

var fakeFleet = []config.Enrolled{{ID: "a", Uplink: uplink(512)}, {ID: "b", Uplink: uplink(64)}}

// hub is a gallery whose rankings count a report for the event that its tag names.
type hub struct {
	*Gallery
	stop func()
}

// lastEpochs holds that of the last ranking of each ledger, which hubs share.
var lastEpochs sync.Map

type byTag struct {
	hubLedger *ledger.Ledger
	epoch     int64
}

func (b byTag) Cuts(string) ranking.Cuts      { return ranking.Cuts{Cut: 1000 + uint64(b.epoch)} }
func (byTag) Schemes() (photo.Schemes, error) { return photo.SchemesOf(&tally.Scheme{}), nil }

func (byTag) Senders() photo.Senders      { return photo.Senders{} }
func (byTag) Texts(uint64) []*ledger.Item { return nil }

func (byTag) Setting(string, uint64) ledger.Setting { return ledger.Setting{} }

func (b byTag) Doubts(id string) ranking.Doubts { return ranking.Doubts{Through: b.Cuts(id).Cut} }

func (b byTag) Photos(event uint64) []*ledger.Item {
	return slices.DeleteFunc(slices.Clone(b.hubLedger.Photos()), func(item *ledger.Item) bool {
		return !slices.Contains(item.Content.Tags, fmt.Sprint(event))
	})
}

func follower(t testing.TB, dir string, hubLedger *ledger.Ledger, fleet []config.Enrolled) *hub {
	h := &hub{Gallery: must(Open(dir, fleet, hubLedger))}
	h.members = func(r *ranking.Ranking) (members, error) { return byTag{hubLedger, r.Epoch}, nil }
	h.stop = func() { h.Close() }
	t.Cleanup(func() { h.stop() })
	return h
}

func (h *hub) lead() *hub {
	var leading sync.WaitGroup
	leading.Go(func() { h.Lead(h.ctx) })
	h.stop = func() { h.cancel(); leading.Wait(); h.Close() }
	return h
}

func loneHub(t testing.TB) *hub {
	return follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), fakeFleet).lead()
}

func (h *hub) restart(t testing.TB, dir string) *hub {
	h.stop()
	return follower(t, dir, h.ledger, fakeFleet).lead()
}

func (h *hub) dir() string { return filepath.Dir(h.files.dir) }

func (h *hub) want(epoch int64, events ...Wanted) {
	lastEpochs.Store(h.ledger, epoch)
	h.Want(&ranking.Ranking{Epoch: epoch}, 0, events)
}

func (h *hub) photos(event uint64) []string {
	last, _ := lastEpochs.Load(h.ledger)
	epoch, _ := last.(int64)
	return h.PhotosIn(&ranking.Ranking{Epoch: epoch}, event)
}

func awaitPhoto(t *testing.T, g *hub, want *photo.Preview) {
	t.Helper()
	eventually(t, "a photo", func() bool { return len(g.photos(1)) > 0 })
	ids := g.photos(1)
	data, contentType, err := g.Preview(ids[0])
	if len(ids) != 1 || err != nil || contentType != "image/jpeg" || !bytes.Equal(data, want.Data) {
		t.Fatalf("photos %v; the first is %d bytes of %q, error %v", ids, len(data), contentType, err)
	}
}

func TestRestartsLoseAndRepeatNothing(t *testing.T) {
	t.Parallel()
	g, stalling, healthy := loneHub(t), newFake(t, 1), newFake(t, 1)
	send := stalling.send
	stalling.send = func(to io.Writer, reply []byte) { send(to, reply[:len(reply)-1000]) }
	g.connected(t.Context(), "a", stalling.open)
	g.want(1, Wanted{1, []string{"a"}})
	held := len(stalling.preview.Data) - 1000
	eventually(t, "the first bytes", func() bool { return g.files.size(stalling.preview.ID) == held && len(g.files.notes()) == 1 })

	g = g.restart(t, g.dir())
	g.connected(t.Context(), "a", healthy.open)
	g.want(2, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, healthy.preview)
	if got := healthy.offset.Load(); got != int64(held) {
		t.Errorf("resumed at %d, want %d", got, held)
	}
	awaitPhoto(t, g.restart(t, g.dir()), healthy.preview)
}

func TestLostOrDamagedBytesAreFetchedAgain(t *testing.T) {
	t.Parallel()
	g, cloudlet := loneHub(t), newFake(t, 1)
	g.connected(t.Context(), "a", cloudlet.open)
	g.want(1, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, cloudlet.preview)

	if g = g.restart(t, t.TempDir()); len(g.photos(1)) > 0 {
		t.Error("a photo is listed without its bytes")
	}
	g.connected(t.Context(), "a", cloudlet.open)
	awaitPhoto(t, g, cloudlet.preview)

	if err := os.WriteFile(g.files.path(cloudlet.preview.ID), make([]byte, len(cloudlet.preview.Data)), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, _, err := g.Preview(cloudlet.preview.ID.String()); !errors.Is(err, ErrNotFound) {
		t.Errorf("a damaged preview gives %v", err)
	}
	awaitPhoto(t, g, cloudlet.preview)
}

func TestSweepDeletesOnlyOldFilesThatNothingNames(t *testing.T) {
	g, cloudlet, stray := loneHub(t), newFake(t, 1), photo.ID{1}
	g.connected(t.Context(), "a", cloudlet.open)
	g.want(1, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, cloudlet.preview)
	if err := g.files.write(stray, 0, []byte("part")); err != nil {
		t.Fatal(err)
	}
	if g.sweep(time.Now()); g.files.size(stray) == 0 {
		t.Error("a preview on its way was deleted")
	}
	if g.sweep(time.Now().Add(2 * sweepGap)); len(must(os.ReadDir(g.files.dir))) != 1 {
		t.Error("a file that nothing names stays")
	}
	awaitPhoto(t, g, cloudlet.preview)
}

func TestNothingIsCommittedWhileARankingIsDue(t *testing.T) {
	t.Parallel()
	g, cloudlet := loneHub(t), newFake(t, 1)
	g.Pause(0, time.Second)
	paused := time.Now()
	g.connected(t.Context(), "a", cloudlet.open)
	g.want(1, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, cloudlet.preview)
	if took, facts := time.Since(paused), g.ledger.Reach().Facts; took < pauseAfter-tick || facts != 1 {
		t.Errorf("the text and the photo took %d commits, after %v", facts, took)
	}
}

func TestMisbehavingCloudletShowsNothingAndHoldsUpNobody(t *testing.T) {
	t.Parallel()
	junk := bytes.Repeat([]byte{0xFF}, 20_000)
	for name, spoil := range map[string]func(*fake){
		"junk for an answer": func(f *fake) { f.answer = func(to io.Writer, _ photo.Answer) { _, _ = to.Write(junk) } },
		"no answer":          func(f *fake) { f.answer = func(io.Writer, photo.Answer) {} },
		"no bytes":           func(f *fake) { f.send = func(io.Writer, []byte) {} },
		"photo gone":         func(f *fake) { f.send = func(to io.Writer, _ []byte) { _, _ = to.Write([]byte{photo.Absent}) } },
		"another hash":       func(f *fake) { f.preview.ID[0]++ },
		"not an image":       func(f *fake) { f.preview.Data = junk },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g, bad, good := loneHub(t), newFake(t, 1), newFake(t, 2)
			spoil(bad)
			var heard atomic.Bool
			answer := bad.answer
			bad.answer = func(to io.Writer, a photo.Answer) { answer(to, a); heard.Store(true) }
			g.connected(t.Context(), "a", bad.open)
			g.connected(t.Context(), "stranger", bad.open)
			g.want(1, Wanted{1, []string{"stranger", "a", "b"}})
			eventually(t, "the bad cloudlet's turn", heard.Load)
			g.connected(t.Context(), "b", good.open)
			awaitPhoto(t, g, good.preview)
			if _, _, err := g.Preview(bad.preview.ID.String()); !errors.Is(err, ErrNotFound) {
				t.Errorf("the bad preview gives %v", err)
			}
		})
	}
}

func TestNewConnectionTakesOverAStalledTransfer(t *testing.T) {
	t.Parallel()
	g, stalling, healthy := loneHub(t), newFake(t, 1), newFake(t, 1)
	stalling.send = func(io.Writer, []byte) {}
	linked, end := context.WithCancel(t.Context())
	g.connected(linked, "a", stalling.open)
	g.want(1, Wanted{1, []string{"a"}})
	eventually(t, "a fetch", func() bool { return stalling.fetches.Load() == 1 })
	g.connected(t.Context(), "a", healthy.open)
	end() // late news of the old connection must not end the new one
	awaitPhoto(t, g, healthy.preview)
}

// ending is a stream that gives its last bytes together with io.EOF.
type ending struct {
	photo.Stream
	rest *bytes.Reader
}

func (e ending) Read(p []byte) (int, error) {
	n, err := e.rest.Read(p)
	if e.rest.Len() == 0 {
		err = io.EOF
	}
	return n, err
}

func TestBytesThatComeWithTheStreamsEndCount(t *testing.T) {
	g, f, source := loneHub(t), newFake(t, 1), photo.Source{Seq: 1}
	f.preview = must(photo.Make(t.Context(), phototest.JPEG(1, 640, 480), 12_000))
	c := &connection{open: func(context.Context) (photo.Stream, error) {
		near, far := phototest.Pipe()
		go func() { _, _ = io.Copy(io.Discard, far) }()
		return ending{near, bytes.NewReader(f.fetchReply(source, f.preview.Data))}, nil
	}}
	if _, err := g.download(t.Context(), c, "a", photo.Offer{Source: source}, func(photo.Offer, int) {}); err != nil {
		t.Errorf("the download is not whole: %v", err)
	}
}

func TestUnknownPreviews(t *testing.T) {
	g := loneHub(t)
	for _, id := range []string{"", "../gallery.db", photo.ID{}.String()} {
		if _, _, err := g.Preview(id); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("%q gives %v", id, err)
		}
	}
}

func TestACloudletThatIsEnrolledAgainGetsPreviewsThatFitItsNewBudget(t *testing.T) {
	p := config.Enrolled{ID: "p", Uplink: config.Uplink{Kbps: 512, BudgetBytes: 1 << 20}}
	g := follower(t, t.TempDir(), ledgertest.Open(t, t.TempDir()), []config.Enrolled{p})
	p.Uplink = config.Uplink{Kbps: 64, BudgetBytes: 12_000}
	g.Enrol(p)
	g.mu.Lock()
	defer g.mu.Unlock()
	if got, want := g.plan.holders["p"], newHolder(p); got.target != want.target || got.rate != want.rate || got.portion() != 1 {
		t.Errorf("the holder is %+v, want %+v", got, want)
	}
}

func TestAFullDiskKeepsTheNewestPreviews(t *testing.T) {
	t.Parallel()
	g, cloudlet := loneHub(t), newFake(t, 1)
	g.connected(t.Context(), "a", cloudlet.open)
	g.want(1, Wanted{1, []string{"a"}})
	awaitPhoto(t, g, cloudlet.preview)
	size := int64(len(cloudlet.preview.Data))
	if g.Fit(0, size, time.Now().Add(time.Hour)); len(g.photos(1)) != 1 {
		t.Error("a preview that was to be spared is gone")
	}
	if g.Fit(0, size-1, time.Now().Add(time.Hour)); len(g.photos(1)) != 0 {
		t.Error("a preview stays that has no room")
	}
}
