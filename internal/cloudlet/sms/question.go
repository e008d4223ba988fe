package sms

import (
	"slices"
	"strings"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// The sender of a message that is no call, and may be a plea, is asked whether a life is in danger. Their answer is saved as a
// correction of that message, with the form's tick for a yes. An answer is about the message that was last asked about.

const (
	// An answer is matched among the reports of the last answerFor, and at most the last mostSearched, searchStep at a time.
	answerFor    = 24 * time.Hour
	mostSearched = 200_000
	searchStep   = 2000
	// noRemark shows a commander the answer, which the reader of the report does not get.
	noRemark = "Is a life in danger: "
)

func (d *Desk) reader() *feature.Extractor { return feature.ExtractorOf(d.rules().Vocabulary()) }

// replyTo returns the reply to a report that has been saved, and its language.
func (d *Desk) replyTo(saved *report.Report) (_ sortOfReply, language string) {
	language = d.reader().LanguageOf(saved.Text)
	switch {
	case saved.NoDanger:
		return noReply, ""
	case d.saysNoDrill(saved):
		return realReceipt, ""
	case saved.Danger:
		asked, _, _ := strings.Cut(saved.Text, "\n")
		return calledReceipt, d.reader().LanguageOf(asked)
	case d.reader().Extract(saved, nil).PleaChance == 0:
		return receipt, language
	}
	// What a caller writes reaches the commanders anyway. In doubt they are asked.
	if earlier, _ := d.textsOf(saved.Reporter, call.FollowFor); slices.ContainsFunc(earlier, d.isCall) {
		return receipt, language
	}
	return question, language
}

func (d *Desk) isCall(text store.Saved) bool { return d.reader().Extract(&text.Report, nil).Danger }

func (d *Desk) isDoubtful(text store.Saved) bool {
	return d.reader().Extract(&text.Report, nil).PleaChance > 0
}

// asAnswer returns a yes or a no as the correction that it makes, and any other message as it is.
func (d *Desk) asAnswer(told report.Report) (report.Report, error) {
	if d.saysNoDrill(&told) {
		return d.asRealCall(told)
	}
	yes := saysYes(told.Text)
	if !yes && !saysNo(told.Text) {
		return told, nil
	}
	earlier, err := d.textsOf(told.Reporter, answerFor)
	if err != nil {
		return told, err
	}
	// Only what has come since the sender's last call, and the hours that follow it, can have been asked about.
	for i, text := range slices.Backward(earlier) {
		if d.isCall(text) {
			earlier = slices.DeleteFunc(earlier[i+1:], func(later store.Saved) bool { return later.Received.Sub(text.Received) < call.FollowFor })
			break
		}
	}
	// A yes may also follow a no.
	open := slices.DeleteFunc(earlier, func(text store.Saved) bool { return !d.isDoubtful(text) && (!yes || !text.Report.NoDanger) })
	lastAsked := d.pacer.lastAsked(told.Contact)
	i := slices.IndexFunc(open, func(text store.Saved) bool {
		return lastAsked != "" && (text.Report.ID == lastAsked || text.Report.CorrectsID == lastAsked)
	})
	// A restart forgets which was asked about. A yes is then about the newest, and a no counts only if there is just one.
	if isPlain := yes || lastAsked == "" && len(open) == 1; i < 0 && isPlain {
		i = len(open) - 1
	}
	if i < 0 {
		return told, nil
	}
	asked := &open[i].Report
	if told.Danger = yes; yes && d.namesAnotherPlace(&told, asked) {
		return told, nil // It is a call by itself, since one row cannot be in two places.
	}
	if told.CorrectsID = asked.ID; !yes {
		told.NoDanger, told.Text, told.Remarks = true, asked.Text, noRemark+told.Text
		return told, nil
	}
	return restating(told, asked), nil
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

// isAnswerIn reports whether a saved report is what asAnswer made of a text.
func isAnswerIn(saved *report.Report, text string) bool {
	return saved.Danger && saved.Text == text || saved.IsCorrection() && (strings.HasSuffix(saved.Text, "\n"+text) || saved.Remarks == noRemark+text)
}

// textsOf returns, the oldest first, a sender's texts of the log's last hours that no answer has replaced.
func (d *Desk) textsOf(reporter string, within time.Duration) (texts []store.Saved, err error) {
	var newest time.Time
	isOld := func(saved store.Saved) bool { return !saved.Received.IsZero() && newest.Sub(saved.Received) > within }
	head, hasPassed := d.log.Head(), false
	for through := head; through > 0 && head-through < mostSearched && !hasPassed && err == nil; {
		after, step := through-min(through, searchStep), []store.Saved{}
		err = store.ScanPastDamage(d.log, after, through, func(saved store.Saved) error {
			if saved.Received.After(newest) {
				newest = saved.Received
			}
			if hasPassed = hasPassed || isOld(saved); saved.Report.Reporter == reporter {
				step = append(step, saved)
			}
			return nil
		}, func(uint64) {})
		texts, through = append(step, texts...), after
	}
	if mode, _ := d.log.Mode(); mode == store.Holding && err == nil {
		err = d.log.EachHeld(func(saved store.Saved, _ []store.Digest) error {
			if saved.Report.Reporter == reporter {
				texts = append(texts, saved)
			}
			return nil
		})
	}
	replaced := map[string]bool{}
	for i, text := range texts {
		if replaced[text.Report.CorrectsID] = true; text.Received.IsZero() { // It has come since the cloudlet last knew the time.
			texts[i].Received = newest
		}
	}
	return slices.DeleteFunc(texts, func(text store.Saved) bool { return replaced[text.Report.ID] || isOld(text) }), err
}
