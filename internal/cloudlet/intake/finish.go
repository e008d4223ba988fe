package intake

import (
	"errors"
	"net/http"
	"slices"
	"strconv"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
)

// People who share a browser take turns, which a cookie counts. Each page carries the turn that it
// was written in. A browser without cookies names the form, and the sender, that it has finished with.
const finishedForms = 1 << 14

func turnOf(r *http.Request) uint32 {
	cookie, err := r.Cookie(page.TurnCookie)
	if err != nil {
		return 0
	}
	turn, _ := strconv.ParseUint(cookie.Value, 10, 31) // Anything else is 0, or the last.
	return uint32(turn)
}

// nextTurn ends the turn that a link names, and returns the one that is on. Following the link again ends no other.
func (h *handler) nextTurn(w http.ResponseWriter, r *http.Request) uint32 {
	query, turn := r.URL.Query(), turnOf(r)
	for _, name := range query["done"] {
		if madeUp(name) != "" && name != crowd {
			if again, _ := h.finished.ContainsOrAdd(name, h.Store.Head()); !again {
				h.finishThread(name)
			}
		}
	}
	ended, err := strconv.ParseUint(query.Get("turn"), 10, 30)
	if err != nil || uint32(ended) < turn {
		return turn
	}
	turn = uint32(ended) + 1
	http.SetCookie(w, &http.Cookie{Name: page.TurnCookie, Value: strconv.Itoa(int(turn)), Path: "/", MaxAge: cookieSeconds, SameSite: http.SameSiteLaxMode})
	return turn
}

// seatOf gives a blank form its page.Form.Seat. Without cookies, only a device's successor shows that it was handed on.
func (h *handler) seatOf(r *http.Request, turn uint32) string {
	successor, _ := h.successors.Get(h.deviceOf(r))
	return nameFrom("seat", strconv.Itoa(int(turn)), successor)
}

func (h *handler) isFinished(r *http.Request, f *filled) bool {
	if f.Turn < turnOf(r) || h.finished.Contains(f.ID) {
		return true
	}
	return slices.ContainsFunc(f.reporters(), func(reporter string) bool {
		through := h.finishedThrough(reporter)
		if through == 0 {
			return false
		}
		first, err := h.Store.Find(reporter, f.ID)
		return err == nil && first.Seq != 0 && first.Seq <= through
	})
}

// cover tells a page that a browser has kept whether its sender has finished.
func (h *handler) cover(w http.ResponseWriter, r *http.Request) {
	var f filled
	for name, values := range r.URL.Query() {
		f.set(name, values[0])
	}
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
