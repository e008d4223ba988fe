package ledger

import (
	"fmt"
	"log/slog"
	"slices"

	bolt "go.etcd.io/bbolt"

	"crest/internal/model/incident"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step"
)

// restore fills memory from the file.
func (d *disk) restore(m *memory) error {
	stored, err := d.get(metaBucket, formatKey)
	if err != nil {
		return err
	}
	if !readable(string(stored)) {
		return fmt.Errorf("the ledger %s has format %q, and this crest reads %q; use the version that wrote it", d.path, stored, format)
	}
	if err := d.view(checkNames); err != nil {
		return d.damaged("names", err)
	}
	first, err := fetch[rules.Rules](d, metaBucket, rulesKey)
	if err != nil {
		return err
	}
	*m = memory{
		revisions: map[int64][]uint64{}, incidents: incidentMemory{book: new(incident.Book)},
		editions: []*edition{newEdition(first, 0, nil)},
		keys:     map[string]*ruleCommand{}, expired: map[string]bool{}, marks: map[string]Mark{},
		hidden: map[string]bool{}, fleet: func() []Member { return nil },
	}
	photos, err := d.replaySealed(m)
	if err != nil {
		return err
	}
	if photos.After == m.facts { // Only the start of an operation has sealed every fact.
		m.hiddenShots = photos.HiddenShots
	}
	if err := d.replay(m, photos); err != nil {
		return d.damaged(factsBucket, err)
	}
	if packed, err := d.get(appliedBucket, nowKey); err != nil {
		return err
	} else if packed != nil {
		if err := unpack(packed, &m.applied); err != nil {
			return d.damaged(appliedBucket, err)
		}
	}
	for p := range m.heads {
		if m.heads[p].step == 0 {
			continue
		}
		if m.heads[p].text, err = d.text(headBuckets[p], nowKey); err != nil {
			return err
		}
	}
	if m.draft, err = d.storedDraft(); err != nil {
		return err
	}
	if len(m.published) > 0 || m.reborn || m.operations.held != 0 {
		if m.state, err = fetch[step.State](d, stateBucket, nowKey); err != nil {
			return err
		}
		m.state = withRegister(m.state, m.registerAfter(len(m.published)))
	}
	// Before any step, there are marks only if a restore has brought them back.
	if packed, err := d.get(marksBucket, nowKey); packed == nil && len(m.published) == 0 {
		return err
	}
	marks, err := fetch[map[string]Mark](d, marksBucket, nowKey)
	if err != nil {
		return err
	}
	if m.marks = *marks; m.latestStep == 0 {
		return nil
	}
	if h := m.heads[rankingPart]; h.step != 0 {
		m.latest, err = decode[ranking.Ranking](d, rankingsBucket, h.text, nil)
	} else {
		m.latest, err = fetch[ranking.Ranking](d, rankingsBucket, number(m.latestStep))
	}
	return err
}

// checkNames covers the names that have no checksum, and whose absence would pass for a ledger that has yet to need them.
func checkNames(tx *bolt.Tx) error {
	return tx.ForEach(func(name []byte, b *bolt.Bucket) error {
		switch bucket := string(name); {
		case isOfAStep(bucket), slices.Contains([]string{metaBucket, factsBucket, callsBucket, keptBucket}, bucket):
			return nil
		case bucket == volumesBucket, slices.Contains(changingBuckets, bucket):
			if b != nil && b.Get([]byte(nowKey)) != nil {
				return nil
			}
		}
		return fmt.Errorf("%q is unknown, or lacks its value", name)
	})
}

// replaySealed brings memory to the end of the volumes, but for the photos, which it returns.
func (d *disk) replaySealed(m *memory) (*savedPhotos, error) {
	if packed, err := d.get(volumesBucket, nowKey); packed == nil {
		return &savedPhotos{}, err
	}
	volumes, err := fetch[[]Volume](d, volumesBucket, nowKey)
	if err != nil {
		return nil, err
	}
	d.shelf.set(*volumes)
	end := endOf(*volumes)
	if s, doubt := d.readSummary(end); doubt == nil {
		err = s.replay(m, end.Facts)
	} else {
		slog.Debug("reading the ledger's sealed facts, for want of a summary", "cause", doubt)
		err = d.eachLastingFact(*volumes, 0, func(n uint64, f fact) {
			m.facts = n
			m.noteRare(f)
			m.take(effect{fact: f})
		})
	}
	if err != nil {
		return nil, err
	}
	for _, v := range *volumes {
		m.ends = append(m.ends, v.End)
	}
	m.facts, m.sealed, m.decisions.count = end.Facts, Lineage{end.Facts, end.Digest}, end.Decisions
	m.callEntries, m.callsStart = end.Entries, end.Calls+1
	return fetch[savedPhotos](d, photosBucket, nowKey)
}

// replay absorbs the live facts.
func (d *disk) replay(m *memory, photos *savedPhotos) error {
	err := d.view(func(tx *bolt.Tx) error {
		facts := tx.Bucket([]byte(factsBucket))
		if facts == nil {
			return nil
		}
		return facts.ForEach(func(key, packed []byte) error {
			if string(key) != number(m.facts+1) {
				return fmt.Errorf("fact %d is gone", m.facts+1)
			}
			var e effect
			if err := unpack(packed, &e.fact); err != nil {
				return err
			}
			if m.facts < photos.After {
				e.fact.Photos = nil
			}
			if m.absorb(e); m.facts == photos.After {
				m.restorePhotos(photos)
			}
			return nil
		})
	})
	if err == nil && m.facts < photos.After {
		return fmt.Errorf("fact %d is gone", m.facts+1)
	}
	return err
}
