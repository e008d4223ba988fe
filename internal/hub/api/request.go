package api

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

func readBody(w http.ResponseWriter, r *http.Request, limit int64) ([]byte, error) {
	data, err := io.ReadAll(http.MaxBytesReader(w, r.Body, limit))
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, fail(http.StatusRequestEntityTooLarge, "the body is over the limit of %d bytes; send less", limit)
	}
	if err != nil && !errors.Is(err, errBadToken) {
		return nil, fail(http.StatusBadRequest, "reading the body: %v; send it again", err)
	}
	return data, err
}

// maxJSONBytes is far more than the largest ruling needs, and maxRowBytes than a row's ID and version, however they are indented.
const maxJSONBytes, maxRowBytes = 64 << 10, 256

func jsonLimitOf(r *http.Request) int64 {
	if r.Pattern == "/v1/calls" || r.Pattern == "/v1/scenes/{id}" {
		return maxJSONBytes + mostCalls*maxRowBytes
	}
	return maxJSONBytes
}

// readJSON refuses unknown fields, so that a misspelt one is not ignored.
func readJSON(w http.ResponseWriter, r *http.Request, v any) error {
	data, err := readBody(w, r, jsonLimitOf(r))
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(v); err != nil {
		return fail(http.StatusBadRequest, "the body is not the JSON that %s takes: %v", r.URL.Path, err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return fail(http.StatusBadRequest, "the body goes on after its JSON object; send one at a time")
	}
	return nil
}

// checkQuery refuses what would be ignored: a reader must not take the whole
// ranking for the filtered one that it asked for.
func checkQuery(r *http.Request, known []string) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return fail(http.StatusBadRequest, "the query cannot be read: %v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if !slices.Contains(known, name) {
			return fail(http.StatusBadRequest, "%s has no parameter %q; it takes %s", r.URL.Path, name, cmp.Or(strings.Join(known, " and "), "none"))
		}
		if len(query[name]) > 1 {
			return fail(http.StatusBadRequest, "%s is given more than once; give it once", name)
		}
	}
	return nil
}

// queryNumber returns a query parameter, or 0 if there is none.
func queryNumber(r *http.Request, name string) (uint64, error) {
	text := r.URL.Query().Get(name)
	if text == "" {
		return 0, nil
	}
	n, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fail(http.StatusBadRequest, "%s must be a whole number from 0 up, not %q", name, text)
	}
	return n, nil
}
