// Package reporters tells from a cloudlet's log whether an event has a new reporter. A ranking cannot, since it knows only its window.
package reporters

import (
	"context"
	"maps"
	"slices"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/step/catalog"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// Log is the part of a store.Store that a Search reads.
type Log interface {
	Scan(after, through uint64, visit func(store.Saved) error) error
}

// Search is for anyone who has reported an event after Since, and had not after From. Those and Through are seqs.
type Search struct {
	Producer             string
	Reader               *tally.Reader
	Scheme               *tally.Scheme
	Event                catalog.ID
	From, Since, Through uint64
	// Matches takes the place of a nil Scheme. It has the seqs of those Candidates that are of the event.
	Matches []uint64
	// ClosedAt is as in photo.Canvass.
	ClosedAt time.Time
}

// lookBack is how many reports are searched at a time, newest first. Those who repeat themselves are found at once.
const lookBack = 256

// voice is who stands behind a report. Its sender is empty if unknown, and its forward zero unless it passes a text on.
type voice struct {
	sender  string
	forward uint64
}

// known holds the senders and the forwarded texts that are not new, each as a voice of its own.
type known map[voice]bool

func (k known) add(v voice) {
	k[voice{sender: v.sender}], k[voice{forward: v.forward}], k[voice{}] = true, true, false
}

func (k known) has(v voice) bool { return k[voice{sender: v.sender}] || k[voice{forward: v.forward}] }

func voiceOf(saved store.Saved) voice {
	v := voice{sender: saved.Report.Reporter}
	if text, is := feature.Forward(saved.Report.Text); is {
		v.forward = max(text, 1)
	}
	return v
}

// FindsAnyone runs the search.
func (s Search) FindsAnyone(ctx context.Context, log Log) (bool, error) {
	// strangers are by the seqs of their reports that stand.
	strangers, old, sought := map[uint64]voice{}, known{}, known{}
	err := log.Scan(min(s.Since, s.Through), s.Through, func(saved store.Saved) error {
		vote, reports := s.voteOf(saved)
		if wasCorrectedHere := saved.Report.ReplacedBy.IsZero(); wasCorrectedHere {
			delete(strangers, vote.Corrects)
		}
		switch {
		case !reports:
		case vote.Roaming&tally.CorrectsElsewhere != 0 || vote.CameBefore(s.ClosedAt): // The cloudlet that has their first report judges them.
			old.add(voiceOf(saved))
		default:
			strangers[saved.Seq] = voiceOf(saved)
			sought.add(strangers[saved.Seq])
		}
		return ctx.Err()
	})
	anyLeft := func() bool {
		maps.DeleteFunc(strangers, func(_ uint64, v voice) bool { return old.has(v) })
		return len(strangers) > 0
	}
	for through := s.Since; err == nil && through > s.From && anyLeft(); {
		after := through - min(max(lookBack, uint64(len(strangers))), through-s.From)
		err = log.Scan(after, through, func(saved store.Saved) error {
			if v := voiceOf(saved); sought.has(v) {
				if _, reports := s.voteOf(saved); reports {
					old.add(v)
				}
			}
			return ctx.Err()
		})
		through = after
	}
	return anyLeft(), err
}

// voteOf also tells whether it is a report of trouble on the event.
func (s Search) voteOf(saved store.Saved) (_ tally.Vote, reports bool) {
	vote, isTrouble := s.troubleOf(saved)
	if !isTrouble || s.Scheme == nil {
		return vote, isTrouble && slices.Contains(s.Matches, saved.Seq)
	}
	return vote, s.Scheme.IsOf(s.Event, &vote.Features, s.Reader.Rules.Site(s.Producer))
}

// troubleOf returns a report's vote, and whether that is a report of trouble.
func (s Search) troubleOf(saved store.Saved) (tally.Vote, bool) {
	site, standing := s.Reader.Rules.Site(s.Producer), s.Reader.Rules.Standing(s.Producer, &saved.Report)
	if standing == nil {
		return tally.Vote{}, false
	}
	vote, heard := s.Reader.Vote(s.Producer, site, saved.Seq, standing)
	return vote, heard && vote.Stance == feature.Happening
}
