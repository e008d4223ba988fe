package api_test

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/plight"
)

func TestALeanStreamSendsOnlyWhatChanges(t *testing.T) {
	for _, zipped := range []bool{true, false} {
		made := apitest.New(t, 50)
		made.Now = time.Now
		h := serveHub(t, made)
		h.Publish(h.Next(0, 0))
		server := httptest.NewServer(h)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL+"/v1/rankings/stream?lean", nil)
		r.Header.Set("Authorization", "Bearer "+apitest.ViewerToken)
		reply, err := (&http.Transport{DisableCompression: !zipped}).RoundTrip(r)
		if err != nil || reply.Uncompressed != zipped {
			t.Fatal(reply, err)
		}
		lines := bufio.NewScanner(reply.Body)
		hears := func(want string, mostBytes int) {
			t.Helper()
			for lines.Scan() && len(lines.Text()) <= mostBytes {
				if strings.Contains(lines.Text(), want) {
					return
				}
			}
			t.Fatalf("while waiting for %s: %s (%v)", want, lines.Text(), lines.Err())
		}
		hears(`"holder":{"name":"wall"`, 2000)
		hears("Pelican Bridge", 50_000)
		hears("data:{}", 80)
		h.Shelf.Add(1, "abc")
		hears(`"photos":{"1":[{"url":"/v1/photos/abc"}]}`, 120)
		var five []call.Call
		for seq := range uint64(5) {
			five = append(five, apitest.Attic(2+seq))
			five[seq].Plight.Signs = plight.Dying
		}
		h.Call("p0", five...)
		hears(`"id":"S-p0-6"`, 160+5*300)
		h.Call("p0", apitest.Attic(9)) // It is not among the gravest.
		hears(`"urgent":`, 160)
		h.Publish(h.Next(1, 3))
		hears(`"silences":[{"id":"p0"`, 2000)
		hears(`"missing":[{"id":"p0"`, 50_000)
		reply.Body.Close()
		server.Close()
	}
}

func TestAReaderGetsOnlyTheRowsThatItLacksAndNoneThatIsStale(t *testing.T) {
	h := newHub(t)
	h.Call("p0", apitest.Attic(1), apitest.Attic(2), apitest.Attic(3))
	edition := "unknown"
	wants := func(want string) {
		t.Helper()
		page := decode[struct {
			Calls   []json.RawMessage
			Edition string
			Counts  struct{ Open int }
		}](t, h.get("/v1/calls?order=oldest&state=all&limit=2&have="+edition))
		if edition = page.Edition; fmt.Sprintf("%.14s %d", page.Calls, page.Counts.Open) != want {
			t.Errorf("got %.14s %d, want %s", page.Calls, page.Counts.Open, want)
		}
	}
	wants(`[{"id":"C-p0-1" {"id":"C-p0-2"] 3`)
	h.Call("p0", apitest.Attic(4))
	wants(`[] 4`)
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-2", `{"owner": "Boat 3"}`)
	wants(`["C-p0-1" {"id":"C-p0-2"] 4`)
	h.as(apitest.CommanderToken, http.MethodPost, "/v1/calls/C-p0-1", `{"state": "closed"}`)
	wants(`["C-p0-2" {"id":"C-p0-3"] 3`)
}
