package sms

import (
	"slices"
	"sync"
	"time"

	"crest/internal/cloudlet/store"
)

const (
	// A text can be answered for answerFor, while it is among its sender's last keptTexts.
	answerFor = 24 * time.Hour
	keptTexts = 1000
	// searchStep is how many reports are read at a time, from the log's end, until they are older than that.
	searchStep = 2000
)

// senders finds a phone's texts. It reads each report of the log once, so no text waits for a search. It is safe for concurrent use.
type senders struct {
	log Log

	mu sync.Mutex
	// outdated is closed when what was read must be forgotten.
	outdated <-chan struct{}
	// through is the last seq that was read, heldThrough the last place among the held reports, and newest the latest stamp.
	through, heldThrough uint64
	newest               time.Time
	seqs                 map[string][]uint64
	held                 map[string][]store.Saved
}

// catchUp leaves what it cannot read for the next time.
func (s *senders) catchUp() {
	s.mu.Lock()
	defer s.mu.Unlock()
	mode, outdated := s.log.Mode()
	if outdated != s.outdated {
		s.outdated, s.through, s.heldThrough, s.seqs, s.held = outdated, 0, 0, map[string][]uint64{}, map[string][]store.Saved{}
	}
	if mode == store.Holding {
		_ = s.log.ScanHeld(s.heldThrough, func(place uint64, saved store.Saved) error {
			if s.heldThrough = place; Brought(&saved.Report) {
				s.held[saved.Report.Reporter] = append(s.held[saved.Report.Reporter], saved)
			}
			return nil
		})
	}
	operations, _ := s.log.Operations()
	needsAll := operations.Running().Drill // A caller stays real for as long as it lasts.
	head, found := s.log.Head(), map[string][]uint64{}
	for through, hasPassed := head, false; through > s.through && (needsAll || !hasPassed); through -= min(through-s.through, searchStep) {
		err := store.ScanPastDamage(s.log, through-min(through-s.through, searchStep), through, func(saved store.Saved) error {
			if saved.Received.After(s.newest) {
				s.newest = saved.Received
			}
			if hasPassed = hasPassed || isOld(saved, s.newest); Brought(&saved.Report) {
				found[saved.Report.Reporter] = append(found[saved.Report.Reporter], saved.Seq)
			}
			return nil
		}, func(uint64) {})
		if err != nil {
			return
		}
	}
	for reporter, seqs := range found {
		slices.Sort(seqs)
		all := append(s.seqs[reporter], seqs...)
		s.seqs[reporter] = all[max(len(all)-keptTexts, 0):]
	}
	s.through = head
}

func isOld(saved store.Saved, newest time.Time) bool {
	return !saved.Received.IsZero() && newest.Sub(saved.Received) > answerFor
}

// allTextsOf returns, the oldest first, those of a sender's texts that can be read. Outside a drill it may lack those from before the log's last day.
func (s *senders) allTextsOf(reporter string) (texts []store.Saved) {
	s.catchUp()
	s.mu.Lock()
	seqs, held := s.seqs[reporter], s.held[reporter]
	s.mu.Unlock()
	for _, seq := range seqs {
		if saved, err := s.log.Get(seq); err == nil && saved.Report.Reporter == reporter {
			texts = append(texts, saved)
		}
	}
	return append(texts, held...)
}

// textsOf returns those of the log's last day that no answer has replaced.
func (s *senders) textsOf(reporter string) []store.Saved {
	texts := s.allTextsOf(reporter)
	newest := s.lastStamp()
	replaced := map[string]bool{}
	for i, text := range texts {
		replaced[text.Report.CorrectsID] = true
		if cameSinceTheTimeWasKnown := text.Received.IsZero(); cameSinceTheTimeWasKnown {
			texts[i].Received = newest
		}
	}
	return slices.DeleteFunc(texts, func(text store.Saved) bool { return replaced[text.Report.ID] || isOld(text, newest) })
}

// lastStamp is the time by which the texts' ages go.
func (s *senders) lastStamp() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.newest
}
