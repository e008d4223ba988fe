// Package reporters tells from a cloudlet's log whether an event has a new reporter. A ranking cannot, since it knows only its window.
package reporters

import (
	"context"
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
	// ClosedAt is as in photo.Canvass.
	ClosedAt time.Time
}

// lookBack is how many reports are searched at a time, newest first. Those who repeat themselves are found at once.
const lookBack = 256

// FindsAnyone runs the search.
func (s Search) FindsAnyone(ctx context.Context, log Log) (bool, error) {
	strangers, known := map[string]bool{}, map[string]bool{}
	err := log.Scan(min(s.Since, s.Through), s.Through, func(saved store.Saved) error {
		vote, reports := s.voteOf(saved)
		switch sender := saved.Report.Reporter; {
		case !reports || known[sender]:
		case !vote.Roaming.IsVisit() && !vote.CameBefore(s.ClosedAt): // A visitor is judged where their first report is.
			strangers[sender] = true
		case sender != "":
			known[sender] = true
			delete(strangers, sender)
		}
		return ctx.Err()
	})
	for through := s.Since; err == nil && through > s.From && len(strangers) > 0 && !strangers[""]; {
		after := through - min(lookBack, through-s.From)
		err = log.Scan(after, through, func(saved store.Saved) error {
			if sender := saved.Report.Reporter; strangers[sender] {
				if _, reports := s.voteOf(saved); reports {
					delete(strangers, sender)
				}
			}
			return ctx.Err()
		})
		through = after
	}
	return len(strangers) > 0, err
}

// voteOf also tells whether it is a report of trouble on the event.
func (s Search) voteOf(saved store.Saved) (_ tally.Vote, reports bool) {
	site, standing := s.Reader.Rules.Site(s.Producer), s.Reader.Rules.Standing(s.Producer, &saved.Report)
	if standing == nil {
		return tally.Vote{}, false
	}
	vote, heard := s.Reader.Vote(s.Producer, site, saved.Seq, standing)
	if !heard || vote.Stance != feature.Happening {
		return vote, false
	}
	event := s.Scheme.Match(&vote.Features, site)
	return vote, event >= 0 && s.Scheme.Events[event].ID == s.Event
}
