package scene

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"time"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
)

// Part is what one sender gives a row. A household's row has one part, and a crowd's has one for each caller.
type Part struct {
	// Row names the row that it is in.
	Row uint64
	Face
	// Items are its messages, the oldest first. It has none if its sender's call travelled only as a count.
	Items []Item
	// Decisions are those that name any of its items, sorted.
	Decisions []Decided
	// Calls counts its calls, and Others the callers without a device whose repeats they stand for.
	Calls, Others int
	// Elsewhere counts its sender's messages that are in other rows, and may be about this one.
	Elsewhere int
	// Witnesses are those of its Calls that another part may count too.
	Witnesses []Witness
	// Cleared means that its sender's last word is that the danger is over.
	Cleared, Crowd, Flood bool
	// Standing means that no correction has ended all of its calls.
	Standing bool
	// Real means that its sender has a message with the sign NoDrill, in any row. A RealOnlooker has one elsewhere, and here only looks on.
	Real, RealOnlooker bool
	Likeness
}

// Witness is one call that may also have travelled as a count. A Nameless one is also a reporter of its own.
type Witness struct {
	Name     uint64
	Nameless bool
}

// witnessesOf returns a call's own, and those that it stands for.
func witnessesOf(v *version) (all []Witness) {
	if mayBeCounted := v.Crowd || EchoOf(&v.Call) != 0 || v.hasWitnesses() || v.countedBy != nil; !mayBeCounted || v.Origin.IsZero() {
		return nil
	}
	for i, origin := range append(v.Witnesses(), v.Origin) {
		if v.isCountedAtHome(origin) {
			continue
		}
		nameless := i >= len(v.Named) && (origin != v.Origin || v.Sender() == "")
		all = append(all, Witness{nameOf(origin.Boot, "witness", origin.Producer, strconv.FormatUint(origin.Counter, 36)), nameless})
	}
	return all
}

// Face says which messages a row shows, by their keys. Contact and Latest may be 0.
type Face struct {
	// First began it, and Head gives its text.
	First, Head uint64
	// It takes its position from Placed, its address or name from Named, and its contact from Contact.
	Placed, Named, Contact uint64
	// Near means that Placed is of another row of its sender's, and so is good only to a building.
	Near bool
	// AtSite means that the position of Placed is only where its sender has fled to.
	AtSite bool
	// Latest has its newest words.
	Latest uint64
	Event  uint64
	// Follows, in a row that began without a call, is the row of its sender's call. Followers leads back.
	Follows   uint64
	Followers []uint64
	// Vouched means that it has no call, and is listed among the calls for the sake of another row.
	Vouched bool
	// Kin are the earlier rows of its sender's that may be the same household's.
	Kin []uint64
}

// Item is a message as one row has it.
type Item struct {
	call.Ref
	Moment
	// Says is what the message says of this row, which may be less than it says.
	Says call.Word
	// State is that of the decision which stands on it. It is empty if nobody has decided on it.
	State    call.State
	Replaced bool
	// AtSite is as in a Face.
	AtSite bool
	// Speaks means that it has words, and stands.
	Speaks bool
	// Weighs means that its plight counts for the row.
	Weighs bool
	// These mean that a correction has replaced its signs, its number of people, and its depth of water. A far fire is Regraded too.
	Regraded, Recounted, Remeasured bool
	// Words, unless 0, stands for the text of a call that is one of a crowd's.
	Words uint64
}

// Counted returns what counts for the row of its message's plight, if it Weighs.
func (it Item) Counted(p plight.Plight) plight.Plight {
	if it.Regraded {
		p.Signs = 0
	}
	if it.Recounted {
		p.People = 0
	}
	if it.Remeasured {
		p.WaterCm = 0
	}
	return p
}

// Compare is the order of a row's history.
func (it Item) Compare(other Item) int {
	return cmp.Or(it.Moment.Compare(other.Moment), cmp.Compare(it.As, other.As), cmp.Compare(it.Key, other.Key))
}

// Decided is a decision as a row has it.
type Decided struct {
	Stamp
	State call.State
	// Names counts the items that it names, and Holds those on which it stands.
	Names, Holds int
}

// addDecided adds to the counts of a decision in a sorted list, which has those that name any item.
func addDecided(list []Decided, d Decided) []Decided {
	i, there := slices.BinarySearchFunc(list, d, func(a, b Decided) int { return cmp.Or(a.Compare(b.Stamp), cmp.Compare(a.State, b.State)) })
	if !there {
		return slices.Insert(list, i, d)
	}
	list[i].Holds += d.Holds
	if list[i].Names += d.Names; list[i].Names == 0 {
		return slices.Delete(list, i, i+1)
	}
	return list
}

// Likeness is what may put the parts of two senders in one row, other than an event. It is zero for most parts.
// Strangers may repeat one call word for word on one spot, and a household may write again under a new name.
type Likeness struct {
	// Sign stands for those words, or for the household's address and contact.
	Sign uint64
	// Joins means that the part goes to the row of the one that leads its Sign.
	Joins bool
	Since Moment
	// ReachM, unless 0, is how far from At the leading part may be.
	At     geo.Point
	ReachM int64
}

// CompareAsLead orders the parts that have one Sign. The first of them leads.
func (p *Part) CompareAsLead(other *Part) int {
	return cmp.Or(compareBools(p.Joins, other.Joins), p.Since.Compare(other.Since), cmp.Compare(p.First, other.First))
}

// Lead is the Row and the position that Sort gave the leading part of a Sign.
type Lead struct {
	Row uint64
	At  geo.Point
}

// AsLead must be called before Follow.
func (p *Part) AsLead() Lead { return Lead{p.Row, p.At} }

// Follow moves a part to the row of the one that leads its Sign, if it belongs there.
func (p *Part) Follow(lead Lead) {
	if near := p.ReachM == 0 || p.At.Distance(lead.At) <= p.ReachM; p.Joins && near {
		p.Row = lead.Row
	}
}

// EchoOf is 0 unless a call may be one of a crowd that has no event yet: it names a site, has its own good pin, and has nothing of a household's.
func EchoOf(c *call.Call) uint64 {
	onSite := c.Name != "" && c.Sharp() && !c.Indirect
	ofHousehold := c.Ticked || c.Personal || cmp.Or(c.Contact, c.House, c.Unit) != ""
	if c.Text == "" || !onSite || ofHousehold || c.Flood {
		return 0
	}
	return nameOf(0, "echo", c.Text)
}

// RowOfEvent names the row of the crowd that calls about an event's own scene.
func RowOfEvent(event uint64) uint64 { return nameOf(event, "event") }

// RowOf names the row that a message begins. A call's has the message's own key, so that an index can keep the two together.
func RowOf(first call.Ref) uint64 {
	if first.As == call.Filed {
		return first.Key
	}
	return nameOf(first.Key, "row", string(rune(first.As)))
}

// finish returns a draft as a Part, once all its sender's messages are sorted.
func (d *draft) finish() Part {
	p := d.Part
	p.First, p.Head, p.Placed, p.Named = d.first.Key, d.head.Key, d.placed.Key, d.named.Key
	p.Contact, p.Latest, p.Likeness = keyOf(d.contact), keyOf(d.latest()), d.likeness()
	p.Standing, p.AtSite, p.Vouched = d.standing > 0, d.placed.AtSite, d.isVouchedFor()
	if followed := d.followedRow(); followed != nil {
		p.Follows = followed.Row
	}
	for i := range p.Items {
		it, v := &p.Items[i], d.messages[i]
		standing := d.markOn(i, math.MaxUint64)
		if it.Weighs = v.weighs() && !d.onlyPlaces(v); it.Weighs {
			it.Regraded, it.Recounted, it.Remeasured = v.corrected()
			it.Regraded = it.Regraded || d.showsAFarFire(v)
		}
		it.State, it.Replaced, it.Speaks = standing.State, v.replaced, v.Text != "" && v.stands() && !v.overtaken
		for _, count := range v.countedBy { // whoever has seen the count has seen this repeat
			it.State = cmp.Or(it.State, count.standingMark(it.As, math.MaxUint64).State)
		}
		for _, mark := range v.Marks {
			// A decision on a row that the message has left may set no state here, but its note and its owner must not vanish.
			if (mark.As == it.As || v.hasMoved(mark.As, it.As)) && !d.isAnothers(mark) {
				p.Decisions = addDecided(p.Decisions, Decided{mark.Stamp, mark.State, 1, oneIf(mark.Stamp == standing.Stamp && mark.State == standing.State)})
			}
		}
	}
	slices.SortFunc(p.Items, Item.Compare)
	return p
}

// onlyLooksOn reports whether each of a row's messages may be one of a crowd's, and none is real by itself.
func (d *draft) onlyLooksOn() bool {
	return !slices.ContainsFunc(d.messages, func(v *version) bool { return v.isReal || !LooksOn(&v.Call) })
}

// LooksOn reports whether a call is of a kind that strangers repeat.
func LooksOn(c *call.Call) bool { return c.Crowd || EchoOf(c) != 0 }

// markOn is standingMark for a row's ith item. A decision on another household's row settles nothing here.
func (d *draft) markOn(i int, before uint64) Mark {
	v, as := d.messages[i], d.Items[i].As
	if !slices.ContainsFunc(v.Marks, func(m Mark) bool { return m.As != as || d.isAnothers(m) }) {
		return v.standingMark(as, before)
	}
	own := &Message{Marks: slices.DeleteFunc(slices.Clone(v.Marks), d.isAnothers)}
	for _, mark := range own.Marks {
		if mark.OnlyFiled && as == call.Apart && v.hasMoved(mark.As, as) {
			mark.As = as
			own.Note(mark)
		}
	}
	for _, from := range []call.Role{call.Filed, call.Apart} {
		if from == as || !v.hasMoved(from, as) {
			continue
		}
		for _, objection := range own.objections(from, before) {
			objection.As = as
			own.Note(objection)
		}
	}
	return own.standingMark(as, before)
}

// hasMoved reports whether a message has lost one role, and has another in its place. A row that only showed it keeps its own decisions.
func (v *version) hasMoved(from, to call.Role) bool {
	return !slices.Contains(v.roles, from) && max(from, to) < call.Mentioned
}

// isAnothers reports whether a decision was made on another household's row, which has since lost the marked message to this one.
func (d *draft) isAnothers(mark Mark) bool {
	if !mark.Incidental || d.Calls == 0 && !d.hasPossiblePlea {
		return false
	}
	return !slices.ContainsFunc(d.messages, func(v *version) bool {
		return slices.ContainsFunc(v.Marks, func(m Mark) bool { return m.Key == mark.Key && (v == d.first || !m.Incidental) })
	})
}

func keyOf(v *version) uint64 {
	if v == nil {
		return 0
	}
	return v.Key
}

func (d *draft) likeness() Likeness {
	if counted := d.first.home != d; counted || d.Follows != 0 {
		return Likeness{}
	}
	first, free := d.first, !d.first.isPinned() && len(d.Followers) == 0
	saysMore := func(v *version) bool {
		return !v.isCall() || EchoOf(&v.Call) != EchoOf(&first.Call) || v.Corrects != 0
	}
	if echo := EchoOf(&first.Call); echo != 0 && (d.Crowd || !slices.ContainsFunc(d.messages, saysMore)) {
		return Likeness{Sign: echo, Joins: free && !d.Crowd, Since: first.moment, At: first.At, ReachM: first.SpotReachM()}
	}
	if h := d.household(); h.House != "" && call.ContactKey(h.Contact) != 0 {
		return Likeness{Sign: nameOf(call.ContactKey(h.Contact), "household", h.House, h.Unit), Joins: free && d.Calls == 0, Since: first.moment}
	}
	return Likeness{}
}

// latest returns a row's newest words that stand, or nil.
func (d *draft) latest() *version {
	for _, v := range slices.Backward(d.messages) {
		if endsAll := v.Says == call.TakenBack && v.Corrects != 0 && d.standing == 0; endsAll {
			return nil
		}
		if v.Text != "" && v.stands() && !v.overtaken && !v.early && !d.givesWay(v) {
			return v
		}
	}
	return nil
}

// givesWay reports whether a later word may well be older than other words of its row, which then count as the newest.
func (d *draft) givesWay(v *version) bool {
	if v.Says == call.Danger || !v.MayBeStale && v.Slack == 0 {
		return false
	}
	return slices.ContainsFunc(d.messages, func(other *version) bool {
		switch {
		case other == v || other.Text == "" || !other.stands():
			return false
		case v.MayBeStale && v.Relayed && v.aside: // it has only the time of its import
			return true
		case other.Home() == v.Home():
			return false
		case v.MayBeStale: // good news
			return true
		}
		// The head is shown in any case.
		return other != d.head && other.Received.After(v.Received.Add(-v.Slack))
	})
}

// Shown returns a row's heading: the Head, with the row's place and contact, and the time since which it has waited.
func (f *Face) Shown(message func(key uint64) *Message) Message {
	var contact *Message
	if f.Contact != 0 {
		contact = message(f.Contact)
	}
	shown := compose(message(f.Head), message(f.Placed), message(f.Named), contact, f.Near)
	shown.AtSite = f.AtSite
	shown.Received = slices.MinFunc([]time.Time{shown.Received, message(f.First).Received}, time.Time.Compare)
	return shown
}

func compose(head, placed, named, contact *Message, near bool) Message {
	m := *head
	m.Where, m.Indirect, m.Listed = placed.Where, placed.Indirect, placed.Listed
	m.Place, m.House, m.Name, m.Area, m.Detail = named.Place, named.House, named.Name, named.Area, named.Detail
	m.Unit, m.Contact = cmp.Or(named.Unit, head.Unit), ""
	if contact != nil {
		m.Contact = contact.Contact
	}
	if near {
		m.PrecisionM += call.SpotM
	}
	return m
}
