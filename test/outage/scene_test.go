package outage

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"slices"

	"crest/internal/lab/picture"
	"crest/internal/model/ranking"
)

const metresPerDegree = 111_000

// scene is a true event. Its reports have no pin if it has no position.
type scene struct {
	text     string
	lat, lon float64
}

// These lie kilometres from each other and from every cloudlet.
var (
	market  = scene{"Fire at Harbor Market", 29.50, -89.60}
	depot   = scene{"Gas leak at Juniper Depot", 29.55, -89.60}
	chapel  = scene{"People trapped at Willow Chapel", 29.60, -89.60}
	school  = scene{"Building collapsed at Cypress School", 29.65, -89.60}
	library = scene{"Fire at Osprey Library", 29.70, -89.60}
)

func (s scene) north(metres float64) scene {
	s.lat += metres / metresPerDegree
	return s
}

func (s scene) within(metres float64, e ranking.Event) bool {
	return e.Location != nil && math.Hypot(e.Location.Lat-s.lat, e.Location.Lon-s.lon)*metresPerDegree < metres
}

// tell has so many new people report a scene to a cloudlet, and returns their names.
func (r *rig) tell(cloudlet int, s scene, people int) (reporters []string) {
	r.Helper()
	for range people {
		reporters = append(reporters, fmt.Sprint("phone-", len(r.sent)))
		r.send(cloudlet, s, reporters[len(reporters)-1], false)
	}
	return reporters
}

// show is tell, with a photo in the last report.
func (r *rig) show(cloudlet int, s scene, people int) {
	r.Helper()
	r.tell(cloudlet, s, people-1)
	r.send(cloudlet, s, fmt.Sprint("phone-", len(r.sent)), true)
}

// tellAtOnce is tell in one batch, and so within one epoch however slow the disk.
func (r *rig) tellAtOnce(cloudlet int, s scene, people int) {
	r.Helper()
	reports := make([]map[string]any, people)
	for i := range reports {
		reports[i], _ = r.compose(s, fmt.Sprint("phone-", len(r.sent)))
	}
	for i, receipt := range saveAtOnce(r, cloudlet, reports) {
		r.keep(reports[i], receipt)
	}
}

// saveAtOnce sends one batch, and returns its receipts.
func saveAtOnce[Report any](r *rig, cloudlet int, reports []Report) [][]byte {
	r.Helper()
	var lines bytes.Buffer
	for _, one := range reports {
		r.must(json.NewEncoder(&lines).Encode(one))
	}
	_, answer := exchange(http.MethodPost, r.layout.Cloudlets[cloudlet].URL+"/v1/reports/batch", nil, lines.Bytes())
	if bytes.Count(answer, []byte(`"status":201`)) != len(reports) {
		r.Fatalf("a batch got %s", answer)
	}
	return slices.Collect(bytes.Lines(answer))
}

func (r *rig) showAtOnce(cloudlet int, s scene, people int) {
	r.Helper()
	r.tellAtOnce(cloudlet, s, people-1)
	r.show(cloudlet, s, 1)
}

// keep notes a report with the producer and the seq of its receipt.
func (r *rig) keep(report map[string]any, receipt []byte) {
	r.must(json.Unmarshal(receipt, &report))
	line, _ := json.Marshal(report)
	r.receipts = append(r.receipts, append(line, '\n'))
}

// compose notes a report as sent, and returns it with the dice for its photo.
func (r *rig) compose(s scene, reporter string) (map[string]any, *rand.Rand) {
	number := len(r.sent)
	r.sent = append(r.sent, s)
	dice := rand.New(rand.NewPCG(uint64(number), 0))
	around := func(degrees float64) float64 { return degrees + (dice.Float64()-0.5)*20/metresPerDegree }
	report := map[string]any{"id": fmt.Sprint(number), "reporter": reporter, "text": s.text}
	if s.lat != 0 {
		report["location"] = map[string]float64{"lat": around(s.lat), "lon": around(s.lon), "accuracy_m": 20}
	}
	return report, dice
}

func (r *rig) send(cloudlet int, s scene, reporter string, withPhoto bool) {
	r.Helper()
	number := len(r.sent)
	report, dice := r.compose(s, reporter)
	// Writing plain values to memory cannot fail.
	data, _ := json.Marshal(report)
	if !withPhoto {
		r.keep(report, r.post(cloudlet, "application/json", data))
		return
	}
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	_ = form.WriteField("report", string(data))
	file, _ := form.CreateFormFile("photo", "photo.jpg")
	_, _ = file.Write(picture.Draw(dice, number))
	_ = form.Close()
	r.post(cloudlet, form.FormDataContentType(), body.Bytes())
}

func (r *rig) post(cloudlet int, contentType string, body []byte) (receipt []byte) {
	r.Helper()
	status, answer := exchange(http.MethodPost, r.layout.Cloudlets[cloudlet].URL+"/v1/reports", http.Header{"Content-Type": {contentType}}, body)
	if status != http.StatusCreated {
		r.Fatalf("a report got %d: %s", status, answer)
	}
	return answer
}
