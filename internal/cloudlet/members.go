package cloudlet

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/cloudlet/photoserver"
	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/votes"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/rounds/replica"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

const (
	keptCounts = 8
	// A question can overtake the count that it names. It waits countWait, or one part in labelsShare of an epoch for a stand-in's labels,
	// which cross the hub's line to the whole fleet at once.
	countWait, labelsShare = 2 * time.Second, 10
)

// recentCounts tells the photo server which reports an event has here. It remembers
// the last few windows that were summed, and counts any other again when the
// hub sends its scheme and cuts. A quiet cloudlet is given each report's event instead.
type recentCounts struct {
	log      *store.Store
	producer string
	rules    func() *rules.Rules
	onLoss   func() // as in votes.New

	mu     sync.Mutex
	counts []*count // newest last
	// newest is the count whose photos the photo server lists. replaced is closed when that changes.
	newest   *count
	replaced chan struct{}
	// added, unless nil, is closed at the next count.
	added chan struct{}
	// isQuiet is true while a stand-in counts.
	isQuiet bool
	// awaited is the last scheme that a question waited for.
	awaited      entries.Digest
	awaitedUntil time.Time
	// excerpt is nil unless the hub has sent one since the last window was summed.
	excerpt *tally.Scheme

	listing sync.Mutex
	listed  [2]listed // the latest first
}

type listed struct {
	of      *count
	members map[uint64][]uint32
}

type count struct {
	epoch  int64
	digest entries.Digest
	replica.Span
	// scheme and window are nil if a stand-in has counted, and given the labels.
	scheme *tally.Scheme
	window *tally.Window
	labels message.Members
}

// walk yields the event and the seq of every report that counts for one. It is not whole if matching panics.
func (c *count) walk(yield func(event, seq uint64) bool) (whole bool) {
	if c.window == nil {
		for seq, event := range c.labels {
			if !yield(uint64(event), seq) {
				break
			}
		}
		return true
	}
	err := contain.Run(func() error {
		shown := c.window.Shown(nil)
		for m := range c.window.EachMember(c.scheme) {
			if !yield(uint64(c.scheme.Events[m.Event].ID), shown.For(m.Seq)) {
				break
			}
		}
		return nil
	})
	if err != nil {
		slog.Error("cannot find all of the events' reports; this is a bug in crest", "epoch", c.epoch, "error", err)
	}
	return err == nil
}

// each is walk for the list of photos, where some are better than none.
func (c *count) each(yield func(event, seq uint64) bool) { c.walk(yield) }

// members gives each event's reports, newest first, as distances back from the cut. It is nil if they cannot all be found.
func (c *count) members() map[uint64][]uint32 {
	members := map[uint64][]uint32{}
	whole := c.walk(func(event, seq uint64) bool {
		members[event] = append(members[event], uint32(c.Through-seq))
		return true
	})
	if !whole {
		return nil
	}
	for _, distances := range members {
		slices.Sort(distances)
	}
	return members
}

// membersOf keeps the members of only two counts, and finds those of one at a time,
// since a long window's take megabytes.
func (r *recentCounts) membersOf(c *count) map[uint64][]uint32 {
	r.listing.Lock()
	defer r.listing.Unlock()
	if r.listed[0].of != c {
		if r.listed[0], r.listed[1] = r.listed[1], r.listed[0]; r.listed[0].of != c {
			r.listed[0] = listed{} // its memory can serve the next
			r.listed[0] = listed{c, c.members()}
		}
	}
	return r.listed[0].members
}

func (r *recentCounts) add(epoch int64, scheme *tally.Scheme, window *tally.Window) {
	if !scheme.Filtered() { // a ranking on demand has no photos
		r.keep(epoch, scheme.WholeDigest(), scheme, window)
		r.setExcerpt(nil)
	}
}

func (r *recentCounts) setExcerpt(excerpt *tally.Scheme) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.excerpt = excerpt
}

func (r *recentCounts) addLabelled(c rounds.Count) {
	r.remember(&count{epoch: c.Epoch, digest: c.Scheme, Span: c.Span, labels: c.Members})
}

// addEmpty notes a window without reports, whose count is the same under every scheme.
func (r *recentCounts) addEmpty(epoch int64, cut uint64) {
	r.remember(&count{epoch: epoch, Span: replica.Span{After: cut, Through: cut}})
}

func (r *recentCounts) keep(epoch int64, digest entries.Digest, scheme *tally.Scheme, window *tally.Window) *count {
	return r.remember(&count{epoch: epoch, digest: digest, Span: replica.SpanOf(window.Cuts, tally.Final), scheme: scheme, window: window})
}

func (r *recentCounts) remember(c *count) *count {
	r.mu.Lock()
	defer r.mu.Unlock()
	others := slices.DeleteFunc(r.counts, func(old *count) bool { return old.epoch == c.epoch && old.digest == c.digest })
	r.counts = append(others[max(len(others)-keptCounts+1, 0):], c)
	if r.added != nil {
		close(r.added)
		r.added = nil
	}
	if r.newest == nil || c.epoch >= r.newest.epoch {
		if r.newest = c; r.replaced != nil {
			close(r.replaced)
			r.replaced = nil
		}
	}
	return c
}

// Newest is as in photoserver.Counts.
func (r *recentCounts) Newest() (*photoserver.Count, <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.replaced == nil {
		r.replaced = make(chan struct{})
	}
	c := r.newest
	if c == nil {
		return nil, r.replaced
	}
	return &photoserver.Count{Scheme: c.digest, Start: c.After, Cut: c.Through, Members: c.each}, r.replaced
}

// Members returns the reports that count for an event, newest first.
func (r *recentCounts) Members(ctx context.Context, q photo.Question) (seqs []uint64, counted bool) {
	c := r.find(q)
	switch {
	case c != nil:
	case q.Basis == nil:
		c = r.await(ctx, q)
	case len(q.Basis.Scheme) > 0:
		var err error
		if c, err = r.recount(q); err != nil {
			slog.Warn("cannot find an event's reports", "epoch", q.Epoch, "error", err)
		}
	}
	if c == nil {
		return nil, false
	}
	members := r.membersOf(c)
	for _, distance := range members[q.Event] {
		seqs = append(seqs, c.Through-uint64(distance))
	}
	return seqs, members != nil
}

// find returns the count of the question's window under its scheme, which may
// have come with another epoch. Under any other scheme the event's ID may stand
// for more or less, by a merge or a split.
func (r *recentCounts) find(q photo.Question) *count {
	var ofEpoch, ofScheme *count
	r.mu.Lock()
	counts := slices.Clone(r.counts)
	r.mu.Unlock()
	for _, c := range counts {
		isOfWindow := c.epoch == q.Epoch && (q.Through == 0 || c.Through == q.Through)
		switch {
		case isOfWindow && (c.digest == q.Scheme || c.window == nil && c.Len() == 0):
			return c
		case c.window == nil:
		case isOfWindow:
			ofEpoch = c
		case c.digest == q.Scheme && !c.scheme.IsPart(): // A part serves only its own window.
			ofScheme = c
		}
	}
	if ofEpoch == nil || ofScheme == nil {
		return nil
	}
	window, known := censusFiles{r.log}.closed(ofEpoch.window, ofScheme.scheme)
	if !known {
		return nil
	}
	return r.keep(q.Epoch, q.Scheme, ofScheme.scheme, window)
}

func (r *recentCounts) setQuiet(isQuiet bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.isQuiet = isQuiet
}

// await returns the question's count if it comes in time.
func (r *recentCounts) await(ctx context.Context, q photo.Question) *count {
	for {
		left, added := r.timeFor(q)
		if c := r.find(q); c != nil || left <= 0 {
			return c
		}
		select {
		case <-added:
		case <-time.After(left):
		case <-ctx.Done():
			return nil
		}
	}
}

// timeFor returns how much longer a count for the question may be on its way, and a channel that
// is closed at the next count. All questions about one scheme share one wait.
func (r *recentCounts) timeFor(q photo.Question) (left time.Duration, added <-chan struct{}) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if slices.ContainsFunc(r.counts, func(c *count) bool { return c.epoch > q.Epoch+1 || c.epoch > q.Epoch && c.labels != nil }) {
		return 0, nil
	}
	if r.awaited != q.Scheme {
		wait := countWait
		if r.isQuiet {
			wait = max(wait, r.rules().Settings.Epoch()/labelsShare)
		}
		r.awaited, r.awaitedUntil = q.Scheme, time.Now().Add(wait)
	}
	if r.added == nil {
		r.added = make(chan struct{})
	}
	return time.Until(r.awaitedUntil), r.added
}

// recount counts a question's window under the scheme that it brings.
func (r *recentCounts) recount(q photo.Question) (*count, error) {
	window, under, err := r.windowOf(q.Basis)
	if err != nil {
		return nil, err
	}
	scheme, err := r.schemeOf(q, under)
	if err != nil {
		return nil, err
	}
	window, known := censusFiles{r.log}.closed(window, scheme)
	if !known {
		return nil, errors.New("it no longer knows which reports a ruling closed")
	}
	return r.keep(q.Epoch, q.Scheme, scheme, window), nil
}

// Touches is as in photoserver.Toucher. What keeps it from reading the window is reported when that is counted.
func (r *recentCounts) Touches(q photo.Question) []byte {
	window, under, err := r.windowOf(q.Basis)
	if err != nil {
		return nil
	}
	all := map[string]bool{}
	window.EachTouch(catalog.NewToucher(under), 0, window.Cuts.Cut, func(touch []byte, _ uint64) { all[string(touch)] = true })
	for _, touch := range (censusFiles{r.log}).within(window).Touches() {
		all[touch] = true
	}
	if touches := entries.Diff(nil, slices.Sorted(maps.Keys(all))); len(touches) <= photo.MostTouchBytes {
		return touches
	}
	return nil
}

// windowOf reads an epoch's window from the log, by today's words. Where those
// differ from the epoch's own, the hub turns down what does not belong.
func (r *recentCounts) windowOf(b *photo.Basis) (*tally.Window, *rules.Rules, error) {
	if b.LogCut > 0 {
		hash, err := r.log.Hash(b.LogCut)
		if err != nil || hash != b.LogHash {
			return nil, nil, cmp.Or(err, errors.New("the ranking counted another log"))
		}
	}
	reader := tally.NewReader(withSenders(r.rules(), b.Senders))
	window, err := votes.New(r.log, r.producer, r.onLoss).Window(reader, b.Cuts, tally.Final)
	return window, reader.Rules, err
}

// withSenders returns today's rules with an earlier epoch's mutes and carriers.
func withSenders(today *rules.Rules, s photo.Senders) *rules.Rules {
	then := *today
	then.Carried = s.Carried
	then.Rulings = slices.DeleteFunc(slices.Clone(today.InForce()), func(r rules.Ruling) bool { return r.Action == rules.Mute })
	for _, reporter := range s.Muted {
		then.Rulings = append(then.Rulings, rules.Ruling{Action: rules.Mute, Reporter: reporter})
	}
	return &then
}
