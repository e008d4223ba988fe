package calls

import (
	"cmp"
	"iter"
	"slices"
	"sync"

	"crest/internal/base/wire"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
	"crest/internal/model/scene"
)

// message is what the index keeps under a message's key. Its Producer is empty while only decisions have named it.
type message struct {
	scene.Message
	counting
	// Arrival counts the messages up to it.
	Arrival uint64
	Threads []uint64
	// Bears has the IDs that were given to rows for it.
	Bears []borneID
	// Carriers are the cloudlets other than its home that have delivered it. Told stands for each pair of a holder and a decision that is listed.
	Carriers []string
	Told     []uint64
	// Awaited means that it is stored, and has not come.
	Awaited bool
	// storedRow is the encoded row whose number is its key, if any. A row that no call begins has a message that never comes.
	storedRow string
}

type borneID struct {
	As call.Role
	ID string
}

func (m *message) hasCome() bool { return m.Producer != "" }

// thread is the messages that are sorted together: one sender's, or one family's that names no device.
type thread struct {
	// known is zero but in a sender's first thread.
	known  sender
	Sender uint64
	Keys   []uint64
	Parts  []scene.Part
}

// row is a scene.Row with what the hub has handed out for it.
type row struct {
	scene.Row
	// ID stays with the item that is its Bearer.
	ID     string
	Bearer call.Ref
	// Sender is that of its first message.
	Sender uint64
	// SameSender has the IDs of some other rows of that sender's.
	SameSender []string
	// Turn is when it last came to need attention. Raised is the Counts.Version of its last news.
	Turn, Raised uint64
	// Version rises with each message and decision. Alarmed is that of the last news, which a decision
	// must have seen: a message or a reopening. Ended is that of the last close.
	Version, Alarmed, Ended int
	// Noted is the Version of its last decision that says more than a state, or has come across a cut, and NotedAt the Counts.Version then.
	Noted   int
	NotedAt uint64
	// Retold, unless 0, is the Unix millisecond of a restore that it began before, and has had news since.
	Retold uint64
	// Changed is the Counts.Version of its last change.
	Changed uint64
	// These sum up the messages that stand.
	Plight            plight.Plight
	Ticked, HasPhotos bool
	PleaChance        uint8
	// Handled means that all its messages are.
	Handled bool
	// Undone means that all its decisions are.
	Undone bool
	// Its listing's Words are stored only in its line, unless it has over fewItems and so must add to them. WordsSum stands for them.
	listing  listing
	WordsSum uint64
	// Sole, in a row that is as it began, may have its one item. The historyTable then has none. Most rows stay so.
	Sole []scene.Item
}

func (r *row) number() uint64 { return r.listing.Row }

// has reports whether a decision is on a row, which may be nil.
func (r *row) has(decisionKey uint64) bool {
	return r != nil && slices.ContainsFunc(r.Decisions, func(d scene.Decided) bool { return d.Key == decisionKey })
}

// length is that of its history.
func (r *row) length() int { return r.Items + len(r.Decisions) }

// listing is a row's value in its line.
type listing struct {
	Row      uint64
	Producer string
	// At means nothing unless it is Placed. Listed names the place of the gazetteer that it was taken from, if any.
	Placed bool
	At     geo.Point
	Listed string
	Kind   string
	Words  wordSet
	// Since is the Unix millisecond of its first call.
	Event, Since uint64
	Points       int
	// ClosedAt is the Unix millisecond of its closing, or 0 if it is not closed.
	ClosedAt uint64
}

// label is where an ID leads.
type label struct {
	Bearer call.Ref
	// Row is 0 while no row has the ID. Version and Turn are then those of the last that had it, for the next.
	Row     uint64
	Version int
	Turn    uint64
}

// claim is a part's claim to lead its sign.
type claim struct {
	scene.Lead
	Thread uint64
	// Key is its own in the signsTable.
	Key string
}

// load reports whether a key is there, and reads its value if so.
func (x index) load(k []byte, code func(coder)) bool {
	return x.borrow(k, func(stored []byte) { decode(stored, code) })
}

func (x index) storedMessage(messageKey uint64) *message {
	m := &message{}
	x.load(key(messagesTable, messageKey), m.code)
	return m
}

func (x index) storedThread(id uint64) *thread {
	t := &thread{}
	x.load(key(threadsTable, id), t.code)
	return t
}

// row returns nil if there is none of that number.
func (x index) row(number uint64) *row {
	var stored string
	if number != 0 {
		x.load(key(messagesTable, number), func(c coder) { texts(c, &stored); c.r.Rest() })
	}
	return decodeRow(stored)
}

func decodeRow(stored string) *row {
	if stored == "" {
		return nil
	}
	r := &row{}
	decode([]byte(stored), r.code)
	return r
}

// rowByID returns the row that has an ID, or that has taken in the one which had it, or nil.
func (x index) rowByID(hash uint64) *row {
	var l label
	if !x.load(key(idsTable, hash), l.code) || l.Row != 0 {
		return x.row(l.Row)
	}
	return x.rowWith(l.Bearer)
}

// rowWith returns the row that has an item, or else one that has its message, or nil.
func (x index) rowWith(item call.Ref) *row {
	var number uint64
	item.Key = cmp.Or(x.storedMessage(item.Key).CountedIn, item.Key)
	for _, id := range x.storedMessage(item.Key).Threads {
		for _, p := range x.storedThread(id).Parts {
			for _, it := range p.Items {
				if it.Ref == item || it.Key == item.Key && number == 0 {
					number = p.Row
				}
			}
		}
	}
	return x.row(number)
}

// historyKey sorts as Item.Compare does.
func historyKey(row uint64, it scene.Item) []byte {
	return key(historyTable, row, it.Milli, it.N<<8|uint64(it.As), it.Key)
}

// items goes through a row's history. They have no State.
func (x index) items(r *row, newestFirst bool) iter.Seq[scene.Item] {
	if r.Sole != nil {
		return slices.Values(r.Sole)
	}
	return func(yield func(scene.Item) bool) {
		for stored := range x.scan(key(historyTable, r.number()), nil, newestFirst) {
			var it scene.Item
			if decode(stored.Value(), func(c coder) { codeItem(c, &it) }); !yield(it) {
				return
			}
		}
	}
}

// coder writes a record's fields or reads them, so that one function gives its layout for both.
type coder struct {
	w *wire.Writer
	r *wire.Reader
	// lastHashes are the two that the record has given last.
	lastHashes *[2]uint64
}

// workspace is what a coder points to. Most records are too short to be worth allocating one.
type workspace struct {
	w          wire.Writer
	r          wire.Reader
	lastHashes [2]uint64
}

var workspaces = sync.Pool{New: func() any { return &workspace{} }}

// lend encodes a record, in bytes that last only until use returns.
func lend(code func(coder), use func(encoded []byte)) {
	s := workspaces.Get().(*workspace)
	*s = workspace{w: s.w[:0]}
	code(coder{w: &s.w, lastHashes: &s.lastHashes})
	use(s.w)
	workspaces.Put(s)
}

func (x index) store(k []byte, code func(coder)) { lend(code, func(value []byte) { x.put(k, value) }) }

func decode(stored []byte, code func(coder)) {
	s := workspaces.Get().(*workspace)
	*s = workspace{w: s.w, r: *wire.NewReader(stored)}
	code(coder{r: &s.r, lastHashes: &s.lastHashes})
	must(s.r.End())
	workspaces.Put(s)
}

// hashes codes random numbers, such as a message's key. A row names one message up to ten times, so a repeat takes one byte.
func hashes(c coder, fields ...*uint64) {
	for _, f := range fields {
		known := [...]uint64{0, c.lastHashes[0], c.lastHashes[1]}
		i := slices.Index(known[:], *f)
		switch numbers(c, &i); {
		case i >= 0:
			*f = known[i%len(known)]
			continue
		case c.r != nil:
			*f = c.r.Fixed64()
		default:
			c.w.Fixed64(*f)
		}
		*c.lastHashes = [2]uint64{*f, c.lastHashes[0]}
	}
}

func numbers[N ~uint8 | int | int32 | int64 | uint64](c coder, fields ...*N) {
	for _, f := range fields {
		if c.r != nil {
			*f = N(c.r.Int())
		} else {
			c.w.Int(int64(*f))
		}
	}
}

func texts[T ~string](c coder, fields ...*T) {
	for _, f := range fields {
		if c.r != nil {
			*f = T(c.r.Text())
		} else {
			c.w.Text(string(*f))
		}
	}
}

func flags(c coder, fields ...*bool) {
	for _, f := range fields {
		if c.r != nil {
			*f = c.r.Bool()
		} else {
			c.w.Bool(*f)
		}
	}
}

func list[T any](c coder, field *[]T, code func(coder, *T)) {
	if c.r == nil {
		c.w.Len(len(*field))
	} else if n := c.r.Len(); n > 0 {
		*field = make([]T, n)
	}
	for i := range *field {
		code(c, &(*field)[i])
	}
}

func codeHash(c coder, n *uint64) { hashes(c, n) }

func codeRef(c coder, ref *call.Ref) {
	hashes(c, &ref.Key)
	numbers(c, &ref.As)
}

func codeItem(c coder, it *scene.Item) {
	codeRef(c, &it.Ref)
	numbers(c, &it.Milli, &it.N, &it.Words)
	numbers(c, &it.Says)
	texts(c, &it.State)
	flags(c, &it.Replaced, &it.AtSite, &it.Speaks, &it.Weighs, &it.Regraded, &it.Recounted, &it.Remeasured)
}

func codeDecided(c coder, d *scene.Decided) {
	numbers(c, &d.Order, &d.Key)
	numbers(c, &d.Names, &d.Holds)
	texts(c, &d.State)
}

func codeFace(c coder, f *scene.Face) {
	hashes(c, &f.First, &f.Head, &f.Placed, &f.Named, &f.Contact, &f.Latest, &f.Follows)
	numbers(c, &f.Event)
	flags(c, &f.Near, &f.AtSite, &f.Vouched)
	list(c, &f.Followers, codeHash)
	list(c, &f.Kin, codeHash)
}

func codePart(c coder, p *scene.Part) {
	codeFace(c, &p.Face)
	hashes(c, &p.Row)
	numbers(c, &p.Sign, &p.Since.Milli, &p.Since.N)
	numbers(c, &p.Calls, &p.Others, &p.Elsewhere)
	numbers(c, &p.At.Lat, &p.At.Lon)
	numbers(c, &p.ReachM)
	flags(c, &p.Cleared, &p.Crowd, &p.Flood, &p.Joins, &p.Real, &p.RealOnlooker)
	list(c, &p.Items, codeItem)
	list(c, &p.Witnesses, func(c coder, w *scene.Witness) {
		numbers(c, &w.Name)
		flags(c, &w.Nameless)
	})
	list(c, &p.Decisions, codeDecided)
}

func (m *message) code(c coder) {
	if texts(c, &m.storedRow); c.r != nil {
		m.Call = call.Read(c.r)
	} else {
		m.Write(c.w)
	}
	texts(c, &m.Producer)
	numbers(c, &m.Arrival, &m.Row, &m.NotBefore)
	flags(c, &m.Fixed, &m.Lone, &m.Unfollowed, &m.PinPlacesAnyone, &m.Shared, &m.Awaited, &m.Quoted)
	list(c, &m.Threads, codeHash)
	list(c, &m.Told, codeHash)
	hashes(c, &m.CountedIn)
	list(c, &m.Counts, codeHash)
	list(c, &m.Carriers, func(c coder, id *string) { texts(c, id) })
	list(c, &m.Marks, func(c coder, mark *scene.Mark) {
		numbers(c, &mark.Order, &mark.Key, &mark.After, &mark.Restored, &mark.Undoes)
		numbers(c, &mark.As)
		texts(c, &mark.State)
		numbers(c, &mark.Intent)
		flags(c, &mark.Apart, &mark.Lapsed, &mark.Incidental, &mark.OnlyFiled)
		list(c, &mark.Saw, codeHash)
	})
	list(c, &m.Bears, func(c coder, b *borneID) {
		numbers(c, &b.As)
		texts(c, &b.ID)
	})
}

func (t *thread) code(c coder) {
	t.known.code(c)
	numbers(c, &t.Sender)
	list(c, &t.Keys, codeHash)
	list(c, &t.Parts, codePart)
}

func (r *row) code(c coder) {
	codeFace(c, &r.Face)
	codeRef(c, &r.Bearer)
	texts(c, &r.ID)
	numbers(c, &r.Updated, &r.CrowdEvent, &r.Sender, &r.Turn, &r.Raised, &r.Retold, &r.NotedAt)
	numbers(c, &r.Parts, &r.Items, &r.Calls, &r.Reporters, &r.Cleared, &r.Crowds, &r.Floods, &r.Reals, &r.RealOnlookers, &r.Elsewhere)
	numbers(c, &r.Open, &r.Acknowledged, &r.Closed, &r.Repeats, &r.NewWords, &r.Version, &r.Alarmed, &r.Ended, &r.Noted)
	list(c, &r.Decisions, codeDecided)
	numbers(c, &r.Changed)
	list(c, &r.SameSender, func(c coder, id *string) { texts(c, id) })
	numbers(c, &r.Plight.Signs)
	numbers(c, &r.PleaChance)
	numbers(c, &r.Plight.People, &r.Plight.WaterCm)
	flags(c, &r.Ticked, &r.HasPhotos, &r.Handled, &r.Undone)
	if numbers(c, &r.WordsSum); c.r != nil || r.Items > fewItems {
		r.listing.code(c)
	} else {
		bare := r.listing
		bare.Words = ""
		bare.code(c)
	}
	list(c, &r.Sole, codeItem)
}

func (l *listing) code(c coder) {
	hashes(c, &l.Row)
	numbers(c, &l.Event, &l.Since, &l.ClosedAt)
	numbers(c, &l.Points)
	texts(c, &l.Words)
	texts(c, &l.Producer, &l.Listed, &l.Kind)
	flags(c, &l.Placed)
	numbers(c, &l.At.Lat, &l.At.Lon)
}

func (l *label) code(c coder) {
	codeRef(c, &l.Bearer)
	hashes(c, &l.Row)
	numbers(c, &l.Turn)
	numbers(c, &l.Version)
}

func (l *claim) code(c coder) {
	numbers(c, &l.Row, &l.Thread)
	numbers(c, &l.At.Lat, &l.At.Lon)
	texts(c, &l.Key)
}
