package deploy

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"

	"github.com/getkin/kin-openapi/openapi3"
	standard "github.com/standard-webhooks/standard-webhooks/libraries/go"

	"crest/internal/ops/client"
)

// receiver takes pushes, and checks each with the specification's own library.
type receiver struct {
	*httptest.Server
	mu     sync.Mutex
	secret string
	// refuses has the status for each body that holds some words.
	refuses map[string]int
	bodies  map[string]string // by ID
}

func (d *deployment) addReceiver(refuses map[string]int, flags ...string) *receiver {
	rec := &receiver{refuses: refuses, bodies: map[string]string{}}
	rec.mu.Lock()
	defer rec.mu.Unlock()
	rec.Server = httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		rec.mu.Lock()
		defer rec.mu.Unlock()
		body, err := io.ReadAll(r.Body)
		if err != nil { // Its hub has been stopped.
			return
		}
		if err := must(standard.NewWebhook(rec.secret)).Verify(body, r.Header); err != nil {
			d.Error(err)
		}
		for words, status := range rec.refuses {
			if strings.Contains(string(body), words) {
				w.WriteHeader(status)
				return
			}
		}
		rec.bodies[r.Header.Get("Webhook-Id")] = string(body)
	}))
	d.Cleanup(rec.Close)
	rec.secret = d.crest(append([]string{"webhook", "add", rec.URL, "--dir", "d"}, flags...)...)
	return rec
}

// byChance matches the values of a push that may have any digits.
var byChance = regexp.MustCompile(`"cluster":"[0-9a-f]+"|"epoch":\d+|"\d{4}-\d\d-\d\dT[\d:.]+Z"`)

// count leaves out what is byChance.
func (rec *receiver) count(pattern string) (n int) {
	rec.mu.Lock()
	defer rec.mu.Unlock()
	for _, body := range rec.bodies {
		if regexp.MustCompile(pattern).MatchString(byChance.ReplaceAllString(body, "")) {
			n++
		}
	}
	return n
}

func (d *deployment) plead(id, place string) []byte {
	body := fmt.Sprintf(`{"id": %[1]q, "reporter": %[1]q, "text": "We are trapped in the attic, call 504-555-0142", "place": %[2]q, "danger": true}`, id, place)
	return d.ask(http.MethodPost, "http://"+d.address(10)+"/v1/reports", body)
}

func (d *deployment) read(url string) []byte { return d.ask(http.MethodGet, url, "") }

func (d *deployment) ask(method, url, body string) []byte {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(d.cluster.Authority())))
	r := must(http.NewRequest(method, url, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+d.cluster.Token)
	reply, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}}).RoundTrip(r)
	if err != nil {
		d.Fatal(err)
	}
	defer reply.Body.Close()
	return must(io.ReadAll(reply.Body))
}

// addDarkDistrict enrols a cloudlet that never runs.
func (d *deployment) addDarkDistrict() {
	const border = `{"type": "Feature", "properties": {"id": "bay", "name": "Bay"}, "geometry": {"type": "Polygon", "coordinates": [[[-91, 29], [-89, 29], [-89, 30], [-91, 30], [-91, 29]]]}}`
	must(0, os.WriteFile(d.path("bay.geojson"), []byte(border), 0o600))
	d.crest("enrol", "p1", "--kbps", "64", "--lat", "29.5", "--lon", "-90", "--dir", "d")
	d.crest("rule", "load", "--districts", "bay.geojson", "--dir", "d")
}

func (d *deployment) pushThroughAFailover() {
	d.refused("http or https", "webhook", "add", "dispatch.example", "--dir", "d")
	prompt := d.addReceiver(map[string]int{"event.ranked": http.StatusBadRequest})
	down := d.addReceiver(map[string]int{"": http.StatusServiceUnavailable}, "--exact", "--name", "dispatch")
	d.addDarkDistrict()
	d.plead("first", "12 Elm Street")
	d.eventually("pushes past a refused one", func() bool { return prompt.count("scene.grave") == 1 && prompt.count(`district.dark.*"Bay"`) == 1 })
	if prompt.count("504|555|0142|12 Elm") > 0 {
		d.Error("a feed was sent personal details")
	}
	d.eventually("a queue of a scene, a district and two events", func() bool {
		return regexp.MustCompile(`"dispatch".* 0 +4 +0 .*503`).MatchString(d.crest("webhook", "list", "--dir", "d"))
	})

	// Only the queue can still tell of the district.
	d.crest("retire", "p1", "--dir", "d")
	d.await(d.hub, "[p0] [] 2")
	leader := regexp.MustCompile(`(?m)^(h\d) .* leader`).FindStringSubmatch(d.crest("hubs", "--dir", "d"))[1]
	d.stops[leader]()
	for _, hub := range d.cluster.Hubs {
		if hub.ID != leader {
			d.hub = client.New(hub.URL, d.cluster.Token)
		}
	}
	d.plead("second", "7 Oak Avenue")
	d.eventually("the next leader's push", func() bool { return prompt.count("scene.grave") == 2 })
	down.mu.Lock()
	down.refuses = nil
	down.mu.Unlock()
	d.eventually("the whole queue", func() bool {
		return down.count("scene.grave.*12 Elm.*555-0142") == 1 && down.count("scene.grave.*7 Oak") == 1 && down.count("district.dark") == 1 && down.count("event.ranked.*Pelican") == 1
	})

	d.crest("webhook", "remove", prompt.URL, "--dir", "d")
	d.refused("no webhook", "webhook", "remove", "settings", "--dir", "d")
	d.eventually("one webhook", func() bool { return !strings.Contains(d.crest("webhook", "list", "--dir", "d"), prompt.URL) })
	if n := prompt.count(""); n != 3 {
		d.Errorf("%d pushes told of two scenes and a district", n)
	}
}

func (d *deployment) sendByTheOpenAPIFile() {
	spec := must(openapi3.NewLoader().LoadFromData(d.read(d.cluster.Hubs[0].URL + "/v1/openapi.yaml")))
	fits := func(operation *openapi3.Operation, status int, text []byte) (value map[string]any) {
		schema := operation.Responses.Status(status).Value.Content.Get("application/json").Schema.Value
		schema.AdditionalProperties.Has = new(false)
		if must(0, json.Unmarshal(text, &value)); schema.VisitJSON(value) != nil {
			d.Errorf("%s: %v", text, schema.VisitJSON(value))
		}
		return value
	}
	receipt := fits(spec.Paths.Value("/v1/reports").Post, http.StatusCreated, d.plead("first", "12 Elm Street"))
	fits(spec.Paths.Value("/v1/receipts/{code}").Get, http.StatusOK, d.read(fmt.Sprint("http://", d.address(10), "/v1/receipts/", receipt["code"])))
}

func (d *deployment) openLayers() {
	if _, err := exec.LookPath("ogrinfo"); err != nil {
		d.Skip("this needs GDAL's ogrinfo")
	}
	d.addDarkDistrict()
	d.await(d.hub, "[p0] [p1] 2")
	for path, wants := range map[string][]string{
		"incidents.geojson":              {"Pelican Bridge", "status (String) = open", "first_ranked (DateTime)", "POINT (-89.9265 29.3141)"},
		"fleet.geojson?geometry=point":   {"Feature Count: 2", "status (String) = missing", "district (String) = bay", "POINT (-90 29.5)"},
		"rules/districts?geometry=point": {"name (String) = Bay"},
	} {
		must(0, os.WriteFile(d.path("layer.geojson"), d.read(d.cluster.Hubs[0].URL+"/v1/"+path), 0o600))
		said := string(must(exec.CommandContext(d.Context(), "ogrinfo", "-ro", "-al", d.path("layer.geojson")).CombinedOutput()))
		for _, want := range append(wants, "Geometry: Point") {
			if !strings.Contains(said, want) {
				d.Errorf("%s lacks %q:\n%s", path, want, said)
			}
		}
	}
}
