package ledger

import (
	"errors"
	"slices"

	"crest/internal/model/call"
)

// chooseMessages is for a lost operation of which only a part belongs in the running one: a drill that the hubs do not run, or one that is purged.
// That part is what the running one holds already, and a drill's real messages. Either side may be the only one that knows a sender to be real.
func (p *parting) chooseMessages() error {
	isDrill := p.lost.Operation().Drill
	if p.kept == p.running || !isDrill && !p.isPurged() {
		return nil
	}
	p.chosen = map[uint64]bool{}
	err := p.running.eachMessage(func(q *call.Quote) { p.chosen[q.Key] = true })
	realSenders, keysOf := map[uint64]bool{}, map[uint64][]uint64{}
	for _, l := range []*Ledger{p.lost, p.kept} {
		if l == nil || !isDrill || err != nil {
			break
		}
		isReal := l.RealInTheDrill()
		err = l.eachMessage(func(q *call.Quote) {
			sender := call.SenderKey(q.Reporter)
			if keysOf[sender] = append(keysOf[sender], q.Key); p.chosen[q.Key] || isReal(q.Producer, &q.Call) {
				p.chosen[q.Key], realSenders[sender] = true, true
			}
		})
	}
	delete(realSenders, 0)
	for sender := range realSenders {
		for _, key := range keysOf[sender] {
			p.chosen[key] = true
		}
	}
	return err
}

func (l *Ledger) eachMessage(visit func(*call.Quote)) error {
	for n := range l.CallEntries() {
		entry, err := l.CallEntry(n + 1)
		if err != nil {
			return err
		}
		for _, q := range entry.Messages() {
			visit(q)
		}
	}
	return nil
}

// takesMessage reports whether one of the lost operation's belongs in the running one.
func (p *parting) takesMessage(key uint64) bool { return p.chosen == nil || p.chosen[key] }

// takenOf returns as much of a decision as is about such messages, or nil.
func (p *parting) takenOf(d *call.Decision) *call.Decision {
	if d == nil || p.chosen == nil {
		return d
	}
	taken := *d
	if taken.Covers = nil; d.Head != nil && !p.takesMessage(d.Head.Key) {
		taken.Head = nil
	}
	for _, c := range d.Covers {
		if c.Seen = slices.DeleteFunc(slices.Clone(c.Seen), func(ref call.Ref) bool { return !p.takesMessage(ref.Key) }); len(c.Seen) > 0 {
			taken.Covers = append(taken.Covers, c)
		}
	}
	if len(taken.Covers) == 0 {
		return nil
	}
	return &taken
}

// regainOpened brings the calls that the lost ledger's decisions have left open into the running operation. The hubs may have left them behind as closed.
func (p *parting) regainOpened(shared uint64) error {
	if p.kept == p.running {
		return nil
	}
	isOpen := map[uint64]bool{}
	err := p.lost.disk.eachFact(shared, p.lost.view().facts, func(_ uint64, f fact) error {
		if f.Calls == 0 {
			return nil
		}
		entry, err := p.lost.CallEntry(f.Calls)
		for i := 0; err == nil && entry.Decision != nil && i < len(entry.Decision.Covers); i++ {
			for _, ref := range entry.Decision.Covers[i].Seen {
				isOpen[ref.Key] = entry.Decision.Covers[i].State != call.Closed && (p.takesMessage(ref.Key) || !p.lost.Operation().Drill)
			}
		}
		return err
	})
	if err != nil || len(isOpen) == 0 {
		return err
	}
	var lacking []*call.Quote
	err = p.running.eachMessage(func(q *call.Quote) { delete(isOpen, q.Key) })
	err = errors.Join(err, p.lost.eachMessage(func(q *call.Quote) {
		if isOpen[q.Key] {
			if lacking = append(lacking, q); p.chosen != nil {
				p.chosen[q.Key] = true
			}
		}
	}))
	if err != nil {
		return err
	}
	return p.commitMessages(lacking, true)
}

// commitMessages may recall them from their ended operation. A denial is not, since it has yet to fetch what else its sender left there.
func (p *parting) commitMessages(messages []*call.Quote, recalls bool) error {
	for some := range slices.Chunk(messages, quotesPerEntry) {
		newest := slices.MaxFunc(some, func(a, b *call.Quote) int { return a.Received.Compare(b.Received) })
		e := &call.Entry{At: newest.Received.UTC(), Quotes: some}
		for _, q := range some {
			if recalls && !q.DeniesDrill {
				e.Recalls = append(e.Recalls, q.Key)
			}
		}
		if _, err := p.running.AddCalls(e); err != nil {
			return err
		}
	}
	return nil
}
