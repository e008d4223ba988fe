package intake

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/store"
)

func TestAFloodOfNewReportersIsRefusedAndNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, err := store.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		defer s.Close()
		handler := newHandler(s)
		post := func(from, bearer, path, body string) *httptest.ResponseRecorder {
			req, w := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
			req.RemoteAddr = from + ":5000"
			req.Header.Set("Authorization", "Bearer "+bearer)
			req.Header.Set("X-Forwarded-For", "127.0.0.1")
			handler.ServeHTTP(w, req)
			return w
		}
		var flood strings.Builder
		for i := range newcomer.Burst {
			fmt.Fprintf(&flood, `{"id": "%d", "text": "dam burst"}`+"\n"+`{"reporter": "r%d", "text": "dam burst"}`+"\n", i, i)
		}
		w := post("192.0.2.1", "", "/v1/reports/batch", flood.String())
		if refused := strings.Count(w.Body.String(), `"status":429`); refused != newcomer.Burst || s.Head() != newcomer.Burst || w.Header().Get("Retry-After") != "2" {
			t.Fatalf("%d saved and %d refused, with %v", s.Head(), refused, w.Header())
		}

		const stranger = `{"text": "fire"}`
		for _, c := range []struct {
			who, from, bearer, body string
			status                  int
		}{
			{"a new reporter", "192.0.2.1", "", stranger, 429},
			{"a wrong token", "192.0.2.1", "guess", stranger, 429},
			{"a retry", "192.0.2.1", "", `{"id": "7", "text": "dam burst"}`, 200},
			{"a known reporter", "192.0.2.1", "", `{"reporter": "r7", "text": "fire"}`, 201},
			{"an operator", "192.0.2.1", token, stranger, 201},
			{"a neighbour", "192.0.2.2", "", stranger, 201},
		} {
			w := post(c.from, c.bearer, "/v1/reports", c.body)
			if w.Code != c.status || w.Code == 429 && (w.Header().Get("Retry-After") != "2" || !strings.Contains(w.Body.String(), "gateways")) {
				t.Errorf("%s got %d, %v, %s", c.who, w.Code, w.Header(), w.Body)
			}
		}
		for _, exempt := range []string{"127.0.0.1", "[::1]", "198.51.100.9", "[::ffff:198.51.100.9]"} {
			if w := post(exempt, "", "/v1/reports/batch", flood.String()); strings.Contains(w.Body.String(), "error") {
				t.Errorf("%s was limited", exempt)
			}
		}
		time.Sleep(newcomer.Interval)
		if w := post("192.0.2.1", "", "/v1/reports", stranger); w.Code != 201 {
			t.Errorf("after Retry-After: %d %s", w.Code, w.Body)
		}
	})
}
