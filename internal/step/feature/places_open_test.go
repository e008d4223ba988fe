package feature

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/report"
)

// markBeside wants a check to pass for the control, and marks its failure for the other input.
func markBeside(t *testing.T, bug string, check func(string) error, control, shows string) {
	t.Helper()
	if err := check(control); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, bug, check(shows))
}

func TestALoneUnknownNameIsNoCall(t *testing.T) {
	markBeside(t, "lone-unknown-word-is-a-call", func(text string) error {
		if twoTownReader().Extract(&report.Report{Text: text}, nil).Danger {
			return fmt.Errorf("%q is a call", text)
		}
		return nil
	}, "Ana", "Ibis")
}

func TestAPleaIsInItsTownThoughThatFollowsAPerson(t *testing.T) {
	markBeside(t, "town-after-a-person-is-no-place", func(text string) error {
		if read := twoTownReader().Extract(&report.Report{Text: text}, new(garzaSite.Move(40_000, 0))); read.Place != garza {
			return fmt.Errorf("%q is not in Garza", text)
		}
		return nil
	}, "My mother is trapped, Garza, 12 Oak St", "Trapped: my mother, Garza, 12 Oak St")
}

func TestAStreetOfEverydayWordsIsAnAddress(t *testing.T) {
	markBeside(t, "everyday-street-is-no-address", func(text string) error {
		if !twoTownReader().Placing(&report.Report{Text: text}, Where{Site: &garzaSite}).Address {
			return fmt.Errorf("%q has no address", text)
		}
		return nil
	}, "We are trapped at 15 Falling Water Dr", "We are trapped at 15 Falling Water")
}

func TestTheTickForHereHoldsForAnyRoom(t *testing.T) {
	markBeside(t, "here-yields-to-a-rare-room", func(box string) error {
		if read := twoTownReader().Extract(&report.Report{Text: "A child is unconscious", Place: box, Here: true}, &garzaSite); read.Source != Pin {
			return fmt.Errorf("a call from the %s is not pinned", box)
		}
		return nil
	}, "cafeteria", "boiler room")
}
