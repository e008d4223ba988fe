package reportfile

import "testing"

func FuzzSpellClock(f *testing.F) {
	for _, clock := range []string{"0930", "9.3", "4.1666666666666664E-2", "9,5", "12 a.m.", "99h", "0.99999999", "9E-0"} {
		f.Add(clock)
	}
	f.Fuzz(func(t *testing.T, clock string) {
		spelt := spellClock(clock)
		if spelt != clock && !clockOnly.MatchString(spelt) {
			t.Errorf("%q becomes %q, which is no clock", clock, spelt)
		}
	})
}
