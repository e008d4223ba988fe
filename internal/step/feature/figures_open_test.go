package feature

import (
	"fmt"
	"testing"

	"crest/internal/model/plight"
	"crest/internal/model/report"
)

func TestAFigureOfSpeechIsNoSignOfDying(t *testing.T) {
	markBeside(t, "figure-of-speech-is-dying", func(text string) error {
		if twoTownReader().Extract(&report.Report{Text: text}, nil).Plight.Signs&plight.Dying != 0 {
			return fmt.Errorf("%q is dying", text)
		}
		return nil
	}, "We are on the roof, I was scared when I saw the water", "We are on the roof, my heart stopped when I saw the water")
}

func TestDecliningHelpIsNoCall(t *testing.T) {
	markBeside(t, "declined-help-is-a-call", func(text string) error {
		if twoTownReader().Extract(&report.Report{Text: text}, nil).Danger {
			return fmt.Errorf("%q is a call", text)
		}
		return nil
	}, "The fire is out", "No need to send help, the fire is out")
}
