package ledger

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/photo"
	"crest/internal/step"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// cachedMembers is how many rankings' Members are remembered.
const cachedMembers = 16

// cachedVotes is more than the texts in a state's window, each of which every ranking needs. They take about 15 MB.
const cachedVotes = 30_000

// itemVote is an item's vote, by some rules and a vocabulary.
type itemVote struct {
	rules      *rules.Rules
	vocabulary string
	vote       tally.Vote
	heard      bool
}

// Membership works out which events the ledger's items show under. It is safe for concurrent use.
type Membership struct {
	ledger  *Ledger
	members *lru.Cache[uint64, *Members]
	archive *step.Archive
	votes   *lru.Cache[*Item, *itemVote]
	// ahead is nil until this hub has begun on a ranking.
	ahead atomic.Pointer[sortedAhead]
	// drafted keeps the scheme of the last draft from being collected.
	drafted atomic.Pointer[tally.Scheme]
}

// Membership returns a Membership with an empty cache.
func (l *Ledger) Membership() *Membership {
	members, _ := lru.New[uint64, *Members](cachedMembers) // fails only for a size below 1
	votes, _ := lru.New[*Item, *itemVote](cachedVotes)
	return &Membership{ledger: l, members: members, archive: step.ArchiveOf(l.Around), votes: votes}
}

// Members sorts items under the events of one ranking, by the code that scored
// it. An item belongs to an event exactly if the ranking counts its report for
// that event, so no merge, split, ruling or restore can leave it under another.
type Members struct {
	ledger *Ledger
	step   *ranking.Step
	votes  *lru.Cache[*Item, *itemVote]
	// producers gives each one's index in the step.
	producers map[string]int
	// catalogEpoch is what pins go by.
	catalogEpoch int64
	// closings are worked out only once an item lies within the cuts.
	closings, closingsForLate func() ([]scoped, error)
	lacksClosings             atomic.Bool
	// uncommitted is the basis while the step is on its way to the ledger.
	uncommitted atomic.Pointer[step.Basis]
	// failure is why there is no basis.
	failure atomic.Pointer[error]
	// settings has each Setting that was asked for.
	settings sync.Map

	photos, texts sorted
}

type reportKey struct {
	cloudlet string
	seq      uint64
}

// sorted is the first items of a list, by event.
type sorted struct {
	mu      sync.Mutex
	count   int
	byEvent map[uint64][]*Item
}

// Of returns the Members of a published ranking.
func (s *Membership) Of(r *ranking.Ranking) (*Members, error) {
	index, err := s.ledger.stepOf(r.Epoch, r.Revision)
	if err != nil {
		return nil, err
	}
	if m, ok := s.members.Get(index); ok {
		return m, nil
	}
	m := s.adopt(index)
	if m == nil {
		record, err := s.ledger.Step(index)
		if err != nil {
			return nil, err
		}
		m = s.newMembers(record, s.ledger.CatalogEpoch(r))
	}
	if len(s.ledger.disk.shelf.lacks()) > 0 { // Members would remember a failure that is about to pass.
		if _, err := m.closings(); errors.Is(err, ranking.ErrFetching) {
			return nil, err
		}
	}
	if first, ok, _ := s.members.PeekOrAdd(index, m); ok {
		return first, nil
	}
	return m, nil
}

func (s *Membership) newMembers(record *ranking.Step, catalogEpoch int64) *Members {
	m := &Members{ledger: s.ledger, step: record, votes: s.votes, producers: map[string]int{}, catalogEpoch: catalogEpoch,
		photos: sorted{byEvent: map[uint64][]*Item{}}, texts: sorted{byEvent: map[uint64][]*Item{}}}
	for i, p := range record.Producers {
		m.producers[p.ID] = i
	}
	closings := func(forLate bool) func() ([]scoped, error) {
		return sync.OnceValues(func() ([]scoped, error) {
			b, err := m.basis()
			if err != nil {
				return nil, err
			}
			all, err := s.closingsOf(b, forLate)
			if err != nil {
				m.lacksClosings.Store(true)
			}
			return all, err
		})
	}
	m.closings, m.closingsForLate = closings(false), closings(true)
	return m
}

// basis is not kept, since a search for a past event's photos can hold its Members for hours.
func (m *Members) basis() (*step.Basis, error) {
	if b := m.uncommitted.Load(); b != nil {
		return b, nil
	}
	if failure := m.failure.Load(); failure != nil {
		return nil, *failure
	}
	b, err := m.ledger.basisOf(m.step.Index)
	if err != nil && !errors.Is(err, ranking.ErrFetching) && m.failure.CompareAndSwap(nil, new(err)) {
		slog.Warn("a ranking goes without photos and texts", "epoch", m.step.Epoch, "revision", m.step.Revision, "error", err)
	}
	return b, err
}

// Cuts returns a producer's cuts in the ranking. They are zero unless it is listed.
func (m *Members) Cuts(producer string) ranking.Cuts {
	if i, listed := m.producers[producer]; listed {
		return m.step.Producers[i].Cuts
	}
	return ranking.Cuts{}
}

// Doubts returns a producer's doubts at its cut. An earlier release recorded neither those nor a hash, so every report is in doubt.
func (m *Members) Doubts(producer string) ranking.Doubts {
	if i, listed := m.producers[producer]; listed && m.step.Producers[i].Hash != 0 {
		return m.step.Producers[i].Doubts
	}
	return ranking.Doubts{Through: m.Cuts(producer).Cut}
}

// Scheme returns the entries of the scheme that the ranking was counted under.
func (m *Members) Scheme() (entries.Set, error) {
	b, err := m.basis()
	if err != nil {
		return nil, err
	}
	return b.Scheme.Entries, nil
}

// Senders returns those of the ranking's rules.
func (m *Members) Senders() photo.Senders {
	now := m.ledger.view()
	r := now.editions[now.published[m.step.Index-1].Edition].rules
	return photo.Senders{Muted: r.Muted(), Carried: r.Carried}
}

// Photos returns an event's photos, in the order that they were recorded.
func (m *Members) Photos(event uint64) []*Item {
	now := m.ledger.view()
	return m.of(event, &m.photos, now.photos.photos, &now)
}

// Texts returns an event's texts, in the order that they were recorded.
func (m *Members) Texts(event uint64) []*Item {
	now := m.ledger.view()
	return m.of(event, &m.texts, now.photos.texts, &now)
}

// takeIn sorts a list's new items. The caller holds s.mu.
func (m *Members) takeIn(s *sorted, list itemList, now *memory) {
	// A region's window holds thousands of photos.
	fresh := list.after(&s.count)
	for i, id := range parallel.Map(fresh, func(item *Item) *uint64 {
		if id, counted := m.eventOf(item, now); counted {
			return &id
		}
		return nil
	}) {
		if id != nil {
			s.byEvent[*id] = append(s.byEvent[*id], fresh[i])
		}
	}
}

func (m *Members) of(event uint64, s *sorted, list itemList, now *memory) []*Item {
	s.mu.Lock()
	defer s.mu.Unlock()
	m.takeIn(s, list, now)
	rulings := map[string]uint64{}
	return slices.DeleteFunc(slices.Clone(s.byEvent[event]), func(item *Item) bool {
		if item.Pinned() {
			return false
		}
		if _, known := rulings[item.Cloudlet]; !known {
			rulings[item.Cloudlet] = m.Setting(item.Cloudlet, event).Rulings
		}
		return m.ledger.Said(item, m.Cuts(item.Cloudlet).Cut, rulings[item.Cloudlet]).Withdrawn
	})
}

// after returns the items that follow the first count, and counts them too.
func (l itemList) after(count *int) []*Item {
	items := l.items[min(max(*count-l.dropped, 0), len(l.items)):]
	*count = max(*count, l.dropped+len(l.items))
	return items
}

// inWindow reports whether an item's report is of a listed producer, and within its cuts.
func (m *Members) inWindow(item *Item, now *memory) bool {
	cuts := m.Cuts(item.Cloudlet)
	return tally.Start(cuts) < cmp.Or(item.Content.PhotosOf(), item.Seq) && item.Seq <= cuts.Cut && item.Losses == now.lossesBefore(item.Cloudlet, m.step.Index)
}

// voteOf reads an item's report as the ranking did.
func (m *Members) voteOf(b *step.Basis, item *Item) (tally.Vote, bool) {
	reader := b.Readers[m.producers[item.Cloudlet]]
	known, _ := m.votes.Get(item)
	if known == nil || known.rules != reader.Rules || known.vocabulary != reader.Vocabulary {
		known = &itemVote{rules: reader.Rules, vocabulary: reader.Vocabulary}
		known.vote, known.heard = voteBy(reader, item)
		m.votes.Add(item, known)
	}
	return known.vote, known.heard
}

// voteBy reads an item's report. A version that only changes photos has the words of its vote, and takes that one's seq.
func voteBy(reader *tally.Reader, item *Item) (tally.Vote, bool) {
	seq, content := item.Seq, item.Content
	content.FormerSite = cmp.Or(content.FormerSite, item.Site)
	if of := content.PhotosOf(); of != 0 {
		seq, content.Corrects, content.PhotosOnly = of, 0, false
	}
	return reader.Vote(item.Cloudlet, reader.Rules.Site(item.Cloudlet), seq, &content)
}

// eventOf returns the event that the ranking counts an item's report for.
func (m *Members) eventOf(item *Item, now *memory) (event uint64, counted bool) {
	if old := m.step.Index <= now.photos.imported.Steps; old || item.Pinned() {
		return item.Pin.Event, old && item.Pinned() && item.Pin.From <= m.catalogEpoch && m.catalogEpoch <= item.Pin.Through
	}
	if !m.inWindow(item, now) {
		if hasFaded := item.Seq <= tally.Start(m.Cuts(item.Cloudlet)); hasFaded {
			m.votes.Remove(item)
		}
		return 0, false
	}
	b, err := m.basis()
	if err != nil {
		return 0, false
	}
	site := b.Rules.Site(item.Cloudlet)
	vote, heard := m.voteOf(b, item)
	if countedElsewhere := !item.Content.Origin.IsZero() && !b.Rules.Counts(item.Cloudlet, &item.Content); !heard || countedElsewhere {
		return 0, false
	}
	window := tally.Window{Site: site, Cuts: m.Cuts(item.Cloudlet), Votes: []tally.Vote{vote}}
	if window.Censuses, err = m.censusesOf(item, vote.Seq); err != nil {
		return 0, false
	}
	members := window.Members(b.Scheme)
	if len(members) == 0 {
		return 0, false
	}
	return uint64(b.Scheme.Events[members[0].Event].ID), true
}
