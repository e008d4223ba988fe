package sms

import (
	"slices"

	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

// In a drill, each reply says so, and how to say that an emergency is real. Whoever does that is no longer told of the exercise.

func (d *Desk) saysNoDrill(r *report.Report) bool { return d.rules().Settings.Drill && r.SaysNoDrill() }

// asRealCall makes a call of such a text. It takes along the words of the one before, which a bare "REAL" is about.
func (d *Desk) asRealCall(told report.Report) (report.Report, error) {
	told.Danger = true
	earlier, err := d.textsOf(told.Reporter, answerFor)
	if err != nil || len(earlier) == 0 {
		return told, nil //nolint:nilerr // The call must not wait for its sender's earlier words.
	}
	if last := &earlier[len(earlier)-1].Report; !d.namesAnotherPlace(&told, last) {
		return restating(told, last), nil
	}
	return told, nil
}

func (d *Desk) takesForAnActor(number string) bool {
	if !d.rules().Settings.Drill {
		return false
	}
	texts, _ := d.textsOf(d.reporterOf(number), answerFor) // Those that can be read will do.
	return !slices.ContainsFunc(texts, func(text store.Saved) bool { return text.Report.SaysNoDrill() })
}
