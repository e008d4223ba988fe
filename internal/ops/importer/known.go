package importer

import (
	"context"
	"net/http"
	"slices"

	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// Before a round is sent, the cloudlets are asked whether they have each row, in
// every form that an import may have given it. So all that is sent is new, and goes in order.

// question asks one cloudlet for a row in one form.
type question struct {
	to int
	report.Report
	// form is the item that the question was made from, and former is true if that is not the row as it is sent now.
	form   *item
	former bool
	// byID is true if the id is made of the row's content, so that any report with it is the row.
	byID bool
	// answer is zero if the cloudlet could not be asked.
	answer outcome
	// superseded is true if the report that was found has since been corrected by another reading of the row.
	superseded bool
}

func (q *question) found() bool {
	if q.superseded || q.answer.Namesake {
		return false
	}
	return q.answer.Status == http.StatusOK || q.answer.Status == http.StatusConflict && (q.byID || q.answer.Copy)
}

// taken reports whether the id belongs to a different report.
func (q *question) taken() bool { return q.answer.Status == http.StatusConflict && !q.found() }

// inquiry is the questions about one row, and the cloudlet that it would be sent to.
type inquiry struct {
	*item
	to        int
	questions []*question
	// put and checked count the questions that have been asked, and those that askRenamed has seen.
	put, checked int
	// apart, unless nil, is the form in which an outdated row is sent.
	apart *item
	// mayBeShifted is true if an earlier release may have saved the row with its time read otherwise.
	mayBeShifted bool
	// mayBeUnmarked is true if a report without marks may be the row, or another household's.
	mayBeUnmarked bool
	// restores is true if the row goes back to a reading that was corrected away, or adds notes, and so has a new id.
	restores bool
	// alike holds the reports that may be made of the row's cells, and copy, unless nil, is the question that stands for the one that is.
	alike []*alike
	copy  *question
	// noted, unless nil, asks whether the saved row has this one's notes.
	noted *question
	// savedCall, if it is noted, is the same for each line of one call.
	savedCall claim
}

func (in *inquiry) ask(form *item, to int, former bool) *question {
	q := &question{to: to, Report: form.Report, form: form, former: former, byID: form.derived && !former}
	q.Relayed = q.Relayed || !former // which finds it however it was saved
	in.questions = append(in.questions, q)
	return q
}

// askAt adds the questions for a row as this release sends it, unless that cloudlet has been asked.
func (in *inquiry) askAt(to int) {
	if in.asked(to) != nil {
		return
	}
	it := in.item
	in.ask(it, to, false)
	for _, other := range it.OtherTimes {
		in.ask(it, to, false).Time = other
	}
}

// asked returns the question about the row as it would be sent to a cloudlet, or nil.
func (in *inquiry) asked(to int) *question {
	for _, q := range in.questions {
		if q.to == to && !q.former {
			return q
		}
	}
	return nil
}

func (s *sender) inquire(it *item) *inquiry {
	in := &inquiry{item: it, to: s.router.route(it)}
	in.askAt(in.to)
	for _, home := range s.traces.homes[it.senderKey()] {
		in.askAt(home)
	}
	for _, form := range it.withOtherClocks() {
		for _, to := range append([]int{s.router.route(form)}, s.traces.homes[it.senderKey()]...) {
			q := in.ask(form, to, true)
			q.Relayed, q.byID = true, form.derived
		}
	}
	for _, to := range s.router.formerRoutes(it) {
		in.askAt(to)
	}
	return in
}

// followSender takes the rows in order. It sends a new one after its sender's last, wherever that is.
func (s *sender) followSender(in *inquiry) {
	if !s.router.goesByReporter(in.item) {
		return
	}
	if i := slices.IndexFunc(in.questions, (*question).found); i >= 0 {
		s.lastAt[in.Reporter] = in.questions[i].to
	}
	homes := s.traces.homes[in.senderKey()]
	if last, found := s.lastAt[in.Reporter]; found {
		in.to = last
	} else if len(homes) > 0 && !slices.Equal(homes, []int{in.to}) {
		likeliest := slices.Concat(s.router.formerRoutes(in.item), []int{in.to}, homes)
		in.to = likeliest[slices.IndexFunc(likeliest, func(to int) bool { return slices.Contains(homes, to) })]
		s.lastAt[in.Reporter] = in.to
	}
	in.askAt(in.to)
}

// setApart takes the rows in order. One that is outdated gets a reporter of its own, so that it ends nothing,
// and is a withdrawal, so that it is no stranger's dispute either.
func (s *sender) setApart(in *inquiry) {
	found := false
	for _, q := range in.questions {
		if q.found() && in.Reporter != "" {
			found, s.traces.passed[receipt{q.to, q.answer.Seq}] = true, true
		}
	}
	if found || !in.hasOrder() || !s.traces.outdated(in.item) {
		return
	}
	in.apart = in.clone()
	in.apart.ID, in.apart.Reporter, in.apart.derived = in.renamed(), withSuffix(in.Reporter, in.gist()), true
	in.apart.CorrectsID, in.apart.Withdraws = in.ID, true
	for _, to := range append([]int{in.to}, s.traces.homes[in.senderKey()]...) {
		in.ask(in.apart, to, false)
	}
}

// hasOrder reports whether a row can be older than another report of its sender's. One without any time counts as said now.
func (it *item) hasOrder() bool {
	return it.Reporter != "" && !it.IsCorrection() && (it.said().dated() || it.WallClock != "")
}

// doubtUnmarked takes no report without marks for a call that only its marks tell from another household's.
func (s *sender) doubtUnmarked(in *inquiry) {
	hasClock := in.WallClock != "" && !in.DayOnly
	if s.twins == TwinsSaved || !in.Marks.Any() || hasClock || in.isPinnedDown() {
		return
	}
	for _, q := range in.questions {
		if q.found() && q.answer.Unmarked && sense(&in.Report).Travels() {
			q.answer.Status, q.answer.Namesake = http.StatusConflict, true
			in.mayBeUnmarked, s.traces.copies.spent[receipt{q.to, q.answer.Seq}] = s.twins != TwinsNew, true
		}
	}
}

// askRenamed adds the questions for a row whose id is taken.
func (in *inquiry) askRenamed() {
	for _, q := range in.questions[in.checked:] {
		if !q.taken() {
			continue
		}
		for _, id := range slices.Compact([]string{q.form.renamed(), withSuffix(q.form.ID, q.form.gist())}) {
			renamed := &question{to: q.to, Report: q.Report, form: q.form, former: q.former, byID: true}
			renamed.ID, in.questions = id, append(in.questions, renamed)
		}
	}
	in.checked = len(in.questions)
}

// lookUp has every question about the items answered, or its cloudlet given up on.
func (s *sender) lookUp(ctx context.Context, items []*item) []*inquiry {
	inquiries := make([]*inquiry, len(items))
	for i, it := range items {
		inquiries[i] = s.inquire(it)
	}
	steps := []func(*inquiry){func(*inquiry) {}, s.doubtUnmarked, (*inquiry).askRenamed, s.findStanding, s.findSameCells, s.findResaved, s.findCopy, s.findSwollen, s.findShifted, s.followSender, (*inquiry).askRenamed, s.setApart}
	for _, add := range steps {
		var questions []*question
		for _, in := range inquiries {
			add(in)
			questions, in.put = append(questions, in.questions[in.put:]...), len(in.questions)
		}
		s.askAll(ctx, questions)
	}
	var noted []*question
	for _, in := range inquiries {
		if in.askNoted(); in.noted != nil {
			noted = append(noted, in.noted)
		}
	}
	s.askAll(ctx, noted)
	return inquiries
}

func (s *sender) askAll(ctx context.Context, questions []*question) {
	byCloudlet := make([][]*question, len(s.router.cloudlets))
	for _, q := range questions {
		if q.answer.Status == 0 {
			byCloudlet[q.to] = append(byCloudlet[q.to], q)
		}
	}
	atEach(byCloudlet, func(to int, questions []*question) {
		cloudlet := s.router.cloudlets[to]
		if !s.lost[to] {
			if err := s.search(ctx, to, s.patience); err != nil {
				s.giveUp(ctx, to, questions[0].form, err)
			}
		}
		for len(questions) > 0 && !s.lost[to] {
			r := newBatch(cloudlet, savedPath)
			for i := 0; i < len(questions) && !r.full(); i++ {
				r.add(encode(&questions[i].Report))
			}
			answers, err := s.post(ctx, cloudlet, r)
			if err != nil {
				s.giveUp(ctx, to, questions[0].form, err)
			}
			for i, answer := range answers {
				questions[i].answer = answer
			}
			questions = questions[len(answers):]
		}
	})
}

// claim is an id at a cloudlet.
type claim struct {
	to           int
	reporter, id string
}

// plan counts the rows that are not to be sent, and returns the others for each cloudlet, but for those that it leaves for later.
func (s *sender) plan(inquiries []*inquiry, later *laterLines) (fresh [][]*item, strays map[stray]bool) {
	fresh, strays = make([][]*item, len(s.router.cloudlets)), map[stray]bool{}
	claimed := map[claim]*item{}
	for _, in := range inquiries {
		if later.takesInTurn(in.item) || later.takesReturning(in) || s.skips(in) {
			continue
		}
		now := in.asked(in.to)
		other := claimed[claim{in.to, in.Reporter, in.ID}]
		if in.apart != nil {
			in.item = in.apart
			s.progress.caution(in.At, "the row may be older than a trouble that its sender has reported, so it is saved as taken back, and ends nothing")
		} else if now.taken() && !in.restores || other != nil && (other.gist() != in.gist() || other.Marks.Contradict(in.Marks)) {
			in.ID = in.renamed()
			s.progress.caution(in.At, "the id belongs to a different report, so the row is saved beside it as ID~HASH")
		}
		in.followOriginal()
		in.settle(fate{true, in.to, in.ID, 0})
		key := claim{in.to, in.Reporter, in.ID}
		if first := claimed[key]; first != nil && later.takesLineOf(key, in.item, first.notes() != in.notes()) {
			continue
		} else if first != nil {
			s.progress.add(Counts{Repeated: 1})
			continue
		}
		claimed[key] = in.item
		later.noteSent(in)
		s.noteStance(in)
		if s.used[in.to] = true; in.to != s.router.own(in.item) && in.apart == nil {
			strays[stray{in.senderKey(), s.router.cloudlets[in.to].ID}] = true
		}
		s.router.address(in.item, now.answer.Producer)
		fresh[in.to] = append(fresh[in.to], in.item)
	}
	return fresh, strays
}

// skips counts a row that is saved already, or may be, or must wait for an earlier row of its sender's.
func (s *sender) skips(in *inquiry) bool {
	i := slices.IndexFunc(in.questions, func(q *question) bool { return q.found() && q != in.copy })
	if in.copy != nil {
		switch s.judgeCopy(in) {
		case keepCopy:
			i = slices.Index(in.questions, in.copy)
		case correctCopy:
			in.CorrectsID = in.copy.ID
			if slices.ContainsFunc(in.questions, func(q *question) bool { return q.superseded }) {
				in.ID, in.restores = withSuffix(in.ID, digestOf([]byte(in.copy.ID+in.gist().String()))), true
			}
			s.progress.caution(in.At, "an earlier import read the row otherwise, so it is saved as a correction of that report")
		case sendBeside:
			s.progress.caution(in.At, "an earlier import saved a row like this one, which lacks its call for help or is another's, so it is saved beside that")
		case askUser:
			s.progress.caution(in.At, "an earlier release saved a report that has only some of this row's cells, so that may be another household's: "+twinsRemedy)
			s.progress.add(Counts{Unsent: 1})
			return true
		}
	}
	if i < 0 {
		unknown := slices.ContainsFunc(in.questions, func(q *question) bool { return q.answer.Status == 0 })
		if in.mayBeShifted {
			s.progress.caution(in.At, "an earlier import saved a row in the same words, whose time may be this one's under another --zone or --dates: "+twinsRemedy)
		}
		if in.mayBeUnmarked {
			s.progress.caution(in.At, "an earlier release saved a call in the same words, from a row with other cells, so that may be another household's: "+twinsRemedy)
		}
		if unknown || in.mayBeShifted || in.mayBeUnmarked || s.needsToken(in) || s.heldBack[in.Reporter] {
			s.heldBack[in.Reporter] = in.Reporter != ""
			s.progress.add(Counts{Unsent: 1})
			return true
		}
		return false
	}
	if in.noted != nil && in.noted.answer.Status == 0 {
		s.progress.add(Counts{Unsent: 1})
		return true
	}
	if s.waitsForLaterLines(in, in.questions[i]) {
		return true
	}
	if in.hasNewNotes() && s.noteUndoesAllClear(in) {
		s.progress.caution(in.At, undoesAllClear)
		s.progress.add(Counts{Unsent: 1})
		return true
	} else if in.hasNewNotes() && in.canAddNotes() {
		in.addNotes()
		s.progress.caution(in.At, "the call has gained a note since it was imported, so it is saved as a correction of that report")
		return false
	} else if in.hasNewNotes() {
		s.progress.caution(in.At, hasNoSender)
		s.progress.add(Counts{Unsent: 1})
		return true
	}
	if in.noted != nil && in.noted.answer.NotedOver > 0 {
		s.progress.caution(in.At, "the call had this note before, and keeps the one that has replaced it, as this file may be the older: word the note otherwise if it is true again")
	}
	q := in.questions[i]
	in.settle(fate{true, q.to, q.ID, q.answer.Seq})
	s.used[q.to] = true
	// Only sending compares the photos, and mends any that the cloudlet has lost.
	if q == in.asked(q.to) && q.answer.Status == http.StatusOK && len(in.Photos) > 0 {
		in.to = q.to
		return false
	}
	if q == in.copy && !covers(&q.form.Report, &in.Report) {
		s.progress.caution(in.At, "an earlier import saved the row without some of its cells, which stay left out; a change to its text saves it again")
	}
	s.progress.add(Counts{Repeated: 1})
	return true
}

// needsToken reports whether a row is an all-clear whose cloudlet has not said what else its sender has sent, or
// may be among reports that the cloudlet has withheld.
func (s *sender) needsToken(in *inquiry) bool {
	if s.traces.ends[in.to].Withheld {
		s.progress.caution(in.At, `the cloudlet has rows that an earlier release imported, and only --token lets the import see whether this is one; give the "token" in its settings file`)
		return true
	}
	if s.traces.ends[in.to].Senders || !in.hasOrder() || in.stance() != feature.Disputing {
		return false
	}
	s.progress.caution(in.At, `an all-clear is sent only with --token, which lets the import see whether its sender has called since; give the "token" in the cloudlet's settings file`)
	return true
}

func (it *item) settle(f fate) {
	if it.fate != nil {
		*it.fate = f
	}
}

// followOriginal takes a correction to its original's cloudlet, and names the original as that knows it.
func (in *inquiry) followOriginal() {
	if in.original == nil || !in.original.fate.settled {
		return
	}
	known := in.original.fate
	in.to, in.Corrects, in.CorrectsID = known.to, known.seq, known.id
}
