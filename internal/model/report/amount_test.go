package report

import (
	"reflect"
	"testing"

	"crest/internal/model/plight"
)

func TestEverySetOfTheLastFieldsIsReadBack(t *testing.T) {
	for set := range 1 << 7 {
		r := Report{Text: "fire", Replaced: set&1 != 0, Relayed: set&2 != 0, PhotosOnly: set&4 != 0, People: int32(set & 8), WaterCm: int32(set & 16)}
		if set&32 != 0 {
			r.FormerSite = &Site{Lat: 2931, Lon: -8992}
		}
		if set&64 != 0 {
			r.CorrectsOrigin = OriginID{Producer: "p1", Boot: 7, Counter: 9}
		}
		if got, _, err := Decode[[32]byte](Append[[32]byte](nil, &r, nil)); err != nil || !reflect.DeepEqual(got, r) {
			t.Fatalf("%+v came back as %+v: %v", r, got, err)
		}
	}
}

func FuzzAnAmountCostsNoReport(f *testing.F) {
	for answer, want := range map[string]int32{`4`: 4, `"4"`: 4, `3.6`: 4, `"many"`: 0, `-2`: 0, `1e30`: plight.MostPeople, `"NaN"`: 0, `["Ana"]`: 0} {
		if r, err := Parse([]byte(`{"text": "help", "people": ` + answer + `}`)); err != nil || r.People != want {
			f.Errorf("%s gave %d: %v", answer, r.People, err)
		}
		f.Add(answer)
	}
	f.Fuzz(func(t *testing.T, answer string) {
		if n := Amount(answer, 100); n < 0 || n > 100 {
			t.Errorf("got %d", n)
		}
	})
}
