package board_test

import (
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"crest/internal/hub/api"
	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
	"crest/internal/model/rules"
)

// buttonOf is a JavaScript expression for the first button in the row that says so.
func buttonOf(rows, says string) string {
	return fmt.Sprintf("[...document.querySelectorAll(%q)].find((n) => n.innerText.includes(%q))?.querySelector('button')", rows, says)
}

// pointAt is restOn for a hand that stays on the mouse, however long a loaded machine takes over the next step.
func (b *tab) pointAt(element string) (x, y float64) {
	b.t.Helper()
	b.keepUsing()
	return b.restOn(element)
}

func (b *tab) keepUsing() {
	b.t.Helper()
	b.until("((stir) => (stir(), window.hand ??= setInterval(stir, 200)))(() => dispatchEvent(new Event('pointermove')))")
}

// restOn moves the real pointer onto an element, and returns where it is. Like a hand, it follows an element that moves meanwhile.
func (b *tab) restOn(element string) (x, y float64) {
	b.t.Helper()
	b.until("%s", element)
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		box := run(b, chromedp.Evaluate[struct{ X, Y float64 }](element+".getBoundingClientRect().toJSON()"))
		x, y = box.X+9, box.Y+9
		b.do(chromedp.MouseEvent("mouseMoved", x, y))
		if run(b, chromedp.Evaluate[bool](fmt.Sprintf("%s.contains(document.elementFromPoint(%g, %g))", element, x, y))) {
			return x, y
		}
	}
	b.t.Fatalf("the pointer never came onto %s", element)
	return 0, 0
}

func wantStates(t *testing.T, h *apitest.Hub, want ...call.State) {
	t.Helper()
	for i, state := range want {
		if row := must(h.Calls.Row(fmt.Sprint("C-p0-", i+1), 0, 0)); row.State != state {
			t.Errorf("%s is %s, want %s", row.ID, row.State, state)
		}
	}
}

// graver is more urgent than each earlier call, so that it moves every row.
func graver(seq uint64) call.Call {
	c := apitest.Attic(seq)
	c.Plight.People = 1 << seq
	return c
}

func openCalls(t *testing.T, calls uint64) (*apitest.Hub, *tab) {
	t.Parallel()
	h := storm(t, 2)
	for seq := range calls {
		h.Call("p0", graver(seq+1))
	}
	b := open(t, h, apitest.CommanderToken)
	b.do(chromedp.EmulateViewport(1366, 1200))
	b.click("nav a", "Calls")
	b.sees("#view", fmt.Sprint(calls, " open"))
	b.sees("#view [aria-current]", "Most urgent first")
	b.sees(".call:first-child", fmt.Sprint("C-p0-", calls))
	return h, b
}

func TestTheKeyboardStaysWithItsCall(t *testing.T) {
	h, b := openCalls(t, 2)
	b.until("((n) => (n?.focus(), n))(%s)", buttonOf(".call", "C-p0-1"))
	h.Call("p0", graver(3))
	b.sees(".call", "C-p0-3")
	b.do(chromedp.KeyEvent("\r"))
	b.sees("#view", "1 acknowledged")
	b.until("document.activeElement.tagName !== 'BUTTON'")
	wantStates(t, h, call.Acknowledged, call.Open, call.Open)
}

func TestTheKeyboardStaysWithItsRuling(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	rule(t, h, rules.Ruling{Action: rules.Resolve, Events: []string{"E-1"}})
	b := open(t, h, apitest.CommanderToken)
	b.click("nav a", "Rulings")
	b.until("((n) => (n?.focus(), n))(%s)", buttonOf("#view li", "1. ops"))
	rule(t, h, rules.Ruling{Action: rules.Resolve, Events: []string{"E-2"}})
	b.sees("#view", "2. ops")
	b.do(chromedp.KeyEvent("\r"))
	b.sees("#toast", "Ruling 1 is undone")
}

func TestRowsStayUnderThePointerAndTheBoardSaysSo(t *testing.T) {
	h, b := openCalls(t, 2)
	x, y := b.pointAt(buttonOf(".call", "C-p0-2"))
	h.Call("p0", graver(3))
	h.Publish(h.Next(2, 0))
	b.sees("header", "3 open calls", "Complete")
	b.until("$('#held')?.checkVisibility() || $('#view').innerText.includes('C-p0-3')")
	b.do(chromedp.MouseClickXY(x, y))
	b.sees("#view", "1 acknowledged", "C-p0-3")
	wantStates(t, h, call.Open, call.Acknowledged, call.Open)

	b.pointAt(buttonOf(".call", "C-p0-1"))
	h.Call("p0", graver(4))
	b.sees("#held", "not up to date")
	b.pointAt("document.querySelector('h1')")
	b.sees(".call", "C-p0-4")
	b.until("$('#held').hidden")
}

// The page's clock stands still but for the test's steps, so that only the pointer's own move can hold the rows.
func TestRowsHoldStillForTenSecondsAfterThePointerStops(t *testing.T) {
	h, b := openCalls(t, 2)
	b.until("(window.stopped = performance.now(), window.passed = 0, performance.now = () => stopped + passed)")
	button := buttonOf(".call", "C-p0-2")
	x, y := b.restOn(button)
	for i, passedMs := range []int{0, 9_900} {
		b.until("(passed = %d, true)", passedMs)
		h.Call("p0", graver(uint64(3+i)))
		b.sees("#calls-count", fmt.Sprint(3+i, " open calls"))
		b.sees("#held", "not up to date")
		time.Sleep(time.Second) // four of the board's ticks, each of which could free the rows
		b.until("%s.contains(document.elementFromPoint(%g, %g)) && !$('#view').innerText.includes('C-p0-3')", button, x, y)
	}
	b.until("passed = 10_100")
	b.sees(".call:first-child", "C-p0-4")
	b.until("$('#held').hidden")
}

// A finger gives no warning. The tap is made in the page, so that it comes at once however loaded the machine is.
func TestATapOnARowThatHasJustMovedDoesNothing(t *testing.T) {
	h, b := openCalls(t, 1)
	b.until(`new MutationObserver((_, watch) => {
		if (!$('#view').innerText.includes('C-p0-2')) return;
		const box = $('.call button').getBoundingClientRect(), at = {clientX: box.x + 9, clientY: box.y + 9};
		document.elementFromPoint(at.clientX, at.clientY).dispatchEvent(new MouseEvent('click', {...at, detail: 1, bubbles: true}));
		watch.disconnect();
	}).observe($('#view'), {childList: true}), true`)
	h.Call("p0", graver(2))
	b.until("/Nothing was done|is acknowledged/.test($('#toast').innerText)")
	wantStates(t, h, call.Open, call.Open)
}

func TestASelectionHoldsTheListOnlyWithANotice(t *testing.T) {
	h, b := openCalls(t, 1)
	b.until("(dispatchEvent(new Event('pointermove')), getSelection().selectAllChildren($('.call h3')), true)")
	h.Call("p0", graver(2))
	b.click("#held button", "Renew")
	b.sees(".call", "C-p0-2")
}

// hanging passes requests on, except those for which hangs is true, which get no answer.
func hanging(next http.Handler, hangs func(*http.Request) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if hangs(r) {
			<-r.Context().Done()
			return
		}
		next.ServeHTTP(w, r)
	})
}

func TestAPointerThatRestsDoesNotStopTheList(t *testing.T) {
	h, b := openCalls(t, 2)
	b.restOn(buttonOf(".call", "C-p0-1"))
	h.Call("p0", graver(3))
	b.sees(".call", "C-p0-3")
}

// A press may last a fifth of a second, and a busy board draws several times in a second.
func TestAPressOutlastsADrawing(t *testing.T) {
	for name, control := range map[string]struct{ element, leadsTo string }{
		"a row's button": {buttonOf(".call", "C-p0-1"), "1 acknowledged"},
		"a link":         {"document.querySelector('.call .facts a')", "Messages and decisions"},
	} {
		t.Run(name, func(t *testing.T) {
			h, b := openCalls(t, 1)
			x, y := b.pointAt(control.element)
			b.do(chromedp.MouseEvent("mousePressed", x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
			b.until("$('#renew').click(), true")
			h.Call("p0", graver(2))
			b.until("$('#held').checkVisibility() || $('#view').innerText.includes('C-p0-2')")
			b.do(chromedp.MouseEvent("mouseReleased", x, y, chromedp.ButtonLeft, chromedp.ClickCount(1)))
			b.sees("#view", control.leadsTo)
		})
	}
}

// A browser says that a dialog has closed only with its next frame, and by then another question may be open.
func TestAQuestionIsNotEndedByTheOneBefore(t *testing.T) {
	h, b := openCalls(t, 1)
	b.click(".call button", "Close")
	b.until(`((buttons) => (buttons('#question', 'Cancel').click(), buttons('.call', 'Close').click(),
		requestAnimationFrame(() => requestAnimationFrame(() => (window.framed = true)))))(
		(within, label) => [...$(within).querySelectorAll('button')].find((n) => n.innerText === label))`)
	b.until("window.framed")
	b.click("#question button", "Close")
	b.until("!$('#question').open")
	wantStates(t, h, call.Closed)
}

func TestAnAlarmMovesNoRowFromUnderThePointer(t *testing.T) {
	t.Parallel()
	h := storm(t, 1)
	h.Call("p0", apitest.Attic(1))
	var cutOff atomic.Bool
	h.HubState = func() api.HubState {
		if cutOff.Load() {
			return api.HubState{}
		}
		return api.HubState{Leader: h.Hub, FreshAt: time.Now()}
	}
	b := open(t, h, apitest.CommanderToken)
	b.click("nav a", "Calls")
	x, y := b.pointAt(buttonOf(".call", "C-p0-1"))
	cutOff.Store(true)
	b.sees("#alarm", "STALE")
	b.do(chromedp.MouseClickXY(x, y))
	b.sees("#view", "1 acknowledged")
}

func TestADoubleClickIsOneClick(t *testing.T) {
	h, b := openCalls(t, 2)
	x, y := b.pointAt(buttonOf(".call", "C-p0-2"))
	b.do(chromedp.MouseClickXY(x, y))
	b.sees("#toast", "C-p0-2 is acknowledged")
	b.sees("#view", "1 acknowledged")
	b.do(chromedp.MouseClickXY(x, y, chromedp.ClickCount(2)))
	b.until("/is acknowledged/.test($('#toast').innerText) && !/Nothing/.test($('#toast').innerText) && !$('#question').open")
	wantStates(t, h, call.Open, call.Acknowledged)
}

func TestTheSecondOfADoubleClickNeitherConfirmsNorUndoes(t *testing.T) {
	h, b := openCalls(t, 1)
	const secondClickOn = "((n) => (n?.dispatchEvent(new MouseEvent('click', {detail: 2, bubbles: true, cancelable: true})), n))($(%q)) && (window.after = $(%q).innerText)"
	b.click(".call button", "Acknowledge")
	b.until(secondClickOn, "#toast p button", "#toast")
	b.until("after.includes('is acknowledged')")
	b.click(".call.acknowledged button", "Close")
	b.until(secondClickOn, "#question .primary", "#question")
	b.until("!after.includes('Waiting')")
	wantStates(t, h, call.Acknowledged)
}
