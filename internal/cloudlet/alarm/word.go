package alarm

import (
	"errors"
	"reflect"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// word is why a report travels, and which other reports it names. How it bears on those is for package scene to work out.
type word struct {
	says call.Word
	// corrects is the key of the message that it replaces, or 0.
	corrects uint64
	// These are those of a call.Call.
	ends  []uint64
	stray bool
	// unread means that it travels only because the reader does not know its language, or that of another message of its sender's.
	unread bool
	// doubtful means that it travels only because it, or another message of its sender's, may be a plea.
	doubtful bool
	// positionOnly means that it repeats the words of that message, and adds a photo's position.
	positionOnly bool
}

// wordOf returns nil for a report that need not travel: it is no call, and no later word of a caller. An error means that it cannot tell.
func (a *Alarm) wordOf(r reader, got *reading) (*word, error) {
	replaced, err := a.replacedBy(r, got)
	if err != nil {
		return nil, err
	}
	w := &word{says: call.FollowUp, corrects: replaced.key}
	switch {
	case replaced.samePlea:
		w.positionOnly = true
		if replaced.call != nil && replaced.unplaced && got.Source == feature.Pin {
			return w, nil
		}
		return nil, nil
	case got.Danger:
		w.says = call.Danger
		return w, nil
	case replaced.call != nil:
		w.says = saysOfCorrected(got, replaced.call)
		return w, nil
	}
	known, called, err := a.callerOf(r, got)
	mayBeAPlea := r.mayHideAPlea(got) || a.history.followsUnread(got)
	if err != nil && !mayBeAPlea {
		return nil, err
	}
	w.says, w.stray = saysByItself(got), !called && !a.returnsUnderNewName(r, got)
	switch withdraws := got.Report.Withdraws; {
	case w.stray && mayBeAPlea && !withdraws:
		w.stray, w.unread = false, got.Report.Contact == "" // with a contact it is listed among the calls
	case w.stray && withdraws && replaced.last != nil && (mayBeAPlea || r.mayHideAPlea(replaced.last)):
		w.stray, w.unread = false, true
	case w.stray && !replaced.elsewhere, withdraws && replaced.last != nil && replaced.last.Seq < known.first:
		return nil, nil
	case !got.Report.IsCorrection():
		if w.ends = known.endedBy(got); len(w.ends) > 0 {
			w.says = call.AllClear
		}
	}
	return w, nil
}

// saysByItself is what a report that is no call says, if it ends none.
func saysByItself(got *reading) call.Word {
	if got.Report.Withdraws {
		return call.TakenBack
	}
	return call.FollowUp
}

// mayHideAPlea reports whether the reader lacks a text's language. A word or two that it knows, such as "gas", say nothing of the rest.
func (r reader) mayHideAPlea(got *reading) bool {
	return !got.muted && (got.Unread || r.Extractor.MayBeForeign(got.Report.Text))
}

// saysOfCorrected is what a report that is no call itself says of the call that it corrects.
func saysOfCorrected(got, plea *reading) call.Word {
	unticked := plea.Report
	unticked.Danger = false
	// In place of the call itself, "we" takes in whoever the call was about.
	ours := plea.Trouble()
	ours.People = feature.We
	switch {
	case got.Report.Withdraws:
		return call.TakenBack
	case (got.Ends(plea.Trouble()) || got.Ends(ours)) && !got.Elsewhere(&plea.Features):
		return call.AllClear
	case plea.Report.Danger && saySame(got.Report, unticked):
		return call.Corrected
	}
	return call.FollowUp
}

// trouble returns the hazards that a report plainly tells of outside its names: "18 Example Lane" is no blocked road.
func (r reader) trouble(got *reading) feature.KindSet {
	f := r.Extractor.Extract(&report.Report{Text: textBesideNames(got), Tags: got.Report.Tags}, nil)
	if f.Guessed {
		return 0
	}
	return f.Kinds & got.Kinds &^ r.kindsOfSafety()
}

func (r reader) kindsOfSafety() (kinds feature.KindSet) {
	for i, kind := range r.Rules.Lexicon.Kinds {
		if kind.Name == "rescue" || kind.Name == "medical" || kind.Name == "missing" {
			kinds |= 1 << (i + 1)
		}
	}
	return kinds
}

// versions are those that a correction replaces.
type versions struct {
	// last is the newest that did more than change photos, and call the newest that was a call. Either may be nil.
	last, call *reading
	// samePlea means that the correction only changes the photos of a version, and unplaced that this had no position of its own.
	samePlea, unplaced bool
	// key is that of last, or of a report that the log lacks and the correction names by its origin, or 0.
	key uint64
	// elsewhere means that the log lacks the first version, which may be a call at another cloudlet.
	elsewhere bool
	// doubtful means that any of them may be a plea.
	doubtful bool
}

// replacedBy follows a report's corrections back to a call, or to its first version.
func (a *Alarm) replacedBy(r reader, got *reading) (v versions, _ error) {
	// A longer chain is a flood, whose sender is known as a caller.
	const mostSteps = 64
	for step, newer := 0, got; step < mostSteps && (v.last == nil || v.call == nil); step++ {
		older, err := a.correctedBy(r, newer)
		if err != nil {
			return v, err
		}
		photosOnly := older != nil && onlyPhotosDiffer(&newer.Saved, &older.Saved)
		if newer == got && photosOnly {
			v.samePlea, v.unplaced = true, older.Source == feature.Nowhere || older.Source == feature.Site
		}
		if travelled := !photosOnly && isMessage(&newer.Saved); newer != got && travelled && v.last == nil {
			v.last, v.key = newer, unread(&newer.Saved).Key
		}
		if older == nil {
			v.elsewhere = newer.Report.IsCorrection()
			break
		}
		if older.Danger && v.call == nil {
			v.call = older
		}
		v.doubtful = v.doubtful || older.pleaChance() > 0
		newer = older
	}
	if target := got.Report.CorrectsOrigin; v.last == nil && !target.IsZero() && !target.Upgraded() {
		v.key = call.KeyOf(target)
	}
	return v, nil
}

// correctedBy returns nil for a report that corrects none, or one that the log lacks. A correction may have overtaken its report.
func (a *Alarm) correctedBy(r reader, got *reading) (*reading, error) {
	var saved store.Saved
	var err error
	switch content := &got.Report; {
	case content.Corrects != 0:
		saved, err = a.reports.Get(content.Corrects)
	case a.held != nil: // it is read again once the log is back
	case !content.CorrectsOrigin.IsZero():
		saved, err = a.Log.FindOrigin(content.CorrectsOrigin)
	case content.CorrectsID != "":
		saved, err = a.Log.Find(content.Reporter, content.CorrectsID)
	}
	switch {
	case errors.Is(err, store.ErrNotFound), err == nil && (saved.Seq == 0 || saved.Report.Reporter != got.Report.Reporter):
		return nil, nil
	case err != nil:
		return nil, err
	}
	return r.read(saved), nil
}

// onlyPhotosDiffer reports whether a correction adds or removes photos, and says nothing new.
func onlyPhotosDiffer(newer, older *store.Saved) bool {
	losesPosition := older.Report.PhotoLocation != nil && !older.Report.PhotoLocation.Matches(newer.Report.PhotoLocation)
	return newer.Report.PhotosOnly || newer.Photos+older.Photos > 0 && !losesPosition && saySame(newer.Report, older.Report)
}

func saySame(a, b report.Report) bool {
	said := func(r report.Report) report.Report {
		r = r.Words()
		r.Time, r.PhotoLocation = "", nil
		return r
	}
	return reflect.DeepEqual(said(a), said(b))
}
