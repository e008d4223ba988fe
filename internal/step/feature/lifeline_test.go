package feature

import (
	"testing"

	"crest/internal/model/report"
	"crest/internal/model/rules"
)

func TestALackOfWhatKeepsSomebodyAliveIsACall(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, lack := range []string{
		"Dialysis overdue, out of insulin", "Out of insulin", "My mother is out of insulin", "Dad missed dialysis", "We ran out of oxygen", "No insulin since Monday",
		"Mi abuela está sin insulina", "Se acabó el oxígeno", "Necesita diálisis", "Her ventilator has no power", "Insulin is running low", "He has not had dialysis in five days",
	} {
		for _, where := range []string{"", " at Egret School", ". 12 Elm Street", ", please call 555-0142"} {
			if f := e.Extract(say(lack+where), nil); !f.Danger {
				t.Errorf("%q is no call, but %v", lack+where, f.Stance)
			}
		}
	}
	for _, text := range []string{"I have spare insulin", "We no longer need insulin", "Is the dialysis center open?", "The insulin arrived", "No smoke from the vent", "We are not out of insulin"} {
		if e.Extract(say(text), nil).Danger {
			t.Errorf("%q is a call", text)
		}
	}
}

func TestAVehicleIsNoPlace(t *testing.T) {
	e := NewExtractor(rules.Default())
	for _, text := range []string{
		"Trapped in Toyota Camry", "trapped in a white toyota camry", "Stuck in my Ford F-150, water rising", "Atrapados en un Nissan Sentra", "Kids trapped inside a red Honda Civic", "Trapped in Chevy",
	} {
		if rep := say(text); len(e.Extract(rep, &shelter).Phrases) > 0 || e.Placing(rep, Where{Site: &shelter}).Placed {
			t.Errorf("%q names the place %q", text, e.Extract(rep, &shelter).Phrases[0].Text)
		}
	}
	for _, rep := range []report.Report{{Text: "Trapped in Ford Park"}, {Text: "Fire at Toyota Dealership"}, {Text: "Trapped in Toyota Camry on Tern Road"}, {Text: "Flooding in Dodge City"}} {
		if !e.Placing(&rep, Where{Site: &shelter}).Placed {
			t.Errorf("%q names no place", rep.Text)
		}
	}
}

func TestACompassAfterACommaTellsHousesApart(t *testing.T) {
	e := NewExtractor(rules.Default())
	for text, like := range map[string]string{
		"Calle Hidalgo 45, Norte": "Calle Hidalgo 45 Norte", "Calle Hidalgo 45, Sur": "Calle Hidalgo 45 Sur", "Av. Juárez 120, Pte., depto 3": "Av. Juárez 120 Poniente",
		"calle hidalgo 45, oriente. ayuda": "Calle Hidalgo 45 Oriente", "Calle Hidalgo 45 (Norte)": "Calle Hidalgo 45 Norte",
		"Calle Hidalgo 45, este edificio se cae": "Calle Hidalgo 45", "Calle Hidalgo 45, norte de la plaza": "Calle Hidalgo 45", "Calle Hidalgo 45, se cae": "Calle Hidalgo 45",
		"Calle Hidalgo 45, Puente Verde": "Calle Hidalgo 45", "Calle Hidalgo 45, Pte. Verde": "Calle Hidalgo 45",
	} {
		rep := say("Atrapados en " + text)
		if got, want := addressIn(e, rep.Text), addressIn(e, "Atrapados en "+like); got == nil || got.Names[0] != want.Names[0] {
			t.Errorf("%q is %+v, want %q", text, got, want.Names[0])
		}
		checkRoundTrip(t, e, e, rep, nil)
	}
}
