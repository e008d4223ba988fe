package redact

import (
	"fmt"
	"testing"
)

func redactsTo(text, want string) error {
	if got := Text(text); got != want {
		return fmt.Errorf("%q became %q, want %q", text, got, want)
	}
	return nil
}

func TestAPleaThatRunsOnIsNoAddress(t *testing.T) {
	for _, plea := range []string{"Trapped at home.help us", "Mother is trapped at home.no insulin", "Trapped at work.my leg is broken"} {
		if err := redactsTo(plea, plea); err != nil {
			t.Error(err)
		}
	}
}

func TestAStreetNamedAfterPeopleKeepsItsHousesHidden(t *testing.T) {
	for text, want := range map[string]string{
		"en 214 Niños Héroes":        "en [no.] Niños Héroes",
		"1200 Dead Horse Creek Road": "[no.] Dead Horse Creek Road",
	} {
		if err := redactsTo(text, want); err != nil {
			t.Error(err)
		}
	}
}
