package feature

import "testing"

func TestAPlainHereThrowsAwayNoDistantPin(t *testing.T) {
	e, pin := twoTownReader(), garzaSite.Move(0, 400_000)
	if f := e.Extract(pinned(say("we have no water here"), pin, 2000), &garzaSite); f.Distant == nil {
		t.Errorf("it is read as %+v", f)
	}
	if f := e.Extract(pinned(say("we have no water right here"), pin, 2000), &garzaSite); f.Place != garzaSite {
		t.Errorf("with right here, it is read as %+v", f)
	}
}
