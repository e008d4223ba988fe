package alarm

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

// history finds all that a device has written in the log, however long ago. It is built from
// the log alone, so a restart changes nothing that is known of a caller.
type history struct {
	// gaps has, for each seq from 1 on, the distance back to its sender's last message, or 0.
	gaps    []uint32
	writers map[uint64]writer
	// damaged are the reports whose senders are unknown, as of checked.
	damaged []uint64
	checked time.Time
}

// writer is what is kept of every device.
type writer struct {
	// last is the seq of its newest message. Its calls up to the seq noted are among the callers.
	last, noted uint64
	// unreadAt is the Unix second of its last text that may hide a plea, or 0, and doubtAt that of its last doubtful one.
	unreadAt, doubtAt int64
}

// reach takes in the log up to a seq at least. It begins again once a damaged report has been mended.
func (h *history) reach(reports source, seq uint64) error {
	if time.Since(h.checked) >= retryPause {
		isMended := func(seq uint64) bool { _, err := reports.Get(seq); return !errors.Is(err, store.ErrCorrupt) }
		if slices.ContainsFunc(h.damaged, isMended) {
			*h = history{writers: map[uint64]writer{}}
		}
		h.checked = time.Now()
	}
	if seq <= uint64(len(h.gaps)) {
		return nil
	}
	through := min(reports.Head(), seq+scanChunk)
	return store.ScanPastDamage(reports, uint64(len(h.gaps)), through, h.add, func(seq uint64) {
		h.growTo(seq)
		h.damaged = append(h.damaged, seq)
	})
}

func (h *history) growTo(seq uint64) {
	h.gaps = append(h.gaps, make([]uint32, seq-uint64(len(h.gaps)))...)
}

func (h *history) add(saved store.Saved) error {
	h.growTo(saved.Seq)
	if sender := call.SenderKey(saved.Report.Reporter); sender != 0 && isMessage(&saved) {
		w := h.writers[sender]
		if w.last != 0 {
			h.gaps[saved.Seq-1] = uint32(saved.Seq - w.last)
		}
		w.last = saved.Seq
		h.writers[sender] = w
	}
	return nil
}

// before goes through the seqs of what a message's sender wrote before it, the newest first.
func (h *history) before(seq uint64) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for at := seq; at <= uint64(len(h.gaps)) && h.gaps[at-1] != 0; {
			if at -= uint64(h.gaps[at-1]); !yield(at) {
				return
			}
		}
	}
}

// doubt is an error if a report before a seq is damaged, since that may be anybody's call.
func (h *history) doubt(seq uint64) error {
	if len(h.damaged) == 0 || h.damaged[0] > seq {
		return nil
	}
	return fmt.Errorf("report %d may be a call: %w", h.damaged[0], store.ErrCorrupt)
}

// recallSender notes every call that a message's sender has made in the log before it.
func (a *Alarm) recallSender(r reader, got *reading) error {
	sender := call.SenderKey(got.Report.Reporter)
	if sender == 0 {
		return nil
	}
	if err := a.history.reach(a.reports, got.Seq); err != nil {
		return err
	}
	w := a.history.writers[sender]
	note := func(message *reading) {
		if message.Danger {
			a.callers.note(message)
		} else if r.mayHideAPlea(message) {
			w.unreadAt = max(w.unreadAt, message.Received.Unix())
		} else if message.pleaChance() > 0 {
			w.doubtAt = max(w.doubtAt, message.Received.Unix())
		}
	}
	var failed error
	for seq := range a.history.before(got.Seq) {
		if seq <= w.noted {
			break
		}
		if saved, err := a.reports.Get(seq); err == nil {
			note(r.read(a.stamped(saved)))
		} else if !errors.Is(err, store.ErrNotFound) {
			failed = err
		}
	}
	if note(got); failed == nil {
		w.noted = max(w.noted, got.Seq)
	}
	a.history.writers[sender] = w
	return errors.Join(failed, a.history.doubt(got.Seq))
}

// followsUnread reports whether a message's sender has lately written what may be a plea. It must follow recallSender.
func (h *history) followsUnread(got *reading) bool {
	at := h.writers[call.SenderKey(got.Report.Reporter)].unreadAt
	return at != 0 && got.Received.Sub(time.Unix(at, 0)) < call.FollowFor
}
