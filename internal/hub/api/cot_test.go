package api_test

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

// takMap holds the types of a map's markers by their UIDs. Like ATAK, it draws all but tasks.
type takMap map[string]string

func (m takMap) take(t *testing.T, feed string) {
	t.Helper()
	for line := range strings.Lines(feed) {
		var e struct {
			UID   string `xml:"uid,attr"`
			Type  string `xml:"type,attr"`
			Point struct {
				Lat float64 `xml:"lat,attr"`
			} `xml:"point"`
			Link struct {
				UID string `xml:"uid,attr"`
			} `xml:"detail>link"`
		}
		switch err := xml.Unmarshal([]byte(line), &e); {
		case err != nil:
			t.Fatal(err)
		case e.Type == "t-x-d-d" && strings.Contains(line, "<__forcedelete>"):
			delete(m, e.Link.UID)
		case strings.HasPrefix(e.Type, "t-"):
		case e.Point.Lat == 0 || !strings.HasPrefix(e.Type, "a-"):
			t.Errorf("this is drawn at 0, 0, or never expires: %s", line)
		default:
			m[e.UID] = e.Type
		}
	}
}

func TestAClosedCallLeavesATAKMapAndAReopenedOneReturns(t *testing.T) {
	h, drawn := newHub(t), takMap{}
	h.publish(0, 0, "a")
	h.Call("p0", apitest.Attic(1))
	for _, step := range []struct {
		state string
		want  int
	}{{"acknowledged", 1}, {"closed", 0}, {"open", 1}} {
		h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"state": "`+step.state+`"}`)
		if drawn.take(t, h.get("/v1/calls.cot")); len(drawn) != step.want {
			t.Errorf("once the call is %s, the map has %v", step.state, drawn)
		}
	}
}

func TestAClosedCallLeavesATAKMapThoughThousandsComeBeforeTheNextPoll(t *testing.T) {
	h, surge := newHub(t), make([]call.Call, 2100)
	h.Call("p0", apitest.Attic(1))
	h.do(http.MethodPost, "/v1/calls/C-p0-1", `{"state": "closed"}`)
	for i := range surge {
		surge[i] = pleaAt(uint64(i+2), fmt.Sprint("phone-", i), i)
	}
	h.Call("p0", surge...)
	if err := h.Calls.CatchUp(t.Context(), time.Minute); err != nil {
		t.Fatal(err)
	}
	if first, _, _ := strings.Cut(h.get("/v1/calls.cot"), "\n"); !strings.Contains(first, "-C-p0-1-delete") {
		t.Error("the feed begins with", first)
	}
}

func TestAnUnplacedEventIsNamedAndNotDrawn(t *testing.T) {
	h, drawn := serveHub(t, apitest.New(t, 3)), takMap{}
	e := h.Next(0, 1)
	apitest.Enrich(&e.Ranking)
	e.Ranking.Events[0].Location = nil
	h.Publish(e)
	feed := h.get("/v1/rankings/latest.cot")
	if drawn.take(t, feed); len(drawn) == 0 || !strings.Contains(feed, "for lack of a position: number 1") {
		t.Errorf("the map has %v of %s", drawn, feed)
	}
}

func TestTheIndexOfAlertsLinksToWhereItsReaderFoundIt(t *testing.T) {
	h := newHub(t)
	h.publish(0, 0, "a")
	var index struct {
		Link struct {
			Href string `xml:"href,attr"`
		} `xml:"entry>link"`
	}
	if err := xml.Unmarshal([]byte(h.get("/v1/alerts.atom")), &index); err != nil {
		t.Fatal(err)
	}
	proxy := url.URL{Scheme: "https", Host: "eoc.example.org", Path: "/crest/v1/alerts.atom"}
	if link, err := proxy.Parse(index.Link.Href); err != nil || !strings.HasPrefix(link.String(), "https://eoc.example.org/crest/v1/rankings/5997144.cap?") {
		t.Errorf("the link is %v (%v)", link, err)
	}
}
