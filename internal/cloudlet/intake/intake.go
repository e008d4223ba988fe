// Package intake is a cloudlet's HTTP API for sending reports. It answers with a
// receipt only once the store has made the report and its photos durable.
package intake

import (
	"fmt"
	"mime"
	"net/http"

	"golang.org/x/sync/semaphore"

	"crest/internal/cloudlet/store"
	"crest/internal/report"
)

type handler struct {
	producer string
	store    *store.Store
	// arriving bounds the bytes held for requests in progress, and inspecting
	// those of photos read back to learn their type.
	arriving, inspecting *semaphore.Weighted
}

// New serves POST /v1/reports and POST /v1/reports/batch for the named cloudlet,
// and a JSON error for anything else.
func New(producer string, s *store.Store) http.Handler {
	return &handler{producer, s, semaphore.NewWeighted(maxArrivingBytes), semaphore.NewWeighted(report.MaxPhotoBytes)}
}

func (h *handler) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	in := newBody(w, r, h.arriving)
	defer in.release()
	if err := h.route(w, r, in); err != nil {
		refuse(w, in, err)
	}
}

func (h *handler) route(w http.ResponseWriter, r *http.Request, in *body) error {
	var serve func(http.ResponseWriter, *http.Request, *body) error
	switch r.URL.Path {
	case "/v1/reports":
		serve = h.saveOne
	case "/v1/reports/batch":
		serve = h.saveBatch
	default:
		return refusal{http.StatusNotFound, "there is nothing at this address; POST reports to /v1/reports"}
	}
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		return refusal{http.StatusMethodNotAllowed, fmt.Sprintf("%s only takes reports; use POST", r.URL.Path)}
	}
	if encoding := r.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return refusal{http.StatusUnsupportedMediaType, "a compressed body cannot be read; send it without Content-Encoding"}
	}
	return serve(w, r, in)
}

func (h *handler) saveOne(w http.ResponseWriter, r *http.Request, in *body) error {
	var f form
	defer f.discard()
	var err error
	if kind, params, _ := mime.ParseMediaType(r.Header.Get("Content-Type")); kind == "multipart/form-data" || kind == "multipart/mixed" {
		err = f.readMultipart(in, params["boundary"], h.store)
	} else {
		in.limit(report.MaxJSONBytes, "send photos as multipart file parts")
		err = f.readReport(in, in)
	}
	if err != nil {
		return err
	}
	if err := f.report.Validate(len(f.photos)); err != nil {
		return invalid(err)
	}
	warnings, err := h.inspect(r.Context(), &f)
	if err != nil {
		return err
	}
	result := h.store.SaveAll(r.Context(), []store.Submission{{Report: &f.report, Photos: f.photos}})[0]
	if result.Err != nil {
		return result.Err
	}
	reply(w, savedStatus(result), struct {
		Producer string `json:"producer"`
		Seq      uint64 `json:"seq,omitempty"`
		safety
		Warnings []string `json:"warnings,omitempty"`
	}{h.producer, result.Seq, h.safetyOf(result), warnings})
	return nil
}
