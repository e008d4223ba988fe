package board_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/ops/netem"
)

func (b *tab) fill(selector, text string) {
	b.t.Helper()
	b.until("((n) => n && (n.value = %q))($(%q))", text, selector)
}

// checks presses a citizen's button until the page says something.
func (b *tab) checks(phrase string) {
	b.t.Helper()
	b.until("$('main').innerText.includes(%q) || void (document.readyState === 'complete' && !window.pressed && (window.pressed = true, $('button#check').click()))", phrase)
}

func (r *rig) calls(text string) *tab {
	phone := openAt(r.T, r.Cloudlets[north].URL, "")
	phone.fill("#text", text)
	phone.click("#send", "Send report")
	phone.sees("main", "What has become of your call")
	return phone
}

func answers(r *rig) {
	const answer, notice = `Stay on the roof. <b>Boat 4</b> comes at 15:00`, "Water is handed out at noon"
	r.links[north].Set(netem.Shape{Cut: true})
	ana, neighbour := r.calls("We are trapped at 12 Elm Street"), r.calls("We are trapped at 14 Elm Street")
	ana.sees("main", "not yet known to have left", "no word yet that anyone has seen it", "no answer yet")
	code := ana.text("#code")
	r.links[north].Set(netem.Shape{})
	ana.checks("has left this station")

	// The answer and the notice are given during a cut, and the hub that took them dies.
	leader := r.leader()
	b := r.open(leader, "ops", "commander")
	b.click("nav a", "Calls")
	b.sees("#view", "12 Elm Street", "14 Elm Street")
	r.links[north].Set(netem.Shape{Cut: true})
	b.until("((n) => (n?.click(), n))([...[...document.querySelectorAll('.call')].find((n) => n.innerText.includes('12 Elm')).querySelectorAll('button')].find((n) => n.innerText === 'Answer'))")
	b.fill("#question [name=answer]", answer)
	b.click("#question button", "Answer")
	b.sees(".call.acknowledged", "Answered by ops", answer)
	b.click("#view a", "Notices to citizens")
	b.click("#view button", "Post a notice")
	for name, text := range map[string]string{"sites": "north", "notice": notice, "es": "Se reparte agua a mediodía"} {
		b.fill("#question [name="+name+"]", text)
	}
	b.click("#question button", "Post")
	b.sees("#view li", notice, "At north")
	r.Hubs[leader].Kill()
	r.links[north].Set(netem.Shape{})
	ana.checks(answer)
	ana.checks(notice)
	ana.sees("main", "A responder has seen it")
	neighbour.checks("has left this station")
	if text := neighbour.text("main"); strings.Contains(text, "Boat") || strings.Contains(text, "A responder has seen") {
		r.Errorf("the neighbour reads %s", text)
	}

	// The cloudlet keeps both through a restart while it is cut off. Finish hides the answer from all but the code.
	r.links[north].Set(netem.Shape{Cut: true})
	r.Cloudlets[north].Kill()
	r.Cloudlets[north].Revive()
	r.awaitReceipt(code)
	ana.click("#finish", "Finish")
	ana.sees("#notice", notice)
	ana.click("#check", "Check for an answer")
	if ana.sees("main", "Code on your receipt"); strings.Contains(ana.text("main"), "Boat") {
		r.Error("the next person reads the answer")
	}
	ana.fill("#code", "2"+code[1:]+"0")
	ana.checks("No report at this station has that code")
	for language, heading := range map[string]string{"en": "Answer from", "es": "Se reparte agua", "fr": "Réponse des secours", "ht": "Repons sekouris", "vi": "Trả lời của"} {
		ana.do(chromedp.Navigate(r.Cloudlets[north].URL + "/answer?lang=" + language))
		ana.fill("#code", strings.ToUpper(code))
		ana.checks(answer)
		ana.sees("main", heading)
	}
	ana.screenshot("answer.png")
	if south := openAt(r.T, r.Cloudlets[south].URL, ""); strings.Contains(south.text("main"), notice) {
		r.Error("the notice is at another site too")
	}

	b.click("#view li button", "Take down")
	b.sees("#view", "No notice stands")
	r.links[north].Set(netem.Shape{})
	neighbour.until("!$('#notice') || void (document.readyState === 'complete' && !window.pressed && (window.pressed = true, $('button#check').click()))")
}

// awaitReceipt reads one as a program does, once the cloudlet is up.
func (r *rig) awaitReceipt(code string) {
	var receipt struct {
		Call, Left, Seen bool
		Answers          []struct{ Text string }
	}
	r.eventually("the cloudlet is up", func() bool {
		reply, err := http.Get(r.Cloudlets[north].URL + "/v1/receipts/" + code)
		if err != nil {
			return false
		}
		defer reply.Body.Close()
		return reply.StatusCode == http.StatusOK && json.NewDecoder(reply.Body).Decode(&receipt) == nil
	})
	if !receipt.Call || !receipt.Left || !receipt.Seen || len(receipt.Answers) != 1 {
		r.Errorf("the receipt is %+v", receipt)
	}
}

func (r *rig) eventually(what string, holds func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatal("never true:", what)
		}
	}
}
