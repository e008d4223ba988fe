package ledger

import (
	"fmt"

	"crest/internal/base/contain"
	"crest/internal/base/jsondelta"
	"crest/internal/base/wire"
	"crest/internal/model/ranking"
)

// Most of what a ranking changes is known some seconds before its cut. So the leader commits a draft of the step while the line between
// the hubs is idle, and the step itself travels as deltas from that. No reader sees a draft, and a bad one costs only bytes.
// The history stores both deltas, one after the other. journal/rankings-sent-ahead.md has the figures.

// draftCommand has a delta from each part's head.
type draftCommand struct {
	Epoch  int64         `json:"epoch"`
	Deltas [parts][]byte `json:"-"`
}

// draft is zero unless one has been committed since the last new epoch was ranked.
type draft struct {
	epoch         int64
	texts, deltas [parts][]byte
}

// SendAhead commits a guess at the first ranking of the epoch that was last learnt. It returns ErrStale if that epoch
// has a ranking or a draft, or if another step has come in between.
func (l *Ledger) SendAhead(guess Entry) error {
	c := &draftCommand{Epoch: guess.Step.Epoch}
	err := contain.Run(func() error {
		guess.Step.Rules = l.Version(guess.Rules)
		m, content, err := l.contentUnless(guess, func(m *memory) error { return m.checkDraft(c.Epoch) })
		if err != nil {
			return err
		}
		l.addFact(&m, content, &guess)
		c.Deltas, err = content.encode(func(p part, _ []byte) head { return m.heads[p] }, draftMark)
		return err
	})
	if err == nil {
		_, err = l.submit(command{Draft: c})
	}
	return err
}

// awaitsRanking reports whether an epoch is the last that was learnt, and is above all that have a ranking.
func (m *memory) awaitsRanking(epoch int64) bool {
	return m.state != nil && m.state.Learned == epoch && (m.latest == nil || m.latest.Epoch < epoch)
}

// checkDraft lets no draft replace one that a step on its way may be from.
func (m *memory) checkDraft(epoch int64) error {
	if !m.awaitsRanking(epoch) || m.draft.epoch == epoch {
		return fmt.Errorf("%w: epoch %d needs no draft", ErrStale, epoch)
	}
	return nil
}

func (m *memory) hasDraftOf(s *ranking.Step) bool {
	return s.Type != ranking.Learn && m.draft.texts[stepPart] != nil && m.draft.epoch == s.Epoch && m.awaitsRanking(s.Epoch)
}

func (m *memory) decideDraft(c *draftCommand) (effect, error) {
	if err := m.checkDraft(c.Epoch); err != nil {
		return effect{}, err
	}
	d := &draft{epoch: c.Epoch, deltas: c.Deltas}
	var reading contain.Group
	for p, packed := range c.Deltas {
		if packed == nil {
			continue
		}
		reading.Go(func() error {
			from, delta, err := unpackDelta(packed)
			if err == nil && from != m.heads[p].step {
				return fmt.Errorf("%w: another step has come before the draft", ErrStale)
			}
			if err == nil {
				d.texts[p], err = jsondelta.Apply(m.heads[p].text, delta)
			}
			return unreadable(err)
		})
	}
	return effect{fact: fact{Drafted: true}, draft: d}, reading.Wait()
}

// encode has the whole texts, since revisions may replace the heads that the deltas are from.
func (d *draft) encode() []byte {
	var w wire.Writer
	w.Int(d.epoch)
	writeParts(&w, d.texts)
	writeParts(&w, d.deltas)
	return w
}

// storedDraft returns the zero draft if there is none.
func (d *disk) storedDraft() (draft, error) {
	if packed, err := d.get(draftBucket, nowKey); packed == nil {
		return draft{}, err
	}
	data, err := d.unpacked(draftBucket, nowKey)
	if err != nil {
		return draft{}, err
	}
	r := wire.NewReader(data)
	stored := draft{r.Int(), readParts(r), readParts(r)}
	if err := r.End(); err != nil {
		return draft{}, d.damaged(draftBucket, err)
	}
	return stored, nil
}

func writeParts(w *wire.Writer, all [parts][]byte) {
	for _, data := range all {
		w.Bytes(data)
	}
}

func readParts(r *wire.Reader) (all [parts][]byte) {
	for p := range all {
		if data := r.Bytes(); len(data) > 0 {
			all[p] = data
		}
	}
	return all
}

// ended returns what takes its place once a new epoch is ranked, or nil if it is zero already.
func (d *draft) ended() *draft {
	if d.texts[stepPart] == nil {
		return nil
	}
	return &draft{}
}
