package learn

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/trail"
)

// draft is a catalog being made from the one before.
type draft struct {
	catalog.Catalog
	in      Input
	changes []ranking.Change
	// growOnly forbids merging, splitting, moving and fading.
	growOnly bool
	// absent holds the IDs in in.Absent.
	absent map[string]bool
	// wasAbsent is the previous catalog's AbsentSince.
	wasAbsent map[string]int64
	// misplaced holds the events whose only shape may be the place of an undone ruling.
	misplaced []catalog.ID
	// counted gives the event that rankings have counted an item for.
	counted map[*item]*prior
	// trailed gives the trail's report of each item that has one.
	trailed map[*item]*trail.Report
	// onBoard is true of those that the latest ranking counted.
	onBoard map[*item]bool
	// recalled stand for the reports of the trail that the sample lacks. They are in no group.
	recalled []*item
	// fromRegister is true of the faded events that have come from the register, and are as they were there.
	fromRegister map[catalog.ID]bool
	// lifted gives the names that each event has just lost with an alias.
	lifted map[catalog.ID][]string
	// takenBack holds the events that were parted again for a ruling whose author had not seen them merged.
	takenBack []catalog.ID
	// overlay is that of the orders and redirects, or nil if either has changed since it was made.
	overlay *catalog.Overlay
	// words is the vocabulary of in.Rules.
	words *rules.Vocabulary
}

func newDraft(prev *catalog.Catalog, in Input) *draft {
	d := &draft{in: in, absent: map[string]bool{}, fromRegister: map[catalog.ID]bool{}, lifted: map[catalog.ID][]string{}, words: in.Rules.Vocabulary()}
	for _, id := range in.Absent {
		d.absent[id] = true
	}
	if prev != nil {
		d.Catalog = catalog.Catalog{
			Events: slices.Clone(prev.Events), Faded: slices.Clone(prev.Faded), Placeholders: prev.Placeholders, LastID: prev.LastID,
			Merged: maps.Clone(prev.Merged), Heard: slices.Clone(prev.Heard), Orders: slices.Clone(prev.Orders),
			Undone: slices.Clone(prev.Undone), Returned: prev.Returned,
			Waiting: slices.Clone(prev.Waiting), Awaited: maps.Clone(prev.Awaited), AbsentSince: prev.AbsentSince, Register: prev.Register,
		}
	}
	d.wasAbsent = d.AbsentSince
	return d
}

// found gives e a new ID.
func (d *draft) found(e catalog.Event) catalog.Event {
	d.LastID++
	e.ID, e.Founded, e.FadedAt, e.Published = d.LastID, d.in.Epoch, 0, false
	return e
}

// mostTaken bounds the events that one remembers having taken in.
const mostTaken = 8

// noteTaken has winner remember a ranked event that it takes in because the rules' words have changed.
func (d *draft) noteTaken(winner, loser *catalog.Event) {
	d.noteJoined(winner, loser.ID)
	if title := titleName(loser); title != nil && loser.Published && (winner.Stale || loser.Stale) {
		took := slices.Concat(winner.Took, []catalog.Former{{ID: loser.ID, Name: title.Key}})
		winner.Took = took[max(len(took)-mostTaken, 0):]
	}
}

// foundAgain is found for an entry that takes the reports of some transfers. One that parts from the event
// which once took it in gets its ID back, unless a ruling is about that event: rulings tell earlier IDs from later ones.
func (d *draft) foundAgain(e catalog.Event, transfers []transfer) catalog.Event {
	for _, t := range transfers {
		whole := t.from
		if whole.next == nil || !d.mayLose(whole) || d.ruledOn(whole.ID) {
			continue
		}
		for _, former := range whole.Took {
			if former.ID != whole.ID && d.Heir(former.ID) == whole.ID && hasKey(e.Names, former.Name) {
				d.undirect(former.ID)
				e.ID, e.Founded, e.FadedAt, e.Published = former.ID, whole.Founded, 0, true
				return e
			}
		}
	}
	return d.found(e)
}

// ruledOn reports whether a ruling other than rename is or was about id.
func (d *draft) ruledOn(id catalog.ID) bool {
	return slices.ContainsFunc(slices.Concat(d.Orders, d.Undone), func(o catalog.Order) bool { return o.Action != rules.Rename && d.Binds(o, id) })
}

// remove drops the entry of a live or faded event.
func (d *draft) remove(id catalog.ID) {
	is := func(e catalog.Event) bool { return e.ID == id }
	d.Events, d.Faded = slices.DeleteFunc(d.Events, is), slices.DeleteFunc(d.Faded, is)
}

// redirect sends from to its heir.
func (d *draft) redirect(from, to catalog.ID) {
	if d.Merged == nil {
		d.Merged = map[catalog.ID]catalog.ID{}
	}
	d.Merged[from], d.overlay = to, nil
}

// undirect ends the redirect of an event that gets its entry back.
func (d *draft) undirect(id catalog.ID) {
	if delete(d.Merged, id); d.Register.Find(id).Into != 0 {
		d.file(catalog.Record{ID: id})
	}
	d.overlay = nil
}

func (d *draft) setOrders(orders []catalog.Order) {
	slices.SortStableFunc(orders, catalog.BySeq)
	d.Orders, d.overlay = orders, nil
}

// Overlay is the catalog's. With thousands of rulings, it is too dear to make for each question.
func (d *draft) Overlay() catalog.Overlay {
	if d.overlay == nil {
		d.overlay = new(d.Catalog.Overlay())
	}
	return *d.overlay
}

// announce records a change under the IDs that commanders know.
func (d *draft) announce(change ranking.Change, from, to []catalog.ID) {
	change.From, change.To = idTexts(from), idTexts(to)
	d.changes = append(d.changes, change)
}

// announceMerge announces that the events shown as before are now one with winner.
// A ruling on one of them may show the whole under another ID than the winner's.
func (d *draft) announceMerge(before []catalog.ID, winner catalog.ID) {
	to := d.shown(winner)
	if others := filter(before, func(id catalog.ID) bool { return id != to }); len(others) > 0 {
		d.announce(ranking.Change{Type: ranking.Merge}, append([]catalog.ID{to}, others...), []catalog.ID{to})
	}
}

// announceSplit announces that some reports of from are now under to. The parts that
// the evidence takes from one event share an announcement.
func (d *draft) announceSplit(from, to catalog.ID) {
	for i, c := range slices.Backward(d.changes) {
		if c.Type != ranking.Split || c.Ruling != 0 || slices.Contains(c.To[1:], from.String()) {
			break
		}
		if c.From[0] == from.String() {
			if !slices.Contains(c.To, to.String()) {
				d.changes[i].To = append(c.To, to.String())
			}
			return
		}
	}
	d.announce(ranking.Change{Type: ranking.Split}, []catalog.ID{from}, []catalog.ID{from, to})
}

func idTexts(ids []catalog.ID) (texts []string) {
	for _, id := range ids {
		texts = append(texts, id.String())
	}
	return texts
}

// shown returns the ID under which the known event id is ranked.
func (d *draft) shown(id catalog.ID) catalog.ID { return d.Overlay().Shown(id) }

// ordersOn returns the orders that bind id.
func (d *draft) ordersOn(id catalog.ID) []catalog.Order { return d.Overlay().OrdersOn(id) }

// known reports whether commanders follow e. Any other ID can be found by search, so its merges are announced all the same.
func (d *draft) known(e *catalog.Event) bool { return e.Published || len(d.ordersOn(e.ID)) > 0 }

func byID(a, b catalog.Event) int { return cmp.Compare(a.ID, b.ID) }

// finish returns the catalog.
func (d *draft) finish() *catalog.Catalog {
	slices.SortFunc(d.Events, byID)
	slices.SortFunc(d.Faded, byID)
	// JSON reads an empty list back as nil.
	if len(d.Orders) == 0 {
		d.Orders = nil
	}
	if len(d.Undone) == 0 {
		d.Undone = nil
	}
	if len(d.Merged) == 0 {
		d.Merged = nil
	}
	return new(d.Catalog) // a copy, which does not keep the draft and its evidence alive
}
