package api

import (
	"slices"

	"crest/internal/hub/access"
	"crest/internal/hub/calls"
	"crest/internal/model/geo"
)

// callsOf returns a function that says whether a row has its home in some districts. A call that may be anywhere is everybody's.
func (s *server) callsOf(own access.Districts) func(calls.Row) bool {
	newest := s.newestRules()
	places, site := s.gazetteerOf(newest), s.Ledger.FixedSites()
	return func(row calls.Row) bool {
		at := site(row.BeganAt)
		if row.Relocate(places); row.Location != nil {
			at = new(geo.FromDegrees(row.Location.Lat, row.Location.Lon))
		}
		return at == nil || own.Cover(newest.Districts.HomeOf(*at))
	}
}

// narrowCall takes out of a row all that it quotes of other districts' rows.
func (s *server) narrowCall(row *calls.Row, own access.Districts) {
	foreign, kept := s.sortOutMessages(row, own)
	if len(foreign) == 0 {
		return
	}
	row.History = slices.DeleteFunc(row.History, func(p calls.Past) bool { return slices.ContainsFunc(foreign, isMessageOf(p)) })
	s.Calls.SumUp(row, func(m *calls.Message) bool { return !slices.ContainsFunc(foreign, isMessageOf(calls.Past{Message: m})) })
	row.LatestText, row.GravestText, row.Contact = "", "", ""
	isQuoted := func(p calls.Past) bool { return p.Text == row.News.Text }
	if row.News != nil && !slices.ContainsFunc(kept, isQuoted) {
		row.News = nil
	}
	for _, p := range slices.Backward(kept) {
		if p.Replaced {
			continue
		}
		if p.Text != "" {
			row.LatestText = p.Text
		}
		if p.Contact != "" {
			row.Contact = p.Contact
		}
	}
	if row.LatestText == row.Text {
		row.LatestText = ""
	}
}

// isFoundByForeignWords reports whether a row fits a search only through what narrowCall takes out.
func (s *server) isFoundByForeignWords(row *calls.Row, sought calls.Search, own access.Districts) bool {
	if len(sought) == 0 {
		return false
	}
	foreign, kept := s.sortOutMessages(row, own)
	texts := []string{row.ID, row.Owner, row.Ticket, row.Name}
	for _, p := range kept {
		texts = append(texts, p.Text, p.Contact)
	}
	return len(foreign) > 0 && !sought.FindsIn(texts...)
}

func isMessageOf(p calls.Past) func(calls.Past) bool {
	return func(other calls.Past) bool {
		return p.Message != nil && other.Message != nil && p.Producer == other.Producer && p.Seq == other.Seq
	}
}

// sortOutMessages returns, if it has any of the first, a row's messages that belong to other districts, and the rest, the newest first.
// A message belongs there only if it is placed there and a row there shows it, so none is hidden from every district.
func (s *server) sortOutMessages(row *calls.Row, own access.Districts) (foreign, kept []calls.Past) {
	if own.All() {
		return nil, nil
	}
	historyOf := func(id string) []calls.Past {
		history, _ := s.Calls.History(id) // one that has gone quotes nothing
		return history
	}
	var shownElsewhere []calls.Past
	isOwnRow, borders := s.callsOf(own), s.newestRules().Districts
	for _, id := range slices.Concat(row.SameSender, []string{row.Follows}) {
		if related, err := s.Calls.Row(id, 0, 0); err == nil && !isOwnRow(related) {
			shownElsewhere = append(shownElsewhere, historyOf(id)...)
		}
	}
	if len(shownElsewhere) == 0 {
		return nil, nil
	}
	for _, p := range historyOf(row.ID) {
		if p.Message == nil {
			continue
		}
		liesElsewhere := p.Location != nil && !own.Cover(borders.HomeOf(geo.FromDegrees(p.Location.Lat, p.Location.Lon)))
		if liesElsewhere && slices.ContainsFunc(shownElsewhere, isMessageOf(p)) {
			foreign = append(foreign, p)
		} else {
			kept = append(kept, p)
		}
	}
	return foreign, kept
}
