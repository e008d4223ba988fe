package transfer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"crest/internal/cloudlet/carrier"
	"crest/internal/cloudlet/ranked"
	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/model/rules"
	"crest/internal/ops/importer"
	"crest/internal/step/tally"
	"crest/internal/workload"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// station is a running cloudlet's store, with the routes of a transfer.
type station struct {
	importer.Cloudlet
	log    *store.Store
	rules  *rules.Rules
	cutOff bool
	// gone is the cloudlet that its hubs know to be retired.
	gone string
}

func newStation(t *testing.T, id string) *station {
	log, err := store.Open(t.TempDir(), store.WithProducer(id))
	must(t, err)
	s, mux := &station{log: log, rules: rules.Default()}, http.NewServeMux()
	carrier.Routes(mux, carrier.Options{
		Log: log, Rules: func() *rules.Rules { return s.rules }, HasToken: status.Token("secret").Opens, Linked: func() bool { return !s.cutOff },
		IsGone: func(_ context.Context, cloudlet string) bool { return cloudlet == s.gone },
	})
	server := httptest.NewServer(mux)
	t.Cleanup(func() { server.Close(); _ = log.Close() })
	s.Cloudlet = importer.Cloudlet{ID: id, URL: server.URL}
	return s
}

func (s *station) save(t *testing.T, photos [][]byte, reports ...report.Report) {
	t.Helper()
	for _, r := range reports {
		_, _, err := s.log.Save(t.Context(), &r, photos)
		must(t, err)
	}
}

func (s *station) reports(t *testing.T) (all []report.Report) {
	must(t, s.log.Scan(0, s.log.Head(), func(saved store.Saved) error { all = append(all, saved.Report); return nil }))
	return all
}

func (s *station) exporting(photoDir string) Export {
	return Export{Producer: s.ID, Dir: s.log.Dir(), URL: s.URL, Token: "secret", Rules: s.rules, PhotoDir: photoDir}
}

func (s *station) export(t *testing.T, photoDir string) string {
	t.Helper()
	var file strings.Builder
	_, err := s.exporting(photoDir).Write(t.Context(), &file)
	must(t, err)
	return file.String()
}

func send(t *testing.T, file string, o importer.Options, to ...*station) (importer.Counts, string, error) {
	var log strings.Builder
	for _, s := range to {
		o.To = append(o.To, s.Cloudlet)
	}
	o.Log = &log
	counts, err := Import(t.Context(), strings.NewReader(file), o)
	return counts, log.String(), err
}

func expect(t *testing.T, file string, o importer.Options, saved, repeated int, to ...*station) {
	t.Helper()
	got, log, err := send(t, file, o, to...)
	if want := (importer.Counts{Rows: saved + repeated, Saved: saved, Repeated: repeated}); got != want || err != nil || !IsExport(strings.NewReader(file)) {
		t.Fatalf("got %+v and %v, want %+v, after:\n%s", got, err, want, log)
	}
}

var plain importer.Options

func TestAnExportIsAWorkloadAndImportsUnchanged(t *testing.T) {
	from, to, folder := newStation(t, "p0"), newStation(t, "p1"), t.TempDir()
	must(t, from.log.LearnSite(t.Context(), report.Site(geo.FromDegrees(29.45, -89.95))))
	from.save(t, nil, report.Report{
		ID: "a", Reporter: "n/a", Time: "05/07/2010", Text: " <b>&amp;\r\nPeñón ", Tags: []string{"1. A, b"}, Row: 1 << 63,
		Location: &report.Location{Lat: 1e-7, Lon: -89.5, AccuracyM: 1.234},
	})
	from.save(t, [][]byte{[]byte("roof")}, report.Report{ID: "b"})
	hubTime := time.Date(2001, 2, 3, 4, 5, 6, 0, time.UTC)
	must(t, from.log.SetClock(hubTime, time.Now(), 0))
	file, sent := from.export(t, filepath.Join(folder, "photos")), from.reports(t)

	lines := 0
	must(t, workload.ReadLines(strings.NewReader(file), func(line workload.Line) error {
		want := sent[lines]
		if lines++; line.Producer != "p0" || line.Seq != uint64(lines) || hubTime.Sub(line.Received).Abs() > time.Hour {
			t.Errorf("line %d is %+v", lines, line)
		}
		if diff := cmp.Diff(want.Words(), line.Words()); diff != "" || line.ID != want.ID {
			t.Errorf("line %d, of %q (-sent +read):\n%s", lines, line.ID, diff)
		}
		return nil
	}))
	expect(t, file, importer.Options{Folder: folder}, 0, 2, from)
	expect(t, from.export(t, ""), plain, 2, 0, to)
	expect(t, file, importer.Options{Folder: folder}, 0, 2, to) // The photo follows its report.
	for i := range sent {
		sent[i].FormerSite, sent[i].Precedes = sent[i].Origin.Site, 1
		s := rules.Default().Settings
		sent[i].LapsesAt = s.End(s.EpochOf(sent[i].Origin.Latest) + int64(s.Window) - 1)
		sent[i].LapsesIf, _ = from.log.Hash(2)
	}
	photo, err := to.log.Photo(2, 0)
	if diff := cmp.Diff(sent, to.reports(t)); diff != "" || string(photo) != "roof" || lines != 2 {
		t.Errorf("the photo is %q, %v (-sent +carried):\n%s", photo, err, diff)
	}
}

func TestARunningCloudletExportsWhatAStoppedOneDoes(t *testing.T) {
	s := newStation(t, "p0")
	must(t, s.log.SetClock(time.Now(), time.Now(), 0))
	s.save(t, [][]byte{[]byte("roof")}, report.Report{Text: "<fire>"}, report.Report{ID: "a", Reporter: "ana", Text: "flood"})
	running, stranger := s.export(t, ""), s.exporting("")
	stranger.Token = "guess"
	var shown bytes.Buffer
	if _, err := stranger.Write(t.Context(), &shown); err == nil || shown.Len() > 0 {
		t.Errorf("without the token it gives %q, %v", &shown, err)
	}
	must(t, s.log.Close())
	if stopped := s.export(t, ""); stopped != running || strings.Count(running, "\n") != 2 {
		t.Errorf("running:\n%s\nstopped:\n%s", running, stopped)
	}
}

func TestAnExportThatBreaksOffFails(t *testing.T) {
	for name, end := range map[string]func(http.ResponseWriter){
		"an error": func(w http.ResponseWriter) { w.Header().Set(http.TrailerPrefix+carrier.ErrorTrailer, "damage") },
		"a crash":  func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintln(w, `{"text": "fire"}`)
			w.(http.Flusher).Flush()
			end(w)
		}))
		e := newStation(t, "p0").exporting("")
		e.URL = server.URL
		if _, err := e.Write(t.Context(), new(bytes.Buffer)); err == nil {
			t.Errorf("after %s the export passes as whole", name)
		}
		server.Close()
	}
}

func TestAnExportHasTheHeldReportsAndTheirPhotos(t *testing.T) {
	s, to, folder := newStation(t, "p0"), newStation(t, "p1"), t.TempDir()
	must(t, s.log.Suspend(t.Context(), store.Holding))
	texts := []string{"fire", "flood"}
	for _, text := range texts {
		s.save(t, [][]byte{[]byte(text)}, report.Report{Text: text})
	}
	expect(t, s.export(t, filepath.Join(folder, "photos")), importer.Options{Folder: folder}, 2, 0, to)
	for i, r := range to.reports(t) {
		if photo, err := to.log.Photo(uint64(i+1), 0); r.Text != texts[i] || string(photo) != texts[i] {
			t.Errorf("%q has the photo %q, %v", r.Text, photo, err)
		}
	}
	must(t, s.log.Close())
	expect(t, s.export(t, ""), plain, 0, 2, to)
	numbered, err := store.Open(s.log.Dir())
	must(t, errors.Join(err, numbered.Close()))
	expect(t, s.export(t, ""), plain, 0, 2, to)
}

func TestACloudletsOwnExportAddsOnlyWhatItLacks(t *testing.T) {
	s, twin := newStation(t, "p0"), newStation(t, "p0")
	fire := report.Report{Text: "Fire"}
	s.save(t, [][]byte{[]byte("roof")}, report.Report{ID: "a", Reporter: "ann", Text: "Gas"})
	s.save(t, nil, fire, fire, report.Report{ID: "b", Reporter: "ann", CorrectsID: "a", Withdraws: true}, report.Report{Reporter: "bo", Text: "Tree"})
	expect(t, s.export(t, ""), plain, 0, 5, s)

	// A copy of the folder gave seq 2 to another person's report with the same words.
	twin.save(t, nil, report.Report{Text: "Flood"}, fire)
	expect(t, s.export(t, ""), plain, 5, 0, twin)
	twin.save(t, nil, report.Report{Reporter: "bo", Corrects: 7, Text: "Pole"})
	expect(t, twin.export(t, ""), plain, 3, 5, s)
	expect(t, twin.export(t, ""), plain, 0, 8, s)
	if got := s.reports(t)[7]; got.Corrects != 5 {
		t.Errorf("the correction is saved as %+v", got)
	}
}

func TestMovedReportsKeepTheirPlaceAndOldOnesAreNoNews(t *testing.T) {
	from, site, elsewhere := newStation(t, "p1"), geo.FromDegrees(29.45, -89.95), geo.FromDegrees(29.9, -90.6)
	from.rules.Sites = map[string]geo.Point{"p1": site}
	must(t, from.log.SetClock(time.Now().Add(-24*time.Hour), time.Now(), 0))
	from.save(t, nil, report.Report{Text: "counted"}, report.Report{Text: "never counted"})
	must(t, ranked.Note(from.log.Dir(), from.log, 0, 1))
	must(t, from.log.SetClock(time.Now(), time.Now(), 0))
	from.save(t, nil, report.Report{ID: "a", Text: "Fire", Here: true})
	// The hub's mark passes over the second report, which is owed to a revision.
	must(t, ranked.Note(from.log.Dir(), from.log, 2, 3))
	file := from.export(t, "")
	for _, id := range []string{"p0", "p1"} { // a neighbour, and its own cloudlet on a new disk at a new site
		to := newStation(t, id)
		must(t, to.log.LearnSite(t.Context(), report.Site(elsewhere)))
		expect(t, file, plain, 3, 0, to)
		expect(t, file, plain, 0, 3, to)
		moved := to.reports(t)
		if !moved[0].CountedElsewhere || moved[1].CountedElsewhere || moved[2].CountedElsewhere {
			t.Errorf("%s holds %+v", id, moved)
		}
		if f := tally.NewReader(from.rules).Read(&elsewhere, &moved[2]); f.Place != site {
			t.Errorf("%s puts the fire at %v", id, f.Place)
		}
	}
	to, again := newStation(t, "p0"), plain
	again.Columns = []string{"lapsed="}
	if expect(t, file, again, 3, 0, to); to.reports(t)[0].CountedElsewhere {
		t.Error("the lapsed report cannot be made to count")
	}
}

func TestALineGoesToItsOwnCloudletOrElseTheNearest(t *testing.T) {
	from, far, near := newStation(t, "p0"), newStation(t, "p1"), newStation(t, "p2")
	must(t, from.log.LearnSite(t.Context(), report.Site(geo.FromDegrees(29, -90))))
	far.Site, near.Site = new(geo.FromDegrees(30, -90)), new(geo.FromDegrees(29.1, -90))
	from.save(t, nil, report.Report{Text: "Fire"})
	expect(t, from.export(t, ""), plain, 0, 1, far, near, from)
	from.Retired = true
	if expect(t, from.export(t, ""), plain, 1, 0, from, far, near); near.log.Head() != 1 {
		t.Error("the nearest cloudlet did not get it")
	}
}

func TestAnEarlierReleasesExportIsTakenOnce(t *testing.T) {
	const file = "\uFEFF" + `{"reporter":"bo","text":"Tree","producer":"p0","received":"2027-01-05T10:03:00Z","seq":1,"record_hash":"e85718c4e853e38f"}` + "\r\n" +
		`{"reporter":"bo","text":"Fire","here":true,"corrects":1,"producer":"p0","received":"2027-01-05T10:04:00Z","seq":2,"here_at":"29.45000, -89.95000"}` + "\r\n\r\n" +
		`{"id":"~0123456789abcdef","text":"Held","producer":"p0","received":"2027-01-05T10:05:00Z"}`
	to := newStation(t, "p1")
	to.save(t, nil, report.Report{Text: "Flood"})
	to.gone = "p0"
	expect(t, file, plain, 3, 0, to)
	expect(t, file, plain, 0, 3, to)
	if all := to.reports(t); !all[1].Relayed || all[2].Corrects != 2 || all[2].FormerSite.String() != "29.45000, -89.95000" {
		t.Errorf("it holds %+v", all)
	}
	for _, other := range []string{"", "text\nFire", `[{"text": "Fire"}]`, `{"text": "Fire", "producer": "p0"}`, `{"message": "Fire", "producer": "p0", "seq": 1}`} {
		if IsExport(strings.NewReader(other)) {
			t.Errorf("%q is taken for an export", other)
		}
	}
}

// The hubs know a copy only by its origin. An upgrade makes that of the log's identity, which such an export lacks.
func TestAnEarlierReleasesExportGoesOnlyWhereItCannotCountTwice(t *testing.T) {
	const file = `{"id":"a","text":"Tree","producer":"p0","received":"2027-01-05T10:03:00Z","seq":1}`
	home, other := newStation(t, "p0"), newStation(t, "p1")
	counts, said, err := send(t, file, plain, other)
	if counts.Bad != 1 || other.log.Head() != 0 || err == nil || !strings.Contains(said, "export p0's folder again") {
		t.Errorf("another cloudlet gave %+v and %v, after %q", counts, err, said)
	}
	expect(t, file, plain, 1, 0, other, home)
	other.gone = "p0"
	if expect(t, file, plain, 1, 0, other); other.log.Head() != 1 {
		t.Error("no cloudlet has the reports of a retired one")
	}
}

func TestAReworkedExportIsNeverTakenForOtherJSON(t *testing.T) {
	from := newStation(t, "p0")
	from.save(t, nil, report.Report{Text: "Fire"})
	line := from.export(t, "")
	var indented bytes.Buffer
	must(t, json.Indent(&indented, []byte(line), "", " "))
	quoted, err := json.Marshal(report.Report{Text: line})
	must(t, err)
	for file, want := range map[string]bool{indented.String(): true, "[" + line + "]": true, line[:9] + "\n" + line: true, string(quoted): false, "text\n" + line: false} {
		if IsExport(strings.NewReader(file)) != want {
			t.Errorf("%s is an export: %t", file, !want)
		}
	}
}

func TestWhatIsLeftBehindIsAnError(t *testing.T) {
	from, folder := newStation(t, "p0"), t.TempDir()
	from.save(t, [][]byte{[]byte("roof")}, report.Report{Text: "Fire"})
	file := from.export(t, filepath.Join(folder, "photos"))
	must(t, os.WriteFile(filepath.Join(folder, "other"), []byte("wall"), 0o600))
	for cause, c := range map[string]struct {
		file        string
		bad, unsent int
		prepare     func(*station)
	}{
		"not a line of an export": {file: file + file[:40], bad: 1},
		"which cloudlet saved it": {file: file + `{"text": "Flood"}`, bad: 1},
		"cannot be read after":    {file: file + strings.Repeat("x", maxLineBytes+1)},
		"no such file":            {file: strings.Replace(file, "photos/", "gone/", 1)},
		"escapes":                 {file: strings.Replace(file, "photos/", "../", 1)},
		"not the photo":           {file: strings.Replace(file, "photos/p0-1-1.bin", "other", 1)},
		"cut off or retired":      {file: file, prepare: func(s *station) { s.cutOff = true }},
		"against its mirror":      {file: file, unsent: 1, prepare: func(s *station) { must(t, s.log.Suspend(t.Context(), store.Holding)) }},
		"as a cloudlet does":      {file: file, unsent: 1, prepare: func(s *station) { s.URL += "/elsewhere" }},
	} {
		to := newStation(t, "p1")
		if c.prepare != nil {
			c.prepare(to)
		}
		got, log, err := send(t, c.file, importer.Options{Folder: folder}, to)
		want := importer.Counts{Rows: 1 + c.bad, Saved: 1 - c.unsent, Bad: c.bad, Unsent: c.unsent}
		if err == nil || !strings.Contains(log+err.Error(), cause) || got != want {
			t.Errorf("%s: got %+v and %v, after:\n%s", cause, got, err, log)
		}
	}
}

func TestALongExportGoesInBatches(t *testing.T) {
	const reports = 2*carrier.MaxTransferLines + 1
	var file bytes.Buffer
	for i := range uint64(reports) {
		line := carrier.Line{Line: workload.Line{Producer: "p0", Seq: i + 1}}
		line.Text, line.Origin.ID = strings.Repeat("<", 900), report.OriginID{Producer: "p0", Boot: 1, Counter: i + 1}
		must(t, json.NewEncoder(&file).Encode(line))
	}
	expect(t, file.String(), plain, reports, 0, newStation(t, "p1"))
}

func TestCountingLapsedReportsAgainIsRefusedWhereTheyAreSavedAsLapsed(t *testing.T) {
	from := newStation(t, "p1")
	must(t, from.log.SetClock(time.Now().Add(-24*time.Hour), time.Now(), 0))
	from.save(t, nil, report.Report{Text: "counted"})
	must(t, from.log.SetClock(time.Now(), time.Now(), 0))
	from.save(t, nil, report.Report{Text: "Fire"})
	must(t, ranked.Note(from.log.Dir(), from.log, 0, 2))
	file, again := from.export(t, ""), plain
	again.Columns = []string{"lapsed="}

	has, lacks := newStation(t, "p0"), newStation(t, "p2")
	expect(t, file, plain, 2, 0, has)
	got, log, err := send(t, file, again, has)
	if want := (importer.Counts{Rows: 2, Repeated: 1, Bad: 1}); got != want || err == nil || !strings.Contains(log, "line 1: cloudlet p0 already has it as lapsed") {
		t.Errorf("got %+v and %v, want %+v, after:\n%s", got, err, want, log)
	}
	expect(t, file, again, 2, 0, lacks)
	expect(t, file, again, 0, 2, lacks)
}
