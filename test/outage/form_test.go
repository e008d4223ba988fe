package outage

import (
	"bytes"
	"fmt"
	"html"
	"io"
	"math/rand/v2"
	"mime/multipart"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"crest/internal/cloudlet/newcomer"
	"crest/internal/lab/picture"
	"crest/internal/model/call"
)

// webPage is one of a cloudlet's pages, as a phone has it.
type webPage struct {
	status int
	body   string
}

func (r *rig) openForm() webPage {
	status, body := exchange(http.MethodGet, r.layout.Cloudlets[near].URL, nil, nil)
	return webPage{status, string(body)}
}

var (
	hiddenField = regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`)
	photoLink   = regexp.MustCompile(`href="(/\d+-\w+)`)
)

// submit posts a page's hidden fields and the given ones, with a photo of a scene unless that is nil.
func (r *rig) submit(from webPage, path string, shown *scene, fields ...string) webPage {
	var body bytes.Buffer
	form := multipart.NewWriter(&body) // Writing to memory cannot fail.
	for _, field := range hiddenField.FindAllStringSubmatch(from.body, -1) {
		_ = form.WriteField(field[1], html.UnescapeString(field[2]))
	}
	for pair := range slices.Chunk(fields, 2) {
		_ = form.WriteField(pair[0], pair[1])
	}
	if shown != nil {
		file, _ := form.CreateFormFile("photo", "photo.jpg")
		_, _ = file.Write(picture.Draw(rand.New(rand.NewPCG(uint64(len(r.sent)), 0)), len(r.sent)))
		r.sent = append(r.sent, *shown)
	}
	_ = form.Close()
	status, answer := exchange(http.MethodPost, r.layout.Cloudlets[near].URL+path, http.Header{"Content-Type": {form.FormDataContentType()}}, body.Bytes())
	return webPage{status, string(answer)}
}

func (s scene) typed() string { return fmt.Sprintf("%.4f, %.4f", s.lat+0.0001, s.lon+0.0001) }

// galleryItems gives the values of a backup that record photos and texts. Each value is a zstd frame.
// A call's value holds its contact, which is for commanders.
func galleryItems(backup []byte) (items []byte) {
	frames, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	defer frames.Close()
	for at := range backup {
		if bytes.HasPrefix(backup[at:], []byte{0x28, 0xB5, 0x2F, 0xFD}) && frames.Reset(bytes.NewReader(backup[at:])) == nil {
			value, _ := io.ReadAll(frames) // the error is about what follows the frame
			if bytes.Contains(value, []byte(`"photos":{"items"`)) {
				items = append(items, value...)
			}
		}
	}
	return items
}

func TestACorrectionFromTheFormReplacesItsReportOnTheBoard(t *testing.T) {
	const contact = "Ana Quill"
	r := start(t, plan{})
	r.show(far, market, 6)
	r.show(far, library, 3)
	mistake := scene{text: "Fire, and the clock tower is burning"}
	receipt := r.submit(r.openForm(), "/send", &mistake, "text", mistake.text, "where", market.typed(), "contact", contact)
	ids := r.ranked(market, library)
	r.wantReporters(r.settled(), map[string]uint64{ids[0]: 7, ids[1]: 3})
	shows := func(id, text string, photos int) {
		t.Helper()
		r.until(fmt.Sprintf("%s shows %d photos, and of the form's texts only %q", id, photos, text), func() bool {
			page := get[eventPage](r, "/v1/events/"+id)
			others := slices.DeleteFunc(page.Texts, func(s string) bool { return s == market.text || s == library.text })
			return len(page.Photos) == photos && strings.Join(others, "|") == text
		})
	}
	shows(ids[0], mistake.text+" — "+market.typed(), 2)

	receipt = r.submit(receipt, "/send", nil, "text", "Fire on the top floor", "where", library.typed())
	r.wantReporters(r.settled(), map[string]uint64{ids[0]: 6, ids[1]: 4})
	shows(ids[0], "", 1)
	shows(ids[1], "Fire on the top floor — "+library.typed(), 2)
	backup := filepath.Join(t.TempDir(), "backup")
	r.crest("backup", backup)
	ledger, err := os.ReadFile(backup)
	if items := galleryItems(ledger); err != nil || !bytes.Contains(items, []byte("top floor")) || bytes.Contains(items, []byte(contact)) {
		t.Errorf("the gallery lacks the text, or has the contact: %v", err)
	}

	r.submit(receipt, "/send?do=withdraw", nil)
	r.wantReporters(r.settled(), map[string]uint64{ids[0]: 6, ids[1]: 3})
	shows(ids[1], "", 1)
}

func TestAReportWithNoPlaceIsRankedOnceItsSenderSaysHere(t *testing.T) {
	r := start(t, plan{})
	asked := r.submit(r.openForm(), "/send", nil, "text", "the kitchen is on fire")
	if p := r.settled(); len(p.Events) != 0 || !strings.Contains(asked.body, "Here, at this station") {
		t.Fatalf("got %v, and the page %s", p, asked.body)
	}
	r.submit(asked, "/send", nil, "here", "on")
	if e := r.settled().at(scene{lat: 29.35, lon: -89.80}); e.Reporters != 1 || e.Kind != "fire" {
		t.Errorf("at the station is %+v", e)
	}
}

func TestAPhotoForAnExpiredReportRevivesNothing(t *testing.T) {
	r := start(t, plan{window: "3"})
	receipt := r.submit(r.openForm(), "/send", nil, "text", market.text, "where", market.typed())
	saved := r.settled().Epoch
	r.await("past the report's window", func(p published) bool { return p.Epoch > saved+3 })
	got := r.submit(webPage{}, photoLink.FindStringSubmatch(receipt.body)[1], &market)
	if p := r.settled(); got.status != http.StatusGone || !strings.Contains(got.body, "too old") || len(p.Events) != 0 {
		t.Errorf("got %d, and then %v", got.status, p)
	}
}

func TestAShelterBehindOneRouterCountsAndAFloodShowsOnTheBoard(t *testing.T) {
	r := start(t, plan{})
	type limit struct {
		ID      string
		Reports int
	}
	limited := func() []limit { return get[struct{ Limited []limit }](r, "/v1/silences").Limited }
	bring := func(name string, people int, s scene) (refused int) {
		var batch bytes.Buffer
		for n := range people {
			fmt.Fprintf(&batch, `{"reporter": "%s-%d", "text": %q, "place": %q}`+"\n", name, n, s.text, s.typed())
		}
		_, answer := exchange(http.MethodPost, r.layout.Cloudlets[near].URL+"/v1/reports/batch", http.Header{"X-Forwarded-For": {"192.0.2.1"}}, batch.Bytes())
		return bytes.Count(answer, []byte(`"status":429`))
	}
	if refused := bring("shelter", 400, market); refused != 0 || r.settled().at(market).Reporters != 400 || len(limited()) != 0 {
		t.Fatalf("%d were refused; got %v and %v", refused, r.settled(), limited())
	}
	want := []limit{{"p1", bring("flood", newcomer.Burst, depot)}}
	r.until("the board names the cloudlet", func() bool { return slices.Equal(limited(), want) })
	killHub(r)()
	r.until("a restarted hub names it too", func() bool { return slices.Equal(limited(), want) })
	if out, _ := exec.Command(program, "status", "--dir", r.layout.Dir).CombinedOutput(); !bytes.Contains(out, []byte("limit on new reporters")) {
		t.Errorf("the status is %s", out)
	}
}

func TestChangingItsPhotosLeavesAReportsScore(t *testing.T) {
	r := start(t, plan{})
	words := []string{"text", market.text, "where", market.typed()}
	receipt := r.submit(r.openForm(), "/send", nil, words...)
	first := r.settled()
	id := first.at(market).ID
	fades := func(photos int) {
		t.Helper()
		r.settled()
		r.until(fmt.Sprintf("it shows %d photos", photos), func() bool { return len(get[eventPage](r, "/v1/events/"+id).Photos) == photos })
		now := r.settled()
		if got, want := now.at(market).Score, first.at(market).Score-uint64(now.Epoch-first.Epoch); got != want {
			t.Errorf("with %d photos it scores %d, want %d", photos, got, want)
		}
	}
	receipt = r.submit(receipt, "/send", &market, words...)
	fades(1)
	receipt = r.submit(receipt, "/send", nil, append(words, "drop", "on")...)
	fades(0)
	receipt = r.submit(receipt, "/send", &market, words...)
	fades(1)
	last, heal := r.settled(), kill(r, near)
	export, err := exec.Command(program, "export", "--dir", r.layout.Dir, r.layout.Cloudlets[near].ID).Output()
	r.must(err)
	r.receipts = [][]byte{export}
	last.Events[0].Photos = last.Events[0].Photos[:0] // which crest rank does not show
	r.wantCentral(last)
	heal()
	r.settled()
	r.submit(receipt, "/send?do=withdraw", nil)
	if p := r.settled(); len(p.Events) != 0 {
		t.Errorf("after its withdrawal: %v", p)
	}
}

func TestChangingItsPhotosOpensNoClosedCall(t *testing.T) {
	r, words := start(t, plan{}), []string{"text", "We are trapped in the attic", "danger", "on", "where", market.typed()}
	receipt := r.submit(r.openForm(), "/send", nil, words...)
	r.callsUntil("the call has come", func(p callsPage) bool { return len(p.Calls) == 1 })
	r.decide("C-p1-1", call.Closed)
	r.submit(r.submit(receipt, "/send", &market, words...), "/send", nil, append(words, "drop", "on")...)
	// A cloudlet sends its calls in order, so those versions would have come before this one.
	r.submit(r.openForm(), "/send", nil, "other", "on", "text", "We are trapped at 12 Elm Street")
	r.wantCalls(map[string]call.State{"C-p1-1": call.Closed, "C-p1-4": call.Open})
	r.await("there is a ranking to verify", func(published) bool { return true })
}
