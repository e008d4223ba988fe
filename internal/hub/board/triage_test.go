package board_test

import (
	"bytes"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"net/url"
	"regexp"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/ranking"
)

// fillIn sends the form at the southern cloudlet, and adds a photo by the receipt's address.
func (r *rig) fillIn(fields url.Values, photo []byte) {
	reply, err := http.PostForm(r.Cloudlets[south].URL+"/send", fields)
	r.check(err)
	defer reply.Body.Close()
	address := regexp.MustCompile(`/\d+-\w{6}`).Find(must(io.ReadAll(reply.Body)))
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	must(must(form.CreateFormFile("photo", "photo.jpg")).Write(photo))
	r.check(form.Close())
	added, err := http.Post(r.Cloudlets[south].URL+string(address), form.FormDataContentType(), &body)
	r.check(err)
	if added.Body.Close(); added.StatusCode != http.StatusCreated {
		r.Fatal(added.Status)
	}
}

func triage(r *rig) {
	leader := r.leader()
	b := r.open((leader+1)%len(r.Hubs), "ana", "commander")
	r.says("first", "We are trapped at 12 Elm Street", true)
	r.fillIn(url.Values{"text": {"We are trapped at Magnolia Care Home"}, "here": {"on"}, "danger": {"on"}, "people": {"64"}, "water": {"100"}, "contact": {"(504) 555-0156"}}, apitest.Picture("home", 640))
	for n := range 3 {
		r.tell(north, 1, fmt.Sprintf("We are trapped at Heron School, in room %d", 20+n), 29.41, -90.02, nil)
	}
	b.click("nav a", "Calls")
	b.sees("#view", "5 open")
	b.sees(".call:first-child", "Magnolia", "trapped ·", "64 people", "water about 100 cm deep")
	b.screenshot("triage.png")

	b.do(chromedp.SendKeys(chromedp.CSS("#sift-q"), "5045550156\r"))
	b.sees("#view", "1 call found")
	b.click(".call button", "Look for photos")
	b.sees("#viewer", "1 photo.")
	b.until("$('#viewer img').naturalWidth >= 320")
	b.click("#viewer button", "Close")
	b.click(".call button", "Assign")
	b.do(chromedp.SendKeys(chromedp.CSS("#question [name=owner]"), "Boat <3>\r"))
	b.sees(".call.acknowledged", "Owner: Boat <3>")

	latest := r.await("the school", func(latest *ranking.Ranking) bool { return len(latest.Events) > 0 && latest.Events[0].Reporters == 3 })
	b.visit("#/event/" + latest.Events[0].ID)
	b.click("#view a", "its calls")
	b.click("#view button", "Close these 3")
	b.sees("#question", "This covers 3 calls", "room 20", "room 21", "room 22")
	b.screenshot("several.png")
	b.click("#question label", "room 22")
	r.says("We are trapped at Heron School, in room 21-0", "You missed us", false)
	b.until("$('#view').innerText.includes('You missed us')")
	b.click("#question button", "Close")
	b.sees("#toast", "1 call closed", "because of news")

	r.Hubs[leader].Kill()
	b.click("#view a", "Show all calls")
	b.sees("#view", "3 open", "1 closed", "room 21", "room 22", "Owner: Boat <3>")
	closingManyCoversOnlyThoseSeen(r, b)
}

func closingManyCoversOnlyThoseSeen(r *rig, b *tab) {
	for n := range 60 {
		r.says(fmt.Sprint("flat-", n), fmt.Sprintf("We are trapped at %d Juniper Street", 100+n), true)
	}
	b.visit("#/calls/q=juniper")
	b.click("#view button", "Close these 60")
	b.sees("#question", "Scroll to add")
	b.until("((list) => (list.scrollBy(0, 200), list.onscroll(), $('#question').innerText.includes('This covers 60 calls')))($('.covered'))")
}
