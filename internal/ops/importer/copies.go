package importer

import (
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"

	"crest/internal/base/table"
	"crest/internal/model/report"
	"crest/internal/model/reportfile"
)

// A row's id, reporter and cloudlet follow from how it is read, and that changes with the mapping and with the release.
// So the cloudlets also show the reports that may be the file's rows under another reading. One that has a Report.Row is
// the row with those cells. One without is a row's if all that it says comes from that row. Each stands for one row only.

// copies holds those reports.
type copies struct {
	byRow map[report.Key][]trace
	// alike has the others by what they say, and byToken lists each of its values under the rarest of its tokens.
	alike   map[string]*alike
	byToken map[string][]*alike
	// bySaying has those with a Report.Row by their SayingKey and minute.
	bySaying map[saying][]trace
	// severalLines has, by reporter, those others whose text has several lines.
	severalLines map[string][]trace
	// replaced gives the later reading that has corrected a report.
	replaced map[claim]trace
	// spent holds the reports that stand for some row already.
	spent map[receipt]bool
}

// alike holds the saved reports that differ only in their times.
type alike struct {
	tokens []string
	saved  stamped
}

func newCopies() copies {
	return copies{
		byRow: map[report.Key][]trace{}, alike: map[string]*alike{}, bySaying: map[saying][]trace{},
		severalLines: map[string][]trace{}, replaced: map[claim]trace{}, spent: map[receipt]bool{},
	}
}

// add takes isARow for a report whose id some row has, as that is read now.
func (c *copies) add(saved trace, isARow bool) {
	if saved.Report.CorrectsID != "" {
		c.replaced[claim{saved.to, saved.Report.Reporter, saved.Report.CorrectsID}] = saved
	}
	if row := saved.Report.Row; row != 0 {
		said := sayingOf(saved.Report)
		c.byRow[row], c.bySaying[said] = append(c.byRow[row], saved), append(c.bySaying[said], saved)
	}
	if isARow || saved.Report.Marks != "" {
		return
	}
	if r := saved.Report; r.Reporter != "" && strings.Contains(r.Text, "\n") {
		c.severalLines[r.Reporter] = append(c.severalLines[r.Reporter], saved)
	}
	tokens := tokensOf(saved.Report)
	key, stamp := strings.Join(tokens, " "), stampOf(saved.Report.Time)
	if c.alike[key] == nil {
		c.alike[key], c.byToken = &alike{tokens, stamped{}}, nil
	}
	c.alike[key].saved[stamp] = append(c.alike[key].saved[stamp], saved)
}

// isFree reports whether a report still stands, and for no row so far.
func (c *copies) isFree(saved trace) bool {
	_, replaced := c.replaced[claim{saved.to, saved.Report.Reporter, saved.Report.ID}]
	return !replaced && !c.spent[receipt{saved.to, saved.Seq}]
}

// wordsOf returns a text's words as a spreadsheet leaves them. Signs alone are one word.
func wordsOf(text string) []string {
	words := strings.Fields(table.Words(report.Plain(text)))
	if len(words) == 0 {
		return strings.Fields(text)
	}
	for i, word := range words {
		words[i] = strings.TrimLeft(word[:len(word)-1], "0") + word[len(word)-1:]
	}
	return words
}

func idToken(id string) string { return fmt.Sprint("id:", report.IDKey(id)) }

func degreesToken(n float64) string { return fmt.Sprintf("%.4f°", math.Round(math.Abs(n)*1e6)/1e6) }

// tokensOf returns, in order, all that a report says beside a time that can be read.
func tokensOf(r *report.Report) (tokens []string) {
	for _, text := range append([]string{r.Text, r.Place, r.Contact, r.Reporter}, r.Tags...) {
		tokens = append(tokens, wordsOf(text)...)
	}
	if stampOf(r.Time) == "" {
		tokens = append(tokens, wordsOf(r.Time)...)
	}
	if !isDerived(r.ID) {
		tokens = append(tokens, idToken(r.ID))
	}
	if r.Location != nil {
		tokens = append(tokens, degreesToken(r.Location.Lat), degreesToken(r.Location.Lon))
	}
	slices.Sort(tokens)
	return slices.Compact(tokens)
}

func isDerived(id string) bool { return strings.HasPrefix(id, report.RowPrefix) }

func (c *copies) index() {
	if c.byToken != nil {
		return
	}
	counts := map[string]int{}
	for _, a := range c.alike {
		for _, token := range a.tokens {
			counts[token]++
		}
	}
	c.byToken = map[string][]*alike{}
	for _, key := range slices.Sorted(maps.Keys(c.alike)) {
		if a := c.alike[key]; len(a.tokens) > 0 {
			rarest := slices.MinFunc(a.tokens, func(a, b string) int { return counts[a] - counts[b] })
			c.byToken[rarest] = append(c.byToken[rarest], a)
		}
	}
}

// madeOf returns the reports that whole pieces of a row make up, those that say most first.
func (c *copies) madeOf(ids []string, m reportfile.Makings) (found []*alike) {
	c.index()
	var pieces [][]string
	for _, id := range ids {
		pieces = append(pieces, []string{idToken(id)})
	}
	for _, text := range m.Pieces {
		pieces = append(pieces, wordsOf(text))
	}
	for _, n := range m.Degrees {
		pieces = append(pieces, []string{degreesToken(n)})
	}
	for _, token := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(pieces...)))) {
		for _, a := range c.byToken[token] {
			if a.consistsOf(pieces) {
				found = append(found, a)
			}
		}
	}
	slices.SortStableFunc(found, func(a, b *alike) int { return len(b.tokens) - len(a.tokens) })
	return found
}

func (a *alike) consistsOf(pieces [][]string) bool {
	covered := map[string]bool{}
	for _, piece := range pieces {
		if !slices.ContainsFunc(piece, lacking(a.tokens)) {
			for _, token := range piece {
				covered[token] = true
			}
		}
	}
	return len(covered) == len(a.tokens)
}

// lacking returns a test of whether a sorted list lacks a token.
func lacking(tokens []string) func(string) bool {
	return func(token string) bool {
		_, found := slices.BinarySearch(tokens, token)
		return !found
	}
}

// findStanding follows a report that is the row to the reading that has replaced it, if one has.
func (s *sender) findStanding(in *inquiry) {
	c := &s.traces.copies
	for _, q := range in.questions {
		if !q.found() {
			continue
		}
		var last trace
		for id, steps := q.ID, len(c.replaced); steps > 0; steps-- {
			next, replaced := c.replaced[claim{q.to, q.Reporter, id}]
			if !replaced || next.Report.Row != in.Report.Row || next.Report.Row == 0 {
				break
			}
			last, id = next, next.Report.ID
		}
		if len(c.byRow) > 0 {
			c.spent[receipt{q.to, q.answer.Seq}] = true
		}
		if q.superseded = last.Report != nil; q.superseded && in.copy == nil {
			s.foundAs(in, last)
		}
	}
}

// findSameCells takes a report that is the row under another reading.
func (s *sender) findSameCells(in *inquiry) {
	c := &s.traces.copies
	for same := c.byRow[in.Report.Row]; len(same) > 0 && !slices.ContainsFunc(in.questions, (*question).found); same = same[1:] {
		if c.byRow[in.Report.Row] = same[1:]; c.isFree(same[0]) {
			s.foundAs(in, same[0])
		}
	}
}

// findCopy takes a report that an earlier release may have made of the row.
func (s *sender) findCopy(in *inquiry) {
	c := &s.traces.copies
	if slices.ContainsFunc(in.questions, (*question).found) {
		return
	}
	if len(c.alike) == 0 {
		return
	}
	file := s.traces.source.File
	if in.alike = c.madeOf(append(file.IDs(in.Row), in.ID), file.Makings(in.Row)); len(in.alike) == 0 {
		return
	}
	for _, written := range append(slices.DeleteFunc(file.Times(in.Row), func(t string) bool { return stampOf(t) == "" }), "") {
		for _, a := range in.alike {
			if saved, found := a.saved.takeAt(written, s.mayBe(in)); found {
				s.foundAs(in, saved)
				return
			}
		}
	}
}

// findShifted looks among the reports that findCopy has left for one that may be the row in another zone, or another report in the same words.
// One that is marked as relayed has its clock as its file had.
func (s *sender) findShifted(in *inquiry) {
	if s.twins == TwinsNew || slices.ContainsFunc(in.questions, (*question).found) {
		return
	}
	fits := func(saved trace) bool {
		return !saved.Report.Relayed && saved.Report.Row == 0 && s.mayBe(in)(saved) && !raisesCall(&in.Report, saved.Report)
	}
	for _, a := range in.alike {
		stamps := a.saved.shifted(in.Time, fits)
		if len(stamps) == 0 {
			continue
		}
		if in.mayBeShifted = s.twins != TwinsSaved; !in.mayBeShifted {
			saved, _ := a.saved.take(stamps[0], fits)
			s.foundAs(in, saved)
		}
		return
	}
}

// mayBe returns a test of what tokens do not show.
func (s *sender) mayBe(in *inquiry) func(trace) bool {
	producer, listed := s.router.byID[in.Producer]
	return func(saved trace) bool {
		onlyPhotosDiffer := len(in.NamedPhotos) > 0 && saved.Report.Time == "" && isDerived(saved.Report.ID)
		sameKind := saved.Report.Withdraws == in.Withdraws && saved.Report.IsCorrection() == in.IsCorrection()
		return (!listed || saved.to == producer) && sameKind && !onlyPhotosDiffer && s.traces.copies.isFree(saved)
	}
}

func (s *sender) foundAs(in *inquiry, saved trace) {
	s.traces.copies.spent[receipt{saved.to, saved.Seq}] = true
	q := in.ask(&item{Row: &reportfile.Row{Report: *saved.Report}}, saved.to, true)
	in.copy, q.answer.Status, q.answer.Seq = q, http.StatusOK, saved.Seq
}

// What the user says of the rows that mayBeTwin, or mayBeShifted.
const (
	TwinsSaved = "saved"
	TwinsNew   = "new"

	twinsRemedy = "add --twins " + TwinsSaved + " if it imported these very rows, or else --twins " + TwinsNew
)

// verdict is what becomes of a row that has a copy.
type verdict int

const (
	keepCopy verdict = iota
	sendBeside
	correctCopy
	askUser
)

// judgeCopy never has a row count twice, and never holds back what a call for help has gained.
func (s *sender) judgeCopy(in *inquiry) verdict {
	row, saved := &in.Report, &in.copy.form.Report
	sameCells := saved.Row != 0 && (saved.Row == row.Row || saved.SayingKey() == row.SayingKey())
	isSure := sameCells || s.twins == TwinsSaved
	canCorrect := row.Reporter != "" && row.Reporter == saved.Reporter && !row.IsCorrection()
	callGains := isCall(row) && !covers(saved, &report.Report{Text: row.Text, Place: row.Place, Contact: row.Contact})
	remapped := sameCells && (!covers(saved, row) || !covers(row, saved))
	switch raises := raisesCall(row, saved); {
	case canCorrect && (remapped || raises || callGains || in.beginsSwollen(saved)):
		return correctCopy
	case raises:
		return sendBeside
	case isSure, !mayBeTwin(in.item, saved) && !callGains:
		return keepCopy
	case s.twins == TwinsNew:
		return sendBeside
	}
	return askUser
}

// covers reports whether a report that was saved says all that a row does.
func covers(saved, row *report.Report) bool {
	said := &report.Report{ID: report.RowPrefix, Text: row.Text, Place: row.Place, Contact: row.Contact, Tags: row.Tags}
	samePin := row.Location == nil || row.Location.Matches(saved.Location) && row.Location.AccuracyM <= saved.Location.AccuracyM
	return !slices.ContainsFunc(tokensOf(said), lacking(tokensOf(saved))) && (saved.Danger || !row.Danger) && samePin
}

// mayBeTwin reports whether another household's row, or a later one, could have been saved in the same way: the
// report has no id or clock, and lacks this row's clock, or has no sender or pin and lacks what tells its household.
func mayBeTwin(it *item, saved *report.Report) bool {
	savedClock := saved.Time != "" && !strings.Contains(saved.Time, "T00:00:00") || saved.Time == it.Time && it.WallClock != "" && !it.DayOnly
	switch {
	case !isDerived(saved.ID), savedClock:
		return false
	case saved.Time == "" && it.Time != "", stampOf(saved.Time) == stampOf(it.day().when.Format("2006-01-02T15:04:05Z")) && !it.DayOnly:
		return true
	case it.WallClock != "" && !it.DayOnly, saved.Reporter != "", saved.Contact != "", saved.Location != nil:
		return false
	}
	return !covers(saved, &report.Report{Place: it.Place, Contact: it.Contact, Location: it.Location}) || it.Place == "" && len(it.Apart) > 0
}

// raisesCall reports whether a row is a call for help, and what was saved of it is none.
func raisesCall(row, saved *report.Report) bool {
	return !covers(saved, row) && (isCall(row) && !isCall(saved) || sense(row).Travels() && !sense(saved).Travels())
}
