package calls

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"iter"
	"slices"
	"strconv"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// scene is what the index keeps of a row, beside its history.
type scene struct {
	ID    string
	State call.State
	// Turn is when it last came to need attention. Raised is the Counts.Version of its last news.
	Turn, Raised uint64
	// History counts its messages and decisions. The next fields are places in it, from 1.
	History int
	// First is the call that it shows, and Latest the newest words.
	First  int
	Latest int
	// LatestAt is the moment of Latest.
	LatestAt moment
	// LatestMayBeStale means that it is good news without a sure time.
	LatestMayBeStale bool
	// Alarmed is the last news: a message or a reopening, which a decision must have seen. Ended is the last close.
	Alarmed int
	Ended   int
	// It takes its position from Placed, its address or name from Named, and its contact from Contact.
	Placed   int
	Named    int
	Contact  int
	Decision int
	// OldDecision is the last one that was made in format 4.
	OldDecision int

	Calls int
	// Standing counts the calls that have not been corrected or taken back.
	Standing  int
	Reporters int
	// Cleared counts the reporters whose last word is that there is no danger.
	Cleared int
	Event   uint64
	Crowd   bool
	Flood   bool
	// Last is the Unix time of its newest message.
	Last uint64

	// Retold, unless 0, is the Unix millisecond of a restore that it began before, and has had news since.
	Retold uint64

	// Quotes is the scene whose later word it shows, if it began without a call.
	Quotes uint64
	// Restated means that it also stands for a word that it does not have, so it outlasts the withdrawal of its own.
	Restated bool
	// Passed means that its device may have passed to someone else since the last message that was surely this household's.
	Passed bool
	// Roamed means that its one device has written at several cloudlets.
	Roamed bool

	// Sender and Producer are those of its first message.
	Sender   uint64
	Producer string
	// Shown is the position of Placed, unless that has none.
	Shown    geo.Point
	Unplaced bool
	// Listed names the place of the gazetteer that Shown was taken from, if any.
	Listed string

	// Only the rules of format 4 use these. FirstKey is the key of First.
	FirstKey uint64
	House    string
	Spot     spot

	number uint64
}

// shared reports whether a scene is more than one device's, and so has no one household's place and contact.
func (s *scene) shared() bool { return s.Crowd || s.Reporters > 1 }

// voiceOf returns the sender whose last word at a scene a later word is. One without a reporter has another with each correction.
func (s *scene) voiceOf(c *call.Call) uint64 {
	if s.shared() {
		return senderOf(c)
	}
	return s.Sender
}

// holders returns the scenes that may have a message of this one's: itself, and any that it quotes.
func (s *scene) holders() []uint64 {
	if s.Quotes == 0 {
		return []uint64{s.number}
	}
	return []uint64{s.number, s.Quotes}
}

// The lines of the board, in order. Each has its newest first.
const (
	openLine = iota
	acknowledgedLine
	floodLine
	closedLine
)

func (s *scene) line() uint64 {
	switch {
	case s.State == call.Closed:
		return closedLine
	case s.State == call.Acknowledged:
		return acknowledgedLine
	case s.Flood:
		return floodLine
	}
	return openLine
}

func (s *scene) lineKey() []byte { return key(linesTable, s.line(), ^s.Turn) }

// listing is a scene's value in its line: its number, its cloudlet, and its position if it has one.
func (s *scene) listing() (w wire.Writer) {
	w.Uint(s.number)
	w.Text(s.Producer)
	if !s.Unplaced {
		w.Text(s.Listed)
		w.Int(int64(s.Shown.Lat))
		w.Int(int64(s.Shown.Lon))
	}
	return w
}

// listedAt returns the position in a listing, or the cloudlet's site, or nil.
func (q *Query) listedAt(listing []byte) (at *geo.Point) {
	r := wire.NewReader(listing)
	r.Uint()
	producer := r.Text()
	if r.More() {
		at = relocate(q.Places, r.Text(), geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())})
	}
	if at == nil {
		return q.Site(producer)
	}
	return at
}

// relocate returns where a listed place is now, which a call was put at. It is nil if the gazetteer has lost the place, or has several.
func relocate(places *rules.Gazetteer, listed string, was geo.Point) *geo.Point {
	if listed == "" || places == nil {
		return &was
	}
	var found []geo.Point
	for n := range places.Named(listed) {
		found = append(found, places.At(n))
	}
	switch {
	case slices.Contains(found, was):
		return &was
	case len(found) == 1:
		return &found[0]
	}
	return nil
}

func (s *scene) fields() (texts []*string, counts []*int, numbers []*uint64, coordinates []*int32, flags []*bool) {
	return []*string{&s.ID, (*string)(&s.State), &s.Producer, &s.House, &s.Listed},
		[]*int{&s.History, &s.First, &s.Latest, &s.Alarmed, &s.Ended, &s.Standing, &s.Placed, &s.Named, &s.Contact, &s.Decision, &s.OldDecision, &s.Calls, &s.Reporters, &s.Cleared},
		[]*uint64{&s.Turn, &s.Raised, &s.Event, &s.Last, &s.FirstKey, &s.Sender, &s.Quotes, &s.Spot.Name, &s.LatestAt.milli, &s.LatestAt.seq, &s.Retold},
		[]*int32{&s.Spot.Lat, &s.Spot.Lon, &s.Spot.Pins, &s.Shown.Lat, &s.Shown.Lon},
		[]*bool{&s.Crowd, &s.Flood, &s.Spot.Sharp, &s.Unplaced, &s.Passed, &s.Roamed, &s.Restated, &s.LatestMayBeStale}
}

func each[T any](fields []*T, do func(*T)) {
	for _, field := range fields {
		do(field)
	}
}

func (x index) save(s *scene) {
	w := make(wire.Writer, 0, 128)
	texts, counts, numbers, coordinates, flags := s.fields()
	each(texts, func(f *string) { w.Text(*f) })
	each(counts, func(f *int) { w.Int(int64(*f)) })
	each(numbers, func(f *uint64) { w.Uint(*f) })
	each(coordinates, func(f *int32) { w.Int(int64(*f)) })
	each(flags, func(f *bool) { w.Bool(*f) })
	x.put(key(scenesTable, s.number), w)
}

func (x index) scene(number uint64) *scene {
	s, r := &scene{number: number}, wire.NewReader(x.get(key(scenesTable, number)))
	texts, counts, numbers, coordinates, flags := s.fields()
	each(texts, func(f *string) { *f = r.Text() })
	each(counts, func(f *int) { *f = int(r.Int()) })
	each(numbers, func(f *uint64) { *f = r.Uint() })
	each(coordinates, func(f *int32) { *f = int32(r.Int()) })
	each(flags, func(f *bool) { *f = r.Bool() })
	must(r.End())
	return s
}

// sceneAt returns the scene whose number a value holds, or nil for no value.
func (x index) sceneAt(value []byte) *scene {
	if number, _ := binary.Uvarint(value); number != 0 {
		return x.scene(number)
	}
	return nil
}

// named returns the scene that goes by a name, or nil.
func (x index) named(name uint64) *scene {
	if name == 0 {
		return nil
	}
	return x.sceneAt(x.get(key(namesTable, name)))
}

func (x index) name(name uint64, s *scene) { x.nameAt(name, s, s.History) }

func (x index) nameAt(name uint64, s *scene, n int) {
	x.put(key(namesTable, name), binary.AppendUvarint(binary.AppendUvarint(nil, s.number), uint64(n)))
}

// filed is a message, and where it stands.
type filed struct {
	call.Call
	scene *scene
	n     int
}

// find returns the message that has a key, or nil.
func (x index) find(callKey uint64) *filed {
	stored := x.get(key(namesTable, callKey))
	if stored == nil {
		return nil
	}
	r := wire.NewReader(stored)
	f := &filed{scene: x.scene(r.Uint()), n: int(r.Uint())}
	f.Call = x.message(f.scene, f.n)
	return f
}

// message returns the nth item of a history, which must not be a decision.
func (x index) message(s *scene, n int) call.Call {
	r := wire.NewReader(x.get(key(historyTable, s.number, uint64(n))))
	r.Text()
	c := call.Read(r)
	must(r.End())
	return c
}

// messagesBack goes through the last messages of a history, with their places in it.
func (x index) messagesBack(s *scene) iter.Seq2[int, *call.Call] {
	return func(yield func(int, *call.Call) bool) {
		for n := s.History; n > max(s.History-mostLookedBack, 0); n-- {
			r := wire.NewReader(x.get(key(historyTable, s.number, uint64(n))))
			if isDecision := r.Text() == ""; isDecision {
				continue
			}
			c := call.Read(r)
			if must(r.End()); !yield(n, &c) {
				return
			}
		}
	}
}

func (x index) producerOf(s *scene, n int) string {
	return wire.NewReader(x.get(key(historyTable, s.number, uint64(n)))).Text()
}

// placeOf returns where a message is among the last of a history, or 0.
func (x index) placeOf(s *scene, callKey uint64) int {
	for n, c := range x.messagesBack(s) {
		if c.Key == callKey {
			return n
		}
	}
	return 0
}

// noteCall and noteDecision add to a scene's history. A decision has no producer.
func (x index) noteCall(s *scene, producer string, c *call.Call) {
	s.History++
	x.putCall(s, s.History, producer, c)
}

func (x index) putCall(s *scene, n int, producer string, c *call.Call) {
	w := make(wire.Writer, 0, 128+len(c.Text))
	w.Text(producer)
	c.Write(&w)
	x.put(key(historyTable, s.number, uint64(n)), w)
}

func (x index) noteDecision(s *scene, d *Decision) {
	text, err := json.Marshal(d)
	must(err)
	var w wire.Writer
	w.Text("")
	w.Bytes(text)
	s.History++
	x.put(key(historyTable, s.number, uint64(s.History)), w)
}

func (x index) past(s *scene, n int) (p Past) {
	r := wire.NewReader(x.get(key(historyTable, s.number, uint64(n))))
	if producer := r.Text(); producer != "" {
		c := call.Read(r)
		p = pastOf(producer, &c)
		p.Replaced = x.get(key(namesTable, replacedName(&c))) != nil
	} else if json.Unmarshal(r.Bytes(), &p.Decision) != nil {
		r.Fail()
	}
	must(r.End())
	return p
}

func (x index) cursor(producer string) *call.Cursor {
	stored := x.get(cursorKey(producer))
	if stored == nil {
		return &call.Cursor{}
	}
	cursor, err := call.DecodeCursor(stored)
	must(err)
	return cursor
}

// setCursor saves a cursor as an entry leaves it. What format 4 has read is to be read again.
func (x index) setCursor(producer string, cursor *call.Cursor, e *call.Entry) {
	if e.Format == 0 {
		cursor.Reread = cursor.Marks[0]
	}
	x.put(cursorKey(producer), cursor.Encode())
}

func idName(id string) uint64    { return hashOf("id", id) }
func eventName(id uint64) uint64 { return hashOf("event", strconv.FormatUint(id, 10)) }

// senderOf makes a report without a reporter its own.
func senderOf(c *call.Call) uint64 {
	return cmp.Or(call.SenderKey(c.Reporter), hashOf("anonymous", strconv.FormatUint(c.Key, 10)))
}

// voice is a sender's last word at a scene.
type voice struct {
	moment
	clear bool
	// held is its key, while it has only the time of its arrival.
	held uint64
}

func (x index) voice(k []byte) (v voice, heard bool) {
	stored := x.get(k)
	r := wire.NewReader(stored)
	return voice{moment{r.Uint(), r.Uint()}, r.Bool(), r.Uint()}, stored != nil
}

func (x index) setVoice(k []byte, v voice) {
	var w wire.Writer
	w.Uint(v.milli)
	w.Uint(v.seq)
	w.Bool(v.clear)
	w.Uint(v.held)
	x.put(k, w)
}
