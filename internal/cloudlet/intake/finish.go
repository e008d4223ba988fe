package intake

import (
	"cmp"
	"errors"
	"net/http"
	"slices"
	"strconv"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
)

// turnOf says how many people have finished with a browser that keeps cookies. Each page carries
// the turn that it was written in, so such a browser hides a finished page without the cloudlet.
func turnOf(r *http.Request) uint32 {
	cookie, err := r.Cookie(page.TurnCookie)
	if err != nil {
		return 0
	}
	turn, _ := strconv.ParseUint(cookie.Value, 10, 31) // Anything else is 0, or the last.
	return uint32(turn)
}

// nextTurn ends the turn that a link names, and returns the one that is on. Following the link again ends no other.
func nextTurn(w http.ResponseWriter, r *http.Request) uint32 {
	turn := turnOf(r)
	ended, err := strconv.ParseUint(r.URL.Query().Get("turn"), 10, 30)
	if err != nil || uint32(ended) < turn {
		return turn
	}
	turn = uint32(ended) + 1
	http.SetCookie(w, &http.Cookie{Name: page.TurnCookie, Value: strconv.Itoa(int(turn)), Path: "/", MaxAge: cookieSeconds, SameSite: http.SameSiteLaxMode})
	return turn
}

// visitorOf describes the browser of a request, which has also gone by the given names.
func (h *handler) visitorOf(r *http.Request, tag string, names ...string) visitor {
	senders := slices.DeleteFunc(append(names, cookieOf(r)), func(name string) bool { return madeUp(name) == "" || name == crowd })
	v := visitor{Senders: slices.Compact(senders)}
	if cookieOf(r) == "" {
		v.Device, v.Tag = h.deviceOf(r), tag
	}
	return v
}

// handOn carries out a link that finishes. Its "done" names the page that it was on, and "by" that page's sender.
func (h *handler) handOn(r *http.Request) {
	query := r.URL.Query()
	leaver := h.visitorOf(r, madeUp(query.Get("tag")), query.Get("by"))
	if leaver.Device != "" {
		leaver.Senders = append(leaver.Senders, h.senderAtDevice(r))
	}
	h.finish(cmp.Or(h.formNamed(query.Get("done")), newName()), leaver)
}

// formNamed returns the id of the form that a page names by that id or by its photoPath, or else "".
func (h *handler) formNamed(name string) string {
	if _, id, _, err := h.savedAt(name); err == nil {
		return id
	}
	return madeUp(name)
}

// isFinished reports whether the sender of a form has handed the browser on.
func (h *handler) isFinished(r *http.Request, f *filled) bool {
	known := h.book.read(f.ID)
	switch {
	case known.Closed || f.Turn < turnOf(r):
		return true
	case known.Open != nil:
		return false
	case h.isClosed(f.Reporter):
		return true
	case cookieOf(r) != "":
		return false
	}
	handedOnSince := f.Tag != "" && f.Handed < h.handovers(h.visitorOf(r, f.Tag))
	return handedOnSince || h.isClosed(f.Cookieless) || h.isForgotten(f)
}

// isForgotten reports whether a form that the desk does not know was saved from a page, where its sender may have finished.
// A form without a tag comes from a program.
func (h *handler) isForgotten(f *filled) bool {
	if f.Tag == "" {
		return false
	}
	_, past, _ := h.savedBy(f) // A log that cannot be read takes no correction either.
	return past.versions > 0
}

// takesPhotos is isFinished's opposite for a photoPath, which any browser may open.
func (h *handler) takesPhotos(r *http.Request, id, reporter string) bool {
	known := h.book.read(id)
	return known.Open != nil || !known.Closed && cookieOf(r) == reporter
}

// cover tells a page that a browser has kept whether its sender has finished.
func (h *handler) cover(w http.ResponseWriter, r *http.Request) {
	var f filled
	for name, values := range r.URL.Query() {
		f.set(name, values[0])
	}
	f.ID = h.formNamed(f.ID)
	page.WriteCover(w, h.isFinished(r, &f))
}

// reachesBack reports whether a posted form would show, repeat or replace a report that it has saved.
func (h *handler) reachesBack(r *http.Request, f *filled) bool {
	if f.Version > 0 {
		return true
	}
	for _, reporter := range f.reporters() {
		first, err := h.Store.Find(reporter, f.ID)
		if !errors.Is(err, store.ErrNotFound) {
			return err != nil || r.URL.Path == editPath || isPartOf(wordsOf(first.Report), f.words())
		}
	}
	return false
}
