package gallery

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/entries"
	"crest/internal/cloudlet/photoserver"
	"crest/internal/cloudlet/store"
	"crest/internal/hub/ledger"
	"crest/internal/hub/ledger/ledgertest"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
	"crest/internal/photo"
	"crest/internal/step/tally"
)

var (
	turnoverEpochs = flag.Int("epochs", 0, "how many epochs TestTurnover times")
	turnoverFleet  = flag.Int("cloudlets", 80, "its fleet")
	turnoverPhotos = flag.Int("photos", 100, "the photos of events that its fleet gets in an epoch")
	turnoverEpoch  = flag.Duration("epoch", 5*time.Minute, "its epoch")
	turnoverLoss   = flag.Float64("loss", 0.02, "the share of packets that its links lose")
	turnoverSeed   = flag.Uint64("seed", 1, "its seed")
)

const (
	// Of so many events, the n-th is 1/n as heavy as the first. In each epoch, each is replaced by a new one with the chance churn.
	turnoverEvents = 100
	churn          = 0.15
	// A forecast misses each new event with this chance.
	unforeseen     = 0.3
	turnoverWindow = 6
)

// TestTurnover times photos in virtual time, with the real gallery, ledger, photo servers, previews and links of 64 to 512 kbps
// and a 600 ms round trip. Events and counts are modelled, and a ranking is out once a push from every cloudlet has come.
func TestTurnover(t *testing.T) {
	if *turnoverEpochs == 0 {
		t.Skip("give -epochs")
	}
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		var ranked, one, three []float64
		for epoch := range int64(turnoverWindow + *turnoverEpochs) {
			if delays := w.play(epoch); epoch >= turnoverWindow {
				ranked, one, three = append(ranked, delays[0]), append(one, delays[1]), append(three, delays[2])
			}
		}
		for i, s := range [][]float64{ranked, one, three} {
			slices.Sort(s)
			t.Logf("%s: median %.2f, p90 %.2f, p99 %.2f, worst %.2f s; %d over the goal", []string{"ranking", "one photo", "three"}[i],
				s[len(s)/2], s[len(s)*9/10], s[(len(s)*99+99)/100-1], s[len(s)-1], len(s)-sort.SearchFloat64s(s, []float64{1.25, 3, 5}[i]))
		}
		epochs, previews, size := turnoverWindow+*turnoverEpochs, w.hub.ledger.Photos(), 0
		for _, item := range previews {
			size += item.Photo.Size
		}
		t.Logf("an epoch has %.1f entrants, %d previews of %d bytes, and %d IP bytes a cloudlet", float64(w.entrants)/float64(epochs),
			len(previews)/epochs, size/max(len(previews), 1), int(w.bytes.Load())/epochs/len(w.sites))
	})
}

type world struct {
	t        *testing.T
	random   *rand.Rand
	hub      *hub
	sites    map[string]*site
	ids      []string
	events   []uint64 // heaviest first
	last     uint64
	ranked   []uint64
	entrants int
	bytes    atomic.Int64
}

// site is a cloudlet whose reports each have one photo, and are tagged with their events.
type site struct {
	near, far atomic.Pointer[link.Conn]

	mu      sync.Mutex
	number  uint64
	events  []uint64 // by seq, from 1
	cuts    []uint64 // of each epoch so far
	count   *photoserver.Count
	counted chan struct{}
}

func newWorld(t *testing.T) *world {
	w, dir := &world{t: t, random: rand.New(rand.NewPCG(*turnoverSeed, 0)), sites: map[string]*site{}}, t.TempDir()
	var fleet []config.Enrolled
	for i := range *turnoverFleet {
		id, kbps := fmt.Sprint("p", i), float64(int(64)<<w.random.IntN(4))
		w.ids, w.sites[id] = append(w.ids, id), &site{number: uint64(i), counted: make(chan struct{})}
		fleet = append(fleet, config.Enrolled{ID: id, PublicKey: must(link.NewKey(filepath.Join(dir, id+".key"))),
			Uplink: config.Uplink{Kbps: kbps, BudgetBytes: int64(kbps * 100 * turnoverEpoch.Seconds())}})
	}
	hubKey, hubSocket := must(link.NewKey(filepath.Join(dir, "key"))), newSocket(1, &w.bytes)
	listener := must(link.Listen(link.HubOptions{Socket: hubSocket, KeyFile: filepath.Join(dir, "key"), Dir: dir, Epoch: *turnoverEpoch, Cloudlets: fleet, Now: time.Now}))
	w.hub = follower(t, dir, ledgertest.Open(t, t.TempDir()), fleet)
	w.hub.members = func(r *ranking.Ranking) (members, error) { return worldRanking{w, r.Epoch}, nil }
	w.hub.lead()
	var running sync.WaitGroup
	t.Cleanup(func() { running.Wait(); listener.Close() })
	for i, c := range fleet {
		s, socket := w.sites[c.ID], newSocket(2+i, &w.bytes)
		socket.join(hubSocket, netem.Shape{Kbps: c.Kbps, Delay: 300 * time.Millisecond, Loss: *turnoverLoss}, *turnoverSeed<<32+uint64(i))
		dialer := must(link.NewDialer(link.CloudletOptions{Hubs: []string{hubSocket.addr.String()}, OpenSocket: func() (net.PacketConn, error) { return socket, nil },
			KeyFile: filepath.Join(dir, c.ID+".key"), Dir: filepath.Join(dir, c.ID), HubKeys: []string{hubKey}, Epoch: *turnoverEpoch, Uplink: c.Uplink, OnClock: func(_, _ time.Time, _ time.Duration) {}}))
		running.Go(func() {
			defer dialer.Close()
			if c, err := dialer.Dial(t.Context()); err == nil {
				s.near.Store(c)
				photoserver.New(s, s).Serve(t.Context(), c)
			}
		})
	}
	for range fleet {
		c := must(listener.Accept(t.Context()))
		w.sites[c.Peer()].far.Store(c)
		w.hub.Connected(c)
	}
	time.Sleep(time.Minute)
	w.events = make([]uint64, turnoverEvents)
	return w
}

// skewed gives a number below n. The i-th is about 1/i as likely as the first.
func (w *world) skewed(n int) int { return int(math.Pow(float64(n+1), w.random.Float64())) - 1 }

// play gives the seconds from an epoch's cut to its ranking, and until every event has one photo, and three.
func (w *world) play(epoch int64) (delays [3]float64) {
	cut, lead := time.Now().Truncate(*turnoverEpoch).Add(*turnoverEpoch), min(10*time.Second, *turnoverEpoch*2/5)
	w.hub.Pause(time.Until(cut), *turnoverEpoch)
	var likely []uint64
	for i := range w.events {
		fresh := w.events[i] == 0 || w.random.Float64() < churn
		if fresh {
			w.last++
			w.events[i] = w.last
		}
		if i < 25*3/2 && (!fresh || w.random.Float64() >= unforeseen) {
			likely = append(likely, w.events[i])
		}
	}
	// Photos come at even gaps. Cloudlets count when the catalog comes, once more, and at the cut.
	sent := 0
	for i, before := range []time.Duration{lead - 2*time.Second, (lead - 2*time.Second) / 3, 0} {
		time.Sleep(time.Until(cut.Add(-before)))
		for ; sent < int(float64(*turnoverPhotos)*(1-before.Seconds()/turnoverEpoch.Seconds())); sent++ {
			s := w.sites[w.ids[w.skewed(len(w.ids))]]
			s.mu.Lock()
			s.events = append(s.events, w.events[w.skewed(len(w.events))])
			s.mu.Unlock()
		}
		for _, s := range w.sites {
			s.countAt(epoch, before == 0)
		}
		if i == 0 {
			w.hub.Expect(likely)
		}
	}
	for _, s := range w.sites {
		must(0, s.near.Load().SendUrgent(make([]byte, 600)))
	}
	for _, s := range w.sites {
		must(s.far.Load().Receive(w.t.Context()))
	}
	time.Sleep(50 * time.Millisecond) // the proof and the commit
	delays[0] = time.Since(cut).Seconds()
	available := w.publish(epoch)
	for i, n := range []int{1, 3} {
		for _, e := range w.ranked {
			for available[e] >= n && len(w.hub.PhotosIn(&ranking.Ranking{Epoch: epoch}, e)) < n && time.Since(cut) < 15*time.Second {
				time.Sleep(10 * time.Millisecond)
			}
		}
		delays[1+i] = time.Since(cut).Seconds()
	}
	return delays
}

// publish gives the number of photos that each event has in the window.
func (w *world) publish(epoch int64) map[uint64]int {
	available, holders := map[uint64]int{}, map[uint64][]string{}
	for _, id := range w.ids {
		for event := range w.sites[id].count.Members {
			if available[event]++; !slices.Contains(holders[event], id) {
				holders[event] = append(holders[event], id)
			}
		}
	}
	// Close scores trade places.
	scores := map[uint64]float64{}
	for i, e := range w.events {
		scores[e] = math.Exp(0.1*w.random.NormFloat64()) / float64(i+1)
	}
	top := slices.SortedFunc(maps.Keys(scores), func(a, b uint64) int { return cmp.Compare(scores[b], scores[a]) })[:25]
	var wanted []Wanted
	for _, e := range top {
		if wanted = append(wanted, Wanted{e, holders[e]}); !slices.Contains(w.ranked, e) {
			w.entrants++
		}
	}
	w.ranked = top
	w.hub.Want(&ranking.Ranking{Epoch: epoch}, entries.Digest(epoch+1), wanted)
	w.hub.Pause(time.Hour, *turnoverEpoch)
	return available
}

type worldRanking struct {
	*world
	epoch int64
}

func (r worldRanking) Cuts(id string) ranking.Cuts {
	s := r.sites[id]
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.cutsOf(r.epoch)
}

func (worldRanking) Setting(string, uint64) ledger.Setting { return ledger.Setting{} }

func (r worldRanking) Doubts(id string) ranking.Doubts {
	return ranking.Doubts{Through: r.Cuts(id).Cut}
}

func (worldRanking) Schemes() (photo.Schemes, error) { return photo.SchemesOf(&tally.Scheme{}), nil }

func (worldRanking) Senders() photo.Senders      { return photo.Senders{} }
func (worldRanking) Texts(uint64) []*ledger.Item { return nil }

func (r worldRanking) Photos(event uint64) (items []*ledger.Item) {
	all, tag := r.hub.ledger.Photos(), fmt.Sprint(event)
	for _, item := range all[max(len(all)-600, 0):] { // more than a window's
		if item.Content.Tags[0] != tag {
			continue
		}
		if cuts := r.Cuts(item.Cloudlet); cuts.Earlier[turnoverWindow-1] < item.Seq && item.Seq <= cuts.Cut {
			items = append(items, item)
		}
	}
	return items
}

func (s *site) cutsOf(epoch int64) ranking.Cuts {
	cuts := ranking.Cuts{Cut: uint64(len(s.events)), Earlier: make([]uint64, turnoverWindow)}
	if epoch < int64(len(s.cuts)) {
		cuts.Cut = s.cuts[epoch]
	}
	for age := range min(turnoverWindow, epoch) {
		cuts.Earlier[age] = s.cuts[epoch-1-age]
	}
	return cuts
}

func (s *site) countAt(epoch int64, final bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	cuts, events := s.cutsOf(epoch), s.events
	if final {
		s.cuts = append(s.cuts, cuts.Cut)
	}
	start := cuts.Earlier[turnoverWindow-1]
	s.count = &photoserver.Count{Scheme: entries.Digest(epoch + 1), Start: start, Cut: cuts.Cut, Members: func(yield func(event, seq uint64) bool) {
		for seq := cuts.Cut; seq > start && yield(events[seq-1], seq); seq-- {
		}
	}}
	close(s.counted)
	s.counted = make(chan struct{})
}

func (s *site) Newest() (*photoserver.Count, <-chan struct{}) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.count, s.counted
}

func (s *site) Members(_ context.Context, q photo.Question) (seqs []uint64, counted bool) {
	count, _ := s.Newest()
	for event, seq := range count.Members {
		if event == q.Event {
			seqs = append(seqs, seq)
		}
	}
	return seqs, true
}

func (s *site) Head() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return uint64(len(s.events))
}

func (*site) Position() (store.Position, <-chan struct{}) { return store.Position{}, nil }

func (s *site) Scan(after, through uint64, fn func(store.Saved) error) (err error) {
	s.mu.Lock()
	events := s.events
	s.mu.Unlock()
	for seq := after + 1; seq <= through && err == nil; seq++ {
		content := report.Report{Text: "Water is over the road by the bridge, and rising", Reporter: "phone-1234567", Tags: []string{fmt.Sprint(events[seq-1])}}
		err = fn(store.Saved{Seq: seq, Received: time.Unix(int64(seq), 0), Report: content, Photos: 1})
	}
	return err
}

func (s *site) Photo(seq uint64, _ int) ([]byte, error) {
	return rehearsal.SyntheticPhotos(1, s.number<<32+seq).Photos[0].Bytes(), nil
}

func (*site) Versions(of store.Saved) ([]store.Saved, error) { return []store.Saved{of}, nil }

func (s *site) Digests(seq uint64) ([]store.Digest, error) {
	var d store.Digest
	binary.BigEndian.PutUint32(d[:], uint32(s.number<<22+seq))
	return []store.Digest{d}, nil
}

// socket is a net.PacketConn on emulated wires.
type socket struct {
	net.PacketConn
	addr   *net.UDPAddr
	bytes  *atomic.Int64
	inbox  chan datagram
	closed chan struct{}
	close  func()

	mu    sync.Mutex
	wires map[int]*netem.Wire // by the port that each leads to
	peers map[int]*socket
}

type datagram struct {
	data []byte
	from net.Addr
}

func newSocket(port int, bytes *atomic.Int64) *socket {
	s := &socket{addr: &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}, bytes: bytes, inbox: make(chan datagram, 4096),
		closed: make(chan struct{}), wires: map[int]*netem.Wire{}, peers: map[int]*socket{}}
	s.close = sync.OnceFunc(func() { close(s.closed) })
	return s
}

func (s *socket) join(hub *socket, shape netem.Shape, seed uint64) {
	hub.mu.Lock()
	defer hub.mu.Unlock()
	s.wires[hub.addr.Port], s.peers[hub.addr.Port] = netem.NewWire(shape, seed, netem.Up), hub
	hub.wires[s.addr.Port], hub.peers[s.addr.Port] = netem.NewWire(shape, seed, netem.Down), s
}

func (s *socket) WriteTo(data []byte, to net.Addr) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	port := to.(*net.UDPAddr).Port
	s.bytes.Add(int64(len(data) + netem.HeaderBytes))
	s.wires[port].Offer(bytes.Clone(data), time.Now())
	s.drain(port)
	return len(data), nil
}

// drain delivers what has crossed a wire, and comes back for the next packet.
func (s *socket) drain(port int) {
	wire := s.wires[port]
	wire.Drain(time.Now(), func(data []byte) { s.peers[port].inbox <- datagram{data, s.addr} })
	if at, more := wire.Next(); more {
		time.AfterFunc(time.Until(at), func() {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.drain(port)
		})
	}
}

func (s *socket) ReadFrom(buf []byte) (int, net.Addr, error) {
	select {
	case d := <-s.inbox:
		return copy(buf, d.data), d.from, nil
	case <-s.closed:
		return 0, nil, net.ErrClosed
	}
}

func (s *socket) LocalAddr() net.Addr { return s.addr }
func (s *socket) Close() error        { s.close(); return nil }

func (*site) FindOrigin(report.OriginID) (store.Saved, error) {
	return store.Saved{}, store.ErrNotFound
}
