package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

// askingHub answers a query with the first two events, but for the kind "fire".
func askingHub(t *testing.T) *hub {
	made := apitest.New(t, 5)
	made.Ask = func(_ context.Context, q ranking.Query) (*ranking.Ranking, error) {
		if q.Kind == "fire" {
			return nil, errors.New("too many are waiting")
		}
		answer := *made.Ledger.Latest()
		answer.Query, answer.Events = &q, answer.Events[:2]
		return &answer, nil
	}
	made.Publish(made.Next(0, 0))
	made.Publish(made.Next(1, 1))
	return serveHub(t, made)
}

func TestEveryFormatNamesTheQueryAndWhoIsMissing(t *testing.T) {
	const query, words = "?kind=Flood&bbox=-90,29,-89,30&k=40", "top 40 of kind flood in -90,29,-89,30"
	h := askingHub(t)
	for ending, want := range map[string]string{"": `"query":{"kind":"flood","bbox":[-90,29,-89,30],"k":40}`, ".csv": words, ".geojson": words, ".cap": words} {
		if got := h.get("/v1/rankings/latest" + ending + query); !strings.Contains(got, want) || !strings.Contains(got, "p0") {
			t.Errorf("latest%s lacks %s, or the missing p0:\n%s", ending, want, got)
		}
	}
	// In a CAP reader it must neither replace the regular message nor pass for it.
	asked, regular := h.get("/v1/rankings/latest.cap"+query), h.get("/v1/rankings/latest.cap")
	identifier := func(alert string) string { before, _, _ := strings.Cut(alert, "</identifier>"); return before }
	if strings.Contains(asked, "<references>") || !strings.Contains(regular, "<references>") || identifier(asked) == identifier(regular) {
		t.Errorf("the message on demand is\n%s", asked)
	}
}

func TestWhatARankingOnDemandRefuses(t *testing.T) {
	h := askingHub(t)
	for _, c := range []struct {
		token, path string
		status      int
		says        string
	}{
		{token, "latest?kind=floods", 400, "flood, food"},
		{token, "latest?k=1001", 400, "at most 1000"},
		{token, "latest?bbox=1,2,3", 400, "west,south,east,north"},
		{token, "5997144?k=30", 400, "latest only"},
		{token, "latest?kind=fire", 503, "too many"},
		{token, "latest?kind=&bbox=&k=", 200, `"rank":25`},
		{apitest.CommanderToken, "latest?k=26", 200, `"k":26`},
		{apitest.ViewerToken, "latest?k=26", 403, "commander"},
		{apitest.ViewerToken, "latest?bbox=-90,29,-89,30", 403, "commander"},
	} {
		if w := h.as(c.token, http.MethodGet, "/v1/rankings/"+c.path, ""); w.Code != c.status || !strings.Contains(w.Body.String(), c.says) {
			t.Errorf("%s: %d %.300s", c.path, w.Code, w.Body)
		}
	}
}

func TestAShorterRankingIsTheStartOfWhatTheReaderSees(t *testing.T) {
	h := askingHub(t)
	for _, token := range tokens {
		var whole, short struct{ Events []json.RawMessage }
		err := errors.Join(json.Unmarshal([]byte(h.getAs(token, "/v1/rankings/latest")), &whole), json.Unmarshal([]byte(h.getAs(token, "/v1/rankings/latest?k=3")), &short))
		if err != nil || len(short.Events) != 3 || string(short.Events[2]) != string(whole.Events[2]) {
			t.Errorf("%s gets %s: %v", token, short.Events, err)
		}
	}
	for _, text := range []string{" ", strings.Repeat("x", 201)} {
		if w := h.do(http.MethodGet, "/v1/search?q="+url.QueryEscape(text), ""); w.Code != http.StatusBadRequest {
			t.Errorf("a search for %q: %d", text, w.Code)
		}
	}
}
