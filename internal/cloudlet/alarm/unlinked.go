package alarm

import (
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

const (
	// backlogFile serves only to count, and to find the grave calls sooner. Which calls are sent never depends on it, so it is not synced.
	backlogFile = "waiting-calls.cache"
	watchGap    = time.Second
	// Without a link, it is written for each grave call, and else after savedEvery reports.
	savedEvery = 500
)

// backlog counts the calls up to a Mark that no link has delivered.
type backlog struct {
	call.Mark
	Calls int `json:"calls"`
}

// savedBacklog is what the backlogFile holds.
type savedBacklog struct {
	backlog
	// Grave has the grave calls among the reports after Spotted, by their call.Gravity.
	Spotted uint64                  `json:"spotted"`
	Grave   [call.Ordinary][]uint64 `json:"grave,omitzero"`
}

// Watch keeps Waiting right while there is no link, also after a restart, until ctx ends.
func (a *Alarm) Watch(ctx context.Context) {
	w := watcher{Alarm: a, saved: a.loadBacklog()}
	for w.now = w.saved; ; {
		_, moved := a.reports.Position()
		isBusy := w.look()
		if !sleep.For(ctx, watchGap) {
			return
		} else if isBusy {
			continue
		}
		select {
		case <-moved:
		case <-a.stirred:
		case <-ctx.Done():
		}
	}
}

type watcher struct {
	*Alarm
	now, saved backlog
	// last is the session that now was taken from, when it had sent so many frames.
	last   *session
	frames uint64
}

// look reports whether the count may change although nothing is saved or sent.
func (w *watcher) look() (isBusy bool) {
	s := w.session.Load()
	linked := s.isLinked()
	if s != nil {
		w.follow(s, linked)
	}
	if !linked {
		w.readOn()
	}
	w.unsent.Store(int64(w.now.Calls))
	return linked && w.now.Calls > 0 || !linked && w.now.Seq < w.reports.Head()
}

// follow takes the count of a link, and the last count of one that has ended.
func (w *watcher) follow(s *session, linked bool) {
	s.mu.Lock()
	queued, _ := s.queue.waiting(time.Now())
	sent, _ := s.onTheirWay()
	scanned, frames := s.scanned, s.frames
	s.mu.Unlock()
	hasSent := s != w.last || frames != w.frames
	if !linked && !hasSent {
		return
	}
	w.now, w.last, w.frames = backlog{w.mark(scanned), queued + sent}, s, frames
	if isStale := hasSent || w.now.Calls != w.saved.Calls || scanned >= w.saved.Seq+checkpointEvery; !isStale || w.now == w.saved {
		return
	}
	w.save()
}

func (w *watcher) save() {
	w.spotted.mu.Lock()
	kept := savedBacklog{backlog: w.now}
	if w.spotted.read.through == w.now.Seq {
		kept.Spotted, kept.Grave = w.spotted.read.after, w.spotted.seqs
	} else {
		kept.Spotted = w.now.Seq
	}
	text, _ := json.Marshal(kept) // That type always encodes.
	w.spotted.mu.Unlock()
	if w.saved = w.now; os.WriteFile(w.backlogPath(), text, 0o600) != nil {
		slog.Debug("cannot note how many calls wait") // The disk's trouble is reported by the log.
	}
}

// readOn counts the calls that have been saved since. What it cannot read, it tries again the next time.
func (w *watcher) readOn() {
	r, through := w.reader(), min(w.reports.Head(), w.now.Seq+10*scanChunk)
	if through <= w.now.Seq {
		return
	}
	hasGrave := false
	err := store.ScanPastDamage(w.reports, w.now.Seq, through, func(saved store.Saved) error {
		gravity := call.Ordinary
		if isMessage(&saved) && !w.needsNoSending(saved.Seq) {
			if got := r.read(saved); got.Danger {
				w.now.Calls, gravity = w.now.Calls+1, got.gravity()
			}
		}
		w.spotted.note(w.now.Seq, saved.Seq, gravity)
		w.now.Seq, hasGrave = saved.Seq, hasGrave || gravity != call.Ordinary
		return nil
	}, func(uint64) {})
	if err == nil {
		w.now.Seq = through
	}
	if w.now.Hash = w.mark(w.now.Seq).Hash; hasGrave || w.now.Seq >= w.saved.Seq+savedEvery {
		w.save()
	}
}

func (a *Alarm) backlogPath() string { return filepath.Join(a.Log.Dir(), backlogFile) }

// loadBacklog falls back on how far the hubs have ranked the log, if the file is lost or is another log's.
func (a *Alarm) loadBacklog() backlog {
	b := savedBacklog{Spotted: math.MaxUint64} // An earlier release's file has no grave calls.
	text, _ := os.ReadFile(a.backlogPath())
	if json.Unmarshal(text, &b) == nil && a.mark(b.Seq) == b.Mark {
		a.spotted.mu.Lock()
		defer a.spotted.mu.Unlock()
		a.spotted.read, a.spotted.seqs = stretch{min(b.Spotted, b.Seq), b.Seq}, b.Grave
		return b.backlog
	}
	position, _ := a.Log.Position()
	return backlog{Mark: a.mark(min(position.Counted, position.Head))}
}

// isLinked is false for a nil session.
func (s *session) isLinked() bool { return s != nil && s.ended() == nil }
