package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"crest/internal/photo"
	"crest/internal/step"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// maxWords is how many of a report's words memory holds: those of the latest cuts.
const maxWords = 512

// Word is what a cloudlet has said of a report: whether it counts at one cut, under some rulings.
// It says nothing of an earlier cut, since a report that was ended can count again.
type Word struct {
	Cut, Rulings uint64
	Withdrawn    bool
}

func (i *Item) word() Word {
	return Word{cmp.Or(i.WithdrawnAt, i.CountsAt), i.Rulings, i.WithdrawnAt != 0}
}

func (i *Item) renewal() *Item {
	return &Item{Cloudlet: i.Cloudlet, Report: photo.Report{Seq: i.Seq}, CountsAt: i.CountsAt, Renewal: true, Rulings: i.Rulings, Losses: i.Losses}
}

// standing is the words about a report, by rising cut, and how many of its items are in memory.
type standing struct {
	words []Word
	items int
}

// isNews is false once the report has been withdrawn at that cut and under those rulings.
func (s standing) isNews(w Word) bool {
	return w.Cut != 0 && !slices.Contains(s.words, w) && !slices.Contains(s.words, Word{w.Cut, w.Rulings, true})
}

// through returns how many of the words are of cuts up to the given one.
func (s standing) through(cut uint64) int {
	n, _ := slices.BinarySearchFunc(s.words, cut+1, func(w Word, cut uint64) int { return cmp.Compare(w.Cut, cut) })
	return n
}

// restate notes an item's word, and that its report has more or fewer items.
func (p *photoMemory) restate(item *Item, more int) {
	s, word := p.standings[item.source()], item.word()
	s.items += more
	if s.items <= 0 {
		delete(p.standings, item.source())
		return
	}
	if more >= 0 && s.isNews(word) {
		s.words = slices.Insert(s.words, s.through(word.Cut), word)
		s.words = s.words[max(len(s.words)-maxWords, 0):]
	}
	p.standings[item.source()] = s
}

// Said is what a cloudlet's words about a report mean for one ranking.
type Said struct {
	// Word is the last that was given up to the ranking's cut, under its rulings. It is zero if none holds.
	Word
	// Before is true if there is any word up to that cut, and After if there is one beyond it.
	Before, After bool
}

// Said returns what is known of an item's report at a cut, under a Setting's Rulings.
func (l *Ledger) Said(item *Item, cut, rulings uint64) Said {
	l.mu.RLock()
	defer l.mu.RUnlock()
	s := l.mem.photos.standings[item.source()]
	n := s.through(cut)
	said := Said{Before: n > 0, After: n < len(s.words)}
	for _, w := range slices.Backward(s.words[:n]) {
		if w.Rulings != rulings {
			continue
		}
		last := s.words[n-1]
		if mayBeBack := w.Withdrawn && !last.Withdrawn && last.Cut > w.Cut; !mayBeBack {
			said.Word = w
		}
		break
	}
	return said
}

// Setting is what, besides later reports, can keep a cloudlet's reports from counting for an event.
type Setting struct {
	// Rulings is a hash of the event's merges, of the closed reports in the window, and of its ground and names if those may matter. It is zero without any.
	Rulings uint64
	// Closed means that the window may hold closed reports, whose senders have no further say.
	Closed bool
}

// Setting returns that of a producer's reports of an event.
func (m *Members) Setting(producer string, event uint64) Setting {
	key := struct {
		producer string
		event    uint64
	}{producer, event}
	if known, found := m.settings.Load(key); found {
		return known.(Setting)
	}
	b, err := m.basis()
	if err != nil {
		return Setting{}
	}
	s := m.settingUnder(b, producer, event)
	m.settings.Store(key, s)
	return s
}

func (m *Members) settingUnder(b *step.Basis, producer string, event uint64) (s Setting) {
	i, known := slices.BinarySearchFunc(b.Scheme.Events, event, func(e catalog.ViewEvent, id uint64) int { return cmp.Compare(uint64(e.ID), id) })
	if !known {
		return s
	}
	e, cuts := &b.Scheme.Events[i], m.Cuts(producer)
	var facts []byte
	for _, part := range e.Parts {
		facts = binary.AppendUvarint(facts, uint64(part.ID))
	}
	// A merged event is open although a part of it is closed.
	for _, ruling := range b.Scheme.ClosingsOf(i) {
		if cuts.Closed[ruling] > tally.Start(cuts) {
			s.Closed = true
			facts = binary.AppendUvarint(binary.AppendUvarint(append(facts, 0), ruling), tally.Start(cuts))
		}
	}
	// An event can grow over a sender's all-clear. Where all reports are in doubt, a cut that moves has them confirmed again anyway.
	doubts, cutStands := m.Doubts(producer), len(cuts.Earlier) == 0 || cuts.Earlier[0] == cuts.Cut
	if len(doubts.Seqs) > 0 && (doubts.Through == 0 || cutStands) {
		facts = fmt.Append(facts, e.Kinds, e.Shape)
		for _, name := range e.Names {
			facts = append(facts, name.Key...)
		}
	}
	if len(facts) > 0 {
		s.Rulings = max(xxhash.Sum64(facts), 1)
	}
	return s
}
