package calls

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// CopyTo gives a Register that is to be opened in dir the index as it is now. The two share their blocks.
func (r *Register) CopyTo(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return r.freeze(filepath.Join(dir, indexName))
}

// Admits reports whether a decision would take effect if it were the journal's next entry.
func (r *Register) Admits(ctx context.Context, d *call.Decision) (admits bool, _ error) {
	err := r.viewWhole(ctx, func(x index) error {
		admits = x.admits(d, d.Beside)
		return nil
	})
	return admits, err
}

// OtherHeads returns the message that heads each of a decision's further rows, if that is of another node, whose disk may be lost.
func (r *Register) OtherHeads(d *call.Decision) (heads []*call.Quote, _ error) {
	err := r.view(func(x index) error {
		heads = nil
		quoted := map[uint64]bool{d.Head.Key: true}
		for messageKey, mark := range scene.Marks(&d.Effect) {
			if row := x.rowWith(call.Ref{Key: messageKey, As: mark.As}); row != nil && !quoted[row.Head] && !row.Flood() {
				quoted[row.Head] = true
				if head := x.storedMessage(row.Head); head.Producer != r.Site {
					heads = append(heads, call.QuoteOf(head.Producer, head.Call))
				}
			}
		}
		return nil
	})
	return heads, err
}

// Adopt commits those of some decisions, made at another node, that the journal lacks. Committing one twice does no harm.
func (r *Register) Adopt(ctx context.Context, decisions []call.Decision) error {
	for i := range decisions {
		d, known := &decisions[i], false
		if d.Resent && r.viewWhole(ctx, func(x index) error { d = x.lapsedPart(&decisions[i]); return nil }) != nil {
			return ErrBehind
		}
		if err := r.view(func(x index) error { known = x.hasNoted(&d.Effect); return nil }); err != nil || ctx.Err() != nil {
			return ErrBehind
		}
		if known {
			continue
		}
		if _, err := r.journal.AddCalls(&call.Entry{At: d.At, Decision: d, Again: true}); err != nil {
			return err
		}
	}
	return nil
}

// lapsedPart returns what a restore has lost of a decision. The node that sends it again has
// heard only some decisions, so nobody can tell whether one of the lost ones took it back.
func (x index) lapsedPart(whole *call.Decision) *call.Decision {
	part := *whole
	part.Covers, part.Resent = nil, false
	for messageKey, mark := range scene.Marks(&whole.Effect) {
		if !x.storedMessage(messageKey).Has(mark) {
			mark.Lapsed, mark.OnlyFiled = true, false
			part.Add(mark.Cover(), call.Ref{Key: messageKey, As: mark.As})
		}
	}
	return &part
}

// hasNoted reports whether each message that an effect names has its mark.
func (x index) hasNoted(e *call.Effect) bool {
	for messageKey, mark := range scene.Marks(e) {
		if !x.storedMessage(messageKey).Has(mark) {
			return false
		}
	}
	return true
}

// Hold commits those of some messages, which a hub took in a minority, that the journal lacks.
func (r *Register) Hold(quotes []*call.Quote, at time.Time) error {
	var lacking []*call.Quote
	if len(quotes) > 0 && r.view(func(x index) error {
		lacking = slices.DeleteFunc(slices.Clone(quotes), func(q *call.Quote) bool { return x.storedMessage(q.Key).hasCome() })
		return nil
	}) != nil {
		return ErrBehind
	}
	for some := range slices.Chunk(lacking, callsPerEntry) {
		if _, err := r.journal.AddCalls(&call.Entry{At: at.UTC(), Quotes: some}); err != nil {
			return err
		}
	}
	return nil
}

// NoteTexted commits that a gateway has taken some answers, so that no cloudlet texts them again.
func (r *Register) NoteTexted(answers []uint64, at time.Time) (err error) {
	if len(answers) > 0 {
		_, err = r.journal.AddCalls(&call.Entry{At: at.UTC(), Texted: answers})
	}
	return err
}

// Idle reports whether all that has come is committed.
func (c *Collector) Idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.batches) == 0
}
