package board_test

import (
	"fmt"
	"testing"

	"crest/internal/hub/api/apitest"
	"crest/internal/model/call"
)

const unconscious = "Our neighbour is unconscious"

// thenChatter has a caller write something grave, and then some short messages.
func thenChatter(h *apitest.Hub, plea call.Call, messages uint64) {
	said := []call.Call{apitest.Hurry(100*plea.Seq, plea, unconscious)}
	for n := range messages {
		said = append(said, apitest.Hurry(100*plea.Seq+1+n, said[n], fmt.Sprint("hello ", n)))
	}
	h.Call("p0", said...)
}

func TestAcknowledgingShowsEachUnreadMessageFirst(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	few, many := apitest.AtElm(1, 12), apitest.AtElm(2, 40)
	h.Call("p0", few, many)
	for _, id := range []string{"C-p0-1", "C-p0-2"} {
		region{&apitest.Region{Hub: h}}.post(t, "/v1/calls/"+id, `{"state": "acknowledged", "owner": "Boat 3"}`)
	}
	thenChatter(h, few, 6)
	thenChatter(h, many, 55)
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/calls")
	b.sees("[data-key=C-p0-1]", unconscious, "hello 5")

	// This row has no room for all, so each question that counts them as read has the rest.
	b.sees("[data-key=C-p0-2]", "hello 54", "earlier messages")
	for _, label := range []string{"Note", "Answer", "Assign", "Acknowledge"} {
		b.until("($('#question').close(), true)")
		b.click("[data-key=C-p0-2] button", label)
		b.sees("#question", unconscious)
	}
	b.screenshot("acknowledge.png")
	b.click("#question button", "Acknowledge")
	b.sees("#toast", "C-p0-2 is acknowledged")

	// A page of older history lacks the newest messages.
	b.visit("#/calls/C-p0-1=3")
	b.sees("#view", "Messages and decisions", "Newest")
	b.until("!$('#view .actions')")
}

func TestAnAssignmentWaitsUntilEachUnreadMessageHasBeenOnTheScreen(t *testing.T) {
	t.Parallel()
	h := storm(t, 2)
	for seq := range uint64(12) {
		h.Call("p0", apitest.AtElm(seq+1, 12))
	}
	thenChatter(h, apitest.AtElm(12, 12), 3)
	b := open(t, h, apitest.CommanderToken)
	b.sees("#calls-count", "12 open calls")
	b.click("#gravest button", "Assign")
	b.sees("#question", "This covers 12 calls", unconscious)
	b.until("$('#question [name=owner]').value = 'Boat 3'")
	b.click("#question button", "Assign")
	b.sees("#question .error", "not been on the screen")
	b.screenshot("assign.png")

	// Each press shows more of the list, and the one that sends comes after all of it.
	b.until(`(window.inSight ??= new Set(), [...document.querySelectorAll('.covered li')].forEach((li, i) => {
		const [own, frame] = [li.querySelector('label').getBoundingClientRect(), $('.covered').getBoundingClientRect()];
		if (own.bottom <= frame.bottom + 1) inSight.add(i);
	}), $('#question[open] .primary')?.click(), !$('#question').open && inSight.size === 12)`)
	b.sees("#toast", "12 calls given to Boat 3")
}

func TestALongHouseholdIsTickedOnlyOnceItsEndHasBeenSeen(t *testing.T) {
	t.Parallel()
	h, first := storm(t, 2), apitest.AtElm(1, 12)
	h.Call("p0", first, apitest.AtElm(2, 12))
	for n := range uint64(40) {
		h.Call("p0", apitest.Hurry(10+n, first, fmt.Sprintf("This is message %d of ours, and it takes up a whole line of the question, or rather more", n)))
	}
	b := open(t, h, apitest.CommanderToken)
	b.visit("#/scenes/S-p0-1")
	b.sees(".households", "message 39")
	b.click(".scene button", "Close all")
	b.sees("#question", "Scroll to add")
	const box = "[...document.querySelectorAll('.covered li')].find((li) => li.innerText.includes('C-p0-1')).querySelector('input')"
	if b.value("String("+box+".checked)") != "false" {
		t.Error("it is ticked before its messages have been on the screen")
	}
	b.until("($('.covered').scrollBy(0, 100), $('.covered').onscroll(), %s.checked)", box)
}
