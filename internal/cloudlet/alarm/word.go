package alarm

import (
	"errors"
	"reflect"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/call"
	"crest/internal/model/report"
	"crest/internal/step/feature"
)

// word is what a report says to the commanders.
type word struct {
	says call.Word
	// corrects is the key of the message that it replaces, or 0.
	corrects uint64
	// These are those of a call.Call.
	aside, unrelated, bare, reports, stray, late, overtaken bool
	ends                                                    []uint64
	// calledFor is that of its sender.
	calledFor []subjects
	// adds means that a correction only adds to its call.
	adds bool
	// offSubject means that it is plainly not about its sender's danger, and so need not hurry.
	offSubject bool
	// visiting means that its sender called at another cloudlet, so "here" is only where they are now.
	visiting bool
	// unread means that it travels only because the reader does not know its language.
	unread bool
	// doubtful means that it travels only because it, or another message of its sender's, may be a plea.
	doubtful bool
	// foreign means that it is such a text itself, and not only beside one.
	foreign bool
	// predates means that it was imported, with an earlier time than its sender's calls.
	predates bool
	// positionOnly means that it repeats the words of that message, and adds a photo's position.
	positionOnly bool
}

// wordOf returns nil for a report that is no call, and no later word of a caller. An error means that it cannot tell.
func (a *Alarm) wordOf(r reader, got *reading) (*word, error) {
	replaced, err := a.replacedBy(r, got)
	if err != nil {
		return nil, err
	}
	w := &word{says: call.FollowUp, corrects: replaced.key, adds: got.Report.IsCorrection() && !rewrites(got, replaced.call)}
	// "Please call us" adds to a call, if there is one. On a form, which tablets share, it may be the next household's.
	readAsPlea := got.Danger && !got.Report.Danger && !got.Report.IsCorrection()
	if readAsPlea && !fromForm(got) && isBare(got) {
		if known, called, err := a.callerOf(r, got); err == nil && called && !known.late {
			w.visiting = known.first == 0
			return r.wordOnCall(w, got, known, false), nil
		}
	}
	switch {
	case replaced.samePlea:
		w.positionOnly = true
		if replaced.call != nil && replaced.unplaced && got.Source == feature.Pin {
			return w, nil
		}
		return nil, nil
	case got.Danger:
		w.says, w.bare = call.Danger, wordOfCall(got).bare
		return w, nil
	case replaced.call != nil:
		return r.wordOnCorrected(w, got, replaced.call), nil
	}
	known, called, err := a.callerOf(r, got)
	if err != nil && !r.mayHideAPlea(got) && !a.history.followsUnread(got) {
		return nil, err
	}
	w.stray = !called && !a.returnsUnderNewName(r, got)
	if w.stray && (a.history.followsUnread(got) && !got.Report.Withdraws || r.mayHideAPlea(got)) {
		w = &word{says: call.FollowUp, corrects: w.corrects, unread: got.Report.Contact == ""} // with a contact it is listed among the calls
		if w.foreign = r.mayHideAPlea(got); !w.foreign {
			w.bare, w.reports = isBare(got), r.trouble(got) != 0
		}
		return w, nil
	}
	if w.stray && got.Report.Withdraws && replaced.last != nil && (r.mayHideAPlea(replaced.last) || a.history.followsUnread(got)) {
		return &word{says: call.TakenBack, corrects: w.corrects, unread: true}, nil
	}
	if w.stray && !replaced.elsewhere {
		return nil, nil
	}
	takesBackOther := got.Report.Withdraws && replaced.last != nil && replaced.last.Seq < known.first
	if takesBackOther {
		return nil, nil
	}
	w.visiting, w.late = known.first == 0, known.late && !r.mayHideAPlea(got) && !a.history.followsUnread(got)
	w.foreign = w.visiting && r.mayHideAPlea(got) // It may have travelled before its sender was known to have called.
	return r.wordOnCall(w, got, known, false), nil
}

func wordOfCall(got *reading) *word {
	return &word{says: call.Danger, bare: got.People&^feature.We == 0}
}

// mayHideAPlea reports whether the reader lacks a text's language. A word or two that it knows, such as "gas", say nothing of the rest.
func (r reader) mayHideAPlea(got *reading) bool {
	return !got.muted && (got.Unread || r.Extractor.MayBeForeign(got.Report.Text))
}

// wordOnCorrected completes the word of a report that is no call itself, and corrects one.
func (r reader) wordOnCorrected(w *word, got, plea *reading) *word {
	r.wordOnCall(w, got, callerOfOne(plea), true)
	if w.says != call.FollowUp {
		return w
	}
	unticked := plea.Report
	unticked.Danger = false
	// In place of the call itself, "we" takes in whoever the call was about.
	ours := plea.Trouble()
	ours.People = feature.We
	switch {
	case got.Ends(ours) && !got.Elsewhere(&plea.Features):
		w.says = call.AllClear
	case plea.Report.Danger && saySame(got.Report, unticked):
		w.says = call.Corrected
	}
	return w
}

// wordOnCall completes the word of a report that is no call itself, and follows or corrects a device's calls.
func (r reader) wordOnCall(w *word, got *reading, known caller, corrects bool) *word {
	trouble := r.trouble(got)
	aboutAnotherReport := got.Report.IsCorrection() && !corrects
	w.predates = got.Report.Relayed && got.claimed().Before(known.claimed)
	w.calledFor = known.calledFor
	w.overtaken = got.Over != nil && got.Report.Relayed && got.claimed().Before(known.lastClaimed.Truncate(time.Second))
	keys, ended := known.endedBy(got)
	switch {
	case got.Report.Withdraws:
		w.says = call.TakenBack
	case !aboutAnotherReport && ended && !known.mayPrecedeACall(got):
		w.says, w.ends = call.AllClear, keys
	case corrects:
		w.reports = trouble&^known.kinds != 0
	default:
		// "A tree is down at 14 Elm Street" does not say where its sender is trapped.
		w.aside = trouble&^known.kinds != 0 && len(got.Phrases) > 0
		otherTrouble := trouble != 0 && known.kinds != 0 && trouble&known.kinds == 0
		w.unrelated = otherTrouble && !got.Danger && !mayBeOfSender(got) && r.addressKey(got) == 0
		w.bare = isBare(got)
		w.offSubject = trouble != 0 || !w.bare && r.changesSubject(got)
		speaksOfDanger := got.Stance == feature.Happening || got.Kinds&r.kindsOfSafety() != 0
		w.reports = w.offSubject || !w.bare && !speaksOfDanger
	}
	return w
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
