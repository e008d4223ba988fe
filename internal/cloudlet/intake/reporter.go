package intake

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net/http"
	"regexp"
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

// blankForm names its sender by the link that they followed, or else by a
// cookie, or else by their address and browser. A gateway's address says nothing
// of who is behind it.
func (h *handler) blankForm(w http.ResponseWriter, r *http.Request) page.Fields {
	query, from := r.URL.Query(), h.Limiter.Sender(r)
	as, handedOn := query.Get("as"), query.Has("done")
	if as != "" && !handedOn {
		if h.finished.Contains(as) {
			as = "new"
		}
		return page.Fields{ID: newName(), Reporter: cmp.Or(madeUp(as), newName()), Other: madeUp(as) == ""}
	}
	f := page.Fields{ID: newName(), Reporter: cmp.Or(cookieOf(r), newName()), Other: as != ""}
	device := h.deviceOf(r)
	if handedOn {
		f.Reporter = newName()
	}
	http.SetCookie(w, &http.Cookie{
		Name: cookieName, Value: f.Reporter, Path: "/", MaxAge: cookieSeconds, HttpOnly: true, SameSite: http.SameSiteLaxMode,
	})
	switch {
	case from.Exempt:
		if handedOn && cookieOf(r) == "" {
			h.successors.Add(device, f.Reporter) // which names no sender here, and only changes the seat
		}
	case !handedOn:
		successor, _ := h.successors.Get(device)
		f.Cookieless = cmp.Or(successor, device)
	case cookieOf(r) == "":
		// The link may name only someone whom the device's own sender reported for.
		was, _ := h.successors.Get(device)
		h.finished.ContainsOrAdd(cmp.Or(was, device), h.Store.Head())
		h.successors.Add(device, f.Reporter)
	}
	return f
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

// turns keeps the two requests of a double tap from choosing different reporters.
type turns [256]sync.Mutex

func (t *turns) of(id string) *sync.Mutex { return &t[xxhash.Sum64String(id)%uint64(len(t))] }
