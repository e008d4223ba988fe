package gallery

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/photo"
	"crest/internal/step/tally"
)

const (
	simStep   = 50 * time.Millisecond
	simScheme = 1
)

// sim drives a plan against modelled cloudlets, in virtual time.
type sim struct {
	t         testing.TB
	random    *rand.Rand
	plan      *plan
	now       time.Time
	cloudlets []*simCloudlet
	byID      map[string]*simCloudlet
	// The hub's disk: how much it has of each preview, which of those are damaged, and the ledger.
	held    map[photo.ID]int
	damaged map[photo.ID]bool
	items   []*ledger.Item
	hidden  []photo.Shot
	// cut is every cloudlet's in the next ranking, and faded the last report that it is the last to count.
	cut, faded uint64
	// photos are by seq. Each has one size, whatever the target.
	photos map[uint64]photo.Offer
	// uncounted is a report that no ranking counts, whatever its cloudlet says.
	uncounted   uint64
	commitDelay time.Duration
	// texts gives the event of each seq that is a text.
	texts map[uint64]uint64
	seq   uint64
	// Traffic so far: asks, and the bytes of each preview.
	asks int
	sent map[photo.ID]int
}

type simCloudlet struct {
	config.Enrolled
	offers map[uint64][]photo.Offer // by event, newest first
	// kbps is the link's real rate, and allowance what is left of its budget.
	kbps      float64
	allowance int
	// garbles makes every preview arrive damaged.
	garbles bool
	work    []simWork
	// listed is what the hub has heard of its photos. A reticent one lists them only when asked.
	listed             map[uint64][]photo.Original
	reticent, upToDate bool
}

// simWork is a request that has its reply no sooner than readyAt.
type simWork struct {
	readyAt  time.Time
	ask      *ask
	transfer *transfer
	offset   int
}

func newSim(t testing.TB, seed uint64, uplinks ...config.Uplink) *sim {
	s := &sim{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(0, 0),
		byID: map[string]*simCloudlet{}, held: map[photo.ID]int{}, damaged: map[photo.ID]bool{}, photos: map[uint64]photo.Offer{},
		texts: map[uint64]uint64{}, sent: map[photo.ID]int{}}
	for i, u := range uplinks {
		c := &simCloudlet{Enrolled: config.Enrolled{ID: fmt.Sprint("p", i), Uplink: u},
			offers: map[uint64][]photo.Offer{}, kbps: u.Kbps, allowance: int(u.BudgetBytes)}
		s.cloudlets, s.byID[c.ID] = append(s.cloudlets, c), c
	}
	s.boot()
	return s
}

func uplink(kbps float64) config.Uplink {
	return config.Uplink{Kbps: kbps, BudgetBytes: int64(kbps * 100 * 300)}
}

func uplinks(n int, kbps float64) []config.Uplink {
	return slices.Repeat([]config.Uplink{uplink(kbps)}, n)
}

// boot starts the hub from its disk, and connects every cloudlet.
func (s *sim) boot() {
	var enrolled []config.Enrolled
	for _, c := range s.cloudlets {
		enrolled = append(enrolled, c.Enrolled)
	}
	s.plan = newPlan(enrolled, func(id photo.ID) int { return s.held[id] })
	for _, o := range s.photos {
		if s.held[o.ID] > 0 {
			s.plan.seen.Add(o.Digest, o)
		}
	}
	for _, c := range s.cloudlets {
		s.setOnline(c, true)
	}
}

func (s *sim) setOnline(c *simCloudlet, online bool) {
	c.work, c.listed, c.upToDate = nil, nil, false
	s.plan.setOnline(s.plan.holders[c.ID], online)
}

// newPhoto makes one that looks unlike any other.
func (s *sim) newPhoto() photo.Offer { return s.photoLike(s.random.Uint64()) }

func (s *sim) photoLike(look uint64) photo.Offer {
	o := photo.Offer{Shot: photo.Shot{Look: look}, Size: 11_000}
	s.seq++
	o.Seq, o.Digest = s.seq, uint32(s.seq)
	binary.BigEndian.PutUint64(o.ID[:], s.random.Uint64())
	s.photos[o.Seq] = o
	return o
}

func (s *sim) give(cloudlet int, event uint64, offers ...photo.Offer) {
	c := s.cloudlets[cloudlet]
	c.offers[event], c.upToDate = append(c.offers[event], offers...), false
}

func (s *sim) giveNew(cloudlet int, event uint64, n int) {
	for range n {
		s.give(cloudlet, event, s.newPhoto())
	}
}

// simRanking counts an item for the event that its cloudlet has it under.
type simRanking struct {
	*sim
	cuts ranking.Cuts
}

func (r simRanking) Cuts(string) ranking.Cuts      { return r.cuts }
func (simRanking) Schemes() (photo.Schemes, error) { return photo.SchemesOf(&tally.Scheme{}), nil }

func (simRanking) Senders() photo.Senders { return photo.Senders{} }

func (simRanking) Setting(string, uint64) ledger.Setting { return ledger.Setting{} }

func (r simRanking) Doubts(string) ranking.Doubts { return ranking.Doubts{Through: r.cuts.Cut} }

func (r simRanking) Photos(event uint64) []*ledger.Item {
	return slices.DeleteFunc(slices.Clone(r.items), func(item *ledger.Item) bool {
		return item.Photo == nil || item.Seq == r.uncounted || item.Seq <= tally.Start(r.cuts) || slices.Contains(r.hidden, item.Photo.Shot) ||
			!slices.Contains(r.byID[item.Cloudlet].offers[event], *item.Photo)
	})
}

func (r simRanking) Texts(event uint64) []*ledger.Item {
	return slices.DeleteFunc(slices.Clone(r.items), func(item *ledger.Item) bool {
		of, isText := r.texts[item.Seq]
		return !isText || of != event
	})
}

func (s *sim) showing(m members, event uint64) showing {
	first := func(items []*ledger.Item) []*ledger.Item {
		items = slices.CompactFunc(items, func(a, b *ledger.Item) bool { return a.Photo != nil && a.Photo.ID == b.Photo.ID })
		return items[:min(len(items), photo.PerEvent)]
	}
	lasting := slices.DeleteFunc(m.Photos(event), func(item *ledger.Item) bool { return item.Seq <= fadesThrough(m.Cuts("")) })
	return showing{first(m.Photos(event)), first(lasting), first(m.Texts(event)), nil}
}

// commit does what the leader does with a batch.
func (s *sim) commit() {
	s.items, s.plan.batch, s.plan.hidden = append(s.items, s.plan.batch...), nil, s.hidden
	for _, search := range s.plan.searches() {
		if search.members != nil {
			search.update(s.now, s.showing(search.members, search.event))
		}
	}
}

// want ranks events, with every cloudlet a holder of each, and new reports at all of them.
func (s *sim) want(epoch int64, events ...uint64) {
	s.cut++
	for _, c := range s.cloudlets { // their lists travel behind their pushes
		s.list(c)
	}
	s.publish(epoch, false, events...)
}

func (s *sim) publish(epoch int64, late bool, events ...uint64) {
	m := simRanking{s, ranking.Cuts{Cut: 1<<32 + s.cut, Earlier: []uint64{s.faded, 0}}}
	var all []ranked
	for _, w := range s.wanted(events...) {
		all = append(all, ranked{w, s.showing(m, w.Event), late, false})
	}
	s.plan.want(s.now, &counted{epoch, simScheme, m}, all)
}

func (s *sim) expect(events ...uint64) {
	var likely []ranked
	for _, w := range s.wanted(events...) {
		if likely = append(likely, ranked{Wanted: w}); s.plan.newest.members != nil {
			likely[len(likely)-1].shown = s.showing(s.plan.newest.members, w.Event)
		}
	}
	s.plan.expect(s.now, likely)
}

func (s *sim) wanted(events ...uint64) []Wanted {
	var holders []string
	for _, c := range s.cloudlets {
		holders = append(holders, c.ID)
	}
	var ranked []Wanted
	for _, e := range events {
		ranked = append(ranked, Wanted{Event: e, Holders: holders})
	}
	return ranked
}

func (s *sim) shots(event uint64) (shots []photo.Shot) {
	for _, item := range s.showing(simRanking{sim: s}, event).photos {
		shots = append(shots, item.Photo.Shot)
	}
	return shots
}

// stored counts the whole previews on the hub's disk.
func (s *sim) stored() (n int) {
	for _, size := range s.held {
		n += size / 11_000
	}
	return n
}

// await runs until each event has n shots, which must take no longer than limit.
func (s *sim) await(limit time.Duration, n int, events ...uint64) time.Duration {
	s.t.Helper()
	start := s.now
	for _, e := range events {
		for len(s.shots(e)) < n {
			if s.step(); s.now.Sub(start) > limit {
				s.t.Fatalf("event %d has %d shots after %v, want %d", e, len(s.shots(e)), limit, n)
			}
		}
	}
	return s.now.Sub(start)
}

func (s *sim) run(d time.Duration) {
	for range d / simStep {
		s.step()
	}
}

func (s *sim) step() {
	orders := s.plan.next(s.now)
	for _, a := range orders.asks {
		s.asks++
		s.request(a.holder, simWork{ask: a})
	}
	for _, t := range orders.starts {
		s.request(t.holder, simWork{transfer: t, offset: s.held[t.ID]})
	}
	for _, t := range orders.stops {
		c := s.byID[t.holder.id]
		c.work = slices.DeleteFunc(c.work, func(w simWork) bool { return w.transfer == t })
	}
	s.now = s.now.Add(simStep)
	for _, c := range s.cloudlets {
		s.serve(c)
	}
	if len(s.plan.batch) > 0 && s.now.Sub(s.plan.batchSince) >= s.commitDelay {
		s.commit()
	}
}

// request adds a round trip, and now and then the wait for a lost packet.
func (s *sim) request(h *holder, w simWork) {
	if !h.online {
		s.t.Fatalf("a request to %s, which is not connected", h.id)
	}
	w.readyAt = s.now.Add(600 * time.Millisecond)
	if s.random.IntN(10) == 0 {
		w.readyAt = w.readyAt.Add(time.Second)
	}
	s.byID[h.id].work = append(s.byID[h.id].work, w)
}

// serve shares one step of a link among the replies that are ready.
func (s *sim) serve(c *simCloudlet) {
	if !c.upToDate {
		s.list(c)
	}
	ready := 0
	for _, w := range c.work {
		if !w.readyAt.After(s.now) {
			ready++
		}
	}
	var left []simWork
	for _, w := range c.work {
		switch {
		case w.readyAt.After(s.now) || c.allowance <= 0 || c.kbps == 0:
			left = append(left, w)
		case w.ask != nil:
			s.answer(c, w.ask)
		case !s.send(c, &w, int(min(0.8*c.kbps, 180)*125*simStep.Seconds())/ready):
			left = append(left, w)
		}
	}
	c.work = left
}

func (c *simCloudlet) originals(event uint64) (list []photo.Original) {
	for _, o := range c.offers[event] {
		list = append(list, photo.Original{Seq: o.Seq, Digest: o.Digest})
	}
	return list
}

func (s *sim) list(c *simCloudlet) {
	h := s.plan.holders[c.ID]
	if !h.online || len(c.offers) == 0 {
		return
	}
	if c.upToDate = true; c.reticent {
		s.plan.takeStock(s.now, h, photo.Stock{})
		return
	}
	lists := map[uint64][]photo.Original{}
	for event := range c.offers {
		lists[event] = c.originals(event)
	}
	s.plan.takeStock(s.now, h, photo.Stock{Scheme: simScheme, Through: 1<<32 + s.cut, Changes: photo.Changes(c.listed, lists)})
	c.listed = lists
}

func (s *sim) answer(c *simCloudlet, a *ask) {
	for _, q := range a.request.Questions {
		var answer photo.Answer
		if q.Photos {
			answer.Photos = c.originals(q.Event)
		}
		if len(simRanking{sim: s}.Texts(q.Event)) == 0 {
			for range q.Texts {
				s.seq++
				s.texts[s.seq] = q.Event
				answer.Texts = append(answer.Texts, photo.Report{Seq: s.seq})
			}
		}
		s.plan.answered(s.now, a, answer)
	}
}

func (s *sim) send(c *simCloudlet, w *simWork, share int) (done bool) {
	t := w.transfer
	o := s.photos[t.Seq]
	n := min(share, c.allowance, o.Size-w.offset)
	s.plan.received(s.now, t, o, n)
	c.allowance, w.offset = c.allowance-n, w.offset+n
	s.sent[t.ID] += n
	s.held[t.ID], s.damaged[t.ID] = w.offset, s.damaged[t.ID] || c.garbles && n > 0
	switch {
	case w.offset < t.Size:
		return false
	case s.damaged[t.ID]:
		s.held[t.ID], s.damaged[t.ID] = 0, false
		s.plan.failed(s.now, t, photo.ErrBadPreview)
	default:
		s.plan.delivered(s.now, t, &ledger.Item{Cloudlet: c.ID, Report: photo.Report{Seq: t.Seq}, Photo: &o})
	}
	return true
}

// breakStreams ends a cloudlet's requests with an error, on a connection that lasts.
func (s *sim) breakStreams(c *simCloudlet) {
	for _, w := range c.work {
		if w.ask != nil {
			s.plan.unanswered(s.now, w.ask)
		} else {
			s.plan.failed(s.now, w.transfer, errors.New("reset"))
		}
	}
	c.work = nil
}

func (s *sim) bytesSent() (total int) {
	for _, n := range s.sent {
		total += n
	}
	return total
}

func (s *sim) checkNothingRepeated() {
	s.t.Helper()
	for id, n := range s.sent {
		if n > 11_000 {
			s.t.Errorf("%d bytes were sent of the 11000 of %v", n, id)
		}
	}
}

func (s *sim) checkAllDifferent(event uint64) {
	s.t.Helper()
	for i, shot := range s.shots(event) {
		if shot.Among(s.shots(event)[:i]) != photo.Different {
			s.t.Errorf("event %d shows shots that look alike: %v", event, s.shots(event))
		}
	}
}
