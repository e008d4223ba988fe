package redact

import (
	"errors"
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/ranking"
)

func TestACommandersTitleThatNamesNobodyStays(t *testing.T) {
	var wrong error
	for _, title := range []string{"Chlorine leak", "Toxic smoke, stay indoors", "Controlled burn, no danger", "Evacuate now"} {
		if got := People(ranking.Description{Kind: "fire", Title: title}, listing).Title; got != title {
			wrong = errors.Join(wrong, fmt.Errorf("%q gives %q", title, got))
		}
	}
	knownbug.Always(t, "feeds-lose-commanders-title", wrong)
}
