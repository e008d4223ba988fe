package status

import (
	"crypto/subtle"
	_ "embed"
	"html/template"
	"net/http"
	"strings"

	"crest/internal/base/serve"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

//go:embed status.html
var source string

var page = template.Must(template.New("").Parse(source))

// Token is a node's secret for its operators.
type Token string

// Opens reports whether a request has the token: as a bearer token, or as the
// password that a browser asks for. Without one nothing opens: even loopback
// may be the public, behind a proxy.
func (t Token) Opens(r *http.Request) bool {
	if t == "" {
		return false
	}
	_, given, isBasic := r.BasicAuth()
	if scheme, bearer, _ := strings.Cut(r.Header.Get("Authorization"), " "); !isBasic && strings.EqualFold(scheme, "Bearer") {
		given = bearer
	}
	return subtle.ConstantTimeCompare([]byte(given), []byte(t)) == 1
}

// Guard serves only requests that the token opens.
func (t Token) Guard(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Cache-Control", "no-store")
		if t.Opens(r) {
			next(w, r)
			return
		}
		w.Header().Set("WWW-Authenticate", `Basic realm="crest: any name, and the token as the password"`)
		serve.JSON(w, http.StatusUnauthorized, map[string]string{
			"error": `this needs the "token" in the node's settings file (add one if it has none); send it as Authorization: Bearer TOKEN`,
		})
	}
}

// Routes adds /healthz and /readyz, which fails with ready's error, and behind
// the token /v1/status, /status and /metrics. It returns the metrics' registry.
func Routes(mux *http.ServeMux, token Token, ready func() error, describe func() Node) prometheus.Registerer {
	ok := func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("ok\n")) }
	mux.HandleFunc("GET /healthz", ok)
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, r *http.Request) {
		if err := ready(); err != nil {
			serve.JSON(w, http.StatusServiceUnavailable, map[string]string{"error": err.Error()})
			return
		}
		ok(w, r)
	})
	mux.Handle("GET /v1/status", token.Guard(func(w http.ResponseWriter, _ *http.Request) { serve.JSON(w, http.StatusOK, describe()) }))
	mux.Handle("GET /status", token.Guard(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		_ = page.Execute(w, describe()) // The client has gone.
	}))
	metrics := prometheus.NewRegistry()
	metrics.MustRegister(collector(describe), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	mux.Handle("GET /metrics", token.Guard(promhttp.HandlerFor(metrics, promhttp.HandlerOpts{}).ServeHTTP))
	return metrics
}
