package intake

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

// restartable returns a cloudlet for phones, and a function that makes it forget all that is not on its disk.
func restartable(t *testing.T) (c cloudlet, restart func()) {
	c = start(t)
	c.Server = &httptest.Server{Config: &http.Server{Handler: c.Config.Handler}}
	return c, func() { c.Config.Handler = newHandler(c.store) }
}

// browsers are the kinds that a cloudlet must tell apart. The nth of one kind looks like no other.
var browsers = []func(c cloudlet, n int) *phone{
	func(c cloudlet, _ int) *phone { return c.phone("198.51.100.9") },
	func(c cloudlet, n int) *phone {
		return &phone{cloudlet: c, address: fmt.Sprintf("[2001:db8:%x::1]", n)}
	},
	func(c cloudlet, n int) *phone { return withAgent(c.behindGateway(true), n) },
	func(c cloudlet, n int) *phone { return withAgent(c.behindGateway(false), n) },
}

func withAgent(p *phone, n int) *phone {
	p.agent = fmt.Sprint("model ", n)
	return p
}

func (p *phone) isCovered(kept shown) bool {
	_, cover, _ := strings.Cut(kept.Body.String(), `data-cover="`)
	cover, _, _ = strings.Cut(strings.ReplaceAll(cover, "&amp;", "&"), `"`)
	return p.open(cover).Body.Len() > 0
}

// reach says which of a receipt's pages a browser still gets.
func (p *phone) reach(receipt shown) (read, correct, addPhoto bool) {
	return !p.isCovered(receipt), p.press(editPath, receipt).Code == http.StatusOK, p.open(receipt.link("example.com")).Code == http.StatusOK
}

// The model: a report is open until someone finishes at its browser, on any page.
func TestAReportIsOpenUntilItsBrowserIsHandedOn(t *testing.T) {
	c, restart := restartable(t)
	made := 0
	rapid.Check(t, func(t *rapid.T) {
		type device struct {
			*phone
			open, closed []shown
			followed     []string
		}
		_ = os.Remove(filepath.Join(c.dir, notebookFile))
		restart()
		var devices []*device
		for range 2 {
			made++
			devices = append(devices, &device{phone: browsers[rapid.IntRange(0, len(browsers)-1).Draw(t, "kind")](c, made)})
		}
		gone := map[string]bool{}
		for range rapid.IntRange(1, 8).Draw(t, "steps") {
			d := devices[rapid.IntRange(0, 1).Draw(t, "device")]
			addresses := append([]string{"/", "/?lang=en", "/?as=new"}, d.followed...)
			for _, earlier := range append(d.closed, d.open...) {
				addresses = append(addresses, earlier.link("Send another"))
			}
			form := d.phone.open(addresses[rapid.IntRange(0, len(addresses)-1).Draw(t, "address")])
			receipt := d.send(form, "text", "fire", "other", rapid.SampledFrom([]string{"", "on"}).Draw(t, "other"))
			if d.open = append(d.open, receipt); receipt.Code != http.StatusCreated || gone[receipt.fields["reporter"]] {
				t.Fatalf("got %d, as %s; these have finished: %v", receipt.Code, receipt.fields["reporter"], gone)
			}
			if rapid.Bool().Draw(t, "restart before") {
				restart()
			}
			var link string
			switch rapid.IntRange(0, 7).Draw(t, "leave") {
			case 0:
				link = receipt.link("Finish, and hide")
			case 1:
				link = receipt.link("Report for a different")
			case 2:
				link = d.addPhoto(receipt, picture()).link("Finish, and hide")
			case 3:
				link = d.phone.open("/").link("Blank form")
			}
			if link != "" {
				d.phone.open(link)
				for _, receipt := range d.open {
					gone[receipt.fields["reporter"]] = true
				}
				d.open, d.closed, d.followed = nil, append(d.closed, d.open...), append(d.followed, link)
			}
			if rapid.Bool().Draw(t, "restart after") {
				restart()
			}
			for _, d := range devices {
				for want, receipts := range map[bool][]shown{true: d.open, false: d.closed} {
					for _, receipt := range receipts {
						if read, correct, addPhoto := d.reach(receipt); read != want || correct != want || addPhoto != want {
							t.Fatalf("want open %t; reading is %t, correcting %t, adding a photo %t", want, read, correct, addPhoto)
						}
					}
				}
			}
		}
	})
}

func TestALostOrDamagedNotebookOpensNoFinishedReport(t *testing.T) {
	for name, damage := range map[string]func([]byte) []byte{
		"emptied":   func([]byte) []byte { return nil },
		"a bad bit": func(data []byte) []byte { data[len(data)-30] ^= 1; return data },
	} {
		for kind, browser := range browsers {
			c, restart := restartable(t)
			p, path := browser(c, 1), filepath.Join(c.dir, notebookFile)
			receipt := p.send(p.open("/"), "text", "fire")
			p.open(receipt.link("Finish, and hide"))
			data, err := os.ReadFile(path)
			if err != nil || os.WriteFile(path, damage(data), 0o600) != nil {
				t.Fatal(err)
			}
			restart()
			if read, correct, addPhoto := p.reach(receipt); read || correct || addPhoto {
				t.Errorf("%s, in browser %d: reading is %t, correcting %t, adding a photo %t", name, kind, read, correct, addPhoto)
			}
		}
	}
}

func TestANotebookThatCannotBeWrittenCostsNoReport(t *testing.T) {
	c, restart := restartable(t)
	p, path := browsers[1](c, 1), filepath.Join(c.dir, notebookFile)
	receipt := p.send(p.open("/"), "text", "fire")
	if os.Remove(path) != nil || os.Mkdir(path, 0o700) != nil {
		t.Fatal("cannot block the file")
	}
	next := p.send(p.open(receipt.link("Finish, and hide")), "text", "We are trapped")
	expectPage(t, next, 201)
	restart()
	expectPage(t, p.press(editPath, receipt), 410)
	expectPage(t, p.press(editPath, next), 200)
}

func TestANotebooksFileStaysBounded(t *testing.T) {
	path := filepath.Join(t.TempDir(), notebookFile)
	book := openNotebook(path)
	var written <-chan struct{}
	for n := range 3 * maxNotes {
		written = book.queue(func() map[string]note { return map[string]note{fmt.Sprint(n): {Closed: true}} })
	}
	<-written
	data, err := os.ReadFile(path)
	again := openNotebook(path)
	if lines := strings.Count(string(data), "\n"); err != nil || lines > 2*maxNotes || !again.read(fmt.Sprint(2*maxNotes)).Closed || again.read("0").Closed {
		t.Errorf("%d lines hold %d notes: %v", lines, again.notes.Len(), err)
	}
}

func FuzzNotebook(f *testing.F) {
	opened, closed := lineOf(map[string]note{"a": {Open: &visitor{}}}), lineOf(map[string]note{"a": {Closed: true}})
	f.Add(closed)
	f.Add(closed[3:])
	f.Fuzz(func(t *testing.T, line []byte) {
		book := openNotebook("")
		book.load(fmt.Appendf(nil, "%s%s\n", opened, line))
		if book.read("a").Open != nil && !strings.Contains(string(line)+"\n", string(opened)) {
			t.Error("a form stays open after a line that may have closed it")
		}
	})
}

func TestAnotherReportAfterOneForSomeoneElseIsForSomeoneElseToo(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, c cloudlet) {
		act(ctx, t, click("other"))
		for family := range 3 {
			act(ctx, t, enter("text", "no drinking water"), enter("contact", fmt.Sprint("555-010", family)), click("here"), click("send"))
			see(ctx, t, "for-other", ".saved", fmt.Sprint("Contact: 555-010", family))
			act(ctx, t, chromedp.Click(css(`a.button:not([href*="done="])`)), chromedp.WaitVisible(css("textarea")))
		}
		c.holds(t, 3, 3)
	})
}

func TestTheReceiptOfACallDoesNotSayThatItMayGoUnseen(t *testing.T) {
	p := start(t).phone("192.0.2.1")
	receipt := p.send(p.open("/"), "text", "xqzt vbnm", "danger", "on")
	expectPage(t, receipt, 201, "say where it is", "choose one")
	if receipt.says("never see it") || p.addPhoto(receipt, picture()).says("never see it ") {
		t.Error("it says so")
	}
}

func TestInABrowserAnUnsentReportOutlastsAReloadAndASlip(t *testing.T) {
	for _, b := range []browser{{scripts: true, cookies: true, memory: true}, {scripts: true}} {
		t.Run(fmt.Sprintf("%+v", b), func(t *testing.T) {
			c, ctx := start(t), b.open(t, "en")
			const typed = `[text.value, where.value, danger.checked].join()`
			reload := func() { follow(ctx, t, `window.left = true, location.reload()`, `!window.left`) }
			act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)), enter("text", "on the roof"), click("danger"), click("blank"))
			see(ctx, t, "blank-asks", "details .warn", "will not be sent")
			reload()
			settle(ctx, t, typed, "on the roof,,true")
			act(ctx, t, click("in-es"), chromedp.WaitVisible(css("html[lang=es] form")), enter("where", "45 Oak Street"))
			reload()
			settle(ctx, t, typed, "on the roof,45 Oak Street,true")

			follow(ctx, t, `window.left = true, document.querySelector('details a').click()`, `!window.left`)
			reload()
			settle(ctx, t, typed+`+ window.name.includes('roof') + (window.name > '')`, ",,falsefalsetrue")
		})
	}
}

func TestInABrowserWithoutCookiesFinishSparesALookAlike(t *testing.T) {
	c, leaver, stranger := start(t), browser{}.open(t, "en"), browser{}.open(t, "en")
	for _, ctx := range []context.Context{stranger, leaver} {
		act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)), enter("text", "the kitchen is on fire"), click("here"), click("send"))
		settle(ctx, t, `!!document.querySelector('.saved')`, true)
	}
	act(leaver, t, chromedp.Click(css(`a[href*="done="]:not([href*="as=new"])`)), chromedp.WaitVisible(css("textarea")))
	follow(stranger, t, `edit.click()`, `document.title === 'Correct your report'`)
}
