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

// pacer knows what each number was sent, and decides which replies are. It is safe for concurrent use.
type pacer struct {
	mu   sync.Mutex
	sent *lru.Cache[string, sentTo]
}

type sentTo struct {
	replies [sortsOfReply]lastReply
	prompts
}

type lastReply struct {
	// to is the ID of the message that got it.
	to    string
	at    time.Time
	pause time.Duration
}

// prompts are the last things that a phone was sent, and may answer.
type prompts struct {
	// asked is the ID of the text that the question was last about, since askedAt.
	asked   string
	askedAt time.Time
	// A commander's answer may have gone at triedAt, and has at answeredAt.
	triedAt, answeredAt time.Time
}

func newPacer() *pacer {
	sent, _ := lru.New[string, sentTo](keptSenders) // only a size below 1 fails
	return &pacer{sent: sent}
}

// allows also lets a gateway's retry have its reply again, since the first cannot have arrived.
func (p *pacer) allows(m message, sort sortOfReply, now time.Time) (allowed bool) {
	p.change(m.from, func(all *sentTo) {
		last := &all.replies[sort]
		allowed = last.allows(m, now)
		if allowed && last.to != m.id {
			*last = lastReply{m.id, now, max(2*last.pause, firstPause)}
		}
	})
	return allowed
}

func (p *pacer) wouldAllow(m message, sort sortOfReply, now time.Time) bool {
	all, _ := p.sent.Peek(m.from)
	return all.replies[sort].allows(m, now)
}

func (last lastReply) allows(m message, now time.Time) bool {
	return last.to == m.id || now.Sub(last.at) >= last.pause
}

// noteAsked keeps the time of a question that is only repeated, unless a commander's answer has come between.
func (p *pacer) noteAsked(number, about string, now time.Time) {
	p.change(number, func(all *sentTo) {
		if all.asked != about || all.triedAt.After(all.askedAt) {
			all.asked, all.askedAt = about, now
		}
	})
}

func (p *pacer) change(number string, edit func(*sentTo)) {
	p.mu.Lock()
	defer p.mu.Unlock()
	all, _ := p.sent.Get(number)
	edit(&all)
	p.sent.Add(number, all)
}

// promptsTo knows nothing from before a restart.
func (p *pacer) promptsTo(number string) prompts {
	all, _ := p.sent.Peek(number)
	return all.prompts
}

// gotAgain reports whether a message was the last of its number to be answered with the second question.
func (p *pacer) gotAgain(m message) bool {
	all, _ := p.sent.Peek(m.from)
	return all.replies[questionAgain].to == m.id
}
