package intake

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"crest/internal/cloudlet/page"
	"crest/internal/photo/phototest"
)

var screenshots = flag.String("screenshots", "", "a folder for pictures of the pages")

// browser says what a phone has. One that is short of memory keeps no page in it for the Back button.
type browser struct{ scripts, cookies, memory bool }

// browse opens a phone that has all of that or, if bare, none.
func browse(t *testing.T, language string, bare bool) context.Context {
	return browser{!bare, !bare, !bare}.open(t, language)
}

// open opens a narrow phone. It finds the cloudlet by a name, since a browser treats localhost as secure.
func (b browser) open(t *testing.T, language string) context.Context {
	path, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not installed")
	}
	profile := t.TempDir()
	preferences := `{}`
	if !b.cookies {
		preferences = `{"profile": {"default_content_setting_values": {"cookies": 2}}}`
	}
	if err := os.Mkdir(filepath.Join(profile, "Default"), 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(filepath.Join(profile, "Default", "Preferences"), []byte(preferences), 0o600); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	t.Cleanup(cancel)
	ctx, cancel = chromedp.NewExecAllocator(ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(path), chromedp.NoSandbox, chromedp.UserDataDir(profile), chromedp.WSURLReadTimeout(time.Minute),
		chromedp.Flag("accept-lang", language), chromedp.Flag("no-proxy-server", true),
		chromedp.Flag("disable-back-forward-cache", !b.memory),
		chromedp.Flag("host-resolver-rules", "MAP shelter.test 127.0.0.1, MAP * ~NOTFOUND"))...)
	t.Cleanup(cancel)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() { _ = chromedp.Cancel(ctx) })
	act(ctx, t, chromedp.EmulateViewport(320, 640, chromedp.EmulateMobile, chromedp.EmulateScale(2)))
	if _, err := chromedp.Call(ctx, emulation.SetScriptExecutionDisabled, emulation.SetScriptExecutionDisabledParams{Value: !b.scripts}); err != nil {
		t.Fatal(err)
	}
	return ctx
}

type css = chromedp.CSS

func get[T any](ctx context.Context, t *testing.T, action chromedp.Action[T]) T {
	t.Helper()
	value, err := chromedp.Run(ctx, action)
	if err != nil {
		t.Fatal(err)
	}
	return value
}

func act(ctx context.Context, t *testing.T, steps ...chromedp.Action[chromedp.Void]) {
	t.Helper()
	get(ctx, t, chromedp.Steps(steps...))
}

// faults lists what would trouble someone with a screen reader, a thumb or a narrow screen.
const faults = `[
	isSecureContext && 'the context is secure',
	document.documentElement.scrollWidth > 320 && 'the page is too wide',
	!(document.title && document.documentElement.lang && document.querySelector('main h1')) && 'no title, language or heading',
	...[...document.querySelectorAll('textarea, select, input:not([type=hidden])')].map(e => !e.labels.length && e.name + ' has no label'),
	...[...document.querySelectorAll('textarea, select, input:not([type=hidden]), button, .button, nav a')].map(
		e => (e.closest('.box') || e).offsetHeight < 44 && e.outerHTML + ' is too small'),
].filter(Boolean).join('; ')`

// see waits for an element, and checks the page that has it.
func see(ctx context.Context, t *testing.T, name, selector string, texts ...string) {
	t.Helper()
	act(ctx, t, chromedp.WaitVisible(css(selector)))
	text, problems := get(ctx, t, chromedp.Text(css("main"))), get(ctx, t, chromedp.Evaluate[string](faults))
	for _, want := range texts {
		if !strings.Contains(text, want) {
			t.Errorf("%s lacks %q: %s", name, want, text)
		}
	}
	if problems != "" {
		t.Errorf("%s: %s", name, problems)
	}
	if *screenshots != "" {
		picture := get(ctx, t, chromedp.FullScreenshot(100))
		if err := os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

// inBothBrowsers runs a flow in a phone's usual browser and in a bare one.
func inBothBrowsers(t *testing.T, language string, flow func(ctx context.Context, t *testing.T, c cloudlet)) {
	for name, bare := range map[string]bool{"usual": false, "without scripts or cookies": true} {
		t.Run(name, func(t *testing.T) {
			c, ctx := start(t), browse(t, language, bare)
			act(ctx, t, chromedp.Navigate(strings.Replace(c.URL, "127.0.0.1", "shelter.test", 1)))
			flow(ctx, t, c)
		})
	}
}

func click(id string) chromedp.Action[chromedp.Void] { return chromedp.Click(css("#" + id)) }

func enter(id, text string) chromedp.Action[chromedp.Void] {
	return chromedp.SendKeys(css("#"+id), text)
}

// leave runs a script that leads to another page, which may come before the script's answer does.
func leave(ctx context.Context, t *testing.T, script string) {
	t.Helper()
	if _, err := chromedp.Run(ctx, chromedp.Evaluate[bool](script+", true")); err != nil && !strings.Contains(err.Error(), "target navigated") {
		t.Fatal(err)
	}
}

// goBack does not wait for a load, which a page from the browser's memory never has.
func goBack(ctx context.Context, t *testing.T) {
	t.Helper()
	leave(ctx, t, `history.back()`)
	settle(ctx, t, `!!document.querySelector('textarea')`, true)
}

// settle waits until an expression has a value in a page that has loaded. A script that leaves a page sooner takes its place in the history.
func settle[T comparable](ctx context.Context, t *testing.T, expression string, want T) {
	t.Helper()
	var got T
	for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		var err error
		if got, err = chromedp.Run(ctx, chromedp.Evaluate[T](`if (document.readyState !== 'complete') throw 'loading'; `+expression)); err == nil && got == want {
			return
		}
	}
	t.Fatalf("%s is %v, want %v", expression, got, want)
}

func attach(ctx context.Context, t *testing.T, content string, size int64) {
	t.Helper()
	file := filepath.Join(t.TempDir(), "roof.jpg")
	if err := errors.Join(os.WriteFile(file, []byte(content), 0o600), os.Truncate(file, max(size, int64(len(content))))); err != nil {
		t.Fatal(err)
	}
	act(ctx, t, chromedp.SetUploadFiles(css("#photo"), []string{file}))
}

func TestInABrowserNothingTypedIsLost(t *testing.T) {
	inBothBrowsers(t, "es-MX", func(ctx context.Context, t *testing.T, c cloudlet) {
		const typed = `['text', 'where', 'contact'].map(id => document.getElementById(id).value) + ',' + danger.checked + ',' + landmark.selectedIndex`
		see(ctx, t, "form-es", "form", "¿Dónde es el suceso?")
		act(ctx, t, enter("text", "two people on roof"), click("danger"), enter("where", "45 Oak Street"), enter("contact", "Ana 555"),
			chromedp.Focus(css("#landmark")), chromedp.KeyEvent(kb.End))
		attach(ctx, t, picture(), 0)
		act(ctx, t, click("in-en"))
		see(ctx, t, "form-en", "html[lang=en] form", "Where is the event?", "choose your photos again")
		settle(ctx, t, typed, "two people on roof,45 Oak Street,Ana 555,true,3")
		c.holds(t, 0, 0)

		attach(ctx, t, picture(), 230<<20)
		act(ctx, t, enter("where", kb.End+", Marisol"+kb.Enter))
		see(ctx, t, "receipt-no-photo", ".doubtful", "Saved here", string(page.PhotoTooLarge), "Pelican Bridge")
		if got := c.newest(t).Report; got.Landmark == nil || got.Landmark.Lat != 29.3141 || got.Location != nil || !got.Danger || got.Contact != "Ana 555" {
			t.Errorf("saved %+v", got)
		}
		goBack(ctx, t)
		settle(ctx, t, typed, "two people on roof,45 Oak Street, Marisol,Ana 555,true,3")
	})
}

func TestInABrowserAReportIsPlacedCorrectedAndTakenBack(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, c cloudlet) {
		act(ctx, t, enter("text", "the kitchen is on fire"), click("send"))
		see(ctx, t, "ask-where", ".doubtful", "where is it?", "Here, at this station")
		act(ctx, t, click("here"), click("send"))
		see(ctx, t, "receipt", ".saved", "Saved here", "does not mean", "receipt 2")
		address := get(ctx, t, chromedp.Text(css(".address")))

		act(ctx, t, click("edit"))
		see(ctx, t, "correct", "textarea", "Correct your report")
		act(ctx, t, click("here"), enter("where", "29.3141, -89.9265"), click("send"))
		see(ctx, t, "corrected", ".saved", "receipt 3")
		if got := c.read(t); got.Place != bridge.At || c.newest(t).Report.Corrects != 2 {
			t.Errorf("%+v is read as %+v", c.newest(t), got)
		}
		goBack(ctx, t)
		act(ctx, t, enter("text", " and spreading"), click("send"))
		see(ctx, t, "conflict", ".warn ~ form textarea", "not saved yet", "Saved before")
		act(ctx, t, click("withdraw"))
		see(ctx, t, "withdrawn", ".saved", "Taken back")

		act(ctx, t, chromedp.Navigate("http://"+address))
		see(ctx, t, "too-late", ".warn", string(page.PhotoTooLate))
		c.holds(t, 4, 1)
	})
}

func TestInABrowserAPhotoAloneIsTakenAndAnotherAddedLater(t *testing.T) {
	inBothBrowsers(t, "es", func(ctx context.Context, t *testing.T, c cloudlet) {
		attach(ctx, t, picture(), 0)
		act(ctx, t, click("send"))
		see(ctx, t, "ask-both", ".doubtful", "¿dónde es?", "¿Qué tipo de suceso es?", "Inundación", "Fotos guardadas: 1")
		act(ctx, t, chromedp.Focus(css("#kind")), chromedp.KeyEvent(kb.End), click("here"), click("send"))
		see(ctx, t, "answered", ".saved", "Fotos guardadas: 1")
		act(ctx, t, chromedp.Navigate("http://"+get(ctx, t, chromedp.Text(css(".address")))))
		see(ctx, t, "add-photo", "form", "Añadir una foto")
		attach(ctx, t, string(phototest.JPEG(1, 64, 48)), 0)
		act(ctx, t, chromedp.Click(css("button")))
		see(ctx, t, "added", ".saved", "Fotos guardadas: 2")
		c.holds(t, 3, 1)
	})
}

func TestInABrowserAVolunteerGoesBackForEachPerson(t *testing.T) {
	inBothBrowsers(t, "en", func(ctx context.Context, t *testing.T, c cloudlet) {
		act(ctx, t, click("other"), click("here"), enter("text", "needs insulin"))
		for n := range 3 {
			// chromedp loses track of the elements of a page that comes back from the browser's memory.
			get(ctx, t, chromedp.Evaluate[bool](`contact.focus(), true`))
			act(ctx, t, chromedp.KeyEvent(fmt.Sprint(n)))
			leave(ctx, t, `send.click()`)
			if n > 0 { // It may be a fix, so the form asks.
				settle(ctx, t, `!!document.getElementById('as-other')`, true)
				leave(ctx, t, `document.getElementById('as-other').click()`)
			}
			settle(ctx, t, fmt.Sprintf(`document.body.innerText.includes('receipt %d')`, n+1), true)
			leave(ctx, t, fmt.Sprintf(`history.go(-%d)`, min(n, 1)+1))
			settle(ctx, t, `other.checked`, true)
		}
		c.holds(t, 3, 3)
		leave(ctx, t, `document.querySelector('a.button').click()`)
		settle(ctx, t, `location.search.includes('as=new') && text.value + contact.value === ''`, true)
	})
}

func TestInABrowserThePeopleAndTheWaterOutlastEachLanguageAndAnAnswer(t *testing.T) {
	inBothBrowsers(t, "vi", func(ctx context.Context, t *testing.T, c cloudlet) {
		see(ctx, t, "form-vi", "form", "Chuyện gì đã xảy ra?")
		act(ctx, t, enter("text", "the street is flooded"), enter("people", "6"), chromedp.Focus(css("#water")), chromedp.KeyEvent(kb.End), click("in-fr"))
		see(ctx, t, "form-fr", "html[lang=fr] form", "Combien de personnes")
		act(ctx, t, click("in-ht"))
		see(ctx, t, "form-ht", "html[lang=ht] form", "Kisa ki pase?")
		act(ctx, t, click("send"))
		see(ctx, t, "ask-ht", ".doubtful", "ki kote li ye?")
		act(ctx, t, click("here"), click("send"))
		see(ctx, t, "receipt-ht", ".saved", "Moun: 6", "Dlo: Pi wo pase tèt")
		if got := c.newest(t).Report; got.People != 6 || got.WaterCm != 200 {
			t.Errorf("saved %+v", got)
		}
	})
}
