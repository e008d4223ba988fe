package intake

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

const (
	// sendPath takes the form. A POST to the form's own address would drop it from
	// the browser's cache, and the Back button would then fetch one with a new id.
	sendPath = "/send"
	// editPath shows a posted form again, and saves nothing.
	editPath = "/edit"
)

// citizenPage does what a browser asks, and returns the page to show.
func (h *handler) citizenPage(w http.ResponseWriter, r *http.Request, in *body) (int, page.Page) {
	// What has arrived is saved even if its sender has gone.
	ctx := context.WithoutCancel(r.Context())
	switch sends := r.URL.Path == sendPath || strings.HasPrefix(r.URL.Path, sendPath+"/"); {
	case r.URL.Path == progressPath:
		return h.progressPage(w, r, in)
	case r.URL.Path != "/" && !sends && r.URL.Path != editPath:
		return h.photoPage(ctx, w, r, in)
	case r.Method != http.MethodPost && isProbe(r):
		h.returnedTag(r)
		return http.StatusNotModified, page.Missing{} // The form stays in the browser's cache, with its id.
	case r.Method != http.MethodPost:
		return http.StatusOK, h.blankForm(w, r)
	}
	var f filled
	defer f.photos.discard()
	err := h.readForm(ctx, r, in, &f)
	if h.isFinished(r, &f) {
		if h.reachesBack(r, &f) {
			return http.StatusGone, page.Closed{}
		}
		f.branch()
		f.Reporter, f.Cookieless, f.Turn = nameFrom("next", f.ID), "", turnOf(r)
		f.Handed = h.handovers(h.visitorOf(r, f.Tag))
	}
	if cookieOf(r) != "" {
		f.Tag = ""
	}
	switch {
	case err != nil:
		return h.again(&f, err)
	case r.URL.Query().Get("do") == "" && h.repeatsADrill(&f):
		f.branch()
		return h.again(&f, errDrillOver)
	case r.URL.Path == editPath:
		status, form := h.edit(&f, r.URL.Query().Get("do") == "saved")
		if unsent := f.Version == 0; unsent {
			form.Seat = h.seatOf(r, f.Turn)
		}
		return status, form
	}
	return h.submit(ctx, r, f)
}

// edit shows a posted form with what is saved of it by now. With asSaved that includes its words.
func (h *handler) edit(f *filled, asSaved bool) (int, page.Form) {
	_, past, err := h.savedBy(f)
	if past.versions > 0 && f.Version > 0 {
		if asSaved {
			f.setWords(&past.newest.Report)
			f.Version = past.versions
		}
		f.Photos = len(past.photos)
		var seen sight
		if seen, err = h.sightOf(&f.Fields, &past); seen.words {
			f.Version = past.versions
		}
	}
	status, form := h.again(f, err)
	if f.Changed && err == nil {
		form.Problem, form.Earlier = page.Changed, past.newest.Report.Text
		form.BrokenOff = h.offerBranches(f, past.newest.Report.Reporter)
	}
	return status, form
}

func (h *handler) form(f page.Fields) page.Form {
	return page.Form{Fields: f, Choices: h.choices(f.Landmark)}
}

func (h *handler) choices(landmark string) page.Choices {
	r := h.Rules()
	return page.Choices{Landmarks: h.landmarks.Near(h.Producer, r, landmark), Kinds: r.Lexicon.Kinds, HasSite: r.Site(h.Producer) != nil, Notice: h.notice()}
}

// again gives a form back with its text, and says why if there is an error.
func (h *handler) again(f *filled, err error) (int, page.Form) {
	form := h.form(f.Fields)
	if form.HadPhoto = f.namedPhoto || len(f.photos) > 0; err == nil {
		return http.StatusOK, form
	}
	if form.Problem = problemOf(err); errors.Is(err, errEmpty) && len(f.notes) > 0 {
		form.Problem = f.notes[0]
	}
	return statusOf(err), form
}

// submit answers with a receipt, or with the form again and its text kept.
func (h *handler) submit(ctx context.Context, r *http.Request, f filled) (int, page.Page) {
	if f.Here && h.placingOf(new(f.words())).Elsewhere {
		f.note(page.AddressNotHere)
	}
	words, asPosted := f.words(), f
	switch do := r.URL.Query().Get("do"); {
	case do == "withdraw" && f.Version > 0:
		words = report.Report{Withdraws: true}
	case words.Empty() && len(f.photos) == 0 && (f.Photos == 0 || f.Drop):
		return h.again(&f, errEmpty)
	case words.Empty() && len(f.photos) == 0 && (do == "other" || do == "new"):
		f.namedPhoto = true
		return h.again(&f, errEmpty)
	case do == "other":
		f.branchForOther()
	case do == "new":
		f.branch()
	}
	past, result := h.saveForm(ctx, r, words, &f)
	if errors.Is(result.Err, store.ErrConflict) && f.interrupted {
		// Nobody is there to say whether it is a correction.
		trunk := f.ID
		f.branch()
		h.noteBranch(trunk, f.ID)
		past, result = h.saveForm(ctx, r, words, &f)
	}
	if corrected := result.Err == nil && past.versions > 1; corrected {
		result.Err = h.withdrawBranches(ctx, f, past.newest.Report.Reporter)
	}
	switch {
	case result.Err == nil:
		return savedStatus(result), h.receipt(r, &f, &past)
	case errors.Is(result.Err, errFinished):
		return http.StatusGone, page.Closed{}
	case errors.Is(result.Err, store.ErrConflict):
		return h.askIfCorrection(&f, &past)
	}
	return h.again(&asPosted, result.Err)
}

// saveForm gives store.ErrConflict for a form that was sent before with other words or for another person,
// and is not marked as their correction.
func (h *handler) saveForm(ctx context.Context, r *http.Request, words report.Report, f *filled) (history, store.Result) {
	turn := h.turns.of(f.ID)
	turn.Lock()
	defer turn.Unlock()
	reporter, past, err := h.reporterOf(r, f)
	if err == nil && !h.openForm(f.ID, h.visitorOf(r, f.Tag, reporter, f.Reporter)) {
		err = errFinished
	}
	saved := wordsOf(past.newest.Report)
	if f.interrupted && past.versions > 0 && f.Version == 0 && isPartOf(words, saved) {
		words = saved
	}
	// A form that broke off has saved a part, which its resend completes. Any other may be the next person's, so it asks.
	completes := past.versions > 0 && h.book.read(f.ID).BrokeOff && isPartOf(saved, words)
	if f.interrupted && past.versions == 0 {
		h.amend(f.ID, func(n *note) { n.BrokeOff = true })
	}
	if err == nil && past.versions > 0 && (!past.says(words) && !completes || f.changesPerson(reporter)) {
		var seen sight
		seen, err = h.sightOf(&f.Fields, &past)
		if yes, isOne := seen.yesAfterNo(words, saved); isOne && f.Version > 0 && !f.changesPerson(reporter) {
			words = yes
			f.setWords(&yes)
		} else if err == nil && !seen.allows(&words) {
			err = store.ErrConflict
		}
	}
	if err != nil {
		return past, store.Result{Err: err}
	}
	result := h.saveVersion(ctx, reporter, words, f, &past)
	if result.Err == nil {
		h.notePlayed(f)
	}
	if result.Err == nil && !f.interrupted {
		h.amend(f.ID, func(n *note) { n.BrokeOff = false })
	}
	return past, result
}

func (h *handler) askIfCorrection(f *filled, past *history) (int, page.Page) {
	if past.versions == 0 { // The log has lost the earlier versions, and holds this one's id.
		f.Version++
	} else {
		f.Version, f.Photos = past.versions, len(past.photos)
		f.Reporter, f.Cookieless = past.newest.Report.Reporter, ""
	}
	f.Changed, f.Other = true, false
	status, form := h.again(f, store.ErrConflict)
	form.Earlier, form.BrokenOff = past.newest.Report.Text, h.offerBranches(f, past.newest.Report.Reporter)
	form.HadPhoto = slices.ContainsFunc(f.photos, func(u *store.Upload) bool { return !slices.Contains(past.photos, u.Digest()) })
	return status, form
}

var (
	errEmpty    = refusal{http.StatusBadRequest, "the form is empty"}
	errFinished = refusal{http.StatusGone, "the form's sender has finished"}
)

func problemOf(err error) page.Message {
	switch {
	case errors.Is(err, errEmpty):
		return page.Empty
	case errors.Is(err, errDrillOver):
		return page.DrillOver
	case errors.Is(err, errTooManyVersions):
		return page.TooManyVersions
	case errors.Is(err, store.ErrConflict):
		return page.Changed
	case errors.Is(err, store.ErrNoRoomForPhotos):
		return page.PhotoNoRoom
	case errors.Is(err, store.ErrDiskFull):
		return page.DiskFull
	case statusOf(err) == http.StatusRequestEntityTooLarge:
		return page.TooLong
	}
	return page.TryAgain
}
