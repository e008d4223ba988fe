package sms

import (
	"log/slog"
	"slices"
	"strings"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// In a drill, each reply says so, and how to say that an emergency is real. Whoever does that is no longer told of the exercise.

// saysNoDrill also hears a reply that comes after the drill's end.
func (d *Desk) saysNoDrill(r *report.Report) bool {
	operations, _ := d.log.Operations()
	now, _ := d.log.Now()
	return (d.rules().Settings.Drill || operations.HeedsNoDrill(now)) && r.SaysNoDrill()
}

// asRealCall makes a call of such a text. It takes along the words of the one before, which a bare "REAL" is about.
func (d *Desk) asRealCall(told report.Report) report.Report {
	told.Danger = true
	switch earlier := d.senders.textsOf(told.Reporter); {
	case len(earlier) == 0:
		return d.withWordsFromTheDrill(told)
	case d.namesAnotherPlace(&told, &earlier[len(earlier)-1].Report):
		return told
	default:
		return restating(told, &earlier[len(earlier)-1].Report)
	}
}

// withWordsFromTheDrill takes along all that the sender has left in a drill that has just ended, since the hubs have dropped that.
func (d *Desk) withWordsFromTheDrill(told report.Report) report.Report {
	left, err := d.log.LeftInTheDrill(told.Reporter)
	if err != nil {
		slog.Warn("cannot read all that a real caller has written in the drill", "error", err)
	}
	for _, text := range slices.Backward(left) {
		if !strings.Contains(told.Text, text.Report.Text) {
			told.Text = restating(told, &text.Report).Text
		}
	}
	return told
}

func (d *Desk) takesForAnActor(number string) bool {
	if !d.rules().Settings.Drill {
		return false
	}
	return !slices.ContainsFunc(d.senders.allTextsOf(d.reporterOf(number)), d.provesReal)
}

// isFromBeforeTheDrill reports whether an answer is, or a text that it answers. It is real then, whatever its reader has played since.
func (d *Desk) isFromBeforeTheDrill(answer call.Reply) bool {
	operations, _ := d.log.Operations()
	drill := operations.Running().ID
	return drill != 0 && answer.At.Before(drill.Time()) || slices.ContainsFunc(answer.To, func(origin report.OriginID) bool {
		text, err := d.log.FindOrigin(origin)
		return err == nil && d.log.CameBeforeTheDrill(&text)
	})
}

// provesReal reports whether the hubs have a text, and take its sender for real by it. Whoever else is in danger must be told to say so.
func (d *Desk) provesReal(text store.Saved) bool {
	return text.Report.SaysNoDrill() || d.log.CameBeforeTheDrill(&text) && !d.log.IsSettled(text.Seq) && (d.isCall(text) || d.isDoubtful(text))
}
