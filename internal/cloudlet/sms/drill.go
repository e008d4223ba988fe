package sms

import (
	"slices"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// In a drill, each reply says so, and how to say that an emergency is real. Whoever does that is no longer told of the exercise.

func (d *Desk) saysNoDrill(r *report.Report) bool { return d.rules().Settings.Drill && r.SaysNoDrill() }

// asRealCall makes a call of such a text. It takes along the words of the one before, which a bare "REAL" is about.
func (d *Desk) asRealCall(told report.Report) report.Report {
	told.Danger = true
	if earlier := d.senders.textsOf(told.Reporter); len(earlier) > 0 && !d.namesAnotherPlace(&told, &earlier[len(earlier)-1].Report) {
		return restating(told, &earlier[len(earlier)-1].Report)
	}
	return told
}

func (d *Desk) takesForAnActor(number string) bool {
	if !d.rules().Settings.Drill {
		return false
	}
	texts := d.senders.textsOf(d.reporterOf(number))
	return !slices.ContainsFunc(texts, func(text store.Saved) bool { return text.Report.SaysNoDrill() })
}
