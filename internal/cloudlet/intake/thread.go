package intake

import (
	"net/http"
	"strings"
)

// Behind a gateway, nothing in a request shows which forms one browser without cookies has opened. But a browser that has
// the blank form in its cache returns that one's ETag. The forms are tied by it into a thread, which only Finish uses.

// joinThread ties a blank form's sender to the browser's earlier ones.
func (h *handler) joinThread(w http.ResponseWriter, r *http.Request, reporter string) {
	if cookieOf(r) != "" || !h.Limiter.Sender(r).Exempt {
		return
	}
	query := r.URL.Query()
	thread := madeUp(strings.Trim(r.Header.Get("If-None-Match"), `W/"`))
	for _, name := range append(query["done"], query.Get("as")) {
		if known, found := h.threads.Get(name); found {
			thread = known
		}
	}
	if thread == "" {
		thread = newName()
	}
	h.threads.Add(reporter, thread)
	w.Header().Set("ETag", `"`+thread+`"`)
}

// shareThread is for a form that was saved under another name than it was opened with.
func (h *handler) shareThread(opener, sender string) {
	if thread, found := h.threads.Get(opener); found && sender != crowd {
		h.threads.Add(sender, thread)
	}
}

// finishThread closes all that was sent from the browser in which a sender opened the form.
func (h *handler) finishThread(reporter string) {
	if thread, found := h.threads.Get(reporter); found {
		h.finished.Add(thread, h.Store.Head())
	}
}

// finishedThrough returns the last seq of a sender's that is closed.
func (h *handler) finishedThrough(reporter string) uint64 {
	own, _ := h.finished.Get(reporter)
	thread, _ := h.threads.Get(reporter)
	browsers, _ := h.finished.Get(thread)
	return max(own, browsers)
}
