package importer

import (
	"bytes"
	"fmt"
	"image"
	"image/png"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"crest/internal/cloudlet/intake"
	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

const token = "secret"

var defaultRules = sync.OnceValue(rules.Default)

// station is a cloudlet's real store and API.
type station struct {
	Cloudlet
	log *store.Store
	// lose is how many of the next answers are lost after their reports were saved.
	lose atomic.Int64
}

func newStation(t *testing.T, id string) *station {
	log, err := store.Open(t.TempDir())
	must(t, err)
	s := &station{log: log}
	api := intake.New(intake.Options{
		Producer: id, Store: log, Limiter: newcomer.New(nil, status.Token(token).Opens), Rules: defaultRules, Metrics: prometheus.NewRegistry(),
	})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		r.RemoteAddr = "192.0.2.7:5000" // The operator is on another machine.
		if r.URL.Path != savedPath && r.URL.Path != tracesPath && s.lose.Add(-1) >= 0 {
			api.ServeHTTP(httptest.NewRecorder(), r)
			panic(http.ErrAbortHandler)
		}
		api.ServeHTTP(w, r)
	}))
	t.Cleanup(func() { server.Close(); log.Close() })
	s.Cloudlet = Cloudlet{ID: id, URL: server.URL, Token: token}
	return s
}

func (s *station) texts(t *testing.T) (texts []string) {
	must(t, s.log.Scan(0, s.log.Head(), func(saved store.Saved) error {
		texts = append(texts, saved.Report.Text)
		return nil
	}))
	return texts
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// expect imports a file, checks the counts and the error, and returns what the user is told.
func expect(t *testing.T, file string, o Options, want Counts, to ...*station) string {
	t.Helper()
	var log strings.Builder
	o.Log = &log
	for _, s := range to {
		o.To = append(o.To, s.Cloudlet)
	}
	got, err := Import(t.Context(), strings.NewReader(file), o)
	want.Rows = want.Saved + want.Repeated + want.Bad + want.Unsent
	if got != want || (err != nil) != (want.Bad+want.Unsent > 0) {
		t.Fatalf("%+v, %v; want %+v\n%s", got, err, want, &log)
	}
	return log.String()
}

func TestAShortRowIsNamedAndASecondRunAddsNothing(t *testing.T) {
	file := "text,tags\n" + strings.Repeat("Roof gone,roof\n", 49) + "Roof gone\n" + strings.Repeat("Roof gone,roof\n", 50)
	s := newStation(t, "p0")
	if log := expect(t, file, Options{}, Counts{Saved: 99, Bad: 1}, s); !strings.Contains(log, "line 51: the row has 1 cells") {
		t.Errorf("the bad row is not named in:\n%s", log)
	}
	expect(t, file, Options{}, Counts{Repeated: 99, Bad: 1}, s)
	expect(t, "\uFEFF"+strings.ReplaceAll(file, "\n", "\r"), Options{}, Counts{Repeated: 99, Bad: 1}, s)
	expect(t, strings.Replace(file, "gone\n", "gone,roof\n", 1), Options{}, Counts{Saved: 1, Repeated: 99}, s)
}

func TestFilesWithTheSameIDsAreKeptApart(t *testing.T) {
	long := strings.Repeat("é", report.MaxIDBytes/2)
	first, second := "id,text\n1,fire\n"+long+",gas\n", "id,text\n1,flood\n1,roof\n"+long+",road\n"
	s := newStation(t, "p0")
	expect(t, first, Options{}, Counts{Saved: 2}, s)
	expect(t, second, Options{}, Counts{Saved: 3}, s)
	expect(t, second, Options{}, Counts{Repeated: 3}, s)
	expect(t, first, Options{}, Counts{Repeated: 2}, s)
}

func TestRowsGoToTheirProducerOrTheNearestOrSteadily(t *testing.T) {
	north, south := newStation(t, "north"), newStation(t, "south")
	north.Site, south.Site = new(geo.FromDegrees(30, -90)), new(geo.FromDegrees(29, -90))
	expect(t, "text,producer,lat,lon\na,north,29,-90\nb,,29.9,-90\nc,,29.1,-90\nd,elsewhere,29.1,-90\n", Options{}, Counts{Saved: 4}, north, south)
	if got := fmt.Sprint(north.texts(t), south.texts(t)); got != "[a b] [c d]" {
		t.Errorf("north and south hold %s", got)
	}
	unplaced := "text\n" + strings.Repeat("x\n", 3*batchReports)
	expect(t, unplaced, Options{}, Counts{Saved: 3 * batchReports}, north, south)
	expect(t, unplaced, Options{}, Counts{Repeated: 3 * batchReports}, north, south)
	if least := min(north.log.Head(), south.log.Head()); least < batchReports {
		t.Errorf("one cloudlet got only %d reports", least)
	}
}

func TestWithoutTheTokenAnImportStopsAtTheLimitAndSaysWhy(t *testing.T) {
	s := newStation(t, "p0")
	file := "text\n" + strings.Repeat("x\n", 3*batchReports)
	s.Token = ""
	log := expect(t, file, Options{Patience: time.Hour}, Counts{Saved: newcomer.Burst, Unsent: 3*batchReports - newcomer.Burst}, s)
	if !strings.Contains(log, "--token") || !strings.Contains(log, fmt.Sprint("from line ", newcomer.Burst+2)) {
		t.Errorf("the remedy or the line is not named in:\n%s", log)
	}
	s.Token = token
	expect(t, file, Options{}, Counts{Repeated: newcomer.Burst, Saved: 3*batchReports - newcomer.Burst}, s)
}

func TestLostAnswersSaveNothingTwice(t *testing.T) {
	s := newStation(t, "p0")
	s.lose.Store(2)
	expect(t, "text\na\na\n", Options{Patience: time.Minute}, Counts{Repeated: 2}, s)
	if s.log.Head() != 2 {
		t.Errorf("%d reports were saved", s.log.Head())
	}
}

func TestAFailingCloudletCostsOnlyItsOwnRows(t *testing.T) {
	const file = "text,producer\na,up\nb,down\n"
	up := newStation(t, "up")
	for _, status := range []int{http.StatusServiceUnavailable, http.StatusNotFound, http.StatusOK} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.WriteHeader(status)
			fmt.Fprintln(w, "{}")
		}))
		want := Counts{Saved: 1 - int(up.log.Head()), Repeated: int(up.log.Head()), Unsent: 1}
		if log := expect(t, file, Options{}, want, up, &station{Cloudlet: Cloudlet{ID: "down", URL: server.URL, Token: token}}); !strings.Contains(log, "cloudlet down: ") {
			t.Errorf("status %d: the cloudlet is not named in:\n%s", status, log)
		}
		server.Close()
	}
	expect(t, file, Options{}, Counts{Saved: 1, Repeated: 1}, up, newStation(t, "down"))
}

func TestAReplayIsInTimeOrderAndTakesItsTime(t *testing.T) {
	const over = 300 * time.Millisecond
	s, start := newStation(t, "p0"), time.Now()
	expect(t, "text,time\nd,13/02/2010\nb,02/01/2010\nc,\na,1970-01-01\n", Options{Over: over}, Counts{Saved: 4}, s)
	if got := fmt.Sprint(s.texts(t)); got != "[a b c d]" || time.Since(start) < over {
		t.Errorf("%s after %v", got, time.Since(start))
	}
}

func smallPhoto(t *testing.T) []byte {
	var data bytes.Buffer
	must(t, png.Encode(&data, image.NewGray(image.Rect(0, 0, 40, 20))))
	return data.Bytes()
}

func TestPhotosComeOnlyFromTheFilesFolder(t *testing.T) {
	top := t.TempDir()
	folder := filepath.Join(top, "calls")
	must(t, os.Mkdir(folder, 0o700))
	must(t, os.WriteFile(filepath.Join(folder, "a.png"), smallPhoto(t), 0o600))
	must(t, os.WriteFile(filepath.Join(top, "private.png"), smallPhoto(t), 0o600))
	s := newStation(t, "p0")
	expect(t, "text,photo\n,a.png\nb,../private.png\nc,absent.png\nd,yes\n", Options{Folder: folder}, Counts{Saved: 2, Bad: 2}, s)
	if got, err := s.log.Photo(1, 0); err != nil || !bytes.Equal(got, smallPhoto(t)) {
		t.Errorf("the photo came back as %d bytes, %v", len(got), err)
	}
}

func TestACorrectionFollowsItsOriginal(t *testing.T) {
	west, east := newStation(t, "west"), newStation(t, "east")
	west.Site, east.Site = new(geo.FromDegrees(29, -91)), new(geo.FromDegrees(29, -89))
	const from = `{"producer": "lost", "reporter": "a", `
	expect(t, from+`"seq": 70, "text": "fire", "location": {"lat": 29, "lon": -91}}`+"\n"+
		from+`"seq": 71, "corrects": 70, "text": "gas", "location": {"lat": 29, "lon": -89}}`, Options{}, Counts{Saved: 2}, west, east)
	var corrects []uint64
	home := west
	if west.log.Head() == 0 {
		home = east
	}
	must(t, home.log.Scan(0, home.log.Head(), func(saved store.Saved) error {
		corrects = append(corrects, saved.Report.Corrects)
		return nil
	}))
	if fmt.Sprint(corrects) != "[0 1]" {
		t.Errorf("the original's cloudlet has reports that correct %v", corrects)
	}
}
