package ledger

import (
	"fmt"

	bolt "go.etcd.io/bbolt"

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
		return fmt.Errorf("the ledger %s has format %q, and this crest reads %q; use the version that wrote it", d.db.Path(), stored, format)
	}
	if err := d.db.View(checkNames); err != nil {
		return d.damaged("names", err)
	}
	first, err := fetch[rules.Rules](d, metaBucket, rulesKey)
	if err != nil {
		return err
	}
	*m = memory{
		revisions: map[int64][]uint64{}, lastRanked: map[string]uint64{},
		editions: []*edition{newEdition(first, 0, nil)},
		keys:     map[string]*ruleCommand{}, expired: map[string]bool{}, marks: map[string]Mark{},
		hidden: map[string]bool{}, fleet: func() []Member { return nil },
	}
	if err := d.replay(m); err != nil {
		return d.damaged(factsBucket, err)
	}
	if packed, err := d.get(appliedBucket, nowKey); err != nil {
		return err
	} else if packed != nil {
		if err := unpack(packed, &m.applied); err != nil {
			return d.damaged(appliedBucket, err)
		}
	}
	if len(m.published) > 0 || m.reborn {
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
	m.latest, err = fetch[ranking.Ranking](d, rankingsBucket, number(m.latestStep))
	return err
}

// checkNames covers the names that have no checksum, and whose absence would pass for a ledger that has yet to need them.
func checkNames(tx *bolt.Tx) error {
	return tx.ForEach(func(name []byte, b *bolt.Bucket) error {
		switch string(name) {
		case metaBucket, factsBucket, stepsBucket, rankingsBucket, snapshotsBucket, checkpointsBucket, callsBucket:
			return nil
		case stateBucket, marksBucket, appliedBucket:
			if b != nil && b.Get([]byte(nowKey)) != nil {
				return nil
			}
		}
		return fmt.Errorf("%q is unknown, or lacks its value", name)
	})
}

func (d *disk) replay(m *memory) error {
	return d.db.View(func(tx *bolt.Tx) error {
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
			m.absorb(e)
			return nil
		})
	})
}
