package position

import (
	"testing"

	"crest/internal/model/geo"
)

func TestSeveralPositionsNeverPassForOneOfThem(t *testing.T) {
	for _, text := range []string{
		"We left 29.40000, -89.90000 and are now trapped at 29.44000, -89.90000",
		"29.40 -89.9 0.0 0.0;29.42 -89.9 0.0 0.0;29.44 -89.9 0.0 0.0", "29.40 -89.9 0 5; 29.44 -89.9 0 5; 0.0 0.0 0 0;",
	} {
		if fix, ok := Parse(text, nil); !ok || fix.At.Distance(geo.FromDegrees(29.42, -89.9)) > 10 || fix.PrecisionM < 2200 {
			t.Errorf("%q gives %+v", text, fix)
		}
	}
}

func TestAnAccuracyAfterAPositionCounts(t *testing.T) {
	if fix, _ := Find("Trapped at 29.31000, -89.94000 Acc 2400m", nil); fix.PrecisionM != 2400 {
		t.Errorf("got %+v", fix)
	}
}
