package calls

import (
	"cmp"
	"reflect"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// A row is a function of all its sender's messages, also of those in closed rows. So a closed row goes along if a chosen one
// shows one of its messages, or would be another row without it. All others stay behind, for a purge to delete.

// reader keeps what it has read of an index.
type reader struct {
	index
	rows     map[uint64]*row
	messages map[uint64]*message
	threads  map[uint64]*thread
	// isReal tells, in a drill, the messages that are no part of it. proofs has proofOf's answers so far.
	isReal func(producer string, c *call.Call) bool
	proofs map[uint64]*message
}

func newReader(x index, isReal func(string, *call.Call) bool) *reader {
	return &reader{x, map[uint64]*row{}, map[uint64]*message{}, map[uint64]*thread{}, isReal, map[uint64]*message{}}
}

func remembered[T any](known map[uint64]T, k uint64, read func(uint64) T) T {
	value, isKnown := known[k]
	if !isKnown {
		value = read(k)
		known[k] = value
	}
	return value
}

func (r *reader) row(number uint64) *row { return remembered(r.rows, number, r.index.row) }

func (r *reader) message(k uint64) *message { return remembered(r.messages, k, r.storedMessage) }

func (r *reader) reading(k uint64) *scene.Message { return &r.message(k).Message }

func (r *reader) thread(id uint64) *thread { return remembered(r.threads, id, r.storedThread) }

// proofOf returns a thread's first real message, or nil.
func (r *reader) proofOf(thread uint64) *message {
	return remembered(r.proofs, thread, func(id uint64) *message {
		for _, messageKey := range r.thread(id).Keys {
			if m := r.message(messageKey); r.isReal(m.Producer, &m.Call) {
				return m
			}
		}
		return nil
	})
}

// hasRealSender reports whether anyone in a row has written a real message, there or elsewhere.
// A crowd only looks on, so what one of many has written elsewhere says nothing of its scene.
func (r *reader) hasRealSender(of *row) bool {
	for it := range r.items(of, false) {
		m := r.message(it.Key)
		looksOn := of.Reporters > 1 && scene.LooksOn(&m.Call)
		if r.isReal(m.Producer, &m.Call) || !looksOn && slices.ContainsFunc(m.Threads, func(id uint64) bool { return r.proofOf(id) != nil }) {
			return true
		}
	}
	return false
}

// MarkReal sets Real in those of a drill's rows that a switch would take along. isReal is as in a Choice.
func (r *Register) MarkReal(rows []Row, isReal func(producer string, c *call.Call) bool) error {
	return r.view(func(x index) error {
		read := newReader(x, isReal)
		for i := range rows {
			found := x.rowByID(hashOf(rows[i].ID))
			rows[i].Real = found != nil && read.hasRealSender(found)
		}
		return nil
	})
}

// NamesRealRow reports whether a decision bears on a row that MarkReal would mark.
func (r *Register) NamesRealRow(e *call.Effect, isReal func(producer string, c *call.Call) bool) (names bool, _ error) {
	err := r.view(func(x index) error {
		read, isTried := newReader(x, isReal), map[uint64]bool{}
		for messageKey, mark := range scene.Marks(e) {
			if found := x.rowWith(call.Ref{Key: messageKey, As: mark.As}); found != nil && !isTried[found.number()] {
				names, isTried[found.number()] = names || read.hasRealSender(found), true
			}
		}
		return nil
	})
	return names, err
}

// cargo gathers what goes along.
type cargo struct {
	*reader
	needsProofs bool
	// chosen has the numbers of the rows that must, the one that has waited longest first.
	chosen           []uint64
	isChosen         map[uint64]bool
	taken, rowsTaken map[uint64]bool
	// fresh are the messages that the present load has, and untried its threads.
	fresh     []*message
	untried   []uint64
	isUntried map[uint64]bool
}

func newCargo(x index, choice Choice) *cargo {
	type set = map[uint64]bool
	c := &cargo{reader: newReader(x, choice.IsReal), needsProofs: choice.IsReal != nil && choice.ForADrill, isChosen: set{}, taken: set{}, rowsTaken: set{}, isUntried: set{}}
	for line := range uint64(closedLine) {
		for stored := range x.scan(key(linesTable, line), nil, false) {
			var l listing
			decode(stored.Value(), l.code)
			if (!choice.OnlyDoubtful || isDoubtfulLine(line)) && (choice.IsReal == nil || c.hasRealSender(c.row(l.Row))) {
				c.chosen, c.isChosen[l.Row] = append(c.chosen, l.Row), true
			}
		}
	}
	slices.SortFunc(c.chosen, func(a, b uint64) int { return cmp.Compare(c.row(a).Turn, c.row(b).Turn) })
	return c
}

// loads returns the messages, about an entry's at a time. No row or thread is in two loads.
func (c *cargo) loads() (all [][]*message) {
	for i, number := range c.chosen {
		for c.takeRow(number); len(c.untried) > 0; {
			t := c.thread(c.untried[0])
			if c.needsProofs && c.proofOf(c.untried[0]) != nil {
				c.takeMessage(c.proofOf(c.untried[0]).Key)
			}
			delete(c.isUntried, c.untried[0])
			if c.untried = c.untried[1:]; !c.sortsAlike(t) {
				for _, messageKey := range t.Keys {
					c.takeMessage(messageKey)
				}
			}
		}
		if isLast := i == len(c.chosen)-1; len(c.fresh) >= callsPerEntry || isLast && len(c.fresh) > 0 {
			slices.SortFunc(c.fresh, func(a, b *message) int { return cmp.Compare(a.Arrival, b.Arrival) })
			all, c.fresh = append(all, c.fresh), nil
		}
	}
	return all
}

// realSendersOf returns those of a drill's message, if that is real.
func (c *cargo) realSendersOf(m *message) (senders []uint64) {
	if c.isReal == nil || !c.isReal(m.Producer, &m.Call) {
		return nil
	}
	for _, id := range m.Threads {
		if sender := c.thread(id).Sender; sender != 0 {
			senders = append(senders, sender)
		}
	}
	return senders
}

func (c *cargo) takeRow(number uint64) {
	if c.rowsTaken[number] {
		return
	}
	c.rowsTaken[number] = true
	for _, it := range slices.Collect(c.items(c.row(number), false)) {
		c.takeMessage(it.Key)
	}
}

func (c *cargo) takeMessage(messageKey uint64) {
	m := c.message(messageKey)
	if c.taken[messageKey] || !m.hasCome() {
		return
	}
	c.taken[messageKey], c.fresh = true, append(c.fresh, m)
	for _, tied := range append([]uint64{m.CountedIn}, m.Counts...) {
		c.takeMessage(tied)
	}
	for _, id := range m.Threads {
		if !c.isUntried[id] {
			c.untried, c.isUntried[id] = append(c.untried, id), true
		}
		for _, p := range c.thread(id).Parts {
			if c.isChosen[p.Row] || p.First == messageKey || slices.ContainsFunc(p.Items, func(it scene.Item) bool { return it.Key == messageKey }) {
				c.takeRow(p.Row)
				c.takeLeadOf(&p)
			}
		}
	}
}

// takeLeadOf keeps a part that has not joined the one which leads its sign from joining the next in line.
func (c *cargo) takeLeadOf(p *scene.Part) {
	var lead claim
	if p.Joins && c.load(key(leadsTable, p.Sign), lead.code) && c.row(lead.Row) != nil {
		c.takeRow(lead.Row)
	}
}

// sortsAlike reports whether a thread's messages that are taken make the same parts by themselves.
func (c *cargo) sortsAlike(t *thread) bool {
	var all, taken []*scene.Message
	for _, messageKey := range t.Keys {
		if m := c.message(messageKey); m.CountedIn == 0 && (len(m.Threads) == 1 || m.IsOf(t.Sender)) {
			if all = append(all, &m.Message); c.taken[messageKey] {
				taken = append(taken, &m.Message)
			}
		}
	}
	if len(taken) == len(all) {
		return true
	}
	before := slices.DeleteFunc(scene.Sort(t.Sender, all), func(p scene.Part) bool { return !c.taken[p.First] })
	return slices.EqualFunc(before, scene.Sort(t.Sender, taken), func(a, b scene.Part) bool { return reflect.DeepEqual(byItself(a), byItself(b)) })
}

// byItself leaves out of a part what only leads to other rows.
func byItself(p scene.Part) scene.Part {
	p.Followers, p.Kin, p.Elsewhere = nil, nil, 0
	return p
}
