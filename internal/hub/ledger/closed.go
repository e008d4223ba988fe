package ledger

import (
	"crest/internal/model/ranking"
	"crest/internal/step"
	"crest/internal/step/tally"
)

// scoped is a closing of a ranking's window, with all that it takes to judge one report as its cloudlet did.
type scoped struct {
	tally.Closing
	scope     *step.Scope
	judgement tally.Judgement
	// asSeen reads as the ranking before the closing did, and then as the closing's own epoch did.
	asSeen, then *tally.Reader
}

// closingsOf returns the closings that were made within a ranking's window. For reports that were carried in, it adds the earlier ones that stand.
func (s *Membership) closingsOf(b *step.Basis, forLate bool) (all []scoped, _ error) {
	recent, schemes := b.Rules.ClosedAt(b.Step.Epoch), tally.NewSchemes(b.Rules)
	readers := map[int64]*tally.Reader{}
	readerIn := func(epoch int64) *tally.Reader {
		if readers[epoch] == nil {
			readers[epoch] = tally.ReaderBy(b.Rules, s.ledger.RulesFor(epoch).Vocabulary())
		}
		return readers[epoch]
	}
	for _, closing := range b.Scheme.Closings() {
		id := closing.Scope
		if _, inWindow := recent[closing.Ruling]; !inWindow && (!forLate || !closing.Stands) || id.Digest == 0 {
			continue
		}
		scope, err := s.archive.Find(id, nil)
		if err != nil {
			return nil, err
		}
		judgement, err := schemes.Judgement(closing.Ruling, scope.For(""))
		if err != nil {
			return nil, err
		}
		all = append(all, scoped{closing, scope, judgement, readerIn(id.Epoch - 1), readerIn(id.Epoch)})
	}
	return all, nil
}

// censusesOf returns the part of its cloudlet's censuses that covers an item's report, which has a seq.
func (m *Members) censusesOf(item *Item, seq uint64) (tally.Censuses, error) {
	cuts, censuses := m.Cuts(item.Cloudlet), tally.Censuses{}
	closingsOf, isLate := m.closings, item.Content.Precedes != 0
	if isLate {
		closingsOf = m.closingsForLate
	} else if len(cuts.Closed) == 0 {
		return censuses, nil
	}
	closings, err := closingsOf()
	// The closings of one Learn share their readers and schemes, so the report is read and matched once for all of them.
	windows, matches := map[*tally.Reader]*tally.Window{}, map[*tally.Reader]tally.Matches{}
	readBy := func(reader *tally.Reader) *tally.Window {
		if windows[reader] == nil {
			windows[reader], matches[reader] = windowOf(item, reader, ranking.Census{After: seq - 1, Through: seq}.Cuts()), tally.Matches{}
		}
		return windows[reader]
	}
	for _, c := range closings {
		span, census := ranking.Census{Ruling: c.Ruling, After: seq - 1, Through: seq}, new(tally.Census)
		if seq <= cuts.Closed[c.Ruling] {
			asSeen, then := readBy(c.asSeen), readBy(c.then)
			census = matches[c.then].TakeCensus(span, c.judgement, c.scope.For(item.Cloudlet).Seen, asSeen, then)
		}
		if isLate {
			late := readBy(c.then)
			census = census.WithLate(ranking.LateCensus{Through: seq}, c.judgement, late, late.SavedBefore(c.Closing, c.then.Rules.Settings))
		}
		censuses[c.Scope.Digest] = census
	}
	return censuses, err
}

// windowOf returns a window that holds at most an item's report.
func windowOf(item *Item, reader *tally.Reader, cuts ranking.Cuts) *tally.Window {
	window := &tally.Window{Site: reader.Rules.Site(item.Cloudlet), Cuts: cuts}
	if vote, heard := voteBy(reader, item); heard {
		window.Votes = []tally.Vote{vote}
	}
	return window
}
