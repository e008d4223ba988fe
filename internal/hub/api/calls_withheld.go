package api

import (
	"math"
	"slices"

	"crest/internal/hub/calls"
)

// withheldText stands for words that only those who may read whole calls get.
const withheldText = "[taken back, or from a muted sender]"

// withholdUnmeant takes out of a row the words and the address of each message that its sender has taken back or replaced,
// or whose sender is muted. They stay for commanders, who must decide on the call all the same.
func (s *server) withholdUnmeant(row *calls.Row, muted []string) {
	history := row.History
	if row.Version-row.Moved > len(history) && !row.Crowd {
		if whole, err := s.Calls.Row(row.ID, math.MaxInt, longHistory); err == nil {
			history = whole.History
		}
	}
	isMuted := func(m *calls.Message) bool { return m.Reporter != "" && slices.Contains(muted, m.Reporter) }
	isUnmeant := func(p calls.Past) bool { return p.Message != nil && (p.Replaced || isMuted(p.Message)) }
	isOnlyUnmeant := func(text string) bool {
		says := func(p calls.Past) bool { return p.Message != nil && p.Text == text }
		return slices.ContainsFunc(history, says) && !slices.ContainsFunc(history, func(p calls.Past) bool { return says(p) && !isUnmeant(p) })
	}
	if row.LatestText != "" && isOnlyUnmeant(row.LatestText) {
		row.LatestText = ""
	}
	if isMuted(&row.Message) || isOnlyUnmeant(row.Text) {
		row.Text, row.Name, row.Kind = withheldText, "", ""
		s.Calls.SumUp(row, func(m *calls.Message) bool { return !isMuted(m) })
	}
	for i, p := range row.History {
		if isUnmeant(p) {
			m := *p.Message
			m.Text, m.Name, m.Kind = withheldText, "", ""
			row.History[i].Message = &m
		}
	}
}
