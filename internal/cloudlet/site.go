package cloudlet

import (
	"cmp"
	"context"
	"net/http"
	"sync/atomic"

	"crest/internal/base/entries"
	"crest/internal/cloudlet/alarm"
	"crest/internal/cloudlet/outbox"
	"crest/internal/cloudlet/store"
	"crest/internal/model/config"
	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// LocalDir holds, in a node's folder, what it works out by itself. It can all be made again.
const LocalDir = "local"

// Desk serves a cloudlet's staff, under /local/ and /v1/local/.
type Desk interface {
	http.Handler
	Run(ctx context.Context)
}

// Site is what a running cloudlet gives its Desk.
type Site struct {
	Config *config.Cloudlet
	Log    *store.Store
	Outbox *outbox.Box

	health *health
	// frame is that of the first rules.
	frame entries.Set
	// ownCalls is the alarm that serves its own desk, or nil.
	ownCalls atomic.Pointer[alarm.Alarm]
	// older is what its links to other nodes' desks have skipped.
	older alarm.Older
}

// Known returns the rules, and the committed scheme, that the hubs have last sent. The scheme is nil before any.
func (s *Site) Known() (*rules.Rules, *tally.Scheme) {
	frame, scheme := s.health.frame.Load(), s.health.committed.Load()
	if frame == nil || scheme == nil {
		heldFrame, heldScheme := s.held()
		frame, scheme = cmp.Or(frame, heldFrame), cmp.Or(scheme, heldScheme)
	}
	known := s.health.words.Load().With(frame)
	known.Carried = frame.Carried
	return s.health.marked(known), scheme
}

// WasSeen reports whether a commander, or the staff of some node, has acted on one of this cloudlet's reports.
func (s *Site) WasSeen(producer string, seq uint64) bool {
	if producer != s.Config.ID {
		return false
	}
	saved, err := s.Log.Get(seq)
	return err == nil && s.health.replies.StatusOf(saved.Report.Origin.ID, nil).Seen
}

// held returns the newest frame, and the committed scheme, that an earlier run has kept.
func (s *Site) held() (frame *rules.Rules, scheme *tally.Scheme) {
	sets := heldFiles{s.Config.Dir}.setsForStaff()
	if frame = newestFrame(sets); frame == nil {
		return s.health.rules.Load(), nil
	}
	if kept, err := tally.ParseScheme(frame, sets.Committed); err == nil && len(kept.Events) > 0 {
		scheme = kept
	}
	return frame, scheme
}

func lastRuling(r *rules.Rules) (seq uint64) {
	for _, ruling := range r.Rulings {
		seq = max(seq, ruling.Seq)
	}
	return seq
}
