package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/cluster/clustertest"
)

var (
	station = geo.FromDegrees(29.1, -90.5)
	pelican = geo.FromDegrees(29.1712, -90.4931)
	mill    = geo.FromDegrees(29.0634, -90.5072)
	heron   = geo.FromDegrees(29.1412, -90.4214)
	nowhere = geo.Point{}
)

// startWithPlaces starts one cloudlet, with three landmarks and any further rows in its gazetteer.
func startWithPlaces(t *testing.T, rows ...string) *running {
	t.Helper()
	places := filepath.Join(t.TempDir(), "places.csv")
	rows = append(rows, "Pelican Bridge,29.1712,-90.4931", "Mill Bridge,29.0634,-90.5072", "Heron Market,29.1412,-90.4214")
	if err := os.WriteFile(places, []byte("name,lat,lon\n"+strings.Join(rows, "\n")), 0o600); err != nil {
		t.Fatal(err)
	}
	r := lay(t, 1, "--epoch", "1s", "--window", "all", "--places", places)
	r.up()
	return r
}

func saying(n int, texts ...string) (reports []report.Report) {
	for _, text := range texts {
		reports = append(reports, slices.Repeat([]report.Report{{Text: text}}, n)...)
	}
	return reports
}

// awaitPlaced waits for a ranking with these scores, and checks where its events are, in order.
func (r *running) awaitPlaced(want string, at ...geo.Point) {
	r.t.Helper()
	got := r.awaitScores(want)
	for i, e := range got.Events {
		var place geo.Point
		if e.Location != nil {
			place = geo.FromDegrees(e.Location.Lat, e.Location.Lon)
		}
		if place.Distance(at[i]) > 40 {
			r.t.Errorf("%q is at %v, want %v", e.Title, place, at[i])
		}
	}
}

// fillForm sends the form as a new phone would. A landmark is given by its name.
func (r *running) fillForm(text, landmark, where string) {
	r.t.Helper()
	home := r.Cluster.Cloudlets[0].URL
	form := r.text(http.Get(home))
	fields := url.Values{"text": {text}, "where": {where}}
	if landmark != "" {
		fields.Set("landmark", regexp.MustCompile(`<option value="([^"]+ ` + landmark + `)"`).FindStringSubmatch(form)[1])
	}
	for _, hidden := range regexp.MustCompile(`name="(id|reporter)" value="([^"]*)"`).FindAllStringSubmatch(form, -1) {
		fields.Set(hidden[1], hidden[2])
	}
	r.text(http.PostForm(home+"/send", fields))
}

func (r *running) verified() {
	r.t.Helper()
	r.Stop()
	if out, err := r.crest("verify", "--dir", r.Dir); err != nil {
		r.t.Error(out, err)
	}
}

func TestTheFormsLandmarkSaysOnlyNear(t *testing.T) {
	t.Parallel()
	r := startWithPlaces(t)
	for range 3 {
		r.fillForm("Pelican Bridge is down", "Mill Bridge", "")
		r.fillForm("the bridge is down", "Mill Bridge", "pelican bridge")
		r.fillForm("My grandmother is alone", "Mill Bridge", "")
	}
	for range 4 {
		r.fillForm("a house is on fire", "Mill Bridge", "")
	}
	got := r.await("with all reports", func(got *ranking.Ranking) bool { return got.Complete && got.Producers[0].Cut == 13 })
	if !regexp.MustCompile(`^bridge 6, fire 4(, \w+ 3)?$`).MatchString(scores(got)) || strings.Count(scores(got), "bridge") != 1 {
		t.Fatalf("the scores are %s", scores(got))
	}
	r.awaitPlaced(scores(got), pelican, mill, mill)
	r.verified()
}

func TestAPositionIsReadWhereverItIsPut(t *testing.T) {
	t.Parallel()
	r := startWithPlaces(t)
	house := geo.FromDegrees(29.53122, -89.65656)
	for _, written := range []string{
		"29.53122, -89.65656", `29°31'52.4"N 89°39'23.6"W`, "https://maps.google.com/?q=29.53122,-89.65656",
		"geo:29.53122,-89.65656", "76XGG8JV+F9", "16R BT 4253 6978",
	} {
		r.sendAll(saying(1, "Family trapped on the roof at "+written))
		r.fillForm("Family trapped on the roof", "", written)
	}
	r.sendAll(saying(2, "hay un incendio aquí mismo", "fire right here", "water costs 29.50, 89.75 a case"))
	r.fillForm("the building is on fire", "", "here")
	photo, err := os.ReadFile("testdata/geotagged.jpg")
	r.must(err)
	for range 3 {
		r.upload("/v1/reports", photo, map[string]string{"report": `{"text": "strong smell of gas"}`})
	}
	r.awaitPlaced("rescue 12, fire 5, gas 3", house, station, geo.FromDegrees(29.45123, -89.60456))
	r.verified()

	// An export holds the photo's position, so it ranks alike without the photos.
	export, err := r.crest("export", "--dir", r.Dir, "p0")
	r.must(err)
	file := filepath.Join(t.TempDir(), "p0.jsonl")
	r.must(os.WriteFile(file, []byte(export[strings.Index(export, "{"):strings.LastIndex(export, "}")+1]), 0o600))
	if out, err := r.crest("rank", file, "--window", "all"); err != nil || !strings.Contains(out, `"lat":29.45123`) {
		t.Error(out, err)
	}
}

func TestRankAndReadFindThePositionInAFilesPhoto(t *testing.T) {
	t.Parallel()
	r, dir := &running{t: t, program: clustertest.Build(t)}, t.TempDir()
	photo, err := os.ReadFile("testdata/geotagged.jpg")
	r.must(err)
	r.must(os.WriteFile(filepath.Join(dir, "roof.jpg"), photo, 0o600))
	file := filepath.Join(dir, "reports.csv")
	r.must(os.WriteFile(file, []byte("text,photo\nFamily trapped on this roof,roof.jpg\n"), 0o600))
	for _, args := range [][]string{{"rank", file}, {"read", "--file", file}} {
		if out, err := r.crest(args...); err != nil || !strings.Contains(out, `"lat":29.45123`) {
			t.Error(args, out, err)
		}
	}
}

func TestAPinThatCannotBeTheSceneYieldsToTheNamedPlace(t *testing.T) {
	t.Parallel()
	r := startWithPlaces(t, "Cypress School,29.1505,-90.5606")
	send := func(text string, lat, lon float64, warning string) {
		body, _ := json.Marshal(report.Report{Text: text, Location: &report.Location{Lat: lat, Lon: lon, AccuracyM: 15}})
		receipt := r.text(http.Post(r.Cluster.Cloudlets[0].URL+"/v1/reports", "application/json", strings.NewReader(string(body))))
		if !strings.Contains(receipt, `"seq"`) || !strings.Contains(receipt, warning) {
			t.Errorf("%v, %v gets %s", lat, lon, receipt)
		}
	}
	for _, far := range [][2]float64{{25.204801, 55.270783}, {40.713005, -74.006094}, {30.451546, -91.187137}, {29.951378, -90.071449}} {
		send("My parents are trapped at Heron Market", far[0], far[1], "too far")
		send("My parents are trapped at Heron Market", far[0], far[1], "too far")
	}
	for range 3 {
		send("Pelican Bridge is down", -90.4931, 29.1712, "swapped")
		send("Pelican Bridge is down", 29.1712, 90.4931, "sign")
		send("house on fire", 25.204801, 55.270783, "too far")
	}
	send("Pelican Bridge is down", 999, 999, "not on earth")
	send("My parents are trapped at Heron Market", 0, 0, "")
	// The middle of town, which a browser gives to every device without a fix.
	for range 3 {
		send("gas leak at Mill Bridge", 29.11234, -90.51234, "")
		send("gas leak at Mill Bridge", 29.11234, -90.51234, "")
		send("fire at Cypress School", 29.11234, -90.51234, "")
	}
	r.awaitPlaced("rescue 9, bridge 7, gas 6, fire 3", heron, pelican, mill, geo.FromDegrees(29.1505, -90.5606))
	r.verified()
}

func TestAddressesAreComparedByTheirParts(t *testing.T) {
	t.Parallel()
	r := startWithPlaces(t)
	r.sendAll(slices.Concat(
		saying(3, "Family trapped at 120 N Magnolia St", "trapped at 120 North Magnolia Street", "people trapped 120 n. magnolia st. apt 2", "atrapados en calle Magnolia 120"),
		saying(3, "Gas leak at Oak St and 5th Ave", "gas leak corner of fifth & oak", "fuga de gas en Oak y Quinta"),
	))
	r.awaitScores("rescue 12, gas 9")
	r.sendAll(slices.Concat(saying(5, "Family trapped at 4875 Magnolia Street"), saying(4, "Gas leak at Oak St and 41st Ave")))
	r.awaitPlaced("rescue 12, gas 9, rescue 5, gas 4", nowhere, nowhere, nowhere, nowhere)
	r.verified()
}

func TestAListedPlaceIsFoundInOtherLanguages(t *testing.T) {
	t.Parallel()
	ways := [][]string{
		{"Große Straße", "GROSSE STRASSE", "große straße", "Grosse Strasse", "Ｇｒｏßｅ Ｓｔｒａßｅ"},
		{"Diyarbakır", "DİYARBAKIR", "Diyarbakır'da", "diyarbakir"},
		{"Москва", "в Москве", "Moskva"},
		{"南京大桥", "我们在南京大桥附近"},
	}
	var rows, want []string
	var places []geo.Point
	var reports []report.Report
	for i, written := range ways {
		lat := 29.2 + float64(i)/50
		rows, places = append(rows, fmt.Sprintf("%s,%.2f,-90.5", written[0], lat)), append(places, geo.FromDegrees(lat, -90.5))
		want = append(want, fmt.Sprint("fire ", len(written)))
		for _, text := range written {
			reports = append(reports, report.Report{Text: text, Tags: []string{"fire"}})
		}
	}
	r := startWithPlaces(t, rows...)
	r.sendAll(reports)
	r.awaitPlaced(strings.Join(want, ", "), places...)
	r.verified()
}
