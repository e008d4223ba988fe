package step

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/learn"
	"crest/internal/step/tally"
	"crest/internal/step/trail"
)

// Cloudlets count exactly how many reports each ranking moves to another event, and the ranking gives them all.
// It announces a move as a split as well if that changes what an ID means, and no announcement has led there.

// Moved is the answer to Source.Moves.
type Moved struct {
	Moves tally.Moves
	// Without are the producers that could not say.
	Without []string
}

// Lead is an announcement that the reports of one event may go to another.
type Lead struct {
	From  catalog.ID `json:"from"`
	To    catalog.ID `json:"to"`
	Epoch int64      `json:"epoch"`
	// Unranked is true while no ranking has shown From since. All that the board showed of it is then from before.
	Unranked bool `json:"unranked,omitempty"`
}

// MovedNote is the note of a split that only tells of a move.
const MovedNote = learn.MovedNote

// mostLeads bounds the state where nothing fades.
const mostLeads = 512

// countMoves follows the last count, and keeps the moves into its ranked events.
func (r *run) countMoves() (err error) {
	r.moved, err = r.source.Moves(r.scheme)
	maps.DeleteFunc(r.moved.Moves, func(m tally.Move, _ uint64) bool { return r.reportsOf(m.To) == 0 })
	return err
}

// reportsOf returns how many reports the ranking counts for an event.
func (r *run) reportsOf(id catalog.ID) uint64 {
	for i := range r.shown {
		if e := &r.shown[i]; r.scheme.Events[e.Index].ID == id {
			return e.Members.Total()
		}
	}
	return 0
}

// listed returns all the moves, the largest first.
func (m Moved) listed() (moves []ranking.Move) {
	for _, move := range m.Moves.Sorted() {
		moves = append(moves, ranking.Move{From: move.From.String(), To: move.To.String(), Reports: m.Moves[move]})
	}
	slices.SortStableFunc(moves, func(a, b ranking.Move) int { return cmp.Compare(b.Reports, a.Reports) })
	return moves
}

// movesInto returns those of some moves that are into a ranking's events.
func movesInto(events []ranking.Event, all []ranking.Move) []ranking.Move {
	moves, isRanked := []ranking.Move{}, map[string]bool{}
	for i := range events {
		isRanked[events[i].ID] = true
	}
	for _, move := range all {
		if isRanked[move.To] {
			moves = append(moves, move)
		}
	}
	return moves
}

// announceMoves returns the announcements that a ranking owes beside those in told. What became of a past epoch's events has been told.
func (r *run) announceMoves(told []ranking.Change) (owed []ranking.Change) {
	if !r.live() {
		return nil
	}
	leads, offBoard := r.leadsAfter(told), r.offBoard(told)
	sinceLastShown := slices.DeleteFunc(slices.Clone(leads), func(l Lead) bool { return !l.Unranked })
	for _, move := range r.moved.Moves.Sorted() {
		reports, had := r.moved.Moves[move], r.had(move.From)
		if !leadsTo(leads, move) && r.isNoticeable(move, reports, had) || !leadsTo(sinceLastShown, move) && r.takesLastShown(move, reports, had, offBoard[move.From]) {
			owed = append(owed, r.announceMove(move, 4*reports >= 3*had)...)
		}
	}
	return owed
}

// offBoard returns the trail's reports of each event that loses some, and is no longer ranked.
func (r *run) offBoard(told []ranking.Change) map[catalog.ID]trail.Trail {
	of := map[catalog.ID]trail.Trail{}
	for move := range r.moved.Moves {
		if r.reportsOf(move.From) == 0 {
			of[move.From] = nil
		}
	}
	for i := range r.trail {
		if own, loses := of[r.trail[i].Event]; loses {
			of[r.trail[i].Event] = append(own, r.trail[i])
		}
	}
	for id, own := range of {
		of[id] = own.Told(told)
	}
	return of
}

// takesLastShown reports whether a move takes most of what the board ever showed of an unranked event, given the trail's part of that.
// Its later reports were never shown, so they dilute nothing. Nor does an announcement lead reports that a ranking has counted since.
func (r *run) takesLastShown(move tally.Move, reports, had uint64, shown trail.Trail) bool {
	const fewest = 4
	window := int64(r.Rules.Settings.Window)
	if reports < fewest || len(shown) == 0 || window == rules.WindowAll {
		return false
	}
	epochs, led := int64(1), 0
	for i := range shown {
		if epochs = max(epochs, min(shown[i].From-(r.Epoch-window), window)); shown[i].Reaches(move.To) {
			led++
		}
	}
	return 2*led <= len(shown) && 2*reports*uint64(window) > had*uint64(epochs)
}

// reportsOfLast returns those of the event in the ranking's last place, or 0 if that is empty.
func (r *run) reportsOfLast() uint64 {
	if len(r.top.Events) < r.k {
		return 0
	}
	return r.reportsOf(r.scheme.Events[r.top.Events[r.k-1].Index].ID)
}

// had returns how many reports an event would have without its moves. Those that an unranked one keeps are not counted, so its last reporters stand in.
// Partial rankings never lower those, so it is taken to keep no more than the last row has, or than it had at its last review.
func (r *run) had(id catalog.ID) uint64 {
	had := r.reportsOf(id)
	for move, reports := range r.moved.Moves {
		if move.From == id {
			had += reports
		}
	}
	if isLive := slices.ContainsFunc(r.scheme.Events, func(e catalog.ViewEvent) bool { return e.ID == id }); isLive && r.reportsOf(id) == 0 {
		return max(had, min(r.State.Reporters[id], had+r.reportsOfLast(), r.sampledReports(id)))
	}
	return had
}

// sampledReports returns about how many reports the last review found an event to have. Without witnesses, it may have any number.
func (r *run) sampledReports(id catalog.ID) uint64 {
	var mass int64
	for _, part := range r.overlay().Parts(id) {
		if e := r.catalog.Find(part); e != nil {
			for _, share := range e.Witnesses {
				mass += share
			}
		}
	}
	if mass == 0 {
		return math.MaxUint64
	}
	return uint64(mass) / max(r.top.All.Mass/max(r.top.All.Reports, 1), 1)
}

// isNoticeable reports whether a move takes a quarter of an event, or makes up most of another. At a small load, three reports on the board do.
func (r *run) isNoticeable(move tally.Move, reports, had uint64) bool {
	const fewest = 3
	if reports >= fewest && 4*reports >= had {
		return true
	}
	small := r.top.All.Reports <= smallLoad && reports >= fewest
	return r.State.Ranked[move.From] > 0 && (small || reports == had || 2*reports > r.reportsOf(move.To))
}

// announceMove tells of a move as a split, or as a merge if it takes nearly all of a faded event.
func (r *run) announceMove(m tally.Move, whole bool) []ranking.Change {
	from, to := r.catalog.Overlay().Shown(m.From), m.To.String()
	if from == m.To {
		return nil
	}
	if whole && from == m.From && r.Regular() {
		if merged := r.catalog.MergeFaded(from, m.To); merged != nil {
			if r.homesIn == r.catalog { // No live event has changed.
				r.homesIn = merged
			}
			r.catalog = merged
			return []ranking.Change{{Type: ranking.Merge, From: []string{to, from.String()}, To: []string{to}}}
		}
	}
	return []ranking.Change{{Type: ranking.Split, From: []string{from.String()}, To: []string{from.String(), to}, Note: MovedNote}}
}

// leadsAfter returns the state's leads whose reports may be in the window, and those of the step's announcements.
func (r *run) leadsAfter(changes []ranking.Change) []Lead {
	window := int64(r.Rules.Settings.Window)
	leads := slices.DeleteFunc(slices.Clone(r.State.Leads), func(l Lead) bool { return window != rules.WindowAll && l.Epoch+window < r.Epoch })
	for _, c := range changes {
		if c.Type != ranking.Merge && c.Type != ranking.Split {
			continue
		}
		for _, from := range c.From {
			for _, to := range c.To {
				lead := Lead{Epoch: r.Epoch, Unranked: true}
				lead.From, _ = catalog.ParseID(from) // A step wrote both.
				if lead.To, _ = catalog.ParseID(to); from != to {
					leads = append(leads, lead)
				}
			}
		}
	}
	for i, l := range leads {
		leads[i].Unranked = l.Unranked && (l.Epoch > r.Epoch || r.reportsOf(l.From) == 0)
	}
	return leads[max(len(leads)-mostLeads, 0):]
}

// leadsTo reports whether a reader who follows the announcements in order gets from a move's first event to its second.
func leadsTo(leads []Lead, move tally.Move) bool {
	reached := map[catalog.ID]bool{move.From: true}
	for _, lead := range leads {
		reached[lead.To] = reached[lead.To] || reached[lead.From]
	}
	return reached[move.To]
}
