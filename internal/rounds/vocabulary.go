package rounds

import (
	"slices"
	"sync"
	"sync/atomic"

	"crest/internal/model/rules"
	"crest/internal/rounds/message"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// vocabulary is one that a cloudlet holds, or should. The hub can take in what is
// read by it only once it has indexed it, which for a large gazetteer takes seconds.
type vocabulary struct {
	version string
	// rules are the ledger's name for it, and age orders the versions.
	rules *rules.Rules
	age   int

	indexed   atomic.Pointer[rules.Vocabulary]
	preparing bool
	// updates holds the way to it from each other version, or from none.
	updates map[*vocabulary]*atomic.Pointer[[]byte]
}

func (v *vocabulary) prepare() {
	shared := v.rules.Vocabulary()
	feature.ExtractorOf(shared)
	v.indexed.Store(shared)
}

func (v *vocabulary) ready() bool { return v != nil && v.indexed.Load() != nil }

// vocabularies are those that the hub knows.
type vocabularies struct {
	background func(func())
	byVersion  map[string]*vocabulary
	byRules    map[*rules.Rules]*vocabulary
	// unread are the ledger's versions of the rules that have not been looked at, oldest first.
	unread []*rules.Rules
	// target is the one that every cloudlet should have.
	target *vocabulary
	// packing lets one update be made at a time, since each holds two whole gazetteers.
	packing sync.Mutex
}

func newVocabularies(known []*rules.Rules, background func(func())) *vocabularies {
	return &vocabularies{background: background, byVersion: map[string]*vocabulary{}, byRules: map[*rules.Rules]*vocabulary{}, unread: known}
}

func (all *vocabularies) of(r *rules.Rules) *vocabulary {
	if all.byRules[r] == nil {
		all.byRules[r] = all.add(r, -len(all.byVersion))
	}
	return all.byRules[r]
}

func (all *vocabularies) add(r *rules.Rules, age int) *vocabulary {
	version := r.Vocabulary().Version
	if all.byVersion[version] == nil {
		all.byVersion[version] = &vocabulary{version: version, rules: r, age: age}
	}
	return all.byVersion[version]
}

// named returns the vocabulary of a version, or nil if the ledger has none.
func (all *vocabularies) named(version string) *vocabulary {
	for version != "" && all.byVersion[version] == nil && len(all.unread) > 0 {
		last := len(all.unread) - 1
		all.add(all.unread[last], len(all.byVersion))
		all.unread = all.unread[:last]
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

func (all *vocabularies) aimAt(r *rules.Rules) {
	all.target = all.of(r)
	all.want(all.target)
}

// update returns what turns one vocabulary, or none, into another, or nil while that is being worked out.
func (all *vocabularies) update(from, to *vocabulary) []byte {
	if to.updates[from] == nil {
		if to.updates == nil {
			to.updates = map[*vocabulary]*atomic.Pointer[[]byte]{}
		}
		result := new(atomic.Pointer[[]byte])
		to.updates[from] = result
		all.background(func() {
			all.packing.Lock()
			defer all.packing.Unlock()
			var held []string
			if from != nil {
				held = from.rules.Vocabulary().Entries()
			}
			result.Store(new(message.PackVocabulary(held, to.rules.Vocabulary().Entries())))
		})
	}
	if packed := to.updates[from].Load(); packed != nil {
		return *packed
	}
	return nil
}

// release frees the indexes and updates that no link needs.
func (all *vocabularies) release(peers []*peer) {
	needed := map[*vocabulary]bool{all.target: true}
	for _, p := range peers {
		if p.link != nil {
			needed[p.link.newest()] = true
			needed[p.link.delivery.to] = true
		}
		for _, k := range p.epochs {
			needed[k.vocabulary] = true
		}
	}
	for _, v := range all.byVersion {
		if !needed[v] && v.ready() {
			v.indexed.Store(nil)
			v.preparing, v.updates = false, nil
		}
	}
}

func (s *session) holds(v *vocabulary) bool { return slices.Contains(s.vocabularies[:], v) }

// newest returns the link's newest vocabulary that the hub can read by, or nil.
func (s *session) newest() (best *vocabulary) {
	for _, v := range s.vocabularies {
		if v.ready() && (best == nil || v.age < best.age) {
			best = v
		}
	}
	return best
}

// about returns what a cloudlet has said about an epoch, under that epoch's rules. It
// reads by their vocabulary if that has arrived. It keeps to an older one if it has
// been asked by that, and there is no time to ask again.
func (c *Coordinator) about(p *peer, epoch int64, r *rules.Rules) *knowledge {
	f, v, k := c.outbox.frameOf(r), c.vocabularies.of(r), p.epochs[epoch]
	if p.linked() && (!v.ready() || !p.link.holds(v)) {
		v = p.link.newest()
	}
	if k != nil && k.frame.digest == f.digest && (k.reader != nil || !v.ready()) {
		if k.vocabulary == v || !p.linked() ||
			p.link.holds(k.vocabulary) && (k.hasEarlier || !c.now.Add(p.roundTrip()).Before(c.settings.LearnAt(epoch))) {
			return k
		}
	}
	k = newKnowledge(epoch, f, v)
	if v.ready() {
		k.reader = tally.ReaderBy(r, v.indexed.Load())
	}
	p.epochs[epoch] = k
	return k
}
