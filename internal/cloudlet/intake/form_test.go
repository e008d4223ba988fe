package intake

import (
	"fmt"
	"html"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"crest/internal/cloudlet/newcomer"
	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
	"crest/internal/photo/phototest"
)

// phone is a browser on the cloudlet's own network.
type phone struct {
	cloudlet
	address string
	// cookies is nil if they are turned off.
	cookies map[string]*http.Cookie
	agent   string
}

func (c cloudlet) phone(address string) *phone {
	return &phone{c, address, map[string]*http.Cookie{}, ""}
}

type shown struct {
	*httptest.ResponseRecorder
	// fields holds the hidden ones.
	fields map[string]string
}

func (s shown) says(text string) bool {
	return strings.Contains(html.UnescapeString(s.Body.String()), text)
}

// link returns where the link with a text leads.
func (s shown) link(text string) string {
	return html.UnescapeString(regexp.MustCompile(`href="([^"]*)">` + text).FindStringSubmatch(s.Body.String())[1])
}

var hiddenField = regexp.MustCompile(`type="hidden" name="(\w+)" value="([^"]*)"`)

func (p *phone) do(method, target, kind, body string) shown {
	req := httptest.NewRequest(method, target, strings.NewReader(body))
	req.RemoteAddr = p.address + ":5000"
	req.Header.Set("Content-Type", kind)
	req.Header.Set("User-Agent", p.agent)
	for _, cookie := range p.cookies {
		req.AddCookie(cookie)
	}
	s := shown{httptest.NewRecorder(), map[string]string{}}
	p.Config.Handler.ServeHTTP(s.ResponseRecorder, req)
	for _, line := range s.Header().Values("Set-Cookie") {
		if cookie, err := http.ParseSetCookie(line); err == nil && p.cookies != nil {
			p.cookies[cookie.Name] = cookie
		}
	}
	for _, field := range hiddenField.FindAllStringSubmatch(s.Body.String(), -1) {
		s.fields[field[1]] = html.UnescapeString(field[2])
	}
	return s
}

func (p *phone) open(target string) shown { return p.do(http.MethodGet, target, "", "") }

func (p *phone) send(form shown, pairs ...string) shown { return p.press(sendPath, form, pairs...) }

// press posts a form as the button with that address does.
func (p *phone) press(target string, form shown, pairs ...string) shown {
	return p.do(http.MethodPost, target, formType, form.filledWith(pairs...))
}

func (form shown) filledWith(pairs ...string) string {
	var hidden []string
	for _, name := range slices.Sorted(maps.Keys(form.fields)) {
		hidden = append(hidden, name, form.fields[name])
	}
	return parts(append(hidden, pairs...)...)
}

func (c cloudlet) saved(t *testing.T) (all []store.Saved) {
	if err := c.store.Scan(0, c.store.Head(), func(s store.Saved) error { all = append(all, s); return nil }); err != nil {
		t.Fatal(err)
	}
	return all
}

func (c cloudlet) holds(t *testing.T, reports, reporters int) {
	t.Helper()
	all, names := c.saved(t), map[string]bool{}
	for _, s := range all {
		names[s.Report.Reporter] = true
	}
	if len(all) != reports || len(names) != reporters || names[""] {
		t.Fatalf("want %d reports from %d reporters; got %d from %d", reports, reporters, len(all), len(names))
	}
}

func expectPage(t *testing.T, got shown, status int, texts ...string) {
	t.Helper()
	if got.Code != status || slices.ContainsFunc(texts, func(text string) bool { return !got.says(text) }) {
		_, body, _ := strings.Cut(got.Body.String(), "<main>")
		t.Fatalf("want %d with %q; got %d: %s", status, texts, got.Code, body)
	}
}

func TestAResentFormIsOneReportWhateverChangesBetween(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	form := p.open("/")
	var taps sync.WaitGroup
	for range 10 {
		taps.Go(func() { p.send(form, "text", "Pelican Bridge is down") })
	}
	taps.Wait()
	p.address, p.cookies = "192.0.2.2", nil
	expectPage(t, p.send(form, "text", "Pelican Bridge is down"), 200, "Saved here", "receipt 1", "does not mean")
	c.holds(t, 1, 1)
}

func TestAConflictKeepsTheTextAndItsCorrectionIsNoSecondVote(t *testing.T) {
	c := start(t)
	p := c.phone("192.0.2.1")
	form := p.open("/")
	p.send(form, "text", "two people on roof")
	p.address, p.cookies = "192.0.2.2", nil
	conflict := p.send(form, "text", "three people on roof", "where", "Oak St", "photo@", picture())
	expectPage(t, conflict, 409, "two people on roof", "three people on roof</textarea>", `value="Oak St"`, "Send as a correction", "photos again")
	c.holds(t, 1, 1)
	expectPage(t, p.send(conflict, "text", "three people on roof"), 201, "receipt 2")
	if c.holds(t, 2, 1); c.saved(t)[0].Report.Text != "two people on roof" || c.saved(t)[1].Report.Corrects != 1 {
		t.Errorf("saved %+v", c.saved(t))
	}
}

func TestWhoCountsAsOneReporter(t *testing.T) {
	for name, c := range map[string]struct {
		// next opens the form for the nth report, after the receipt for the last.
		next      func(p *phone, n int, receipt shown) shown
		cookies   bool
		reporters int
	}{
		"one phone that changes address": {func(p *phone, n int, _ shown) shown { p.address = fmt.Sprint("192.0.2.", n); return p.open("/") }, true, 1},
		"one phone without cookies":      {func(p *phone, _ int, _ shown) shown { return p.open("/") }, false, 1},
		"one phone that follows links": {func(p *phone, n int, r shown) shown {
			p.address = fmt.Sprint("192.0.2.", n)
			return p.open(r.link("Send another"))
		}, false, 1},
		"phones behind one router": {func(p *phone, _ int, _ shown) shown { clear(p.cookies); return p.open("/") }, true, 30},
		"phones without cookies":   {func(p *phone, n int, _ shown) shown { p.address = fmt.Sprint("192.0.2.", n); return p.open("/") }, false, 30},
		"those behind a gateway":   {func(p *phone, _ int, _ shown) shown { p.address = "198.51.100.9"; return p.open("/") }, false, 30},
		"a volunteer's tablet":     {func(p *phone, _ int, r shown) shown { return p.open(r.link("Report for a different")) }, true, 30},
	} {
		t.Run(name, func(t *testing.T) {
			p := start(t).phone("192.0.2.200")
			if !c.cookies {
				p.cookies = nil
			}
			form := p.open("/")
			for n := range 30 {
				receipt := p.send(form, "text", "fire")
				expectPage(t, receipt, 201)
				form = c.next(p, n, receipt)
			}
			p.holds(t, 30, c.reporters)
		})
	}
}

func TestPastTheLimitTheFormSavesReportsUnderOneVote(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	var form shown
	for range newcomer.Burst + 100 {
		form = p.open("/?as=new")
		expectPage(t, p.send(form, "text", "dam burst"), 201)
	}
	p.address = "192.0.2.2"
	expectPage(t, p.send(form, "text", "dam burst"), 200)
	all := p.saved(t)
	// A slow machine earns a few more while the test runs.
	if own := len(slices.DeleteFunc(slices.Clone(all), func(s store.Saved) bool { return s.Report.Reporter == crowd })); len(all) != newcomer.Burst+100 ||
		own < newcomer.Burst || own > newcomer.Burst+20 {
		t.Errorf("%d reports, of which %d have votes of their own", len(all), own)
	}
}

func TestABadPhotoIsSaidPlainlyAndCostsNoText(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	var dozen []string
	for seed := range uint64(12) {
		dozen = append(dozen, "photo@", string(phototest.JPEG(seed, 64, 48)))
	}
	for _, c := range []struct {
		photos []string
		says   []string
	}{
		{[]string{"photo@", "%PDF-1.7", "photo@", picture()}, []string{string(page.PhotoUnreadable), "Photos saved: 1"}},
		{[]string{"photo@", strings.Repeat("x", report.MaxPhotoBytes+9)}, []string{string(page.PhotoTooLarge)}},
		{dozen, []string{string(page.PhotoTooLarge), "Photos saved: 10"}},
		{[]string{"photo@", dozen[1][:len(dozen[1])-50]}, []string{string(page.PhotoCutShort), `class="doubtful"`}},
		{[]string{"photo@", sixtyFourMegapixels()}, []string{string(page.PhotoTooManyPixels)}},
	} {
		expectPage(t, p.send(p.open("/"), append(c.photos, "text", "Roof gone")...), 201, append(c.says, "Roof gone")...)
	}
	expectPage(t, p.send(p.open("/"), "photo@", "%PDF-1.7"), 400, string(page.PhotoUnreadable))
	expectPage(t, p.send(p.open("/"), "where", "Oak St"), 400, string(page.Empty), `value="Oak St"`)
	expectPage(t, p.send(p.open("/"), "photo@", picture()), 201, "Photos saved: 1", "where is it?")
	p.holds(t, 6, 1)
}

// sixtyFourMegapixels is a JPEG whose header says so.
func sixtyFourMegapixels() string {
	return strings.Replace(string(phototest.JPEG(1, 64, 48)), "\x08\x00\x30\x00\x40", "\x08\x1b\x20\x24\x20", 1)
}

func TestPhotosAddedLaterAreTheSameVote(t *testing.T) {
	c := start(t)
	captive, browser := c.phone("192.0.2.1"), c.phone("192.0.2.1")
	form := captive.open("/")
	address, _, _ := strings.Cut(captive.send(form, "text", "Alone at 12 Example Lane").link("example.com"), "?")
	typed := strings.ToUpper(address) + "/"
	if asked := browser.open(typed); len(address) > 10 || asked.Code != 200 || asked.says("Example Lane") {
		t.Fatalf("%s gives %d: %s", typed, asked.Code, asked.Body)
	}
	expectPage(t, browser.open("/1-aaaaaa"), 404, "Nothing at this address")
	expectPage(t, browser.do("POST", address, formType, parts("photo@", "")), 400, string(page.NoPhoto))
	expectPage(t, browser.do("POST", address, formType, parts("photo@", "%PDF-1.7")), 400, string(page.PhotoUnreadable))
	expectPage(t, browser.do("POST", address, formType, parts("photo@", picture())), 201, "Photos saved: 1")
	if again := browser.do("POST", address, formType, parts("photo@", picture())); again.Code != 200 || again.says("Example Lane") || again.says(formPrefix) {
		t.Errorf("a resend gives %d: %s", again.Code, again.Body)
	}
	expectPage(t, captive.send(form, "text", "Alone at 12 Example Lane", "photo@", picture()), 200, "receipt 2", "Photos saved: 1")
	c.holds(t, 2, 1)
	if all := c.saved(t); all[1].Photos != 1 || all[1].Report.Corrects != 1 || all[1].Report.Text != all[0].Report.Text {
		t.Errorf("saved %+v", all)
	}
}

func TestAFormThatIsNotSavedComesBackWithItsText(t *testing.T) {
	c := start(t)
	p, hostile := c.phone("192.0.2.1"), `</textarea><script>alert("الجسر")</script>`
	form := p.open("/")
	expectPage(t, p.send(form, "text", strings.Repeat("x", report.MaxTextBytes)+"!"), 413, string(page.TooLong), "x!</textarea>")
	_ = c.store.Close()
	failed := p.do("POST", sendPath+"?lang=es", "application/x-www-form-urlencoded",
		url.Values{"id": {form.fields["id"]}, "text": {hostile}, "landmark": {"100,200 Gone & Forgotten"}}.Encode())
	expectPage(t, failed, 503, page.Language("es").T(page.TryAgain), hostile, "selected>Gone & Forgotten")
	if strings.Contains(failed.Body.String(), "<script") || failed.fields["id"] != form.fields["id"] {
		t.Errorf("the text is not escaped, or the id has changed: %s", failed.Body)
	}
}

func FuzzForm(f *testing.F) {
	f.Add("/", true, parts("text", "x", "landmark", "1,2 A", "id", "form-aaaaa", "photo@", picture()))
	f.Add("/1-abcdef", false, "text=%zz&where=a&cookieless=form-aaaaa")
	p := start(f).phone("127.0.0.1")
	f.Fuzz(func(t *testing.T, path string, isMultipart bool, body string) {
		kind := "application/x-www-form-urlencoded"
		if isMultipart {
			kind = formType
		}
		before := p.store.Head()
		got := p.do("POST", "/"+url.PathEscape(strings.TrimPrefix(path, "/")), kind, body)
		if got.Code >= 500 || got.Code >= 300 && p.store.Head() != before || got.Code == 201 && p.store.Head() != before+1 {
			t.Errorf("got %d as the head went from %d to %d", got.Code, before, p.store.Head())
		}
	})
}
