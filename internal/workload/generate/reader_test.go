package generate

import (
	"slices"
	"strings"
	"testing"
	"time"

	"crest/internal/model/geo"
)

// This file checks that the truth can be recovered from the reports. Its reader
// stands for a person who has read them all, and so knows each major event's
// names, wording and ground, but must assign a report by its text, tags, pin and
// cloudlet alone.

// grams are the runs of three letters in a text, which survive most typos.
type grams []string

func fold(text string) string { return strings.ToLower(squash(text)) }

func gramsOf(texts ...string) (all []grams) {
	for _, text := range texts {
		var g grams
		for s := fold(text); len(s) >= 3; s = s[1:] {
			g = append(g, s[:3])
		}
		all = append(all, g)
	}
	return all
}

// bestMatch returns the largest share of any phrase's grams that the text has.
func bestMatch(phrases []grams, text map[string]bool) (best float64) {
	for _, phrase := range phrases {
		found := 0
		for _, gram := range phrase {
			if text[gram] {
				found++
			}
		}
		best = max(best, float64(found)/float64(len(phrase)+1))
	}
	return best
}

type knownEvent struct {
	*event
	names, wording, townName []grams
}

func know(e *event) knownEvent {
	k := knownEvent{event: e, townName: gramsOf(e.town.name)}
	for _, p := range append([]*place{e.place}, e.marks...) {
		k.names = append(k.names, gramsOf(slices.Concat(p.name[:], p.nicknames)...)...)
	}
	for _, kind := range []*kind{e.kind, e.related} {
		if kind != nil {
			k.wording = append(k.wording, gramsOf(slices.Concat(kind.Say[0], kind.Say[1], kind.Free[0], kind.Free[1])...)...)
		}
	}
	return k
}

// fit is 0 unless the report names the event or is pinned on its ground.
func (k knownEvent) fit(r *land, report Report, from *town, text map[string]bool) (fit float64) {
	if name := bestMatch(k.names, text); name >= 0.55 {
		fit += 3 * name
	}
	if pin := report.Location; pin != nil && pin.AccuracyM < 300 {
		distance := float64(geo.FromDegrees(pin.Lat, pin.Lon).Distance(geo.FromDegrees(r.degrees(k.at))))
		if distance < k.radius+200 {
			fit += 1.5 - distance/(k.radius+200)
		}
	}
	if fit > 0 && (bestMatch(k.townName, text) > 0.55 || from == k.town) {
		fit += 0.5 + bestMatch(k.townName, text)
	}
	if fit > 0 {
		fit += 3 * bestMatch(k.wording, text)
	}
	return fit
}

func TestTruthIsRecoverable(t *testing.T) {
	for _, world := range worlds {
		w := plan(t, Options{Seed: 1, World: world, Duration: time.Minute})
		var known []knownEvent
		for _, e := range w.land.events[:decks*deckSize] {
			known = append(known, know(e))
		}
		towns := map[string]*town{}
		for _, c := range w.land.cloudlets.items {
			towns[c.id] = c.town
		}
		var asked, right float64
		for r := range w.Reports() {
			if !slices.ContainsFunc(known[:deckSize], func(k knownEvent) bool { return k.truth == r.Truth }) {
				continue
			}
			text := map[string]bool{}
			for _, gram := range gramsOf(r.Text + " " + strings.Join(r.Tags, " "))[0] {
				text[gram] = true
			}
			answer, best := "", 0.0
			for _, k := range known {
				if fit := k.fit(w.land, r, towns[r.Producer], text); fit > best {
					answer, best = k.truth, fit
				}
			}
			asked++
			if answer == r.Truth {
				right++
			}
		}
		t.Logf("%s: assigned %.3f of %.0f reports", world, right/asked, asked)
		if right/asked < 0.95 || right/asked > 0.99 {
			t.Errorf("%s: want about 0.97", world)
		}
	}
}
