package rounds

import (
	"slices"
	"sync"
	"sync/atomic"

	"crest/internal/base/entries"
	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// vocabulary is one that a cloudlet holds, or should. The hub can take in what is
// read by it only once it has indexed it, which for a large gazetteer takes seconds.
type vocabulary struct {
	version string
	// rules are the ledger's name for it.
	rules *rules.Rules
	// edition is the position of the last version of the rules that reads by it, among those looked at.
	edition int

	indexed   atomic.Pointer[rules.Vocabulary]
	preparing bool
	// unruled is the digest of its entries without what rulings add. It is set before indexed.
	unruled entries.Digest
	// updates holds the way to it from each base.
	updates map[base]*atomic.Pointer[[]byte]
	reader  *tally.Reader
}

// readerUnder shares one among all cloudlets, since making it goes over the whole fleet. The vocabulary must be ready.
func (v *vocabulary) readerUnder(r *rules.Rules) *tally.Reader {
	if v.reader == nil || v.reader.Rules != r {
		v.reader = tally.ReaderBy(r, v.indexed.Load())
	}
	return v.reader
}

func (v *vocabulary) prepare() {
	shared := v.rules.Vocabulary()
	feature.ExtractorOf(shared)
	v.unruled = unruledDigest(shared)
	v.indexed.Store(shared)
}

func unruledDigest(v *rules.Vocabulary) entries.Digest { return v.Unruled().Entries().Digest() }

func (v *vocabulary) ready() bool { return v != nil && v.indexed.Load() != nil }

// vocabularies are those that the hub knows.
type vocabularies struct {
	background func(func())
	byVersion  map[string]*vocabulary
	byRules    map[*rules.Rules]*vocabulary
	// editions gives the ledger's versions of the rules, oldest first. Those from
	// unread on have been looked at, if they are before seen.
	editions     func() []*rules.Rules
	unread, seen int
	// target is the one that every cloudlet should have.
	target *vocabulary
	// packing lets one update be made at a time, since each holds two whole gazetteers.
	packing sync.Mutex
}

func newVocabularies(editions func() []*rules.Rules, background func(func())) *vocabularies {
	known := len(editions())
	return &vocabularies{
		background: background, editions: editions, unread: known, seen: known,
		byVersion: map[string]*vocabulary{}, byRules: map[*rules.Rules]*vocabulary{},
	}
}

func (all *vocabularies) of(r *rules.Rules) *vocabulary {
	if all.byRules[r] == nil {
		all.byRules[r] = all.add(r, -1)
	}
	return all.byRules[r]
}

func (all *vocabularies) add(r *rules.Rules, edition int) *vocabulary {
	version := r.Vocabulary().Version
	v := all.byVersion[version]
	if v == nil {
		v = &vocabulary{version: version, rules: r, edition: edition}
		all.byVersion[v.version] = v
	}
	v.edition = max(v.edition, edition)
	return v
}

// named returns the vocabulary of a version, or nil if the ledger has none.
func (all *vocabularies) named(version string) *vocabulary {
	found := func() bool {
		return version == "" || all.byVersion[version] != nil && all.byVersion[version].edition >= 0
	}
	if all.unread > 0 && !found() {
		for editions := all.editions(); all.unread > 0 && !found(); {
			all.unread--
			all.add(editions[all.unread], all.unread)
		}
	}
	return all.byVersion[version]
}

// want has a vocabulary indexed, unless it is.
func (all *vocabularies) want(v *vocabulary) {
	if v != nil && !v.ready() && !v.preparing {
		v.preparing = true
		all.background(v.prepare)
	}
}

// aimAt sets the target, and has each link read by the best that it holds until that has come.
func (all *vocabularies) aimAt(r *rules.Rules, peers []*peer) {
	if all.target != all.of(r) {
		all.target = all.of(r)
		for editions := all.editions(); all.seen < len(editions); all.seen++ {
			all.add(editions[all.seen], all.seen)
		}
	}
	all.want(all.target)
	for _, p := range peers {
		if p.link != nil {
			all.choose(p.link)
		}
	}
}

// choose has a link read by the vocabulary that was last in force, of those that it holds. An undo
// can make that the older one. Until it is indexed, the link keeps to the one that it had, if any.
// A cloudlet that has forgotten its vocabulary reads by none until it has caught up.
func (all *vocabularies) choose(s *session) {
	best := s.vocabularies[s.bestSlot()]
	if s.forgot && s.readBy == nil && s.vocabularies[1] == nil && best != all.target {
		return
	}
	if all.want(best); best.ready() {
		s.readBy = best
	}
}

// base is what an update starts from: a vocabulary, or that without what rulings add, or nothing.
type base struct {
	of      *vocabulary
	unruled bool
}

func (b base) entries() entries.Set {
	switch {
	case b.of == nil:
		return nil
	case b.unruled:
		return b.of.rules.Vocabulary().Unruled().Entries()
	}
	return b.of.rules.Vocabulary().Entries()
}

// update returns what turns a base into a vocabulary, or nil while that is being worked out.
func (all *vocabularies) update(from base, to *vocabulary) []byte {
	if to.updates[from] == nil {
		if to.updates == nil {
			to.updates = map[base]*atomic.Pointer[[]byte]{}
		}
		result := new(atomic.Pointer[[]byte])
		to.updates[from] = result
		all.background(func() {
			all.packing.Lock()
			defer all.packing.Unlock()
			result.Store(new(message.PackVocabulary(from.entries(), to.rules.Vocabulary().Entries())))
		})
	}
	if packed := to.updates[from].Load(); packed != nil {
		return *packed
	}
	return nil
}

// release frees the indexes and updates that no link needs, but for some that are needed anyway.
func (all *vocabularies) release(peers []*peer, needed map[*vocabulary]bool) {
	needed[all.target] = true
	for _, p := range peers {
		if p.link != nil {
			needed[p.link.readBy] = true
			needed[p.link.vocabularies[p.link.bestSlot()]] = true
			needed[p.link.delivery.to] = true
		}
		for _, k := range p.epochs {
			needed[k.vocabulary] = true
		}
	}
	for _, v := range all.byVersion {
		if !needed[v] && v.ready() {
			v.indexed.Store(nil)
			v.reader = nil
			v.preparing, v.updates = false, nil
		}
	}
}

// keeps reports whether a vocabulary is in one of the cloudlet's slots.
func (s *session) keeps(v *vocabulary) bool { return slices.Contains(s.vocabularies[:], v) }

// holds reports whether a question can be read by a vocabulary.
func (s *session) holds(v *vocabulary) bool {
	return s.keeps(v) || s.loanOf(v) != nil
}

// bestSlot returns the slot whose vocabulary was last in force.
func (s *session) bestSlot() int {
	if first, second := s.vocabularies[0], s.vocabularies[1]; second != nil && (first == nil || second.edition > first.edition) {
		return 1
	}
	return 0
}

// about returns what a cloudlet has said about an epoch, under that epoch's rules. It
// reads by their vocabulary if that has arrived. It keeps to an older one if it has
// been asked by that, and there is no time to ask again.
func (c *Coordinator) about(p *peer, epoch int64, r *rules.Rules) *knowledge {
	return c.aboutBy(p, epoch, r, c.vocabularies.of(r))
}

// aboutBy is about, with a vocabulary in place of the rules' own.
func (c *Coordinator) aboutBy(p *peer, epoch int64, r *rules.Rules, v *vocabulary) *knowledge {
	f, k := c.outbox.frameOf(r), p.epochs[epoch]
	if p.linked() && (!v.ready() || !p.link.holds(v)) {
		v = p.link.readBy
	}
	if k != nil && k.frame.digest == f.digest && (k.reader != nil || !v.ready()) {
		if k.vocabulary == v || !p.linked() ||
			p.link.holds(k.vocabulary) && (k.hasEarlier || !c.now.Add(p.roundTrip()).Before(c.settings.LearnAt(epoch))) {
			return k
		}
	}
	k = newKnowledge(epoch, f, v)
	if v.ready() {
		k.reader = v.readerUnder(r)
	}
	p.epochs[epoch] = k
	return k
}
