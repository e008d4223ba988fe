package alarm

import (
	"time"

	"crest/internal/model/call"
)

// Skipping returns a question for Stream whose cursor has passed the log's reports up to a seq, unless it is further on.
func (a *Alarm) Skipping(question []byte, through uint64) []byte {
	cursor, err := call.DecodeCursor(question)
	if err != nil { // Stream refuses it.
		return question
	}
	cursor.Marks[len(cursor.Marks)-1] = a.mark(through)
	return cursor.Encode()
}

// HasSent reports whether a stream has delivered every call among the reports up to a seq, but for those that it holds back on purpose.
func (a *Alarm) HasSent(through uint64) bool {
	s := a.session.Load()
	if s == nil {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	queued, _ := s.queue.waiting(time.Now())
	sent, _ := s.onTheirWay()
	return s.scanned >= min(through, a.reports.Head()) && queued+sent == 0
}
