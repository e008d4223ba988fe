package redact

import (
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestAContactGoesHoweverItIsRepeated(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		name := "zq" + rapid.StringMatching(`[a-z]{3,9}`).Draw(t, "name")
		cased := rapid.SampledFrom([]func(string) string{strings.ToLower, strings.ToUpper, strings.NewReplacer("z", "Ž").Replace})
		contact := rapid.SampledFrom([]string{"%", "Telegram %", "%@example.org", "555 0101 (%)", "no phone, ask %", "Ana %, next door"}).Draw(t, "contact")
		text := rapid.SampledFrom([]string{"%", "Trapped. %!", "ask for % upstairs", "%99 on signal", "3 people trapped,%", "我是%请救我", "%, Ana"}).Draw(t, "text")
		contact, text = strings.ReplaceAll(contact, "%", cased.Draw(t, "given")(name)), strings.ReplaceAll(text, "%", cased.Draw(t, "written")(name))
		if got := Message(text, contact); strings.Contains(plain(got), name) {
			t.Errorf("%q from %q became %q", text, contact, got)
		}
	})
}

func TestAContactTakesOnlyItselfOutOfAText(t *testing.T) {
	for _, c := range [][3]string{
		{"My father is dead, no water", "my phone is dead", "My father is dead, no water"},
		{"3 people trapped, call 555 0103", "555 0103, flat 3", "3 people trapped, call [phone]"},
		{"Ruiz, Ana is not breathing", "Ana Ruiz (not at night)", "[contact] is not breathing"},
		{"write to ana@example.org", "Ana, by e-mail", "write to [e-mail]"},
	} {
		if got := Message(c[0], c[1]); got != c[2] {
			t.Errorf("%q from %q became %q, want %q", c[0], c[1], got, c[2])
		}
	}
}

func FuzzMessage(f *testing.F) {
	f.Add("Ruiz, Ana [no.] is here", "Ana Ruiz")
	f.Fuzz(func(t *testing.T, text, contact string) {
		if got := Message(text+" zqxwv", contact, "zqxwv"); strings.HasSuffix(got, "zqxwv") || Message(text) != Text(text) {
			t.Errorf("%q from %q became %q", text, contact, got)
		}
	})
}
