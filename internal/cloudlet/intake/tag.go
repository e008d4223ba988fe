package intake

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
)

// Browsers without cookies may look alike, as behind a gateway. But one that has the blank form in its
// cache returns that form's ETag, its tag. Only Finish goes by tags, and none is saved with a report.

// addressOfTag is the start of a tag, which stands for the address that it was given at.
func addressOfTag(tag string) string { return tag[:min(len(tag), len(formPrefix)+10)] }

// tagFor returns the tag of a blank form: the one that its link or its browser brings, or a new one.
func (h *handler) tagFor(w http.ResponseWriter, r *http.Request) string {
	fresh := addressOfTag(nameFrom(r.Host, r.URL.RequestURI())) + strings.TrimPrefix(newName(), formPrefix)
	if carried := madeUp(r.URL.Query().Get("tag")); carried != "" || cookieOf(r) != "" {
		return cmp.Or(carried, fresh)
	}
	tag := cmp.Or(h.returnedTag(r), fresh)
	w.Header().Set("ETag", `"`+tag+`"`)
	return tag
}

func (h *handler) returnedTag(r *http.Request) string {
	tag := madeUp(strings.Trim(r.Header.Get("If-None-Match"), `W/"`))
	if tag != "" {
		h.noteReturned(tag)
	}
	return tag
}

// probeFor returns the blank form's address if a receipt should ask for it again, as an image, to learn whether the browser keeps tags.
func (h *handler) probeFor(r *http.Request, tag string) string {
	form, err := url.Parse(r.Referer())
	if tag == "" || err != nil || form.Path != "/" || h.book.read(tag).Returned {
		return ""
	}
	return form.RequestURI()
}

func isProbe(r *http.Request) bool { return strings.HasPrefix(r.Header.Get("Accept"), "image/") }
