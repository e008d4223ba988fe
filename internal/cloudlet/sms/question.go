package sms

import (
	"slices"
	"strings"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/step/feature"
)

// The sender of a message that is no call, and may be a plea, is asked whether a life is in danger. Their answer is saved as a
// correction of that message, with the form's tick for a yes.
//
// A text answers the last question, or commander's answer, that its phone was sent before it was written. But a yes always counts,
// since it may be for either, and a no counts only where that is known. Any other text after the question gets it again, or else makes a call.

const (
	// These remarks show a commander what the reader of the report does not get.
	noRemark      = "Is a life in danger: "
	unclearRemark = "Asked whether a life is in danger, and did not say no"
	eitherRemark  = "This yes came after a commander's text, and may answer that"
	// unclearSuffix ends the ID of the call that such a remark is on.
	unclearSuffix = "-unanswered"
)

// turn is what a text means in the talk with its phone.
type turn struct {
	// text is what is saved for it, and call, unless nil, what is saved first because it is no answer.
	text report.Report
	call *report.Report
	// again, unless nil, is the text that its sender is to be asked about once more.
	again *report.Report
}

// readerOf is the reader of one version of the rules, which takes long to look up.
type readerOf struct {
	rules *rules.Rules
	*feature.Extractor
}

func (d *Desk) reader() *feature.Extractor {
	last, now := d.lastReader.Load(), d.rules()
	if last == nil || last.rules != now {
		last = &readerOf{now, feature.ExtractorOf(now.Vocabulary())}
		d.lastReader.Store(last)
	}
	return last.Extractor
}

// replyTo returns the reply to a turn that has been saved, and the text that the reply is about.
func (d *Desk) replyTo(t *turn) (_ sortOfReply, about *report.Report) {
	saved := &t.text
	switch {
	case saved.NoDanger:
		return noReply, saved
	case d.saysNoDrill(saved):
		return realReceipt, saved
	case saved.Danger:
		return calledReceipt, saved
	case t.call != nil:
		return calledReceipt, t.call
	case t.again != nil:
		return questionAgain, t.again
	// What a caller writes reaches the commanders anyway.
	case !d.isDoubtful(store.Saved{Report: *saved}) || d.hasJustCalled(d.senders.textsOf(saved.Reporter)):
		return receipt, saved
	}
	return question, saved
}

// languageOf goes by the words that were asked about, if a report has their answer too.
func (d *Desk) languageOf(r *report.Report) string {
	text := r.Text
	if r.Danger {
		text, _, _ = strings.Cut(text, "\n")
	}
	return d.reader().LanguageOf(text)
}

func (d *Desk) isCall(text store.Saved) bool { return d.reader().Extract(&text.Report, nil).Danger }

func (d *Desk) isDoubtful(text store.Saved) bool {
	return d.reader().Extract(&text.Report, nil).PleaChance > 0
}

// hasJustCalled reports whether one of a sender's texts is a call that the hubs still follow.
func (d *Desk) hasJustCalled(texts []store.Saved) bool {
	newest := d.senders.lastStamp()
	return slices.ContainsFunc(texts, func(text store.Saved) bool { return newest.Sub(text.Received) < call.FollowFor && d.isCall(text) })
}

// turnOf reads a text that is not saved yet. It was written at some time up to writtenBy.
func (d *Desk) turnOf(m message, told report.Report, writtenBy time.Time) turn {
	if d.saysNoDrill(&told) {
		return turn{text: d.asRealCall(told)}
	}
	sent, texts := d.pacer.promptsTo(m.from), d.senders.textsOf(told.Reporter)
	open := d.askable(texts, sent.asked)
	if earlier := slices.DeleteFunc(slices.Clone(open), func(text store.Saved) bool { return isLater(&text.Report, &told) }); len(earlier) > 0 {
		open = earlier
	}
	if len(open) == 0 {
		return turn{text: told}
	}
	// A restart forgets which text was asked about, and a late text was written before the newest question.
	i := slices.IndexFunc(open, func(text store.Saved) bool {
		return text.Report.ID == sent.asked || isVersionOf(&text.Report, sent.asked)
	})
	wasAsked := i >= 0
	if !wasAsked {
		i = len(open) - 1
	}
	asked := &open[i].Report
	answersACommander := sent.answeredAt.After(sent.askedAt) && sent.answeredAt.Before(writtenBy)
	if saysYes(told.Text, d.languageOf(asked)) {
		if answersACommander {
			told.Remarks = eitherRemark
		}
		if told.Danger = true; d.namesAnotherPlace(&told, asked) {
			return turn{text: told} // It is a call by itself, since one row cannot be in two places.
		}
		return turn{text: restating(told, asked)}
	}
	precedesTheQuestion := isLater(asked, &told) || sent.askedAt.After(writtenBy) && wasAsked
	if asked.NoDanger || precedesTheQuestion || answersACommander {
		return turn{text: told}
	}
	isSure, isNo := wasAsked && !d.backlog.mayHold(m) && !sent.triedAt.After(sent.askedAt), saysNo(told.Text)
	if mayEndACall := isNo && onlySaysWell(told.Text) && slices.ContainsFunc(texts, d.isCall); mayEndACall {
		return turn{text: told}
	}
	hadNothingElseToAnswer := func() bool {
		return len(open) == 1 && !d.hasAnAnswer(texts) && (wasAsked || !slices.ContainsFunc(texts, d.isCall))
	}
	if isNo && (isSure || hadNothingElseToAnswer()) {
		told.CorrectsID, told.NoDanger, told.Text, told.Remarks = asked.ID, true, asked.Text, noRemark+told.Text
		return turn{text: told}
	}
	wasSentAnotherQuestion, makesACall := !wasAsked && sent.asked != "", !isNo && d.isCall(store.Saved{Report: told})
	if wasSentAnotherQuestion || makesACall || !phoneNumber.MatchString(m.from) || d.hasJustCalled(texts) {
		return turn{text: told}
	}
	return d.pressFor(m, told, asked, isNo)
}

// pressFor returns the turn of a text that leaves the question about an earlier one open.
func (d *Desk) pressFor(m message, told report.Report, asked *report.Report, isNo bool) turn {
	mayBeAPlea := !isNo && d.isDoubtful(store.Saved{Report: told})
	switch now := time.Now(); {
	case mayBeAPlea && d.pacer.wouldAllow(m, question, now): // It gets a question of its own.
		return turn{text: told}
	case !isNo && !d.pacer.wouldAllow(m, questionAgain, now):
		return turn{text: told, call: new(unclearCall(told, asked.ID, asked.Text))}
	case mayBeAPlea && d.namesAnotherPlace(&told, asked):
		return turn{text: told, again: &told}
	}
	return turn{text: told, again: asked}
}

// unclearCall returns the call that a text makes of an earlier one, by not answering the question about it.
func unclearCall(told report.Report, askedID, askedText string) report.Report {
	told.ID, told.CorrectsID, told.Text, told.Remarks, told.Danger = told.ID+unclearSuffix, askedID, askedText, unclearRemark, true
	return told
}

// askable returns those of a sender's texts that a yes may be about: the one that was asked about, and any other that can have been. A yes may follow a no.
func (d *Desk) askable(texts []store.Saved, asked string) (open []store.Saved) {
	var called *time.Time
	for _, text := range texts {
		followsACall := called != nil && text.Received.Sub(*called) < call.FollowFor
		switch read := d.reader().Extract(&text.Report, nil); {
		case read.Danger && text.Report.IsCorrection():
			open, called = nil, &text.Received // The question has had its yes.
		case read.Danger:
			called = &text.Received
		case text.Report.ID == asked || text.Report.NoDanger || read.PleaChance > 0 && !followsACall:
			open = append(open, text)
		}
	}
	return open
}

func isVersionOf(r *report.Report, id string) bool { return id != "" && r.CorrectsID == id }

// isLater reports whether one text is known to have been written after another.
func isLater(a, b *report.Report) bool {
	ofA, hasA := report.ParseTime(a.Time)
	ofB, hasB := report.ParseTime(b.Time)
	return hasA && hasB && ofA.After(ofB)
}

// hasAnAnswer reports whether a commander has answered any of some texts.
func (d *Desk) hasAnAnswer(texts []store.Saved) bool {
	answers, _, _ := d.answers(0)
	return slices.ContainsFunc(answers, func(answer call.Reply) bool {
		return slices.ContainsFunc(texts, func(text store.Saved) bool { return slices.Contains(answer.To, text.Report.Origin.ID) })
	})
}

// restating returns an answer that replaces an earlier text, and has its words. The sender's other texts may be about other places, so the hubs relate them to the call.
func restating(told report.Report, earlier *report.Report) report.Report {
	room := max(report.MaxTextBytes-len(told.Text)-1, 0)
	told.CorrectsID, told.Text = earlier.ID, strings.ToValidUTF8(earlier.Text[:min(len(earlier.Text), room)], "")+"\n"+told.Text
	return told
}

// namesAnotherPlace reports whether a text names a place, and its answer one that the text does not.
func (d *Desk) namesAnotherPlace(answer, asked *report.Report) bool {
	known := d.reader().Extract(asked, nil).Phrases
	isNew := func(p *feature.Phrase) bool {
		return !slices.ContainsFunc(known, func(q *feature.Phrase) bool { return p.Names[0] == q.Names[0] })
	}
	return len(known) > 0 && slices.ContainsFunc(d.reader().Extract(answer, nil).Phrases, isNew)
}

// isAnswerIn reports whether a saved report is what turnOf made of a text.
func isAnswerIn(saved *report.Report, text string) bool {
	restates := strings.HasSuffix(saved.Text, "\n"+text)
	return saved.Danger && (saved.Text == text || restates) || saved.IsCorrection() && (restates || saved.Remarks == noRemark+text)
}
