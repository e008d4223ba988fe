package test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"image"
	"image/jpeg"
	"io"
	"io/fs"
	"maps"
	"mime/multipart"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/gallery"
	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/ranking"
	"crest/internal/model/report"
	"crest/internal/ops/client"
	"crest/internal/ops/cluster"
	"crest/internal/photo"
	"crest/internal/photo/phototest"
)

// sideways is a 40x20 JPEG with orientation 6, and a position among its metadata.
func sideways(seed uint64) []byte {
	const exif = "\xFF\xE1\x00\x2CExif\x00\x00MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01\x00\x06\x00\x00\x00\x00\x00\x00GPS 29.31N"
	return slices.Insert(phototest.JPEG(seed, 40, 20), 2, []byte(exif)...)
}

// upload posts fields and a photo named roof.jpg to the first cloudlet.
func (r *running) upload(path string, photo []byte, fields map[string]string) {
	r.uploadTo(0, path, photo, fields)
}

func (r *running) uploadTo(cloudlet int, path string, photo []byte, fields map[string]string) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	for name, value := range fields {
		r.must(form.WriteField(name, value))
	}
	part, err := form.CreateFormFile("photo", "roof.jpg")
	r.must(err)
	_, err = part.Write(photo)
	r.must(err)
	r.must(form.Close())
	reply, err := http.Post(r.Cluster.Cloudlets[cloudlet].URL+path, form.FormDataContentType(), &body)
	r.must(err)
	if reply.Body.Close(); reply.StatusCode >= http.StatusMultipleChoices {
		r.t.Fatalf("%s answers %s", path, reply.Status)
	}
}

// shown waits until the top event has n photos, and gives their sizes.
func (r *running) shown(n int) (sizes []image.Point) {
	got := r.await("with the photos", func(r *ranking.Ranking) bool { return len(r.Events) > 0 && len(r.Events[0].Photos) == n })
	for _, p := range got.Events[0].Photos {
		data, err := r.hub.Photo(r.t.Context(), p)
		r.must(err)
		img, err := jpeg.Decode(bytes.NewReader(data))
		r.must(err)
		if bytes.Contains(data, []byte("GPS")) || bytes.Contains(data, []byte("Exif")) {
			r.t.Errorf("%s has metadata", p.URL)
		}
		sizes = append(sizes, img.Bounds().Size())
	}
	return sizes
}

func TestSidewaysPhotoIsShownUprightHoweverItIsSent(t *testing.T) {
	t.Parallel()
	r, dir := start(t, 1), t.TempDir()
	r.upload("/v1/reports", sideways(1), map[string]string{"report": `{"text": "Pelican Bridge is down"}`})
	r.upload("/send", sideways(2), map[string]string{"text": "Pelican Bridge is down"})
	r.must(os.WriteFile(filepath.Join(dir, "roof.jpg"), sideways(3), 0o600))
	r.must(os.WriteFile(filepath.Join(dir, "calls.csv"), []byte("text,photo\nPelican Bridge is down,roof.jpg\n"), 0o600))
	if out, err := r.crest("import", filepath.Join(dir, "calls.csv"), "--to", r.Cluster.Cloudlets[0].URL); err != nil {
		t.Fatal(out, err)
	}
	if got := r.shown(3); !slices.Equal(got, slices.Repeat([]image.Point{{20, 40}}, 3)) {
		t.Errorf("the photos are %v", got)
	}
}

func TestHEICNamedAsAJPEGIsShown(t *testing.T) {
	t.Parallel()
	r := start(t, 1)
	heic, err := os.ReadFile("../internal/photo/testdata/large-thumbnail.heic")
	r.must(err)
	r.upload("/v1/reports", heic, map[string]string{"report": `{"text": "Roof gone", "location": {"lat": 29.31, "lon": -89.92}}`})
	if got := r.shown(1); got[0] != image.Pt(320, 240) {
		t.Errorf("the photo is %v", got)
	}
}

// scene is an incident, and the URLs of the previews of its reports' photos.
type scene struct {
	text   string
	lat    float64
	photos []string
}

// photograph has n people, named after the scene's first word, each report it with a photo of their own.
func (r *running) photograph(cloudlet int, s *scene, n int) {
	for range n {
		original := phototest.JPEG(uint64(s.lat*1000)+uint64(len(s.photos)), 120, 90)
		preview, err := photo.Make(r.t.Context(), original, 12_000)
		r.must(err)
		body, _ := json.Marshal(s.report(len(s.photos), s.text))
		r.uploadTo(cloudlet, "/v1/reports", original, map[string]string{"report": string(body)})
		s.photos = append(s.photos, "/v1/photos/"+preview.ID.String())
	}
}

func (s *scene) report(sender int, text string) *report.Report {
	return &report.Report{Reporter: fmt.Sprint(strings.Fields(s.text)[0], sender), Text: text, Location: &report.Location{Lat: s.lat, Lon: -89.9}}
}

// in returns the event at the scene's place, or one without an ID.
func (s *scene) in(got *ranking.Ranking) ranking.Event {
	for _, e := range got.Events {
		if e.Location != nil && e.Location.Lat > s.lat-0.02 && e.Location.Lat < s.lat+0.02 {
			return e
		}
	}
	return ranking.Event{}
}

func urls(photos []ranking.Photo) (all []string) {
	for _, p := range photos {
		all = append(all, p.URL)
	}
	slices.Sort(all)
	return all
}

// showing is true of a ranking in which each scene is an event with just its own photos.
func showing(scenes ...*scene) func(*ranking.Ranking) bool {
	return func(got *ranking.Ranking) bool {
		return len(got.Events) == len(scenes) && !slices.ContainsFunc(scenes, func(s *scene) bool {
			return !slices.Equal(urls(s.in(got).Photos), slices.Sorted(slices.Values(s.photos)))
		})
	}
}

func (r *running) samples(event string) []gallery.Sample {
	var page struct{ Samples []gallery.Sample }
	data, err := r.hub.Get(r.t.Context(), "/v1/events/"+event)
	r.must(err)
	r.must(json.Unmarshal(data, &page))
	return page.Samples
}

// call returns the status of a request to the hub, or 0 if it does not answer.
func (r *running) call(method, path string) (status int, body []byte) {
	request, err := http.NewRequestWithContext(r.t.Context(), method, r.hub.URL()+path, strings.NewReader(`{"by": "Ana"}`))
	r.must(err)
	request.Header.Set("Authorization", "Bearer "+r.Token)
	request.Header.Set("Content-Type", "application/json")
	reply, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, nil
	}
	defer reply.Body.Close()
	body, _ = io.ReadAll(reply.Body)
	return reply.StatusCode, body
}

func (r *running) expect(want int, method, path string) {
	r.t.Helper()
	if status, body := r.call(method, path); status != want {
		r.t.Fatalf("%s %s answers %d, not %d: %.200s", method, path, status, want, body)
	}
}

func (r *running) awaitStatus(want int, path string) {
	r.t.Helper()
	r.await("while "+path+" is served", func(*ranking.Ranking) bool { status, _ := r.call("GET", path); return status == want })
}

func TestPhotosFollowTheirReportsThroughNestedMergesAndARestore(t *testing.T) {
	t.Parallel()
	r := start(t, 2)
	a, b, c := &scene{text: "Bridge collapsed", lat: 29.3}, &scene{text: "Fire at the depot", lat: 29.6}, &scene{text: "Gas leak", lat: 29.9}
	r.photograph(0, a, 1)
	r.photograph(1, b, 2)
	r.photograph(0, c, 1)
	apart := r.await("with three events' photos", showing(a, b, c))
	r.rule("merge", b.in(apart).ID, c.in(apart).ID)
	merged := r.await("with two", func(got *ranking.Ranking) bool { return len(got.Events) == 2 })
	if got := urls(merged.Events[0].Photos); !slices.Equal(got, slices.Sorted(slices.Values(slices.Concat(b.photos, c.photos)))) {
		t.Errorf("the merged event shows %v", got)
	}
	r.rule("merge", a.in(apart).ID, merged.Events[0].ID)
	r.await("with one", func(got *ranking.Ranking) bool { return len(got.Events) == 1 })
	backup := filepath.Join(t.TempDir(), "backup")
	if out, err := r.crest("backup", "--dir", r.Dir, backup); err != nil {
		t.Fatal(out, err)
	}
	r.Stop()
	if out, err := r.crest("restore", "--dir", r.Dir, backup); err != nil {
		t.Fatal(out, err)
	}
	r.up()
	r.rule("undo", "1")
	r.rule("undo", "2")
	last := r.await("with each event's own photos again", showing(a, b, c))
	for _, s := range []*scene{a, b, c} {
		if got := r.samples(s.in(last).ID); len(got) != 1 || got[0].Text != s.text {
			t.Errorf("%q has the texts %v", s.text, got)
		}
	}
}

func TestHiddenMutedAndWithdrawnPhotosGo(t *testing.T) {
	t.Parallel()
	r, s := start(t, 1), &scene{text: "Bridge collapsed", lat: 29.3}
	r.photograph(0, s, 3)
	r.send(0, s.report(9, "Bridge collapsed, cars in the water"))
	before := r.await("with the photos", showing(s))
	for _, url := range s.photos[:2] {
		r.expect(http.StatusAccepted, "POST", url+"/full")
		r.awaitStatus(http.StatusOK, url+"/full")
	}
	r.expect(http.StatusOK, "POST", s.photos[0]+"/hide")
	r.rule("mute", "Bridge1")
	r.rule("mute", "Bridge9")
	for _, url := range s.photos[:2] {
		r.expect(http.StatusNotFound, "GET", url)
		r.expect(http.StatusNotFound, "GET", url+"/full")
	}
	past, err := r.hub.Ranking(t.Context(), before.Epoch)
	r.must(err)
	if got := r.samples(past.Events[0].ID); !slices.Equal(urls(past.Events[0].Photos), s.photos[2:]) || len(got) != 1 || got[0].Text != s.text {
		t.Errorf("the event still has %v and %v", past.Events[0].Photos, got)
	}

	// A forward counts until its own sender ends it, which the hub cannot tell from the report.
	rumour := &scene{text: "Fwd: gas leak at the school", lat: 29.9}
	r.photograph(0, rumour, 1)
	r.send(0, rumour.report(5, "Gas leak at the school"))
	r.await("with the forward's photo", func(got *ranking.Ranking) bool { return len(rumour.in(got).Photos) == 1 })
	r.send(0, rumour.report(6, rumour.text))
	r.send(0, rumour.report(7, "Gas leak at the school"))
	r.await("with it still, and the two forwards as one", func(got *ranking.Ranking) bool {
		return rumour.in(got).Reporters == 3 && len(rumour.in(got).Photos) == 1
	})
	r.send(0, rumour.report(0, "There is no gas leak at the school"))
	r.await("without it", func(got *ranking.Ranking) bool { return rumour.in(got).ID != "" && len(rumour.in(got).Photos) == 0 })
}

func TestSampleTextsFollowNewReportsAndPhotosTheWindow(t *testing.T) {
	t.Parallel()
	r, s := lay(t, 2, "--epoch", "1s", "--window", "8"), &scene{text: "Flooding in the street", lat: 29.3}
	r.up()
	r.photograph(0, s, 3)
	event := r.await("with the photos", showing(s)).Events[0].ID
	for i := range 4 {
		text, sent := fmt.Sprint("Flooding in the street, water in house ", i), time.Now()
		r.send(i%2, s.report(10+i, text))
		r.await("with the new text first", func(*ranking.Ranking) bool { got := r.samples(event); return len(got) > 0 && got[0].Text == text })
		if got := r.samples(event)[0]; got.Received.Sub(sent).Abs() > time.Second || got.Cloudlet != fmt.Sprint("p", i%2) {
			t.Errorf("a text sent at %v is %+v", sent, got)
		}
	}
	r.photograph(1, s, 1)
	s.photos = s.photos[3:]
	r.await("without the photos that have faded", showing(s))
}

func TestARequestForAFullSizePhotoOutlivesItsHub(t *testing.T) {
	t.Parallel()
	r, s := lay(t, 1, "--epoch", "1s", "--window", "all", "--hubs", "3"), &scene{text: "Bridge collapsed", lat: 29.3}
	r.up()
	r.photograph(0, s, 1)
	r.await("with the photo", showing(s))
	leader := slices.IndexFunc(r.Cluster.Hubs, func(hub cluster.Node) bool {
		status, err := client.New(hub.URL, r.Token).Status(t.Context())
		return err == nil && status.Role == "leader"
	})
	r.hub = client.New(r.Cluster.Hubs[leader].URL, r.Token)
	r.Supervisor.Cloudlets[0].Kill()
	r.expect(http.StatusAccepted, "POST", s.photos[0]+"/full")
	r.Supervisor.Hubs[leader].Kill()
	r.Supervisor.Cloudlets[0].Revive()
	for _, other := range []int{(leader + 1) % 3, (leader + 2) % 3} {
		r.hub = client.New(r.Cluster.Hubs[other].URL, r.Token)
		r.awaitStatus(http.StatusOK, s.photos[0]+"/full")
	}
}

// The archive holds the folders of a hub and a cloudlet as commit e62e221 left
// them, after a merge, its undoing, the hiding of a photo and a request for a
// full-size one. shown.json has the photos of each event in each epoch.
func TestAnEarlierVersionsGalleryOpensWithItsPhotos(t *testing.T) {
	t.Parallel()
	r := lay(t, 1, "--epoch", "1s", "--window", "all")
	archive, err := zip.OpenReader("testdata/gallery-e62e221.zip")
	r.must(err)
	defer archive.Close()
	for name, dir := range map[string]string{"hub": r.Cluster.Hubs[0].Dir, "cloudlet": r.Cluster.Cloudlets[0].Dir} {
		state, err := fs.Sub(archive, name)
		r.must(err)
		r.must(os.CopyFS(dir, state))
	}
	// A ledger knows its cluster by the cloudlets' keys.
	settings, err := config.LoadCloudlet(r.Cluster.Cloudlets[0].Config)
	r.must(err)
	fresh, err := link.PublicKey(settings.Key)
	r.must(err)
	key, err := fs.ReadFile(archive, "cloudlet.key")
	r.must(errors.Join(err, os.WriteFile(settings.Key, key, 0o600)))
	old, err := link.PublicKey(settings.Key)
	r.must(err)
	hub, err := os.ReadFile(r.Cluster.Hubs[0].Config)
	r.must(errors.Join(err, os.WriteFile(r.Cluster.Hubs[0].Config, bytes.ReplaceAll(hub, []byte(fresh), []byte(old)), 0o600)))

	var was oldPhotos
	data, err := fs.ReadFile(archive, "shown.json")
	r.must(err)
	r.must(json.Unmarshal(data, &was))
	r.up()

	last := was.Epochs[slices.Max(slices.Collect(maps.Keys(was.Epochs)))]
	r.await("with the photos of before", func(got *ranking.Ranking) bool { return maps.EqualFunc(photosOf(got), last, slices.Equal) })
	for epoch, want := range was.Epochs {
		got, err := r.hub.Revision(t.Context(), epoch, 1)
		r.must(err)
		if !maps.EqualFunc(photosOf(got), want, slices.Equal) {
			t.Errorf("epoch %d shows %v, and showed %v", epoch, photosOf(got), want)
		}
	}
	r.expect(http.StatusNotFound, "GET", was.Hidden)
	r.expect(http.StatusOK, "GET", was.Full+"/full")
	r.rule("mute", "Fire0")
	r.expect(http.StatusNotFound, "GET", was.Full)
}

type oldPhotos struct {
	Epochs       map[int64]map[string][]string
	Hidden, Full string
}

func photosOf(got *ranking.Ranking) map[string][]string {
	photos := map[string][]string{}
	for _, e := range got.Events {
		photos[e.ID] = urls(e.Photos)
	}
	return photos
}
