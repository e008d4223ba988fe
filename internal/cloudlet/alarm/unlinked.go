package alarm

import (
	"context"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
)

const (
	// backlogFile serves only to count. Which calls are sent never depends on it, so it is not synced.
	backlogFile = "waiting-calls.cache"
	watchGap    = time.Second
)

// backlog counts the calls up to a Mark that no link has delivered.
type backlog struct {
	call.Mark
	Calls int `json:"calls"`
}

// Watch keeps Waiting right while there is no link, also after a restart, until ctx ends.
func (a *Alarm) Watch(ctx context.Context) {
	w := watcher{Alarm: a, saved: a.savedBacklog()}
	for w.now = w.saved; ; {
		if w.look(); ctx.Err() != nil {
			return
		}
		sleep.For(ctx, watchGap)
	}
}

type watcher struct {
	*Alarm
	now, saved backlog
	// last is the session that now was taken from, when it had sent so many frames.
	last   *session
	frames uint64
}

func (w *watcher) look() {
	s := w.session.Load()
	linked := s.isLinked()
	if s != nil {
		w.follow(s, linked)
	}
	if !linked {
		w.readOn()
	}
	w.unsent.Store(int64(w.now.Calls))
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
	text, _ := json.Marshal(w.now) // That type always encodes.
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
	err := store.ScanPastDamage(w.reports, w.now.Seq, through, func(saved store.Saved) error {
		gravity := call.Ordinary
		if isMessage(&saved) {
			if got := r.read(saved); got.Danger {
				w.now.Calls, gravity = w.now.Calls+1, got.gravity()
			}
		}
		w.spotted.note(w.now.Seq, saved.Seq, gravity)
		w.now.Seq = saved.Seq
		return nil
	}, func(uint64) {})
	if err == nil {
		w.now.Seq = through
	}
}

func (a *Alarm) backlogPath() string { return filepath.Join(a.Log.Dir(), backlogFile) }

// savedBacklog falls back on how far the hubs have ranked the log, if the file is lost or is another log's.
func (a *Alarm) savedBacklog() (b backlog) {
	text, _ := os.ReadFile(a.backlogPath())
	if json.Unmarshal(text, &b) == nil && a.mark(b.Seq) == b.Mark {
		return b
	}
	position, _ := a.Log.Position()
	return backlog{Mark: a.mark(min(position.Counted, position.Head))}
}

// isLinked is false for a nil session.
func (s *session) isLinked() bool { return s != nil && s.ended() == nil }
