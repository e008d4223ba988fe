package intake

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"crest/internal/cloudlet/page"
	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/report"
	"crest/internal/step/feature/featuretest"
)

// inADrill returns a cloudlet, and what ends its drill.
func inADrill(t *testing.T) (_ cloudlet, end func()) {
	c := start(t)
	settings := &c.Config.Handler.(*handler).Rules().Settings
	reader := store.Reader{SaysExercise: true, Sort: func(*report.Report) store.Sort { return store.Plea }, House: func(*report.Report) string { return "" }}
	follow := func(list operation.List) {
		if err := c.store.SetClock(time.Now(), time.Now(), 0); err != nil {
			t.Fatal(err)
		} else if err := c.store.Follow(t.Context(), operation.Order{List: list}, reader); err != nil {
			t.Fatal(err)
		}
		settings.Drill = list.Running().Drill
	}
	follow(operation.List{{Drill: true}})
	return c, func() {
		follow(operation.List{{Drill: true}, {ID: operation.ID(time.Now().Add(time.Second).UnixMilli())}})
	}
}

func TestADrillsPageMakesNoRealCallUnasked(t *testing.T) {
	c, endDrill := inADrill(t)
	p, plea := c.phone("192.0.2.1"), featuretest.Doubtful()[0]
	form := p.open("/")
	receipt := p.send(form, "text", plea)
	endDrill()
	var asked shown
	for name, press := range map[string]func() shown{
		"a reload": func() shown { return p.send(form, "text", plea) },
		"Correct":  func() shown { return p.press(editPath, receipt) },
		"Yes":      func() shown { return p.send(receipt, "danger", "on") },
	} {
		asked = press()
		if expectPage(t, asked, http.StatusConflict, string(page.DrillOver), plea); c.store.Head() != 1 {
			t.Fatalf("%s has saved a report", name)
		}
	}
	expectPage(t, p.send(asked, "text", plea, "danger", "on"), http.StatusCreated, "Marked: a life is in danger now")
}

func TestADrillsPageSavesAnyNewTextAtOnce(t *testing.T) {
	c, endDrill := inADrill(t)
	actor, late := c.phone("192.0.2.1"), c.phone("192.0.2.2")
	receipt, unsent := actor.send(actor.open("/"), "text", "We are trapped"), late.open("/")
	endDrill()
	expectPage(t, late.send(unsent, "text", "We are trapped"), http.StatusCreated)
	expectPage(t, actor.send(receipt, "text", "My father is not breathing"), http.StatusCreated)
}

func TestAPossiblePleaIsCalledNeitherAGreetingNorACorrection(t *testing.T) {
	for _, text := range append(featuretest.Doubtful(), "Thank you for getting my two kids out") {
		p := start(t).phone("192.0.2.1")
		receipt := p.send(p.open("/"), "text", text)
		if expectPage(t, receipt, http.StatusCreated, string(page.DangerQuestion)); receipt.says("greeting") || strings.Count(receipt.Body.String(), `class="warn"`) > 2 {
			t.Errorf("the receipt of %q has more to warn of than the danger and the place", text)
		}
		answered := p.send(receipt, "danger", "on")
		expectPage(t, answered, http.StatusCreated, "no word yet that anyone has seen it")
		expectPage(t, p.send(answered, "text", text+", and hurry"), http.StatusCreated, "has seen your correction")
	}
}
