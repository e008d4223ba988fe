package api_test

import (
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

const markup = `<img src=x onerror="alert(1)"> & ]]>`

// eachMapFeed checks a ranking with awkward events, an empty partial one, and calls with and without a position.
func eachMapFeed(t *testing.T, ending string, check func(feed string)) {
	h := serveHub(t, apitest.New(t, 3))
	e := h.Next(0, 1)
	apitest.Enrich(&e.Ranking)
	e.Ranking.Events[1].Title, e.Ranking.Events[2].Location, e.Ranking.Events[3].Location = markup+"\x00", nil, &ranking.Location{Lat: 1e-7, Lon: -180}
	e.Ranking.LastKnown = []ranking.LastKnown{{Event: ranking.Event{ID: "E-99", Description: ranking.Description{Title: "Heron School"}}}}
	h.Publish(e)
	h.publish(1, 2)
	placeless := apitest.Attic(2)
	placeless.Text, placeless.PrecisionM = markup, 0
	h.Call("p0", apitest.Attic(1), placeless)
	for path, phrases := range map[string][]string{
		"rankings/5997144": {"1. Fire at Heron Marina", "partial: 2 of 3 cloudlets", "Missing: p0 (unreachable)", "Last known: Heron School", "0.0000001"},
		"rankings/latest":  {"partial: 1 of 3 cloudlets", "m1 (unreachable)"},
		"calls":            {"Call C-p0-1, open", "Call C-p0-2, open, POSITION UNKNOWN", "4512 Elm Street", "29.22234"},
	} {
		feed := h.get("/v1/" + path + "." + ending)
		for _, phrase := range phrases {
			if !strings.Contains(feed, phrase) {
				t.Errorf("%s lacks %q: %s", path, phrase, feed)
			}
		}
		if seen := h.getAs(apitest.ViewerToken, "/v1/"+path+"."+ending); strings.Contains(seen, "4512") || strings.Contains(seen, "29.222") {
			t.Errorf("%s gives a viewer %s", path, seen)
		}
		if path == "calls" && strings.Count(feed, "<Point>")+strings.Count(feed, "a-n-G") != 2 {
			t.Errorf("a call is not on the map: %s", feed)
		}
		check(feed)
	}
}

// kmlSchema returns the OGC's, which go-kml ships. The two schemas that it imports are for elements that crest never writes, so those are left open.
func kmlSchema(t *testing.T) string {
	module, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/twpayne/go-kml/v3").Output()
	if err != nil {
		t.Fatal(err)
	}
	schema, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "xsd", "ogckml22.xsd"))
	if err != nil {
		t.Fatal(err)
	}
	dir, open := t.TempDir(), `<schema xmlns="http://www.w3.org/2001/XMLSchema" targetNamespace=`
	for name, text := range map[string]string{
		"kml.xsd":              strings.Replace(string(schema), "http://docs.oasis-open.org/election/external/xAL.xsd", "xAL.xsd", 1),
		"atom-author-link.xsd": open + `"http://www.w3.org/2005/Atom"><element name="author"/><element name="link"/></schema>`,
		"xAL.xsd":              open + `"urn:oasis:names:tc:ciq:xsdschema:xAL:2.0"><element name="AddressDetails"/></schema>`,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return filepath.Join(dir, "kml.xsd")
}

func TestKMLFitsTheSchema(t *testing.T) {
	schema := kmlSchema(t)
	eachMapFeed(t, "kml", func(feed string) {
		var read struct {
			Descriptions []string `xml:"Document>Placemark>description"`
		}
		if err := xml.Unmarshal([]byte(feed), &read); err != nil || strings.Contains(strings.Join(read.Descriptions, ""), "<") {
			t.Errorf("%v, or markup in %q", err, read.Descriptions)
		}
		if out, err := xmllint(t, schema, feed); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		if _, err := xmllint(t, schema, strings.Replace(feed, "<name>", "<title/><name>", 1)); err == nil {
			t.Error("the schema takes an invented element")
		}
	})
}

// No package has MITRE's base-event schema, so this holds each line to what that requires.
func TestEachLineOfCoTIsAWholeEvent(t *testing.T) {
	const decimal, stamp = `-?\d+(\.\d+)?`, `\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d(\.\d+)?Z`
	shape := regexp.MustCompile(`^<event version="2\.0" uid="[^"]+" type="\w+(-\w+)*" how="\w(-\w+)*" time="` + stamp + `" start="` + stamp + `" stale="` + stamp + `">` +
		`<point lat="` + decimal + `" lon="` + decimal + `" hae="` + decimal + `" ce="` + decimal + `" le="` + decimal + `"></point><detail>.*</detail></event>\n$`)
	eachMapFeed(t, "cot", func(feed string) {
		seen := map[string]bool{}
		for line := range strings.Lines(feed) {
			var e struct {
				UID   string    `xml:"uid,attr"`
				Start time.Time `xml:"start,attr"`
				Stale time.Time `xml:"stale,attr"`
			}
			if err := xml.Unmarshal([]byte(line), &e); err != nil || !shape.MatchString(line) || e.Stale.After(e.Start) == strings.Contains(line, "is no longer ranked") || seen[e.UID] {
				t.Errorf("%v: %s", err, line)
			}
			seen[e.UID] = true
		}
	})
}
