package board

import (
	"embed"
	"fmt"
	"io/fs"
	"net/http"
	"path"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/gzhttp"
)

//go:embed page
var files embed.FS

// policy allows the page's own files and the hubs' API, and nothing inline.
// Photos need the token, so they are fetched and shown as blobs. Trusted types
// make the browser refuse any attempt to parse text as markup.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self' blob:; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types default; connect-src 'self'"

// Handler serves the page's files, and passes any other request to other. The
// page may also read from the hubs at the given URLs.
func Handler(hubs []string, other http.Handler) http.Handler {
	policy := policy
	for _, url := range hubs {
		policy += " " + url + "/v1/"
	}
	return gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := path.Join("page", r.URL.Path)
		if r.URL.Path == "/" {
			name = "page/index.html"
		}
		data, err := fs.ReadFile(files, name)
		if err != nil || (r.Method != http.MethodGet && r.Method != http.MethodHead) {
			other.ServeHTTP(w, r)
			return
		}
		h := w.Header()
		h.Set("Content-Security-Policy", policy)
		h.Set("X-Content-Type-Options", "nosniff")
		h.Set("Referrer-Policy", "no-referrer")
		h.Set("Cache-Control", "no-cache")
		h.Set("ETag", fmt.Sprintf(`W/"%016x"`, xxhash.Sum64(data)))
		http.ServeFileFS(w, r, files, name)
	}))
}
