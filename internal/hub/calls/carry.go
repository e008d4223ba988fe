package calls

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/plight"
	"crest/internal/model/report"
	"crest/internal/model/scene"
)

// A switch of operations takes whole rows along. This file reads them from the ended operation's index, carry_rows.go chooses them,
// carry_take.go puts them into the next index, and carry_check.go proves that they are the same there.

// Choice says which of the rows that are not closed go along. A zero one takes them all.
type Choice struct {
	// IsReal, unless nil, keeps only the rows of senders who have written such a message.
	IsReal func(producer string, c *call.Call) bool
	// ForADrill means that the next operation must tell those senders from actors too, and so needs such a message of each.
	ForADrill bool
	// OnlyDoubtful keeps only the possible pleas.
	OnlyDoubtful bool
	// Counted gives, by cloudlet, the seq up to which rankings have counted every report. Later ones may go on for the sake of their votes.
	Counted map[string]uint64
	// UnheardSince gives, by cloudlet, the time from which it may lack the answers, and have words that the hubs lack.
	UnheardSince map[string]time.Time
	// AnyWordMayWait is for a backup, of which that is not known.
	AnyWordMayWait bool
}

// Unfinished is what the next operation needs of this one's calls.
type Unfinished struct {
	// Entries is how far the journal had come.
	Entries uint64
	// Cursors say what each cloudlet has sent.
	Cursors map[string]call.Cursor
	// Rows counts the calls that are not closed, whether or not they are chosen.
	Rows int
	// Stubs are of the possible pleas that are still at each cloudlet, and Wanted has the keys of those that have been asked for.
	Stubs  map[string]call.Stubs
	Wanted []uint64
	// Closed are as in a ledger.Beginning. Unsent gives, by their first cloudlets, the origins of those that
	// have come only by another way, may be read again, or are not yet counted.
	Closed []uint64
	Unsent map[string]call.Stubs
	// RealCallers are as in an operation.Handover.
	RealCallers []uint64

	// loads have the chosen rows' messages, and ids what is known of the other IDs.
	loads     [][]call.CarriedMessage
	ids       call.Carried
	decisions []call.Decision
	texted    []uint64
	// posts gives the place of each of the ids' Answers in its cloudlet's list.
	posts map[string][]call.Mark
	// faces has what the chosen rows show, by their IDs.
	faces map[string]face
}

// Unfinished reads the whole index at one moment.
func (r *Register) Unfinished(ctx context.Context, choice Choice) (u Unfinished, _ error) {
	err := r.viewWhole(ctx, func(x index) error { u = x.unfinished(choice); return nil })
	return u, err
}

// RefusedAfter returns the entries after some whose decisions were refused, and how far the journal has come.
func (r *Register) RefusedAfter(ctx context.Context, entries uint64) (refused []uint64, through uint64, _ error) {
	err := r.viewWhole(ctx, func(x index) error {
		refused, through = nil, x.storedHead().Entries
		for stored := range x.scan(key(outcomesTable), key(outcomesTable, entries+1), false) {
			var v verdict
			if x.getJSON(stored.Key(), &v); v.Missed {
				refused = append(refused, lastNumber(stored.Key()))
			}
		}
		return nil
	})
	return refused, through, err
}

// Cursors say what each cloudlet has sent.
func (r *Register) Cursors(ctx context.Context) (all map[string]call.Cursor, _ error) {
	err := r.viewWhole(ctx, func(x index) error { all = x.cursors(); return nil })
	return all, err
}

func (x index) cursors() map[string]call.Cursor {
	all := map[string]call.Cursor{}
	for stored := range x.scan(key(cursorsTable), nil, false) {
		producer := string(stored.Key()[1:])
		all[producer] = *x.cursor(producer)
	}
	return all
}

func (x index) unfinished(choice Choice) Unfinished {
	at := x.storedHead()
	u := Unfinished{Entries: at.Entries, Cursors: x.cursors(), Rows: at.Counts.Open + at.Counts.Acknowledged + at.Counts.Unread, faces: map[string]face{}}
	u.Stubs, u.Wanted = x.openStubs()
	c := newCargo(x, choice)
	for _, load := range c.loads() {
		carried := make([]call.CarriedMessage, len(load))
		for i, m := range load {
			carried[i] = c.carried(m)
		}
		u.loads = append(u.loads, carried)
	}
	for number := range c.rowsTaken {
		if r := c.row(number); r.State() != call.Closed {
			u.faces[r.ID] = x.faceOf(r, c.reading)
		}
	}
	holders := c.holders(u.Cursors)
	u.decisions, u.texted = c.decisions(holders)
	c.listLeftBehind(&u, choice)
	c.listOwedAnswers(&u, choice.UnheardSince)
	u.ids.Ceilings, u.ids.KeepsVersions = x.ceilings(holders), true
	return u
}

// openStubs returns each cloudlet's in the order of their arrival.
func (x index) openStubs() (at map[string]call.Stubs, wanted []uint64) {
	var open []stub
	for stored := range x.scan(key(stubsTable), nil, false) {
		var st stub
		if decode(stored.Value(), st.code); st.State != stubEnded {
			open = append(open, st)
		}
	}
	slices.SortFunc(open, func(a, b stub) int { return cmp.Compare(a.Number, b.Number) })
	at = map[string]call.Stubs{}
	for _, st := range open {
		messageKey := call.KeyOf(st.Origin)
		if st.Sender == messageKey {
			st.Sender = 0
		}
		if at[st.Producer] = append(at[st.Producer], call.Stub{Origin: st.Origin, Sender: st.Sender, PleaChance: st.PleaChance}); st.State == stubWanted {
			wanted = append(wanted, messageKey)
		}
	}
	return at, wanted
}

func (c *cargo) carried(m *message) call.CarriedMessage {
	carried := call.CarriedMessage{Producer: m.Producer, Call: m.Call, Quoted: m.Quoted, Pin: call.Pin(m.Pin), Carriers: m.Carriers}
	for _, id := range m.Threads {
		if sender := c.thread(id).Sender; sender != 0 && sender != id {
			if carried.Threads == nil {
				carried.Threads = map[uint64]int{}
			}
			for n := range c.thread(sender).known.Full + 1 {
				if threadOf(sender, n) == id {
					carried.Threads[sender] = n
				}
			}
		}
	}
	for _, borne := range m.Bears {
		var l label
		if c.load(key(idsTable, hashOf(borne.ID)), l.code); l.Row != 0 {
			l.Version = c.row(l.Row).Version
		}
		carried.IDs = append(carried.IDs, call.BorneID{ID: borne.ID, As: borne.As, Version: l.Version, IsFormer: l.Row == 0})
	}
	return carried
}

// decisions returns those on the messages that are taken, the oldest first, and the keys of the answers that have been texted.
func (c *cargo) decisions(holders []string) (all []call.Decision, texted []uint64) {
	byKey := map[uint64]*call.Decision{}
	for _, messageKey := range slices.Sorted(maps.Keys(c.taken)) {
		for _, mark := range c.message(messageKey).ownMarks() {
			if byKey[mark.Key] == nil {
				byKey[mark.Key] = c.decisionOf(mark)
			}
			byKey[mark.Key].Add(mark.Cover(), call.Ref{Key: messageKey, As: mark.As})
		}
	}
	for _, cloudlet := range holders {
		c.addressAnswers(cloudlet, byKey)
	}
	for _, d := range byKey {
		all = append(all, *d)
	}
	slices.SortFunc(all, func(a, b call.Decision) int { return cmp.Or(cmp.Compare(a.Order, b.Order), cmp.Compare(a.Key, b.Key)) })
	for _, d := range all {
		if d.Answer != nil && c.get(key(textedTable, d.Key)) != nil {
			texted = append(texted, d.Key)
		}
	}
	return all, texted
}

// addressAnswers gives some decisions back the addressees that they have at one cloudlet.
func (x index) addressAnswers(cloudlet string, decisions map[uint64]*call.Decision) {
	for stored := range x.scan(key(repliesTable, hashOf(cloudlet), call.Answers), nil, false) {
		r := wire.NewReader(stored.Value())
		_, _, reply := r.Uint(), r.Uint(), call.ReadReply(r, report.OriginID{})
		if d := decisions[reply.Key]; d != nil && d.Answer != nil {
			if d.Answer.To == nil {
				d.Answer.To = map[string][]report.OriginID{}
			}
			d.Answer.To[cloudlet] = reply.To
		}
	}
}

// MayReadAgain reports whether a cloudlet has yet to look, under this release, for the pleas that an earlier one has passed over.
func MayReadAgain(cursor call.Cursor) bool {
	return cursor.Earlier != 0 && cursor.Marks[0].Seq <= cursor.Earlier
}

// isSent reports whether its first cloudlet has sent a message from its log. A hub's desk, a site's decision
// or a carrier may have brought it sooner, and a held one has no seq.
func isSent(m *scene.Message, cursor call.Cursor) bool {
	return m.Producer == m.Home() && m.Seq != 0 && cursor.Has(m.Seq)
}

// mostOverlooked bounds the closed messages that a cloudlet is told of after an upgrade, since no call leaves it before its order has come.
// It keeps any other cry or possible plea, which the hubs then leave out.
const mostOverlooked = 100

// listLeftBehind notes what the next operation must know of the messages that are not taken: their IDs, and which of them are closed.
// Of those it lists the ones that their cloudlets may yet send. A sender who goes along has all their recent words sent again.
func (c *cargo) listLeftBehind(u *Unfinished, choice Choice) {
	u.Unsent = map[string]call.Stubs{}
	all, goesAlong, formers, imports := c.past(), map[string]bool{}, formerCallers{}, importedRows{}
	for messageKey := range c.taken {
		goesAlong[c.message(messageKey).Sender()] = true
	}
	for stored := range c.scan(key(messagesTable), nil, false) {
		m := &message{}
		if decode(stored.Value(), m.code); !m.hasCome() {
			continue
		}
		isLeft := len(m.Marks) > 0 && !c.taken[m.Key]
		all.note(m, isLeft && !choice.OnlyDoubtful && (c.isReal == nil || c.isReal(m.Producer, &m.Call)))
		u.RealCallers = append(u.RealCallers, c.realSendersOf(m)...)
		if c.isReal == nil { // A recall would bring what a real caller has played, too.
			formers.note(m, !c.taken[m.Key])
		}
		imports.note(c.index, m, isLeft)
		if !isLeft {
			continue
		}
		cursor := u.Cursors[m.Producer]
		wasSent := isSent(&m.Message, cursor)
		isCallersWord := c.isReal == nil && m.Says != call.Danger && m.Sender() != "" && goesAlong[m.Sender()]
		if !wasSent || MayReadAgain(cursor) || isCallersWord {
			u.Closed = append(u.Closed, m.Key)
		}
		mayBeOverlooked := MayReadAgain(cursor) && !m.Ticked && len(u.Unsent[m.Producer]) < mostOverlooked
		if through, isKnown := choice.Counted[m.Producer]; !m.Origin.IsZero() && (!wasSent || mayBeOverlooked || isKnown && m.Seq > through) {
			for _, origin := range originsOf(&m.Call) {
				u.Unsent[origin.Producer] = append(u.Unsent[origin.Producer], call.Stub{Origin: origin})
			}
		}
	}
	u.RealCallers = slices.Compact(slices.Sorted(slices.Values(u.RealCallers)))
	isOwed := map[uint64]bool{}
	for _, r := range c.recalls() {
		if c.taken[r.Key] && c.isReal == nil { // A drill's own denials have come in time.
			u.ids.Recalls, isOwed[r.Sender] = append(u.ids.Recalls, r.Key), true
		}
	}
	u.ids.Past, u.ids.Callers = all.encode(), c.encodeFormers(formers, choice, isOwed)
	if c.isReal == nil && !choice.ForADrill && !choice.OnlyDoubtful { // A drill may replay any file, and its rows may be real the next time.
		u.ids.Imports = c.encodeImports(imports)
	}
	slices.Sort(u.Closed)
}

// listOwedAnswers notes those that some cloudlets may lack, but for the ones that go along with their decisions.
func (c *cargo) listOwedAnswers(u *Unfinished, unheardSince map[string]time.Time) {
	owed, isCarried := map[string][]call.Reply{}, map[uint64]bool{}
	u.ids.Answers, u.posts = owed, map[string][]call.Mark{}
	for _, d := range u.decisions {
		isCarried[d.Key] = true
	}
	for cloudlet, since := range unheardSince {
		for stored := range c.scan(key(repliesTable, hashOf(cloudlet), call.Answers), nil, false) {
			r := wire.NewReader(stored.Value())
			_, _, reply := r.Uint(), r.Uint(), call.ReadReply(r, report.OriginID{})
			if reply.Key != 0 && !reply.At.Before(since) && !isCarried[reply.Key] && c.get(key(textedTable, reply.Key)) == nil && slices.ContainsFunc(reply.To, c.isOfARealCaller) {
				owed[cloudlet] = append(owed[cloudlet], reply)
				u.posts[cloudlet] = append(u.posts[cloudlet], call.Mark{Seq: lastNumber(stored.Key()), Hash: xxhash.Sum64(stored.Value())})
			}
		}
	}
}

// isOfARealCaller is true of any report, but in a drill.
func (c *cargo) isOfARealCaller(origin report.OriginID) bool {
	if c.isReal == nil {
		return true
	}
	found := c.rowWith(call.Ref{Key: call.KeyOf(origin)})
	return found != nil && c.hasRealSender(found)
}

// OwedAnswers names the cloudlets whose answers go along without their rows.
func (u Unfinished) OwedAnswers() []string { return slices.Sorted(maps.Keys(u.ids.Answers)) }

// LeaveDelivered leaves behind those that a cloudlet holds, so that a purge deletes them.
func (u Unfinished) LeaveDelivered(cloudlet string, held call.Held) {
	last, posts := held.Last[call.Answers], u.posts[cloudlet]
	had := slices.Index(posts, last) + 1
	if len(posts) > 0 && last.Seq > posts[len(posts)-1].Seq {
		had = len(posts)
	}
	if u.ids.Answers[cloudlet], u.posts[cloudlet] = u.ids.Answers[cloudlet][had:], posts[had:]; had == len(posts) {
		delete(u.ids.Answers, cloudlet)
	}
}

// Answered returns the origins of a cloudlet's reports that stay behind, and whose answers go along.
func (u Unfinished) Answered(cloudlet string) (stubs call.Stubs) {
	for _, answer := range u.ids.Answers[cloudlet] {
		for _, origin := range answer.To {
			stubs = append(stubs, call.Stub{Origin: origin})
		}
	}
	return stubs
}

// holders names the cloudlets that have cursors, and any other that has had a message which is taken.
func (c *cargo) holders(cursors map[string]call.Cursor) []string {
	all := slices.Collect(maps.Keys(cursors))
	for messageKey := range c.taken {
		m := c.message(messageKey)
		all = append(append(all, m.Home()), m.Carriers...)
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// ceilings returns those of some cloudlets' IDs.
func (x index) ceilings(cloudlets []string) map[string]uint64 {
	all := map[string]uint64{}
	for _, cloudlet := range cloudlets {
		var ceiling uint64
		if x.load(key(ceilingsTable, hashOf("ids", cloudlet)), func(c coder) { numbers(c, &ceiling) }) {
			all[cloudlet] = ceiling
		}
	}
	return all
}

// Messages goes through those that go along.
func (u Unfinished) Messages(yield func(*call.CarriedMessage) bool) {
	for _, load := range u.loads {
		for i := range load {
			if !yield(&load[i]) {
				return
			}
		}
	}
}

// OfABackup is for an index that may lack what came after it. The cloudlets then send again all that they have.
func (u *Unfinished) OfABackup() {
	u.Cursors, u.Stubs, u.Wanted, u.ids.KeepsVersions = nil, nil, nil, false
}

// LeaveDrills is for a next operation that is real. There, a sender's word that it is no drill adds no urgency.
func (u Unfinished) LeaveDrills() {
	for m := range u.Messages {
		m.Plight.Signs &^= plight.NoDrill
	}
}

// Journal returns entries from which a new index has all of it. The decisions come first, so that each row is whole when it appears.
func (u Unfinished) Journal(at time.Time) []*call.Entry {
	entries := []*call.Entry{{At: at, Wanted: u.Wanted, Carried: &u.ids}}
	for _, producer := range slices.Sorted(maps.Keys(u.Cursors)) {
		c := u.Cursors[producer]
		b := call.Batch{Stubs: u.Stubs[producer], Through: c.Marks[0], Done: c.Done, Top: c.Top, Plain: MayReadAgain(c)}
		entries[0].Deliveries = append(entries[0].Deliveries, call.Delivery{Producer: producer, Batch: b})
	}
	for _, d := range u.decisions {
		entries = append(entries, &call.Entry{At: d.At, Decision: &d, Again: true})
	}
	if len(u.texted) > 0 {
		entries = append(entries, &call.Entry{At: at, Texted: u.texted})
	}
	for _, load := range u.loads {
		entries = append(entries, &call.Entry{At: at, Carried: &call.Carried{Messages: load}})
	}
	return entries
}
