package intake

import (
	"fmt"
	"net/http"
	"testing"

	"pgregory.net/rapid"

	"crest/internal/photo/phototest"
)

// The model: a report has the words and the number of photos that its sender last chose. Reloading a receipt chooses nothing.
func TestReloadingAnyReceiptChangesNothing(t *testing.T) {
	c, restart := restartable(t)
	made := 0
	rapid.Check(t, func(rt *rapid.T) {
		made++
		p, other := rapid.SampledFrom(browsers).Draw(rt, "browser")(c, made), c.phone("198.51.100.9")
		text, photos := "fire", 0
		var receipt shown
		var reloads []func() shown
		post := func(target string, form shown, pairs ...string) {
			reloads = append(reloads, func() shown { return p.press(target, form, pairs...) })
			receipt = p.press(target, form, pairs...)
		}
		post(sendPath, p.open("/"), "text", text)
		for n := range rapid.IntRange(1, 10).Draw(rt, "steps") {
			form := p.press(editPath, receipt)
			switch rapid.SampledFrom([]string{"correct", "add", "drop", "relent", "reload", "reload", "restart"}).Draw(rt, "do") {
			case "correct":
				text = rapid.SampledFrom([]string{"fire", "We are trapped"}).Draw(rt, "text")
				post(sendPath, form, "text", text)
			case "add":
				photos++
				other.addPhoto(receipt, string(phototest.JPEG(uint64(n), 64, 48)))
			case "drop":
				photos = 0
				post(sendPath, form, "text", text, "drop", "on")
			case "relent":
				photos = 0
				post(sendPath+"?do=withdraw", form)
				post(sendPath, p.send(form, "text", text), "text", text)
			case "reload":
				head := c.store.Head()
				if got := reloads[rapid.IntRange(0, len(reloads)-1).Draw(rt, "receipt")](); c.store.Head() != head {
					rt.Fatalf("a reload gave %d, and saved %+v", got.Code, c.newest(t))
				}
			case "restart":
				restart()
			}
			if got := c.newest(t); got.Report.Text != text || got.Photos != photos {
				rt.Fatalf("want %q with %d photos, got %+v", text, photos, got)
			}
		}
	})
}

func TestTheSameWordsForSomeoneElseAreNoResend(t *testing.T) {
	for _, ticks := range [][2]string{{"", "on"}, {"on", ""}} {
		t.Run(fmt.Sprint(ticks), func(t *testing.T) {
			p := start(t).phone("192.0.2.1")
			form := p.open("/")
			expectPage(t, p.send(form, "other", ticks[0], "text", "needs insulin"), http.StatusCreated)
			asked := p.send(form, "other", ticks[1], "text", "needs insulin")
			expectPage(t, asked, http.StatusConflict)
			expectPage(t, p.press(sendPath+"?do=other", asked, "text", "needs insulin"), http.StatusCreated)
			expectPage(t, p.press(sendPath+"?do=other", asked, "text", "needs insulin"), http.StatusOK)
			p.holds(t, 2, 2)
		})
	}
}
