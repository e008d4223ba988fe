package redact

import (
	"testing"

	"crest/internal/model/ranking"
)

func TestACommandersTitleThatNamesNobodyStays(t *testing.T) {
	for _, title := range []string{"Chlorine leak", "Toxic smoke, stay indoors", "Controlled burn, no danger", "Evacuate now", "Explosion risk, keep away", "Chlorine leak. Evacuate now"} {
		if got := People(ranking.Description{Kind: "fire", Title: title}, listing).Title; got != title {
			t.Errorf("%q gives %q", title, got)
		}
	}
}

func TestAFullNameThatStartsATitleIsHidden(t *testing.T) {
	for _, title := range []string{"Rose White is trapped", "Tom Bridge is missing", "Ines varga is trapped", "Ines Varga School", "Dr. Patel is trapped", "Fire. Rose White is trapped", "Help Tuan now"} {
		if got := People(ranking.Description{Kind: "fire", Title: title}, listing).Title; got != "Fire at [name]" {
			t.Errorf("%q gives %q", title, got)
		}
	}
}
