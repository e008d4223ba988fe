package ledger

import (
	"slices"

	"crest/internal/model/call"
)

// findRealMessages is for a lost drill that the hubs do not run. Either side may be the only one that knows a sender to be real.
func (p *parting) findRealMessages() error {
	if p.kept == p.running || !p.lost.Operation().Drill {
		return nil
	}
	p.realInDrill = map[uint64]bool{}
	realSenders, keysOf := map[uint64]bool{}, map[uint64][]uint64{}
	for _, l := range slices.DeleteFunc([]*Ledger{p.lost, p.kept}, func(l *Ledger) bool { return l == nil }) {
		isReal := l.RealInTheDrill()
		for n := range l.CallEntries() {
			entry, err := l.CallEntry(n + 1)
			if err != nil {
				return err
			}
			for _, q := range entry.Messages() {
				sender := call.SenderKey(q.Reporter)
				if keysOf[sender] = append(keysOf[sender], q.Key); isReal(q.Producer, &q.Call) {
					p.realInDrill[q.Key], realSenders[sender] = true, sender != 0
				}
			}
		}
	}
	for sender, isReal := range realSenders {
		for i := 0; isReal && i < len(keysOf[sender]); i++ {
			p.realInDrill[keysOf[sender][i]] = true
		}
	}
	return nil
}

// takesMessage reports whether one of the lost operation's belongs in the running one: that is the same, or the message is real and not purged.
func (p *parting) takesMessage(key uint64) bool {
	if p.realInDrill != nil {
		return p.realInDrill[key]
	}
	return p.kept == p.running || !p.isPurged()
}

// takenOf returns as much of a decision as is about such messages, or nil.
func (p *parting) takenOf(d *call.Decision) *call.Decision {
	if d == nil || p.realInDrill == nil && p.takesMessage(0) {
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

// entryOf has some regained messages. Those of a drill are recalled from it, but for a denial, which has yet to fetch what else its sender left there.
func (p *parting) entryOf(messages []*call.Quote) *call.Entry {
	newest := slices.MaxFunc(messages, func(a, b *call.Quote) int { return a.Received.Compare(b.Received) })
	e := &call.Entry{At: newest.Received.UTC(), Quotes: messages}
	for _, q := range messages {
		if p.realInDrill != nil && !q.DeniesDrill {
			e.Recalls = append(e.Recalls, q.Key)
		}
	}
	return e
}
