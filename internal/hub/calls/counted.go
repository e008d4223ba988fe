package calls

import (
	"maps"
	"slices"

	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// A crowd's or a flood's repeat may reach the hubs twice: in a count, and as the quote in a decision of its site's staff.
// If they have closed it, it makes no row. Their decisions show beside the count, and set no state there, since that stands for others too.

// counting ties such quotes to their counts.
type counting struct {
	// CountedIn, unless 0, is the count that stands for the message. Counts leads back.
	CountedIn uint64
	Counts    []uint64
}

// borrowed is the role in which a count has its quotes' marks. No call is shown in it.
const borrowed = call.Apart

// ownMarks leaves those out.
func (m *message) ownMarks() []scene.Mark {
	if len(m.Counts) == 0 {
		return m.Marks
	}
	return slices.DeleteFunc(slices.Clone(m.Marks), func(mark scene.Mark) bool { return mark.As == borrowed })
}

func (m *message) countsAFlood() bool { return m.Flood && m.More > 0 && len(m.Witnesses()) == 0 }

// matchCounts goes before the changed threads are sorted.
func (s *sorter) matchCounts() {
	var quotes []uint64
	for _, messageKey := range slices.Sorted(maps.Keys(s.unsaved)) {
		m := s.message(messageKey)
		for _, witness := range m.Witnesses() {
			s.store(key(countedTable, call.KeyOf(witness)), func(c coder) { hashes(c, &messageKey) })
			quotes = append(quotes, call.KeyOf(witness))
		}
		if quotes = append(quotes, messageKey); m.countsAFlood() {
			quotes = append(quotes, s.thread(m.Threads[0]).Keys...)
		}
	}
	for _, messageKey := range quotes {
		q := s.message(messageKey)
		if was, now := q.CountedIn, s.countOf(q); was != now || now != 0 && s.unsaved[messageKey] {
			q.CountedIn = now
			s.changed(messageKey)
			s.lendMarks(was, q)
			s.lendMarks(now, q)
		}
	}
}

// countOf returns a message's CountedIn. A flood's count names no repeat, but overtakes none, so a repeat is in the first that follows it.
func (s *sorter) countOf(q *message) (count uint64) {
	if !q.Quoted || q.Says != call.Danger || !q.IsClosedApart() {
		return 0
	} else if s.load(key(countedTable, q.Key), func(c coder) { hashes(c, &count) }) || !q.Flood {
		return count
	}
	for _, messageKey := range s.thread(q.Threads[0]).Keys {
		m := s.message(messageKey)
		follows := m.Origin.Producer == q.Origin.Producer && m.Origin.Boot == q.Origin.Boot && m.Origin.Counter > q.Origin.Counter
		if m.countsAFlood() && follows && (count == 0 || m.Origin.Counter < s.message(count).Origin.Counter) {
			count = messageKey
		}
	}
	if count != 0 && q.House != "" && q.House != s.message(count).House { // No decision goes to another household.
		return 0
	}
	return count
}

// lendMarks follows a change of a quote that a count has, or has had.
func (s *sorter) lendMarks(countKey uint64, q *message) {
	if countKey == 0 {
		return
	}
	count := s.message(countKey)
	count.Marks = count.ownMarks()
	if count.Counts = slices.DeleteFunc(count.Counts, func(k uint64) bool { return k == q.Key }); q.CountedIn == countKey {
		count.Counts = append(count.Counts, q.Key)
	}
	for _, quoteKey := range count.Counts {
		for _, mark := range s.message(quoteKey).Marks {
			mark.As, mark.Incidental = borrowed, false
			count.Note(mark)
		}
	}
	s.changed(countKey)
}
