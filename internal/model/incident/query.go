package incident

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// Query picks incidents. A nil list sets no condition.
type Query struct {
	Statuses  []Status
	Districts []string
	// Pinned, unless nil, is whether they are.
	Pinned *bool
	// Taken leaves out the open ones that have no owner. A merge or a split can leave an owner's open.
	Taken bool
	// Regional leaves out those that only districts have ranked, unless they are pinned.
	Regional bool
	// Only and Except name incidents by their present IDs.
	Only, Except []string
	// After, unless zero, is the Next of the page before. Limit must be positive.
	After Cursor
	Limit int
}

// Page is a part of the incidents that a query picks, in the order of Record.All.
type Page struct {
	Incidents []Incident
	// Total counts those of other pages too.
	Total int
	// Next is zero on the last page.
	Next Cursor
}

// Cursor is an incident's place in the order.
type Cursor struct {
	pinnedAt, lastEpoch int64
	event               string
	began               outset
}

// outset is how the book stood at a first page. Later pages keep that order, or an incident could move ahead of them and be on none.
type outset struct {
	lastStep, latestStep uint64
	newestPin            int64
}

// MarshalText gives text that is safe in a URL.
func (c Cursor) MarshalText() ([]byte, error) {
	return fmt.Appendf(nil, "%d~%d~%d~%d~%d~%s", c.began.lastStep, c.began.latestStep, c.began.newestPin, c.pinnedAt, c.lastEpoch, c.event), nil
}

// UnmarshalText takes no text for the zero Cursor.
func (c *Cursor) UnmarshalText(text []byte) (err error) {
	if *c = (Cursor{}); len(text) > 0 {
		_, err = fmt.Sscanf(string(text), "%d~%d~%d~%d~%d~%s", &c.began.lastStep, &c.began.latestStep, &c.began.newestPin, &c.pinnedAt, &c.lastEpoch, &c.event)
	}
	return err
}

func (c Cursor) compare(d Cursor) int {
	return cmp.Or(c.compareTimes(d), compareIDs(c.event, d.event))
}

func (c Cursor) compareTimes(d Cursor) int {
	return cmp.Or(cmp.Compare(d.pinnedAt, c.pinnedAt), cmp.Compare(d.lastEpoch, c.lastEpoch))
}

// List answers a query.
func (b *Book) List(s *Story, q Query) (page Page) {
	var rankedThen map[string]int64
	if step := q.After.began.latestStep; step > 0 && s.RankedAt != nil {
		rankedThen = s.RankedAt(step)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	began := cmp.Or(q.After.began, outset{b.LastStep, b.LatestStep, slices.Max(slices.AppendSeq([]int64{0}, maps.Values(b.Pins)))})
	var first []Cursor
	trim := func() {
		if slices.SortFunc(first, Cursor.compare); len(first) > q.Limit {
			first, page.Next = first[:q.Limit], first[q.Limit-1]
		}
	}
	worked := workings{}
	picks := b.picker(q, worked)
	for n := int32(len(b.events)) - 1; n >= 0; n-- { // The newest come first, so few of the rest need sorting.
		at, picked := picks(n)
		if !picked {
			continue
		}
		at = b.asItStood(n, at, began, rankedThen)
		hasStart, hasEnd := q.After != Cursor{}, page.Next != Cursor{}
		if page.Total++; hasStart && at.compareTimes(q.After) < 0 || hasEnd && at.compareTimes(page.Next) > 0 {
			continue
		}
		if at.event = b.idOf(n); (!hasStart || at.compare(q.After) > 0) && (!hasEnd || at.compare(page.Next) < 0) {
			if first = append(first, at); len(first)/2 > q.Limit {
				trim()
			}
		}
	}
	trim()
	for _, at := range first {
		in, _ := b.find(at.event, worked)
		page.Incidents = append(page.Incidents, in)
	}
	return page
}

// asItStood takes an incident that has been ranked or pinned since an outset back to its place then. If that is unknown it comes last, though it may have come already.
func (b *Book) asItStood(n int32, at Cursor, began outset, rankedThen map[string]int64) Cursor {
	last := Cursor{lastEpoch: -1, began: began}
	if at.began = began; at.pinnedAt > began.newestPin {
		return last
	}
	if uint64(b.events[n].step) > began.lastStep {
		epoch, wasRanked := rankedThen[b.idOf(n)]
		if at.lastEpoch = epoch; !wasRanked {
			return last
		}
	}
	return at
}

// picker returns a function that says whether an event is the first of an incident that q picks, and gives its times.
func (b *Book) picker(q Query, worked workings) func(n int32) (Cursor, bool) {
	wanted := make([]bool, len(Statuses)+1)
	for _, s := range Statuses {
		wanted[codeOf(s)] = q.Statuses == nil || slices.Contains(q.Statuses, s)
	}
	var homes []bool
	for _, d := range b.Homes.List {
		homes = append(homes, len(q.Districts) == 0 || slices.Contains(q.Districts, d))
	}
	firstEvents := func(ids []string) []bool {
		named := make([]bool, len(b.events))
		for _, id := range ids {
			if n, known := b.lookUp(id); known && b.events[n].status != 0 && b.told.PresentID(id) == id {
				named[n] = true
			} else if in, found := b.find(id, worked); found && in.ID == id {
				named[b.number(in.Events[0])] = true
			}
		}
		return named
	}
	only, except := firstEvents(q.Only), firstEvents(q.Except)
	var owned []bool
	if q.Taken {
		owned = firstEvents(b.openWithOwner(worked))
	}
	return func(n int32) (at Cursor, _ bool) {
		e := &b.events[n]
		if q.Taken && e.status == codeOfOpen && !owned[n] {
			return at, false
		}
		pinned := e.marks&pinnedMark != 0
		if !wanted[e.status] || !homes[e.home] || q.Only != nil && !only[n] || except[n] || q.Pinned != nil && pinned != *q.Pinned || q.Regional && !e.isRegional() {
			return at, false
		}
		if at.lastEpoch = e.lastEpoch; pinned {
			at.pinnedAt = b.Pins[n]
		}
		return at, true
	}
}

// openWithOwner returns the IDs of such incidents. It works out only the families that have both a handling and an open incident.
func (b *Book) openWithOwner(worked workings) (ids []string) {
	isOpen := func(n int32) bool { return b.events[n].status == codeOfOpen }
	for n := range int32(len(b.events)) {
		if b.events[n].lastHandling > 0 && slices.ContainsFunc(b.familyOf(n), isOpen) {
			b.find(b.idOf(n), worked)
		}
	}
	for id, in := range worked {
		if id == in.ID && in.Status == Open && in.Owner != "" {
			ids = append(ids, id)
		}
	}
	return ids
}

// Find returns the incident that has an event, or the one that the event goes by.
func (b *Book) Find(s *Story, event string) (Incident, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.follow(s)
	if in, found := b.find(event, workings{}); found || IsReport(event) {
		return in, found
	}
	return b.find(s.PresentID(event), workings{})
}

// workings holds the incidents of the families that have been worked out, under each of their IDs.
type workings map[string]*Incident

func (b *Book) find(id string, worked workings) (Incident, bool) {
	if n, known := b.lookUp(id); known && worked[id] == nil {
		for _, in := range b.incidentsOf(b.familyOf(n)) {
			in.District = b.Homes.List[b.events[b.number(in.Events[0])].home]
			in.Height = b.greatestHeight(in.Events)
			for _, name := range append([]string{in.ID}, in.Events...) {
				worked[name] = &in
			}
		}
	}
	return *cmp.Or(worked[id], &Incident{}), worked[id] != nil
}
