package ledger

import (
	"slices"

	"crest/internal/photo"
)

// savedPhotos is what memory held of photos and texts after some fact. It is bounded, and stands
// for all of their facts up to there.
type savedPhotos struct {
	After uint64 `json:"after"`
	// Items are the photos, the texts and the withdrawals, and Dropped counts those of each sort that came before.
	Items       []*Item       `json:"items"`
	Dropped     [3]int        `json:"dropped"`
	Words       []savedWords  `json:"words"`
	Requests    []FullRequest `json:"requests"`
	Imported    Import        `json:"imported"`
	HiddenShots []photo.Shot  `json:"hidden_shots"`
}

type savedWords struct {
	Cloudlet string `json:"cloudlet"`
	Seq      uint64 `json:"seq"`
	Losses   int    `json:"losses,omitempty"`
	Words    []Word `json:"words"`
}

func (l *Ledger) savePhotos() *savedPhotos {
	l.mu.RLock()
	defer l.mu.RUnlock()
	p := &l.mem.photos
	saved := &savedPhotos{
		After: l.mem.facts, Items: slices.Concat(p.photos.items, p.texts.items, p.withdrawals.items),
		Dropped: [3]int{p.photos.dropped, p.texts.dropped, p.withdrawals.dropped},
		Words:   make([]savedWords, 0, len(p.standings)), Requests: p.requests, Imported: p.imported, HiddenShots: l.mem.hiddenShots,
	}
	for of, s := range p.standings {
		saved.Words = append(saved.Words, savedWords{of.cloudlet, of.seq, of.losses, slices.Clone(s.words)})
	}
	return saved
}

func (m *memory) restorePhotos(saved *savedPhotos) {
	p := photoMemory{requests: saved.Requests, imported: saved.Imported}
	for _, item := range saved.Items {
		p.add(item)
	}
	p.photos.dropped, p.texts.dropped, p.withdrawals.dropped = saved.Dropped[0], saved.Dropped[1], saved.Dropped[2]
	for _, w := range saved.Words {
		of := source{reportKey{w.Cloudlet, w.Seq}, w.Losses}
		p.standings[of] = standing{w.Words, p.standings[of].items}
	}
	m.photos, m.hiddenShots = p, saved.HiddenShots
}
