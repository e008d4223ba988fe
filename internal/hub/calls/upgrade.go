package calls

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/scene"
	"crest/internal/step/feature"
)

// This file has all that the hub knows of the entries of formats 4 and 5. Their messages have no origins, and their decisions
// name rows and versions. As the index first reads such an entry, upgrade turns it into messages and decisions of today's.

// The formats, as entries give them.
const (
	format4 = 0
	format5 = 5
	format6 = 6
)

// The first number of a key in the upgradeTable.
const (
	oldKeys     = iota // another key of a message: the one that it is kept under
	oldNames           // hash of a name: a number
	oldRows            // row: an oldRow
	oldCells           // map cell, row: nothing
	oldFolds           // hash of producer, seq: a call of format 4 that stood for others
	oldStates          // a message's key: its oldState
	oldTimes           // an entry's Unix millisecond: the number of messages that had come before the first such entry
	oldVersions        // the list's version as an earlier release counted it: the Counts.Version then
)

// What is still to be done with a message of format 4, once its cloudlet has read it again.
const (
	toReplace = 1 + iota
	// toUncover is for one that came after a decision, and was taken for no news.
	toUncover
)

// upgrade takes the entries of a journal that began in an earlier format.
type upgrade struct {
	*sorter
	format int
}

func (u upgrade) number(table, name uint64) (n uint64) {
	u.load(key(upgradeTable, table, name), func(c coder) { numbers(c, &n) })
	return n
}

func (u upgrade) setNumber(table, name, n uint64) {
	u.store(key(upgradeTable, table, name), func(c coder) { numbers(c, &n) })
}

// keptUnder returns the key of the message that another key stands for.
func (u upgrade) keptUnder(messageKey uint64) uint64 {
	if messageKey == 0 {
		return 0
	}
	return cmp.Or(u.number(oldKeys, messageKey), messageKey)
}

func nameOf(parts ...any) uint64 { return hashOf(fmt.Sprintf("%#v", parts)) }

// setCursor saves a cursor as an entry leaves it. What format 4 has read is to be read again.
func (x index) setCursor(producer string, cursor *call.Cursor, e *call.Entry) {
	if e.Format == format4 {
		cursor.Reread = cursor.Marks[0]
	}
	x.put(cursorKey(producer), cursor.Encode())
}

// add is sorter.add. A cloudlet of today's sends an old report under its call.OldKey, wherever it has been carried.
func (u upgrade) add(m *scene.Message) {
	if u.format == format4 {
		u.addOfFormat4(m)
	} else {
		u.addUnderOldKey(m)
	}
	if u.format < format6 {
		u.raiseOldVersion(u.oldChanges(m, u.settle()))
	}
}

func (u upgrade) addUnderOldKey(m *scene.Message) {
	if u.format == format5 && !u.identify(m) {
		return
	}
	if m.Origin.Upgraded() && !u.message(u.keptUnder(m.Key)).hasCome() {
		if held := u.message(u.keptUnder(m.OldKey(m.Origin.Producer, 0))); held.hasCome() && held.Seq == 0 && held.Origin.IsZero() {
			u.setNumber(oldKeys, m.Key, held.Key) // it was still held for a mirror at the upgrade
		}
	}
	m.Key, m.Corrects = u.keptUnder(m.Key), u.keptUnder(m.Corrects)
	m.Ends = slices.Clone(m.Ends)
	for i, key := range m.Ends {
		m.Ends[i] = u.keptUnder(key)
	}
	if m.Formerly != 0 && !u.message(m.Corrects).hasCome() && u.message(m.Formerly).hasCome() {
		m.Corrects = m.Formerly
	}
	switch kept := u.message(m.Key); {
	case kept.Fixed && u.number(oldStates, m.Key) != 0 && !m.Quoted:
		if m.Says == call.Danger && kept.Says != call.Danger && u.number(oldStates, m.Key) == toUncover {
			kept.Marks = kept.Marks[1:]
		}
		u.setNumber(oldStates, m.Key, 0)
		m.More, m.Others, m.Senders, m.Crowd = kept.More, kept.Others, kept.Senders, kept.Crowd
		u.keep(m)
	case kept.hasCome():
		u.sorter.add(m)
	case !u.wasFolded(m):
		u.pinCrowd(m)
		u.pinOrder(m)
		u.excuse(m)
		u.keep(m)
	}
}

// identify notes the keys of a message of format 5. It returns false for an imported copy of another cloudlet's message.
func (u upgrade) identify(m *scene.Message) bool {
	receipt := m.OldKey(m.Producer, m.Seq)
	if first := u.message(u.keptUnder(receipt)); first.Fixed && first.Received.Equal(m.Received) {
		u.setNumber(oldKeys, m.Key, first.Key) // without an ID, it had another key in format 4
	} else if same := u.message(u.keptUnder(m.Key)); same.hasCome() && same.Contact != m.Contact {
		u.setNumber(oldKeys, m.Key, nameOf(m.Key, m.Contact)) // after a lost disk, another sender has used the same ID and words
	}
	original := u.originalOf(m)
	if original != nil {
		u.setNumber(oldKeys, m.Key, original.Key)
		if carried := nameOf("carried", m.Producer, m.Reporter); m.Says == call.Danger && m.Relayed && u.number(oldNames, carried) == 0 {
			u.setNumber(oldNames, carried, m.Seq)
		}
	} else if m.Likeness != 0 {
		u.setNumber(oldNames, nameOf("likeness", m.Likeness), u.keptUnder(m.Key))
	}
	u.setNumber(oldKeys, receipt, u.keptUnder(m.Key))
	return original == nil
}

// originalOf returns nil unless a message of format 5 is surely a copy. An address alone is no sign of that, since two towns can have it.
func (u upgrade) originalOf(m *scene.Message) *message {
	const samePinM = 10
	pinned := m.PrecisionM > 0 && !m.AtSite
	addressAlone := m.House != "" && m.Sender()+m.Contact == "" && !pinned
	if m.Likeness == 0 || addressAlone || u.message(u.keptUnder(m.Key)).hasCome() {
		return nil
	}
	first := u.message(u.number(oldNames, nameOf("likeness", m.Likeness)))
	elsewhere := pinned && (first.PrecisionM == 0 || first.At.Distance(m.At) > samePinM)
	if imported := m.Relayed || first.Relayed; !first.hasCome() || !imported || elsewhere {
		return nil
	}
	return first
}

// wasFolded reports whether format 4 may have counted a call with a later one of its sender or its scene.
func (u upgrade) wasFolded(m *scene.Message) bool {
	const longestFold, widestCrowdM = time.Hour, 1000
	if m.Says != call.Danger || m.Seq == 0 || m.Seq > u.cursor(m.Producer).Reread.Seq {
		return false
	}
	onlooker := !m.Ticked && m.Contact == "" && m.Corrects == 0
	for folds := range u.scan(key(upgradeTable, oldFolds, hashOf(m.Producer)), key(upgradeTable, oldFolds, hashOf(m.Producer), m.Seq+1), false) {
		var fold call.Call
		must(json.Unmarshal(folds.Value(), &fold))
		if wait := fold.Received.Sub(m.Received); wait < 0 || wait > longestFold {
			break
		}
		reachM := int64(call.SceneM)
		if fold.Crowd {
			reachM = widestCrowdM
		}
		near := m.PrecisionM > 0 && fold.PrecisionM > 0 && m.At.Distance(fold.At) <= reachM
		sameEvent, samePlace := m.Event != 0 && m.Event == fold.Event, m.Place != "" && m.Place == fold.Place
		otherHouse := m.House != "" && fold.House != "" && m.House != fold.House
		sameScene := (near || sameEvent || samePlace) && !otherHouse
		if m.Sender() != "" && m.Reporter == fold.Reporter || onlooker && sameScene {
			return true
		}
	}
	return false
}

// excuse lets the decision on a row cover a word that is no news, though it comes only now. Format 4 sent few later words,
// so an upgrade brings those from before its decisions. Format 5 sent what an import had from before its sender's call.
func (u upgrade) excuse(m *scene.Message) {
	if m.Says == call.Danger || m.Sender() == "" {
		return
	}
	fromBeforeCall := u.format == format5 && m.Relayed && m.MayBeStale && m.Seq < u.number(oldNames, nameOf("carried", m.Producer, m.Reporter))
	written := milliOf(m.Received)
	if !fromBeforeCall && written >= u.number(oldNames, lastOldDecision) {
		return
	}
	u.settle()
	home, helps := u.preview(m)
	if home == nil || home.State() == call.Open && !fromBeforeCall {
		return
	}
	last := home.Decision()
	decidedSince := last.Stamp == u.oldRow(home.number()).Decision.Stamp && written < last.Order
	if fromBeforeCall || decidedSince && !helps {
		m.Row, m.Fixed, m.Shared, m.NotBefore = home.number(), true, false, 0
		if home.State() != call.Open {
			u.message(m.Key).Note(scene.Mark{Stamp: last.Stamp, State: last.State})
		}
	}
}

// preview returns the row that a new word would be filed in, or nil, and whether the word helps to find its sender.
func (u upgrade) preview(m *scene.Message) (home *row, helps bool) {
	for _, p := range scene.Sort(call.SenderKey(m.Reporter), append(u.sendersMessages(m), m)) {
		if slices.ContainsFunc(p.Items, func(it scene.Item) bool { return it.Ref == call.Ref{Key: m.Key} }) {
			home = u.row(p.Row)
		}
		helps = helps || slices.Contains([]uint64{p.Placed, p.Named, p.Contact}, m.Key)
	}
	placesAHazard := m.Hazards != 0 && m.Place != "" && !m.MentionsSender
	return home, helps && !m.PlacesNobody && !placesAHazard
}

// pinOrder keeps a message of format 5 behind those of its sender's from other cloudlets that came first, as that format sorted it.
func (u upgrade) pinOrder(m *scene.Message) {
	if u.format != format5 || m.Sender() == "" {
		return
	}
	var behind uint64
	for _, other := range u.sendersMessages(m) {
		if other.NotBefore > 0 {
			behind = max(behind, other.NotBefore)
		} else if other.Producer != m.Producer {
			behind = max(behind, milliOf(other.Received))
		}
	}
	if behind > milliOf(m.Received) {
		m.NotBefore = behind + 1
	}
	m.MayBeStale = m.MayBeStale || m.NotBefore != 0 && m.Says != call.Danger
}

func (u upgrade) sendersMessages(m *scene.Message) []*scene.Message {
	id := call.SenderKey(m.Reporter)
	return u.messagesOf(u.thread(threadOf(id, u.known(id).Full)))
}

// pinCrowd keeps the rows that format 5 gave to strangers. It had one for each text that they repeated, until that was closed
// or its caller said more, and made the first that an event's crowd repeated the event's row. That stays the event's.
func (u upgrade) pinCrowd(m *scene.Message) {
	echo, event := scene.EchoOf(&m.Call), nameOf("event", m.Event)
	if m.Crowd {
		m.Row = u.number(oldNames, event)
	}
	if u.format != format5 || m.Says != call.Danger || !m.Crowd && echo == 0 {
		return
	}
	m.Row = cmp.Or(m.Row, u.echoedRow(m, echo), scene.RowOf(call.Ref{Key: m.Key}))
	if m.Crowd {
		u.setNumber(oldNames, event, m.Row)
	}
	if echo != 0 {
		u.setNumber(oldNames, echo, m.Key)
	}
}

func (u upgrade) echoedRow(m *scene.Message, echo uint64) uint64 {
	last := u.number(oldNames, echo)
	if m.Row != 0 || last == 0 {
		return 0
	}
	u.settle()
	r := u.rowWith(call.Ref{Key: last})
	if r == nil || r.State() == call.Closed || r.Crowds > 0 && r.Event != m.Event {
		return 0
	}
	shown := r.Shown(u.reading)
	saidMore := !r.Shared() && (u.message(r.Latest).Text != m.Text || shown.Contact != "")
	if saidMore || shown.Text != m.Text || !m.OnSpot(shown.At) {
		return 0
	}
	first := u.message(r.First)
	m.Shared, first.Row, first.Shared, first.NotBefore = true, r.number(), true, 0
	u.changed(r.First)
	return r.number()
}

// decide is sorter.decide. An old decision names the messages that its row had then.
func (u upgrade) decide(e *call.Entry) {
	d := *e.Decision
	if d.Key != 0 || u.format >= format6 {
		u.decideByEffect(e)
		return
	}
	d.Key, d.Blind = nameOf("decision", u.head.Entries, e.At.UnixNano()), true
	if named := u.rowByID(hashOf(d.ID)); named != nil {
		d.Seen = min(d.Seen, named.Version) // format 5 showed a few corrections in more rows
	}
	if d.SeenAll != 0 {
		d.SeenAll = u.versionAt(d.SeenAll)
	}
	switch {
	case u.format == format4:
		u.decideInFormat4(&d, e.At)
	case u.checkState(&d) != nil:
		u.apply(&d, true)
	default:
		d.Effect, _ = u.effectOf(&d, d.Key, e.At)
		u.applyPlainly(&d)
	}
	covered := map[uint64]bool{}
	for _, cover := range d.Covers {
		for _, ref := range cover.Seen {
			covered[u.rowWith(ref).number()] = true
		}
	}
	u.raiseOldVersion(len(covered))
}

// A decision on all of a sender's rows names a version of the whole list. Earlier releases raised that for other
// changes than today's does, so the upgrade counts as they did, and notes what each of their versions is now.

var oldVersion = nameOf("version")

func (u upgrade) raiseOldVersion(by int) {
	version := max(u.number(oldNames, oldVersion), uint64(max(u.head.Restored.UnixMicro(), 0))) + uint64(by)
	u.setNumber(oldNames, oldVersion, version)
	u.setNumber(oldVersions, version, u.head.Counts.Version)
}

func (u upgrade) versionAt(old uint64) uint64 {
	for noted := range u.scan(key(upgradeTable, oldVersions), key(upgradeTable, oldVersions, old), true) {
		return u.number(oldVersions, lastNumber(noted.Key()))
	}
	return 1
}

// oldChanges counts one for each row that a message went to or took an all-clear from, and one more where it left a row to find other words to show.
func (u upgrade) oldChanges(m *scene.Message, edits []*edit) (n int) {
	for _, e := range edits {
		shows := slices.ContainsFunc(e.fresh, func(it scene.Item) bool { return it.Key == m.Key })
		if unmarks := e.was != nil && e.Cleared < e.was.Cleared && u.format == format5; shows || unmarks {
			n++
		}
		if e.was != nil && u.format == format5 && u.lookedForWords(e, m, shows) {
			n++
		}
	}
	return n
}

// lookedForWords reports whether a correction left a row with a call that stands, but with a heading or newest words that do not.
func (u upgrade) lookedForWords(e *edit, m *scene.Message, shows bool) bool {
	replaced, gained := map[uint64]bool{}, 0
	for _, p := range e.added {
		for _, it := range p.Items {
			replaced[it.Key], gained = it.Replaced, gained+oneIf(it.Replaced)
		}
	}
	for _, p := range e.removed {
		for _, it := range p.Items {
			gained -= oneIf(it.Replaced)
		}
	}
	stands := e.Parts > 1 || len(e.added) == 1 && e.added[0].Standing
	if !stands || gained == 0 {
		return false
	}
	heads := shows && m.Says == call.Danger && e.Head == m.Key
	lostHeading := replaced[e.was.Head] && !heads
	isNewest := shows && milliOf(m.Received) >= milliOf(u.message(e.was.Latest).Received)
	if takesBack := m.Says == call.TakenBack; isNewest && (takesBack || m.Text != "") {
		return lostHeading || takesBack
	}
	return lostHeading || replaced[e.was.Latest]
}

func oneIf(holds bool) int {
	if holds {
		return 1
	}
	return 0
}

// The rest is format 4. It put neighbours in one row, so only its own rules can tell which calls one of its decisions covered.

const (
	// One sender's calls were of one scene up to movedM apart, those that gave one address up to houseM, and those that named one building up to namedM.
	movedM, houseM, namedM = 150, 1000, 250
	// A scene that severalSenders had called about was no single household's.
	severalSenders = 3
	// A cell's side is about 280 m.
	cellBits = 8
)

// lastOldDecision names the Order of the last decision of format 4.
var lastOldDecision = nameOf("last decision")

// oldRow is what the rules of format 4 knew of a row.
type oldRow struct {
	Number                      uint64
	Producer, House, Contact    string
	Reporters, Version, Alarmed int
	Crowd, Flood                bool
	// Decision is the last. It stands if the row is Settled.
	Decision scene.Mark `json:",omitzero"`
	Settled  bool
	// At is the mean of Pins good pins. Without any, it is a rougher place, or zero. Sharp means that one of them could tell a house from the next.
	At    geo.Point
	Pins  int32
	Sharp bool
	Name  string
}

func (r *oldRow) closed() bool { return r.Settled && r.Decision.State == call.Closed }

// oldRow returns one without a Number if there is none.
func (u upgrade) oldRow(number uint64) *oldRow {
	r := &oldRow{}
	u.getJSON(key(upgradeTable, oldRows, number), r)
	return r
}

func (u upgrade) named(parts ...any) *oldRow { return u.oldRow(u.number(oldNames, nameOf(parts...))) }

func cellOf(row, column int32) uint64 { return uint64(uint32(row))<<32 | uint64(uint32(column)) }

// change saves what do does to a row, which other calls can find by its place unless it is closed.
func (u upgrade) change(r *oldRow, do func()) {
	inCell := func() []byte {
		return key(upgradeTable, oldCells, cellOf(r.At.Lat>>cellBits, r.At.Lon>>cellBits), r.Number)
	}
	was := inCell()
	do()
	u.putJSON(key(upgradeTable, oldRows, r.Number), r)
	if u.put(was, nil); !r.closed() && (r.Sharp || r.Name != "" && r.At != geo.Point{}) {
		u.putJSON(inCell(), u.head.Arrivals+u.head.Entries)
	}
}

func (u upgrade) addOfFormat4(m *scene.Message) {
	u.setNumber(oldKeys, m.OldKey(m.Producer, m.Seq), m.Key)
	if u.message(m.Key).hasCome() {
		return
	}
	sender := nameOf("sender", m.Producer, cmp.Or(call.SenderKey(m.Reporter), m.Key)) // a reporter was another sender at each cloudlet
	r := u.rowInFormat4(m, sender)
	if r == nil && m.Says != call.Danger {
		return
	} else if r == nil {
		r = &oldRow{Number: scene.RowOf(call.Ref{Key: m.Key}), Producer: m.Producer, Flood: m.Flood}
	}
	u.change(r, func() {
		r.Version++
		r.Contact = cmp.Or(m.Contact, r.Contact)
		if u.hearInFormat4(r, m, sender) {
			r.Settled, r.Alarmed = false, r.Version
		}
	})
	if u.setNumber(oldStates, m.Key, toReplace); r.Settled {
		u.setNumber(oldStates, m.Key, toUncover)
		u.message(m.Key).Note(r.Decision)
	}
	if m.More > 0 {
		u.putJSON(key(upgradeTable, oldFolds, hashOf(m.Producer), m.Seq), m.Call)
	}
	if wasAGuess := m.Says == call.AllClear || m.Says == call.Corrected; wasAGuess {
		m.Says, m.PlacesNobody = call.FollowUp, true
	}
	m.Row, m.Fixed = r.Number, true
	u.keep(m)
}

func (u upgrade) decideInFormat4(d *call.Decision, at time.Time) {
	named := u.rowByID(hashOf(d.ID))
	if named == nil || d.Seen != 0 && d.Seen < u.oldRow(named.number()).Alarmed {
		return
	}
	order := max(milliOf(at), u.number(oldNames, lastOldDecision)+1)
	u.setNumber(oldNames, lastOldDecision, order)
	rows, first := []*row{named}, u.oldRow(named.number())
	if d.Sender && first.Reporters == 1 {
		rows = slices.Collect(u.ownRows(named))
	}
	for _, r := range rows {
		old := u.oldRow(r.number())
		if sameSender := old.Reporters == 1 && old.Producer == first.Producer; r.State() == d.State || r != named && !sameSender {
			continue
		}
		u.cover(&d.Effect, d, r, d.State)
		u.change(old, func() {
			old.Version++
			old.Decision, old.Settled = scene.Mark{Stamp: scene.Stamp{Order: order, Key: d.Key}, After: order, State: d.State}, d.State != call.Open
		})
	}
	d.At, d.Order, d.After = at, order, order
	u.applyPlainly(d)
}

// applyPlainly takes a decision without what format 7 has added to an effect.
func (u upgrade) applyPlainly(d *call.Decision) {
	for i, c := range d.Covers {
		d.Covers[i] = call.Cover{State: c.State, Seen: c.Seen}
	}
	d.Undoes = 0
	u.apply(d, false)
}

// hearInFormat4 takes a message into its row, and reports whether it opened that.
func (u upgrade) hearInFormat4(r *oldRow, m *scene.Message, sender uint64) (news bool) {
	if m.Says == call.FollowUp {
		found := !r.Crowd && !r.apart(m, movedM) && u.locate(r, m)
		otherHouse := m.House != "" && m.House != r.House
		return !m.Flood && (found || m.Contact != "" || otherHouse)
	}
	voice := nameOf("voice", sender, r.Number)
	newcomer := u.number(oldNames, voice) == 0
	if newcomer {
		r.Reporters++
		u.setNumber(oldNames, voice, r.Number)
	}
	if m.Says != call.Danger {
		return false
	}
	r.Reporters += m.Others
	u.setNumber(oldNames, sender, r.Number)
	moved, was := m.Corrects != 0 && r.Reporters == 1 && (m.PrecisionM > 0 || m.House != ""), r.At
	if firstOfCrowd := m.Crowd && !r.Crowd; moved || firstOfCrowd && m.Exact() {
		r.At, r.Pins, r.Sharp, r.Name, r.House = geo.Point{}, 0, false, "", ""
	}
	found := u.locate(r, m)
	if m.Crowd {
		u.setNumber(oldNames, nameOf("event", m.Event), r.Number)
	}
	r.Crowd, r.Flood = r.Crowd || m.Crowd, r.Flood && m.Flood
	onlooker := m.Crowd && !m.Ticked && m.Contact == ""
	switch {
	case r.Version == 1, r.closed(), newcomer && !m.Flood && !onlooker:
		return true
	case moved:
		return m.Exact() && was.Distance(m.At) > movedM
	}
	return found && !r.Crowd
}

// locate takes what a message says of a row's place, and reports whether that is its first address or good pin.
func (u upgrade) locate(r *oldRow, m *scene.Message) (found bool) {
	const settledAt = 8
	found = r.Pins == 0 && m.Exact() || r.House == "" && m.House != ""
	switch {
	case m.Exact() && r.Pins < settledAt:
		r.Pins++
		r.At = geo.Point{Lat: r.At.Lat + (m.At.Lat-r.At.Lat)/r.Pins, Lon: r.At.Lon + (m.At.Lon-r.At.Lon)/r.Pins}
		r.Sharp = r.Sharp || m.Sharp()
	case m.Within(namedM) && r.At == geo.Point{}:
		r.At = m.At
	}
	if r.Name, r.House = cmp.Or(r.Name, m.Name), cmp.Or(r.House, m.House); m.House != "" {
		u.setNumber(oldNames, nameOf("house", m.House), r.Number)
	}
	return found
}

// apart reports whether a call has another address than a row, or a pin further from it than so many metres.
func (r *oldRow) apart(m *scene.Message, metres int64) bool {
	otherHouse := r.House != "" && m.House != "" && (&feature.Phrase{Names: []string{r.House}}).OtherHouse(m.House)
	return otherHouse || r.bothPinned(m) && r.At.Distance(m.At) > metres
}

func (r *oldRow) bothPinned(m *scene.Message) bool { return m.Exact() && r.Pins > 0 }

// rowInFormat4 returns the row that a message went to, or nil.
func (u upgrade) rowInFormat4(m *scene.Message, sender uint64) *oldRow {
	isCall := m.Says == call.Danger
	if r := u.oldRow(u.message(m.Corrects).Row); r.Number != 0 && (!isCall || r.Reporters == 1 || !r.apart(m, movedM)) {
		return r
	}
	r := u.oldRow(u.number(oldNames, sender))
	fits := !isCall || m.Crowd || !r.Crowd && !r.apart(m, movedM)
	if isCall && m.Crowd {
		r = u.named("event", m.Event)
	}
	if r.Number != 0 && fits {
		return r
	}
	if !isCall {
		return nil
	}
	r = u.named("house", m.House)
	sameTown := r.bothPinned(m) || r.Producer == m.Producer
	switch {
	case r.Number != 0 && !r.closed() && sameTown && !r.apart(m, houseM):
		return r
	case m.Name != "" && m.Within(namedM):
		return u.nearest(m, namedM)
	case m.Sharp():
		return u.nearest(m, call.SceneM)
	}
	return nil
}

// nearest returns the nearest row within reach that holds a call, or nil. Of two in one cell that are as near, it is the one that changed last.
func (u upgrade) nearest(m *scene.Message, reachM int64) (found *oldRow) {
	const mostColumns = 8 // near a pole, the reach spans more cells than are worth a look
	from, to, own := m.At.Move(-reachM, -reachM), m.At.Move(reachM, reachM), m.At.Lon>>cellBits
	for row := from.Lat >> cellBits; row <= to.Lat>>cellBits; row++ {
		for column := max(from.Lon>>cellBits, own-mostColumns); column <= min(to.Lon>>cellBits, own+mostColumns); column++ {
			for _, number := range u.rowsIn(cellOf(row, column)) {
				if r := u.oldRow(number); r.At.Distance(m.At) <= min(reachM, r.reachM()) && r.holds(m) {
					found, reachM = r, r.At.Distance(m.At)-1
				}
			}
		}
	}
	return found
}

// rowsIn returns the rows that a cell listed, the one that changed last first.
func (u upgrade) rowsIn(cell uint64) (rows []uint64) {
	const mostListed = 64
	changed := map[uint64]uint64{}
	for listed := range u.scan(key(upgradeTable, oldCells, cell), nil, false) {
		var when uint64
		must(json.Unmarshal(listed.Value(), &when))
		rows, changed[lastNumber(listed.Key())] = append(rows, lastNumber(listed.Key())), when
	}
	slices.SortStableFunc(rows, func(a, b uint64) int { return cmp.Compare(changed[b], changed[a]) })
	for _, dropped := range rows[min(len(rows), mostListed):] {
		u.put(key(upgradeTable, oldCells, cell, dropped), nil)
	}
	return rows[:min(len(rows), mostListed)]
}

func (r *oldRow) reachM() int64 {
	if r.Name != "" || r.Reporters >= severalSenders {
		return namedM
	}
	return call.SpotM
}

// holds reports whether a stranger's call was about a row nearby.
func (r *oldRow) holds(m *scene.Message) bool {
	sameName, bothSharp := m.Name == r.Name, m.Sharp() && r.Sharp
	ofHousehold := !m.Crowd && (m.House != "" || m.Event != 0 || !sameName)
	switch {
	case r.Flood && !m.Flood, r.Crowd && ofHousehold:
		return false
	case sameName && m.Name != "" && bothSharp:
		return !r.apart(m, call.SceneM)
	case sameName && m.Name != "":
		return !r.apart(m, namedM)
	case !bothSharp:
		return false
	case r.Reporters >= severalSenders:
		return !r.apart(m, m.SpotReachM())
	}
	otherContact := m.Contact != "" && r.Contact != "" && r.Contact != m.Contact
	return !r.apart(m, call.SpotM) && !otherContact
}
