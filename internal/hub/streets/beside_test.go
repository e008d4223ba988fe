package streets

import (
	"testing"

	"crest/internal/model/call"
)

func TestALandmarkIsNotTheCallersOwnPlace(t *testing.T) {
	house, school := call.Where{Place: "12 Elm Street", House: "#12 building elm street"}, call.Where{Place: "Pelican School", Name: "pelican school"}
	for _, c := range []struct {
		text   string
		where  call.Where
		beside bool
	}{
		{"We are trapped at 12 Elm Street, near the church", house, false},
		{"12 elm st, water by the door", house, false},
		{"Send a boat to 12 Elm Street", house, false},
		{"We are stuck on the roof of 12 Elm Street", house, false},
		{"trapped on the second floor of 12 elm st", house, false},
		{"atrapados en el techo de 12 Elm Street", house, false},
		{"We are in a tree north of 12 Elm Street", house, true},
		{"We fled from the roof of 12 Elm Street", house, true},
		{"Trapped across from 12 Elm Street", house, true},
		{"next door to 12 elm street", house, true},
		{"We left 12 Elm Street and are stuck", house, true},
		{"Trapped in Pelican School", school, false},
		{"Our house is behind the Pelican School", school, true},
		{"atrapados al lado de la Pelican School", school, true},
	} {
		if IsBeside(&call.Call{Text: c.text, Where: c.where}) != c.beside {
			t.Errorf("%q is beside its place: %t", c.text, !c.beside)
		}
	}
}
