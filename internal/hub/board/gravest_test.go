package board_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/plight"
)

type region struct{ *apitest.Region }

// smallRegion has 300 districts of two cloudlets each. 60 are dark, p7 gets no reports, 60 events are late, and there are 500 calls.
func smallRegion(t *testing.T) region {
	r := apitest.NewRegion(t, 600)
	r.Advance(5)
	r.Dark, r.Idle["p7"] = 60, true
	r.Advance(4)
	r.Revise(5)
	r.Pleas(500)
	if err := r.Calls.CatchUp(t.Context(), 20*calls.Patience); err != nil {
		t.Fatal(err)
	}
	return region{r}
}

func (r region) post(t *testing.T, path, body string) {
	t.Helper()
	request, reply := httptest.NewRequest(http.MethodPost, path, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+apitest.CommanderToken)
	if api.New(r.Options).ServeHTTP(reply, request); reply.Code >= http.StatusMultipleChoices {
		t.Fatal(reply.Code, reply.Body)
	}
}

// house returns a call that was made an hour before now, from a house of its own.
func house(number int, now time.Time, grave plight.Plight) call.Call {
	c := apitest.Attic(uint64(number))
	c.Place = fmt.Sprint(number, " Elm Street")
	c.House, c.Text, c.Received, c.Plight = strings.ToLower(c.Place), "Help — "+c.Place, now.Add(-time.Hour), grave
	return c
}

// touch is a real click, which a browser needs before it plays anything.
func (b *tab) touch(selector string) {
	b.t.Helper()
	b.do(chromedp.Click(chromedp.CSS(selector)))
}

func TestLiveShowsTheGravestScenesAndSoundsForANewOne(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	for n := range 7 {
		h.Call("p20", house(1+n, h.Now(), plight.Plight{Signs: plight.Trapped, People: int32(1 << n)}))
	}
	b := open(t, h, apitest.CommanderToken)
	const listed = "String([...document.querySelectorAll('#gravest .where')].map((n) => parseInt(n.innerText))) === %q"
	b.sees("#gravest", "7 scenes that nobody has", "The browser blocks the alarm's sound")
	b.until(listed, "7,6,5,4,3")
	b.until("document.querySelectorAll('#map .pin.help').length === 5")
	b.until("(window.sounds = 0, ((start) => OscillatorNode.prototype.start = function (at) { sounds++; start.call(this, at); })(OscillatorNode.prototype.start))")
	b.touch("#age")
	b.sees("#sound", "Sound on")
	b.until("$('#no-sound').hidden")

	// One that moves up because another is taken is no news.
	b.click("#gravest button", "Assign")
	b.until("$('#question [name=owner]').value = 'Boat 3'")
	b.click("#question button", "Assign")
	b.until(listed, "6,5,4,3,2")
	b.until("sounds === 0 && $('#sound').innerText === 'Sound on'")

	// It sounds on any page, also for a call that was long on its way.
	b.click("nav a", "Incidents")
	b.sees("#view", "25 incidents")
	h.Call("p21", house(64, h.Now(), plight.Plight{Signs: plight.Trapped | plight.Dying, People: 64}))
	b.until("sounds > 0")
	b.click("nav a", "Live")
	b.sees("#gravest li.ringing:first-child", "64 Elm Street", "64 people · may be dying")
	b.screenshot("alarm.png")
	b.click("#sound", "Silence")
	b.until("!$('#gravest .ringing')")

	b.click("#sound", "Sound on")
	b.sees("#sound", "Sound off")
	b.until("(sounds = 0, true)")
	h.Call("p21", house(65, h.Now(), plight.Plight{Signs: plight.AllSigns, People: 90}))
	b.sees("#gravest li.ringing", "65 Elm Street")
	b.until("sounds === 0 && $('#sound').innerText === 'Silence'")
}

func TestAViewerSeesNoHouseAmongTheGravest(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Call("p20", apitest.Attic(1))
	b := open(t, h, apitest.ViewerToken)
	b.sees("#gravest", "1 scene that nobody has", "Elm Street")
	b.until("!/4512|0156|Ana|Assign/.test($('#gravest').outerHTML)")
}

func TestARegionAtAGlance(t *testing.T) {
	t.Parallel()
	r := smallRegion(t)
	for mile := range 8 {
		r.post(t, "/v1/incidents", fmt.Sprintf(`{"id": "%d", "text": "Breach at mile %d."}`, mile, mile))
	}
	for n := range 200 {
		c := house(10_000+n, r.Now(), plight.Plight{})
		c.At = geo.FromDegrees(29.55+float64(n)/1000, -92.55) // in d1
		r.Call("p1", c)
	}
	b := open(t, r.Hub, apitest.CommanderToken)
	b.sees("#gravest", "700 scenes that nobody has", "Most in "+apitest.DistrictName(1))
	b.sees(".before", "8 pinned incidents", "60 events reported late")
	b.sees("#idle-panel", "1 site linked, but without reports", "p7")
	b.until("$('.event:nth-child(3)').getBoundingClientRect().bottom <= innerHeight && document.querySelectorAll('#gravest li').length === 5")
	b.screenshot("laptop-live.png")
	b.do(chromedp.EmulateViewport(390, 844))
	b.until("innerWidth === 390 && document.documentElement.scrollWidth <= innerWidth && $('#gravest li:last-child').getBoundingClientRect().bottom <= innerHeight")
	b.sees("#downloads button", "CSV")
	b.screenshot("phone-live.png")

	b.click("nav a", "Districts")
	b.sees("tbody tr:first-child", apitest.DistrictName(1), "200")
	b.sees("#view", "300 districts, 60 silent", "Show the other 250")
	b.screenshot("phone-districts.png")
	b.do(chromedp.EmulateViewport(1366, 768))
	b.screenshot("laptop-districts.png")
	b.click("tbody a", apitest.DistrictName(1))
	b.sees("#gravest", "200 scenes that nobody has")
	b.until("$('#idle-panel').hidden")
	c := house(9999, r.Now(), plight.Plight{Signs: plight.Hurt})
	c.At = geo.FromDegrees(29.6, -92.6)
	r.Call("p1", c)
	b.sees("#gravest li.ringing", "9999 Elm Street")

	// The region's list has the pinned incidents, and the events that have been in its own ranking.
	led := map[string]bool{}
	for _, p := range r.Ledger.Epochs(0) {
		for _, revision := range r.Ledger.Revisions(p.Epoch) {
			for _, e := range must(r.Ledger.Revision(p.Epoch, revision)).Events {
				led[e.ID] = true
			}
		}
	}
	b.click("nav a", "Incidents")
	b.until("$('#view h2').innerText === '%d incidents'", 8+len(led))
	b.click("#view a", "Show every district's")
	b.until("/^100 of \\d,\\d+ incidents/.test($('#view h2').innerText)")
}

func TestAWallHasRoomForTheGravestAndAll25(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	for i := range uint64(25) {
		h.Shelf.Add(1+i, fmt.Sprint(i))
		h.Call("p20", house(1+int(i), h.Now(), plight.Plight{Signs: plight.Trapped | plight.Water, People: 3}))
	}
	b := open(t, h, apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(1920, 1080))
	b.sees("#gravest", "25 scenes")
	b.until("innerWidth === 1920 && !$('.photo[hidden]')")
	b.screenshot("wall.png")
	b.until("$('.event:nth-child(25)').getBoundingClientRect().bottom <= innerHeight && $('.event:nth-child(13)').getBoundingClientRect().bottom <= innerHeight")
}

func TestLiveQuotesGraveNewsFromASceneWithATeamAndSoundsForIt(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	for n := range 11 {
		h.Call("p20", house(1+n, h.Now(), plight.Plight{Signs: plight.AllSigns, People: int32(10 + n)}))
	}
	for n := 1; n <= 5; n++ {
		region{&apitest.Region{Hub: h}}.post(t, fmt.Sprint("/v1/calls/C-p20-", n), `{"state": "acknowledged", "owner": "Boat 3"}`)
	}
	say := func(seq uint64, number int, text string, signs plight.Signs) {
		word := apitest.Hurry(seq, house(number, h.Now(), plight.Plight{}), text)
		word.Received, word.Plight.Signs = h.Now().Add(time.Duration(seq)*time.Millisecond), signs
		h.Call("p20", word)
	}
	b := open(t, h, apitest.CommanderToken)
	b.sees("#gravest", "6 scenes that nobody has")
	for n := 2; n <= 5; n++ {
		say(uint64(20+n), n, "Thank you", 0)
	}
	b.sees("#gravest", "4 with a team have news", "Thank you")
	b.until("$('#sound').innerText !== 'Silence'")

	// It is the least urgent scene of all, and its last word is not its gravest.
	say(30, 1, "She is not <b>breathing</b>", plight.Dying)
	say(31, 1, "Hello?", 0)
	b.sees("#gravest-news li.ringing:first-child", "Boat 3", "1 Elm Street", "She is not <b>breathing</b>", "may be dying")
	b.until("$('.event:nth-child(3)').getBoundingClientRect().bottom <= innerHeight")
	b.screenshot("news.png")
	b.click("#gravest-news button", "Read")
	b.click(".households button", "Acknowledge")
	b.until("$('#sound').innerText !== 'Silence'")

	say(32, 1, "Now he is not breathing", plight.Dying)
	b.sees("#sound", "Silence")
	b.click("nav a", "Live")
	b.sees("#gravest-news li.ringing", "Now he is not breathing")
	b.do(chromedp.EmulateViewport(390, 844))
	b.until("innerWidth === 390 && document.documentElement.scrollWidth <= innerWidth")
	b.screenshot("news-phone.png")
}

func TestGraveNewsIsAsLoudWithATeamAsWithout(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	decide := func(number int, body string) {
		region{&apitest.Region{Hub: h}}.post(t, fmt.Sprint("/v1/calls/C-p20-", number), body)
	}
	say := func(seq uint64, number int, text string, signs plight.Signs) {
		word := apitest.Hurry(seq, house(number, h.Now(), plight.Plight{}), text)
		word.Received, word.Plight.Signs = h.Now().Add(time.Duration(seq)*time.Millisecond), signs
		h.Call("p20", word)
	}
	for n := 1; n <= 10; n++ {
		if h.Call("p20", house(n, h.Now(), plight.Plight{Signs: plight.Trapped})); n <= 5 {
			decide(n, `{"state": "acknowledged", "owner": "Boat 3"}`)
		}
	}
	decide(5, `{"state": "closed"}`)
	b := open(t, h, apitest.CommanderToken)
	b.sees("#gravest", "5 scenes that nobody has")
	rings := func(words string) {
		t.Helper()
		b.sees("#gravest li.ringing", words)
		b.click("#sound", "Silence")
		b.until("!$('#gravest .ringing')")
	}

	say(21, 1, "Thank you, we can see the boat", 0)
	b.sees("#gravest", "we can see the boat")
	say(22, 1, "My son is not breathing, he is still inside", plight.Dying)
	rings("My son is not breathing")
	b.until("$('#gravest li').innerText.includes('My son')")
	b.screenshot("news-first.png")

	// It adds to what is unread, although the gravest words stay the same.
	say(23, 1, "The water is coming in", plight.Water)
	rings("My son is not breathing")

	// Nobody is on the way to a call that was closed.
	say(24, 5, "The boat left without us", 0)
	rings("The boat left without us")

	// The fifth gravest sounds, as it does among the scenes that nobody has.
	say(25, 2, "She is not breathing", plight.Dying)
	rings("She is not breathing")
	say(26, 3, "He is not breathing", plight.Dying)
	rings("He is not breathing")
	say(27, 4, "My leg is broken", plight.Hurt)
	rings("My leg is broken")
	b.screenshot("news-five.png")
}

func TestAReopenedCallIsOnLiveThoughFiveScenesHaveGraverNews(t *testing.T) {
	t.Parallel()
	r := region{apitest.NewRegion(t, 4)}
	r.Advance(1)
	inFirstDistrict := func(number int) call.Call {
		c := house(number, r.Now(), plight.Plight{Signs: plight.Trapped})
		c.At = geo.FromDegrees(29.55+float64(number)/100, -92.55)
		return c
	}
	for n := 1; n <= 6; n++ {
		r.Call("p1", inFirstDistrict(n))
		r.post(t, fmt.Sprint("/v1/calls/C-p1-", n), `{"state": "acknowledged", "owner": "Boat 3"}`)
		word := apitest.Hurry(uint64(20+n), inFirstDistrict(n), "She is not breathing")
		if word.Received, word.Plight.Signs = r.Now(), plight.Dying; n == 6 {
			r.post(t, "/v1/calls/C-p1-6", `{"state": "closed"}`)
			word.Text, word.Plight = "The boat left without us", plight.Plight{}
		}
		r.Call("p1", word)
	}
	b := open(t, r.Hub, apitest.CommanderToken)
	for _, page := range []string{"#/", "#/district/d1"} {
		b.visit(page)
		b.until("$('#gravest-title a').href.includes('district') === %t", page != "#/")
		b.sees("#gravest-news li:last-child", "6 Elm Street", "The boat left without us")
		b.until("document.querySelectorAll('#gravest-news li').length === 6")
	}
}
