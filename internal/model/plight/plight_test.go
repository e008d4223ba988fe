package plight

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
)

func TestWorseNewsNeverLowersUrgency(t *testing.T) {
	plights := rapid.Custom(func(t *rapid.T) Plight {
		return Plight{Signs(rapid.Uint8Max(uint8(AllSigns)).Draw(t, "signs")), rapid.Int32Range(0, MostPeople).Draw(t, "people"), rapid.Int32Range(0, MostWaterCm).Draw(t, "cm")}
	})
	rapid.Check(t, func(t *rapid.T) {
		a, b := plights.Draw(t, "a"), plights.Draw(t, "b")
		if both := a.With(b).Urgency(); both < a.Urgency() || both > 255 || a.Urgency() > 0 && len(a.Reasons()) == 0 {
			t.Errorf("%d for %q becomes %d", a.Urgency(), a.Reasons(), both)
		}
	})
}

func TestTheOrderOfSomeCalls(t *testing.T) {
	last := 1000
	for _, c := range []struct {
		Plight
		wait time.Duration
	}{
		{Plight{Trapped | Frail, 64, 0}, 0},
		{Plight{Dying | Frail, 1, 0}, 0},
		{Plight{Trapped, 4, 130}, 0},
		{Plight{Hurt, 1, 0}, 3 * time.Hour},
		{Plight{Trapped, 1, 0}, 0},
		{Plight{}, time.Hour},
	} {
		points := c.Urgency() + ForWait(c.wait)
		if points >= last {
			t.Errorf("%q after %v has %d points, and the one above it %d", c.Reasons(), c.wait, points, last)
		}
		last = points
	}
}
