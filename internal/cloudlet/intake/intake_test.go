package intake

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"image"
	"image/png"
	"io"
	"mime/multipart"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/photo/phototest"
)

const formType = "multipart/form-data; boundary=edge"

type cloudlet struct {
	*httptest.Server
	store *store.Store
	dir   string
}

func start(t testing.TB) cloudlet { return startIn(t, t.TempDir()) }

func startIn(t testing.TB, dir string) cloudlet {
	s, err := store.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(newHandler(s))
	t.Cleanup(func() {
		server.Close()
		_ = s.Close()
	})
	return cloudlet{server, s, dir}
}

const token = "secret"

var (
	shelter = geo.FromDegrees(29.25, -89.95)
	bridge  = rules.Place{Name: "Pelican Bridge", At: geo.FromDegrees(29.3141, -89.9265)}
	gateway = netip.MustParsePrefix("198.51.100.0/24")
)

func marisol() *rules.Rules {
	r := rules.Default()
	r.Sites = map[string]geo.Point{"p017": shelter}
	r.Places = []rules.Place{bridge, {Name: "Bayou School", At: shelter}, {Name: "Peñón", At: shelter.Move(3000, 0)}}
	return r
}

func newHandler(s *store.Store) http.Handler {
	r := marisol()
	return New(Options{
		Producer: "p017", Store: s, Limiter: newcomer.New([]netip.Prefix{gateway}, status.Token(token).Opens),
		Rules: func() *rules.Rules { return r }, Metrics: prometheus.NewRegistry(),
		Replies: &Replies{Box: replies.Open(s.Dir()), Secret: []byte("a secret"), HasLeft: func(uint64) bool { return false }},
	})
}

type answer struct {
	report.Outcome
	Warnings []string
}

func (c cloudlet) call(t testing.TB, method, path, kind, body string) (int, []byte) {
	t.Helper()
	req, _ := http.NewRequest(method, c.URL+path, strings.NewReader(body))
	req.Header.Set("Content-Type", kind)
	resp, err := c.Client().Do(req)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return resp.StatusCode, data
}

func (c cloudlet) post(t testing.TB, kind, body string) answer {
	t.Helper()
	status, data := c.call(t, http.MethodPost, "/v1/reports", kind, body)
	return decodeAnswer(t, status, data)
}

// decodeAnswer checks that a reply is either a receipt or an error.
func decodeAnswer(t testing.TB, status int, data []byte) (a answer) {
	t.Helper()
	err := json.Unmarshal(data, &a)
	if saved := status < 300; err != nil || saved != (a.Seq > 0 && a.Producer == "p017") || saved != (a.Error == "") {
		t.Fatalf("status %d came with %q", status, data)
	}
	a.Status = status
	return a
}

// parts builds a multipart body from names and contents. A name that ends in @ is a file's.
func parts(pairs ...string) string {
	var body bytes.Buffer
	w := multipart.NewWriter(&body)
	_ = w.SetBoundary("edge")
	for pair := range slices.Chunk(pairs, 2) {
		if name, isFile := strings.CutSuffix(pair[0], "@"); isFile {
			part, _ := w.CreateFormFile(name, "roof.jpg")
			_, _ = io.WriteString(part, pair[1])
		} else {
			_ = w.WriteField(name, pair[1])
		}
	}
	_ = w.Close()
	return body.String()
}

func picture() string {
	var data bytes.Buffer
	_ = png.Encode(&data, image.NewGray(image.Rect(0, 0, 40, 20)))
	return data.String()
}

func TestReceiptRetryAndConflict(t *testing.T) {
	c := start(t)
	const first = `{"id": "a2", "reporter": "ana", "text": "two people on roof"}`
	for _, step := range []struct {
		kind, body string
		status     int
		seq        uint64
	}{
		{"application/x-www-form-urlencoded", first, 201, 1},
		{"", `{"text": "two people on roof", "tags": [], "location": {}, "reporter": "ana", "id": "a2"}`, 200, 1},
		{formType, parts("report", first, "photo@", ""), 200, 1},
		{"application/json", strings.Replace(first, "two", "three", 1), 409, 0},
		{formType, parts("report", first, "photo@", picture()), 409, 0},
		{formType, parts("photo@", picture(), "submit", "Send", "report@", `{"id": "a3"}`), 201, 2},
		{formType, parts("report", `{"id": "a3"}`, "photo", picture()), 200, 2},
		{formType, strings.TrimSpace(parts("photo@", picture())), 201, 3},
	} {
		if got := c.post(t, step.kind, step.body); got.Status != step.status || got.Seq != step.seq || got.Warnings != nil {
			t.Errorf("%q: got %+v; want %d and seq %d", step.body, got, step.status, step.seq)
		}
	}
	if got, err := c.store.Photo(2, 0); string(got) != picture() {
		t.Errorf("the original was not kept: %v", err)
	}
}

func TestAFileThatIsNoImageLeavesTheTextSaved(t *testing.T) {
	c := start(t)
	got := c.post(t, formType, parts("report", `{"text": "Roof gone"}`, "photo@", picture(), "photo@", "%PDF-1.7"))
	if got.Status != 201 || len(got.Warnings) != 1 || !strings.Contains(got.Warnings[0], "photo 2 cannot be shown") {
		t.Errorf("got %+v", got)
	}
}

func TestAPhotoWithLongMetadataCanBeShown(t *testing.T) {
	jpeg, comment := string(phototest.JPEG(1, 40, 20)), "\xff\xfe\xff\xff"+strings.Repeat("x", 0xffff-2)
	if got := start(t).post(t, formType, parts("photo@", jpeg[:2]+comment+comment+jpeg[2:])); got.Status != 201 || got.Warnings != nil {
		t.Errorf("got %+v", got)
	}
}

func TestRefusalsSayWhyAndSaveNothing(t *testing.T) {
	c := start(t)
	whole := parts("report", `{"text": "x"}`, "photo@", picture())
	for _, bad := range []struct {
		method, path, kind, body string
		status                   int
		says                     string
	}{
		{method: "GET", status: 405, says: "use POST"},
		{path: "/v1/report", body: "{}", status: 404, says: "/v1/reports"},
		{status: 400, says: "empty"},
		{body: "text=help", status: 400, says: "not valid JSON"},
		{body: `{"text": "` + strings.Repeat("x", report.MaxTextBytes+1) + `"}`, status: 413, says: "text is too large"},
		{body: strings.Repeat(" ", 8<<20), status: 413, says: "larger than"},
		{kind: "multipart/form-data", body: whole, status: 400, says: "malformed"},
		{kind: formType, body: whole[:len(whole)-30], status: 400, says: "cut short"},
		{kind: formType, body: strings.TrimSuffix(whole, "--\r\n"), status: 400, says: "cut short"},
		{kind: formType, body: strings.TrimSuffix(whole, "--\r\n") + "\r\n", status: 400, says: "cut short"},
		{kind: formType, body: parts(strings.Repeat("n", 1<<20), ""), status: 400, says: "malformed"},
		{kind: formType, body: parts("report", "{}", "report", "{}"), status: 400, says: "two report parts"},
		{kind: formType, body: parts("report", `{"text": "x"}`, "image@", picture()), status: 400, says: `"image"`},
		{kind: formType, body: parts("report", strings.Repeat(" ", 1<<20)), status: 413, says: "JSON is too large"},
		{kind: formType, body: parts("photo@", "%PDF-1.7"), status: 415, says: "no photo that can be shown"},
		{kind: formType, body: parts("photo@", strings.Repeat("x", report.MaxPhotoBytes+1)), status: 413, says: "photo 1"},
		{kind: formType, body: parts(slices.Repeat([]string{"photo@", picture()}, 11)...), status: 413, says: "11 photos"},
		{path: "/v1/reports/batch", body: "\n", status: 400, says: "empty"},
		{path: "/v1/reports/batch", body: strings.Repeat("{}\n", MaxBatchReports+1), status: 413, says: "split"},
	} {
		status, data := c.call(t, cmp.Or(bad.method, "POST"), cmp.Or(bad.path, "/v1/reports"), bad.kind, bad.body)
		if status != bad.status || !strings.Contains(decodeAnswer(t, status, data).Error, bad.says) {
			t.Errorf("%.60q: got %d %s; want %d with %q", bad.body, status, data, bad.status, bad.says)
		}
	}
	c.Close()
	if files, _ := filepath.Glob(filepath.Join(c.dir, "*", "*")); c.store.Head() != 0 || len(files) != 0 {
		t.Errorf("%d reports and the files %v were left", c.store.Head(), files)
	}
}

func TestABadLineLosesNothingElse(t *testing.T) {
	c := start(t)
	batch := "\uFEFF" + `{"id": "1", "text": "fire"}` + "\r\n\n" + `{"text": ` + "\n" + `{"id": "1", "text": "fire"}
{"id": "1", "text": "flood"}
{"text": "` + strings.Repeat("x", report.MaxJSONBytes) + `"}
{"id": "2", "tags": ["gas"]}`
	for _, want := range []string{"201:1 400:0 200:1 409:0 413:0 201:2", "200:1 400:0 200:1 409:0 413:0 200:2"} {
		status, data := c.call(t, http.MethodPost, "/v1/reports/batch", "", batch)
		var got []string
		for line := range bytes.Lines(data) {
			var o report.Outcome
			_ = json.Unmarshal(line, &o)
			got = append(got, fmt.Sprint(o.Status, ":", decodeAnswer(t, o.Status, line).Seq))
		}
		if status != 200 || strings.Join(got, " ") != want {
			t.Errorf("got %d %v; want %s", status, got, want)
		}
	}
}

func TestStoreErrorsGetTheirStatus(t *testing.T) {
	for err, want := range map[error]int{store.ErrDiskFull: 507, store.ErrNoRoomForPhotos: 507, store.ErrClosed: 503, store.ErrCorrupt: 500} {
		if got := statusOf(fmt.Errorf("saving: %w", err)); got != want {
			t.Errorf("%v: status %d", err, got)
		}
	}
}

func FuzzRequest(f *testing.F) {
	f.Add(false, `{"id": "a", "text": "x", "tags": ["y"], "time": 1, "location": {"lat": 1, "lon": 2}}`)
	f.Add(true, parts("report", `{"text": "x"}`, "photo@", picture()))
	c := start(f)
	f.Fuzz(func(t *testing.T, isForm bool, body string) {
		req := httptest.NewRequest(http.MethodPost, "/v1/reports", strings.NewReader(body))
		if isForm {
			req.Header.Set("Content-Type", formType)
		}
		before, w := c.store.Head(), httptest.NewRecorder()
		c.Config.Handler.ServeHTTP(w, req)
		got := decodeAnswer(t, w.Code, w.Body.Bytes())
		if got.Status >= 500 || (got.Status == 201) != (c.store.Head() == before+1) {
			t.Errorf("got %+v as the head went from %d to %d", got, before, c.store.Head())
		}
	})
}
