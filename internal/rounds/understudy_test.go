package rounds

import (
	"testing"
	"time"

	"crest/internal/model/ranking"
)

// The last leader's final entries reach a new one's ledger only once that has been elected.
func TestAnUnderstudyTakesOverOnlyTheLedgerThatItBeganFrom(t *testing.T) {
	for name, meanwhile := range map[string]func(*idleFleet){
		"":          func(*idleFleet) {},
		"a ranking": func(f *idleFleet) { f.runUntil(125 * time.Second) },
		"a clone's mark": func(f *idleFleet) {
			mark := f.ledger.Marks()["p0"]
			mark.Forfeit = true
			f.ledger.SaveMarks(map[string]ranking.Mark{"p0": mark})
		},
	} {
		f := newIdleFleet(t, 3, epochsOf(time.Minute))
		f.runUntil(119 * time.Second)
		u := NewUnderstudy(f.config, f.now.Add(2*time.Second))
		u.Study(nil)
		meanwhile(f)
		c := u.TakeOver(f.config, f.now.Add(3*time.Second))
		if (c != nil) != (name == "") {
			t.Errorf("after %q, it takes over: %t", name, c != nil)
		}
		u.Close()
	}
}
