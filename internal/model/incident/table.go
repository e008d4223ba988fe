package incident

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"slices"
	"strconv"
	"strings"

	"crest/internal/base/mapping"
)

// table is the part of a Book that grows. It holds no pointers, so it is stored as it is, and costs the collector nothing.
type table struct {
	// events are numbered by their places here, and byName lists those numbers by rising name.
	events []event
	byName []int32
	// These have a link for each item of the story's lists that the book has followed.
	handlings, changes chains
	// briefs holds encoded Briefs, one after another.
	briefs []byte
}

type event struct {
	// name is the N of "E-N", or else its number among the OddIDs, negated.
	name int64
	span
	// toHead leads to the one event that stands for its family, and next goes round that. Both are alone while nothing has happened to it.
	toHead, next int32
	// Each handling and change is in a chain of the first event that it names.
	lastHandling, lastChange int32
	// peak is its Height's Reporters, and brief is 1 more than the place of that Brief in the table's, or else 0.
	peak, brief uint32
	// These are of its last ranking.
	step uint32
	home uint16
	// status is 1 more than the place in Statuses of the incident whose first event this is, or else 0.
	status uint8
	marks  marks
}

type marks uint8

const (
	// pinnedMark is on the first event of a pinned incident.
	pinnedMark marks = 1 << iota
	// localMark is on an event that only its district has ever ranked.
	localMark
	// regionalMark is on the first event of an incident with several, if any of them is not local.
	regionalMark
)

// isRegional reports whether the incident whose first event this is belongs on the region's list.
func (e *event) isRegional() bool { return e.marks != localMark }

const alone = -1

// chains links each item of a list to the one before it in its chain. They count from 1, and 0 ends a chain.
type chains []int32

func (c *chains) add(last *int32) {
	*c = append(*c, *last)
	*last = int32(len(*c))
}

// appendChain appends the indexes of a chain's items.
func (c chains) appendChain(indexes []int, last int32) []int {
	for ; last > 0; last = c[last-1] {
		indexes = append(indexes, int(last-1))
	}
	return indexes
}

// names numbers strings from 1. The empty one has 0.
type names struct {
	List    []string
	Numbers map[string]int
}

func (n *names) add(name string) int {
	if n.Numbers == nil {
		n.List, n.Numbers = []string{""}, map[string]int{"": 0}
	}
	if _, known := n.Numbers[name]; !known {
		n.Numbers[name], n.List = len(n.List), append(n.List, name)
	}
	return n.Numbers[name]
}

const usualPrefix = "E-"

// usualName returns the N of "E-N", or 0.
func usualName(id string) int64 {
	digits, has := strings.CutPrefix(id, usualPrefix)
	if n, err := strconv.ParseUint(digits, 10, 63); has && err == nil && digits[0] != '0' {
		return int64(n)
	}
	return 0
}

func (b *Book) idOf(n int32) string {
	if name := b.events[n].name; name > 0 {
		return usualPrefix + strconv.FormatInt(name, 10)
	}
	return b.OddIDs.List[-b.events[n].name]
}

func (b *Book) placeOf(name int64) (int, bool) {
	return slices.BinarySearchFunc(b.byName, name, func(n int32, name int64) int { return cmp.Compare(b.events[n].name, name) })
}

func (b *Book) lookUp(id string) (n int32, known bool) {
	odd, isOdd := b.OddIDs.Numbers[id]
	name := cmp.Or(usualName(id), -int64(odd))
	if at, found := b.placeOf(name); found && (name > 0 || isOdd) {
		return b.byName[at], true
	}
	return 0, false
}

// number is lookUp, but adds an event that is unknown.
func (b *Book) number(id string) int32 {
	if len(b.events) == 0 {
		b.Stale, b.Pins, b.Unranked = map[int32]bool{}, map[int32]int64{}, map[int32]bool{}
		b.Unplaced, b.Returns = map[int32]bool{}, map[int32][]comeback{}
		b.Homes.add("")
	}
	name := usualName(id)
	if name == 0 {
		name = -int64(b.OddIDs.add(id))
	}
	at, known := b.placeOf(name)
	if !known {
		b.byName, b.events = slices.Insert(b.byName, at, int32(len(b.events))), append(b.events, event{name: name, toHead: alone, next: alone})
	}
	return b.byName[at]
}

// join makes one stale family of those of some events. It returns the first of the events, or one of no account.
func (b *Book) join(ids ...string) *event {
	if len(ids) == 0 {
		return new(event)
	}
	first := b.number(ids[0])
	for _, id := range ids {
		n := b.number(id)
		if b.Stale[n] = true; b.events[n].next == alone {
			b.events[n].toHead, b.events[n].next = n, n
		}
		if head, other := b.headOf(first), b.headOf(n); head != other {
			whole, part := &b.events[head], &b.events[other]
			part.toHead, whole.next, part.next = head, part.next, whole.next
		}
	}
	return &b.events[first]
}

func (b *Book) headOf(n int32) int32 {
	for e := &b.events[n]; e.toHead != n; e = &b.events[n] {
		e.toHead = b.events[e.toHead].toHead
		n = e.toHead
	}
	return n
}

func (b *Book) familyOf(n int32) []int32 {
	family := []int32{n}
	for m := b.events[n].next; m != alone && m != n; m = b.events[m].next {
		family = append(family, m)
	}
	return family
}

// Save brings the book up to a story, and returns a copy that the same program can Load.
func (b *Book) Save(s *Story) (parts [][]byte, _ error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	var small bytes.Buffer
	err := gob.NewEncoder(&small).Encode(b.notes)
	for _, part := range [][]byte{small.Bytes(), mapping.Bytes(b.events), mapping.Bytes(b.byName), mapping.Bytes(b.handlings), mapping.Bytes(b.changes), b.briefs} {
		parts = append(parts, bytes.Clone(part))
	}
	return parts, err
}

// Load is the reverse of Save.
func Load(parts [][]byte) (*Book, error) {
	numbers := func(i int) []int32 { return slices.Clone(mapping.As[int32](parts[i])) }
	b := &Book{
		table: table{slices.Clone(mapping.As[event](parts[1])), numbers(2), numbers(3), numbers(4), slices.Clone(parts[5])},
		notes: notes{Stale: map[int32]bool{}, Pins: map[int32]int64{}, Unranked: map[int32]bool{}, Unplaced: map[int32]bool{}, Returns: map[int32][]comeback{}},
	}
	return b, gob.NewDecoder(bytes.NewReader(parts[0])).Decode(&b.notes)
}

// CatchUp brings the book up to a story, as every question does first.
func (b *Book) CatchUp(s *Story) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
}
