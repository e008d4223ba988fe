package intake

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"crest/internal/cloudlet/page"
	"crest/internal/model/report"
)

const (
	formPrefix = report.FormPrefix
	crowd      = report.Crowd

	cookieName    = "crest-reporter"
	cookieSeconds = 30 * 24 * 60 * 60
)

var formName = regexp.MustCompile(`^` + formPrefix + `[a-z0-9]{5,40}$`)

func newName() string { return formPrefix + strings.ToLower(rand.Text()[:20]) }

// nameFrom makes up the same name for the same things, and gives none of them away.
func nameFrom(things ...any) string {
	return fmt.Sprintf("%s%.10x", formPrefix, sha256.Sum256(fmt.Appendf(nil, "%q", things)))
}

// madeUp returns name if the form could have made it up, and otherwise "".
func madeUp(name string) string { return formName.FindString(name) }

func cookieOf(r *http.Request) string {
	cookie, err := r.Cookie(cookieName)
	if err != nil {
		return ""
	}
	return madeUp(cookie.Value)
}

func (h *handler) deviceOf(r *http.Request) string {
	return nameFrom(h.Store.LogID(), h.Limiter.Sender(r).Address, r.UserAgent())
}

// senderAtDevice is the name for a sender without cookies, which changes when the device is handed on.
func (h *handler) senderAtDevice(r *http.Request) string {
	device := h.deviceOf(r)
	return cmp.Or(h.book.read(device).Successor, device)
}

// renewCookie returns the sender that the browser's cookie names from now on.
func (h *handler) renewCookie(w http.ResponseWriter, r *http.Request) string {
	name := cookieOf(r)
	if name == "" || h.isClosed(name) {
		name = newName()
	}
	http.SetCookie(w, &http.Cookie{Name: cookieName, Value: name, Path: "/", MaxAge: cookieSeconds, HttpOnly: true, SameSite: http.SameSiteLaxMode})
	return name
}

// blankForm names its sender by the link that they followed, or else by a
// cookie, or else by their address and browser. A gateway's address says nothing
// of who is behind it.
func (h *handler) blankForm(w http.ResponseWriter, r *http.Request) page.Form {
	query := r.URL.Query()
	if query.Has("done") {
		h.handOn(r)
	}
	f := page.Fields{ID: newName(), Reporter: h.renewCookie(w, r), Tag: h.tagFor(w, r), Turn: nextTurn(w, r), Other: query.Has("other")}
	f.Handed = h.handovers(h.visitorOf(r, f.Tag))
	switch as := query.Get("as"); {
	case madeUp(as) != "" && !h.isClosed(as):
		f.Reporter = as
	case as != "" && !query.Has("done"): // A browser that has just been handed on has a new name already, which its later forms will bear.
		f.Reporter = newName()
	case !h.Limiter.Sender(r).Exempt:
		f.Cookieless = h.senderAtDevice(r)
	}
	form := h.form(f)
	form.Seat = h.seatOf(r, f.Turn)
	return form
}

func (h *handler) seatOf(r *http.Request, turn uint32) string {
	return nameFrom("seat", strconv.Itoa(int(turn)), h.book.read(h.deviceOf(r)).Successor)
}

// reporterOf returns the name to save a form under, and the versions that it has
// saved so far. For a resend that is the first one's name, whatever has become of
// the sender's cookie, address and allowance since.
func (h *handler) reporterOf(r *http.Request, f *filled) (string, history, error) {
	if name, saved, err := h.savedBy(f); saved.versions > 0 || err != nil {
		return name, saved, err
	}
	name, from := f.Reporter, h.Limiter.Sender(r)
	if f.Other {
		name = f.otherReporter()
	} else if f.Cookieless != "" && cookieOf(r) == "" && h.Limiter.Guess(from, f.Cookieless) {
		name = f.Cookieless
	}
	if h.Limiter.Admit(from, name) > 0 {
		name = crowd
	}
	return name, history{}, nil
}

// savedBy returns the name that a form has been saved under, if any, and its versions.
func (h *handler) savedBy(f *filled) (string, history, error) {
	for _, name := range f.reporters() {
		if saved, err := h.historyOf(name, f.ID); saved.versions > 0 || err != nil {
			return name, saved, err
		}
	}
	return "", history{}, nil
}

// reporters lists the names that a form may have been saved under.
func (f *filled) reporters() []string {
	return []string{f.Reporter, f.Cookieless, f.otherReporter(), crowd}
}

// otherReporter is the name for a form that is for someone else.
func (f *filled) otherReporter() string { return nameFrom("reporter", f.ID) }

// changesPerson reports whether the tick "for someone else" has changed since a blank form was saved under a name.
func (f *filled) changesPerson(savedAs string) bool {
	return f.Version == 0 && savedAs != crowd && f.Other != (savedAs == f.otherReporter())
}

// turns keeps the two requests of a double tap from choosing different reporters.
type turns [256]sync.Mutex

func (t *turns) of(id string) *sync.Mutex { return &t[xxhash.Sum64String(id)%uint64(len(t))] }
