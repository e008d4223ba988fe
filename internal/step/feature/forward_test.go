package feature

import "testing"

func TestMarkedForwardsOfOneTextAreOne(t *testing.T) {
	const text = "Levee breach at Heron Market!! Share this"
	want, _ := Forward("Fwd: " + text)
	for _, forward := range []string{
		"Forwarded as received: " + text, "RT @news: " + text, "rt @a RT @b: " + text, "FW: Fwd: " + text, "[Forwarded many times]\n" + text,
		"↪ Reenviado muchas veces " + text, "Mensaje reenviado: " + text, "Forwarded from Town News: " + text, "omg RT @news: " + text,
		"---------- Forwarded message ---------\n" + text, text + " (forwarded)", "fwd LEVEE BREACH at heron market share this http://t.example/a",
		"Transféré : " + text, "copy/paste: " + text,
	} {
		if id, ok := Forward(forward); !ok || id != want {
			t.Errorf("%q: forward %t, of the same text %t", forward, ok, id == want)
		}
	}
	if id, ok := Forward("Fwd: Fire at Cypress School"); !ok || id == want {
		t.Errorf("another text: forward %t, of the same text %t", ok, id == want)
	}
	for _, own := range []string{text, "RT 9 is flooded", "Mt Olive church is on fire", "we cannot move forward", "I forwarded this to the police: fire", "Fwd:", "RV on fire", ""} {
		if _, ok := Forward(own); ok {
			t.Errorf("%q is taken for a forward", own)
		}
	}
}

func FuzzForward(f *testing.F) {
	f.Add("RT @a: fire (forwarded)")
	f.Fuzz(func(t *testing.T, text string) {
		if _, ok := Forward(text); ok && !mayForward(text) {
			t.Errorf("%q is a forward without a mark", text)
		}
	})
}
