package intake

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/photo/phototest"
	"crest/internal/step/feature"
)

const green = `class="saved"`

func (c cloudlet) newest(t *testing.T) store.Saved {
	t.Helper()
	saved, err := c.store.Get(c.store.Head())
	if err != nil {
		t.Fatal(err)
	}
	return saved
}

func (c cloudlet) read(t *testing.T) feature.Features {
	t.Helper()
	return feature.ExtractorOf(marisol().Vocabulary()).Extract(new(c.newest(t).Report), &shelter)
}

func (form shown) landmark(name string) string {
	return regexp.MustCompile(`<option value="([^"]+ ` + name + `)"`).FindStringSubmatch(form.Body.String())[1]
}

func TestOnlyAReportThatCanBeSeenGetsAGreenReceipt(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	near := p.open("/").landmark("Peñón")
	const where, kind = "cannot put it on the map", "cannot tell what kind"
	for _, c := range []struct {
		fields []string
		says   string
	}{
		{[]string{"text", "my house is on fire"}, where},
		{[]string{"text", "my house is on fire", "where", "my place"}, where},
		{[]string{"text", "xqzt vbnm", "landmark", near}, kind},
		{[]string{"text", "thank you all, good morning", "landmark", near}, string(page.ReadAsAside)},
		{[]string{"text", "my house is on fire", "where", "-89.9265, 29.3141"}, string(page.DoubtfulPosition)},
		{[]string{"text", "my house is on fire", "landmark", near}, green},
		{[]string{"text", "my house is on fire", "here", "on"}, green},
		{[]string{"text", "Pelican Bridge is down"}, green},
		{[]string{"text", "my house is on fire", "where", "Pelican Bridge"}, green},
		{[]string{"text", "my house is on fire", "where", "29.3141, -89.9265"}, green},
		{[]string{"text", "my house is on fire", "where", `29°18'51"N 89°55'35"W`}, green},
		{[]string{"text", "my house is on fire", "where", "geo:29.3141,-89.9265"}, green},
	} {
		if got := p.send(p.open("/"), c.fields...); got.Code != 201 || !got.says(c.says) || got.says(green) != (c.says == green) {
			t.Errorf("%q gets %d, without %q; it is read as %+v", c.fields, got.Code, c.says, p.read(t))
		}
	}
}

func TestAnsweringTheReceiptsQuestionsReplacesTheReport(t *testing.T) {
	p, lexicon := start(t).phone("192.0.2.1"), &marisol().Lexicon
	for _, kind := range lexicon.Kinds {
		asked := p.send(p.open("/"), "text", "it is very bad \"here\"\nplease come", "danger", "on", "contact", "Ana", "photo@", picture())
		first := p.newest(t)
		expectPage(t, p.send(asked, "here", "on", "kind", kind.Name), 201, green, "Photos saved: 1")
		got, read := p.newest(t), p.read(t)
		if r := got.Report; r.Corrects != first.Seq || r.Text != first.Report.Text || r.Contact != "Ana" || got.Photos != 1 ||
			!read.Danger || read.Place != shelter || !slices.Contains(read.KindNames(lexicon), kind.Name) {
			t.Errorf("with the kind %s, %+v is read as %v, %+v", kind.Name, got, read.KindNames(lexicon), read)
		}
	}
}

func TestALandmarkSaysOnlyNearHere(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	p.send(p.open("/"), "text", "My grandmother is alone")
	alone := p.read(t)
	p.send(p.open("/"), "text", "My grandmother is alone", "landmark", form.landmark("Pelican Bridge"))
	if got := p.read(t); got.Kinds != alone.Kinds || got.Place != bridge.At {
		t.Errorf("near a bridge, it is read as %+v", got)
	}
	p.send(p.open("/"), "text", "Pelican Bridge is down", "landmark", form.landmark("Bayou School"))
	if got := p.read(t); got.Place != bridge.At {
		t.Errorf("the landmark outweighs the text: %+v", got)
	}
}

func TestEachVersionReplacesTheOneBefore(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	first := p.send(form, "text", "fire at Pelican Bridge", "photo@", picture())
	address, _, _ := strings.Cut(first.link("example.com"), "?")
	expectPage(t, p.do("POST", address, formType, parts("photo@", string(phototest.JPEG(1, 64, 48)))), 201, "Photos saved: 2")
	edit := p.press(editPath, first)
	expectPage(t, edit, 200, "Correct your report", "fire at Pelican Bridge</textarea>")
	expectPage(t, p.send(edit, "text", "fire at Peñón"), 201, "Photos saved: 2")
	expectPage(t, p.send(edit, "text", "fire at Peñón"), 200, "receipt 3")

	// Whoever goes back to that form has not said that they mean to replace the correction.
	asked := p.send(edit, "text", "gas leak at Peñón")
	expectPage(t, asked, 409, "fire at Peñón", "gas leak at Peñón</textarea>")
	expectPage(t, p.send(asked, "text", "gas leak at Peñón", "drop", "on"), 201, "receipt 4")
	last := p.send(asked, "text", "gas leak at Peñón", "drop", "on")
	expectPage(t, p.press(sendPath+"?do=withdraw", last), 201, "Taken back")
	expectPage(t, p.press(sendPath+"?do=withdraw", last), 200, "Taken back")
	expectPage(t, p.do("POST", address, formType, parts("photo@", picture())), 410, string(page.PhotoTooLate))

	p.holds(t, 5, 1)
	for i, saved := range p.saved(t) {
		if saved.Report.Corrects != []uint64{0, 1, 1, 3, 4}[i] || saved.Report.PhotosOnly != (i == 1) || saved.Photos != []int{1, 2, 2, 0, 0}[i] || saved.Report.Withdraws != (i == 4) {
			t.Errorf("version %d is %+v", i+1, saved)
		}
	}
	if got := p.read(t); got.Stance != feature.Aside {
		t.Errorf("taking back is read as %+v", got)
	}
}

func TestAVolunteerWhoGoesBackReportsForEachPerson(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	form := p.open("/")
	for n := range 20 {
		typed := []string{"other", "on", "text", "need insulin", "contact", fmt.Sprint("555-01", n)}
		for _, status := range []int{201, 200} {
			got := p.send(form, typed...)
			if n > 0 { // It may be a fix, so the form asks.
				expectPage(t, got, 409)
				got = p.press(sendPath+"?do=other", got, typed[2:]...)
			}
			expectPage(t, got, status)
		}
	}
	p.holds(t, 20, 20)

	form = p.open("/")
	p.send(form, "text", "no water")
	asked := p.send(form, "text", "no power")
	expectPage(t, p.press(sendPath+"?do=new", asked, "text", "no power"), 201)
	expectPage(t, p.press(sendPath+"?do=other", asked, "text", "no food"), 201)
	if p.holds(t, 23, 22); slices.ContainsFunc(p.saved(t), func(s store.Saved) bool { return s.Report.IsCorrection() }) {
		t.Error("one person's report replaced another's")
	}
}

func TestFourHundredPhonesOnOneNetworkEachCount(t *testing.T) {
	for name, next := range map[string]func(p *phone, n int){
		"IPv6":                       func(p *phone, n int) { p.address = fmt.Sprintf("[2001:db8::%x]", n) },
		"one router":                 func(*phone, int) {},
		"one router, and no cookies": func(p *phone, n int) { p.cookies, p.agent = nil, fmt.Sprint("model ", n%12) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := start(t)
			for n := range 400 {
				p := c.phone("192.0.2.1")
				next(p, n)
				p.send(p.open("/"), "text", "Pelican Bridge is down")
			}
			c.holds(t, 400, 400)
		})
	}
}

func TestTextSurvivesAConnectionLostDuringItsPhoto(t *testing.T) {
	p := start(t).phone("127.0.0.1")
	form, photo := p.open("/"), string(phototest.JPEG(1, 640, 480))
	breakOff := func(text string) {
		t.Helper()
		body, before := form.filledWith("text", text, "where", "Oak St", "photo@", picture(), "photo@", photo), p.store.Head()
		conn, err := net.Dial("tcp", p.Listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprintf(conn, "POST /send HTTP/1.1\r\nHost: a\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n%s", formType, len(body), body[:len(body)-len(photo)/2])
		_ = conn.Close()
		for deadline := time.Now().Add(10 * time.Second); p.store.Head() == before && time.Now().Before(deadline); {
			time.Sleep(5 * time.Millisecond)
		}
		if got := p.newest(t); got.Report.Text != text || got.Report.Place != "Oak St" || got.Photos != 1 {
			t.Fatalf("saved %+v", got)
		}
	}
	breakOff("Roof gone")
	expectPage(t, p.send(form, "text", "Roof gone", "where", "Oak St", "photo@", picture(), "photo@", photo), 201, "Photos saved: 2")
	breakOff("Roof gone, and a child is hurt")
	p.holds(t, 3, 1)
}

func TestAFormThatBreaksOffAnywhereKeepsAWholeTextAndNeverHalfOfOne(t *testing.T) {
	p := start(t).phone("127.0.0.1")
	const text = "the fire is out"
	sample := p.open("/").filledWith("text", text, "where", "Oak St", "photo@", picture())
	textEnds, nextBegins := strings.Index(sample, text)+len(text), strings.Index(sample, `name="where"`)
	for size := textEnds - 8; size < len(sample); size += 7 {
		before := p.store.Head()
		p.do("POST", sendPath, formType, p.open("/").filledWith("text", text, "where", "Oak St", "photo@", picture())[:size])
		if saved := p.store.Head() > before; saved && p.newest(t).Report.Text != text || !saved && size >= nextBegins {
			t.Fatalf("with %d of %d bytes, saved is %t", size, len(sample), saved)
		}
	}
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) { clear(p); return len(p), nil }

func TestTextSurvivesAnAttachmentOf230MB(t *testing.T) {
	const size = 230 << 20
	p := start(t).phone("127.0.0.1")
	head, tail, _ := strings.Cut(p.open("/").filledWith("text", "Roof gone", "photo@", "FILM"), "FILM")
	request, _ := http.NewRequest(http.MethodPost, p.URL+sendPath, io.MultiReader(strings.NewReader(head), io.LimitReader(zeros{}, size), strings.NewReader(tail)))
	request.Header.Set("Content-Type", formType)
	request.ContentLength = int64(len(head) + size + len(tail))
	reply, err := p.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer reply.Body.Close()
	if body, _ := io.ReadAll(reply.Body); reply.StatusCode != http.StatusCreated || !strings.Contains(string(body), string(page.PhotoTooLarge)) || p.newest(t).Report.Text != "Roof gone" {
		t.Errorf("got %d: %s", reply.StatusCode, body)
	}
}

func TestAProgramCorrectsOnlyItsOwnReports(t *testing.T) {
	c := start(t)
	c.post(t, "", `{"id": "a", "reporter": "ana", "text": "fire"}`)
	for _, step := range []struct {
		body     string
		status   int
		corrects uint64
	}{
		{`{"reporter": "bob", "corrects": 1, "withdraws": true}`, 403, 0},
		{`{"reporter": "ana", "corrects": 9, "text": "flood"}`, 403, 0},
		{`{"corrects": 1, "text": "flood"}`, 400, 0},
		{`{"reporter": "bob", "corrects": 1, "corrects_id": "a", "text": "flood"}`, 201, 0},
		{`{"id": "b", "reporter": "ana", "corrects": 1, "text": "flood"}`, 201, 1},
		{`{"id": "b", "reporter": "ana", "corrects": 1, "text": "flood"}`, 200, 1},
		{`{"id": "c", "reporter": "ana", "corrects": 77, "corrects_id": "b", "withdraws": true}`, 201, 3},
		{`{"id": "c", "reporter": "ana", "corrects": 77, "corrects_id": "b", "withdraws": true}`, 200, 3},
	} {
		if got := c.post(t, "", step.body); got.Status != step.status || c.newest(t).Report.Corrects != step.corrects {
			t.Errorf("%s got %+v, and the log ends with %+v", step.body, got, c.newest(t))
		}
	}
}

func TestACorrectionThatWasHeldFindsItsOriginal(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	if err := p.store.Suspend(t.Context(), store.Holding); err != nil {
		t.Fatal(err)
	}
	last := p.open("/")
	for n := range 12 {
		last = p.send(last, "text", fmt.Sprint(n, " people on a roof"))
		expectPage(t, last, 202)
	}
	if err := p.store.Resume(t.Context()); err != nil {
		t.Fatal(err)
	}
	p.holds(t, 12, 1)
	for i, saved := range p.saved(t) {
		if saved.Report.Corrects != uint64(i) || !strings.HasPrefix(saved.Report.Text, fmt.Sprint(i, " ")) {
			t.Errorf("version %d is %+v", i+1, saved)
		}
	}
}

func TestAnImpossiblePinIsSavedWithAWarning(t *testing.T) {
	c := start(t)
	for pin, warns := range map[report.Location]bool{
		{Lat: 29.3, Lon: -89.9}: false, {Lat: -89.9, Lon: 29.3}: true, {Lat: -95.4, Lon: 29.7}: true, {Lat: 25.2, Lon: 55.3}: true, {Lat: 999, Lon: 999}: true, {}: true,
	} {
		body := fmt.Sprintf(`{"text": "Pelican Bridge is down", "location": {"lat": %g, "lon": %g}}`, pin.Lat, pin.Lon)
		_, line := c.call(t, "POST", "/v1/reports/batch", "", body)
		got := c.post(t, "", body)
		if got.Status != 201 || (len(got.Warnings) > 0) != warns || strings.Contains(string(line), "warnings") != warns || warns && c.read(t).Place != bridge.At {
			t.Errorf("%+v got %+v and %s, and is read as %+v", pin, got, line, c.read(t))
		}
	}
}
