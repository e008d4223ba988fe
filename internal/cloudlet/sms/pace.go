package sms

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

// A machine may answer every text that it gets, with anything and after any delay. So a number gets each sort of
// reply only after a pause, which doubles each time. Once every pause is longer than the machine's delay, the talk ends.

const (
	firstPause  = 10 * time.Minute
	keptSenders = 1 << 14
)

// pacer decides which replies are sent. It is safe for concurrent use.
type pacer struct {
	mu   sync.Mutex
	sent *lru.Cache[string, [sortsOfReply]lastReply]
}

type lastReply struct {
	// to is the ID of the message that got it.
	to    string
	at    time.Time
	pause time.Duration
}

func newPacer() *pacer {
	sent, _ := lru.New[string, [sortsOfReply]lastReply](keptSenders) // only a size below 1 fails
	return &pacer{sent: sent}
}

// allows also lets a gateway's retry have its reply again, since the first cannot have arrived.
func (p *pacer) allows(m message, sort sortOfReply, now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	all, _ := p.sent.Get(m.from)
	last := all[sort]
	if isRetry := last.to == m.id; isRetry || now.Sub(last.at) < last.pause {
		return isRetry
	}
	all[sort] = lastReply{m.id, now, max(2*last.pause, firstPause)}
	p.sent.Add(m.from, all)
	return true
}

// lastAsked returns the ID of the last message from a number that got the question, or "".
func (p *pacer) lastAsked(number string) string {
	all, _ := p.sent.Peek(number)
	return all[question].to
}
