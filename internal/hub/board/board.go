// Package board serves the commanders' live page. The page is the same for
// everyone and holds no data: it reads the API with its viewer's token.
package board

import (
	"embed"
	"io/fs"
	"net/http"
	"path"

	"github.com/klauspost/compress/gzhttp"
)

//go:embed page
var files embed.FS

// policy allows the page's own files and the API, and nothing inline. Photos
// need the token, so they are fetched and shown as blobs. Trusted types make
// the browser refuse any attempt to parse text as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the page's files, and passes any other request to other.
func Handler(other http.Handler) http.Handler {
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := path.Join("page", r.URL.Path)
		if _, err := fs.Stat(files, name); err != nil || (r.Method != http.MethodGet && r.Method != http.MethodHead) {
			other.ServeHTTP(w, r)
			return
		}
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		http.ServeFileFS(w, r, files, name)
	}))
}
