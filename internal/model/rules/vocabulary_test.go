package rules

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"testing"
	"time"
)

// Ledgers name rules by this hash, so it must never change.
func TestTheVersionIsTheHashOfTheJSON(t *testing.T) {
	for _, places := range []int{0, 1, 1000, 2500} {
		r := sampleRules()
		r.Places = nil
		for n := range places {
			r.Places = append(r.Places, Place{Name: fmt.Sprint("Place <", n)})
		}
		for range 3 {
			sum := sha256.New()
			if err := json.NewEncoder(sum).Encode(r); err != nil {
				t.Fatal(err)
			}
			if got, want := r.Version(), hex.EncodeToString(sum.Sum(nil)[:8]); got != want {
				t.Errorf("with %d places and %d rulings the version is %s, not %s", places, len(r.Rulings), got, want)
			}
			r.Rulings, r.Sites = r.Rulings[:len(r.Rulings)/2], nil
		}
	}
}

func TestOnlyWordsAndPlacesMakeANewVocabulary(t *testing.T) {
	r := Default()
	first := r.Vocabulary()
	for _, c := range []struct {
		ruling Ruling
		same   bool
	}{
		{Ruling{Action: Mute, Reporter: "a"}, true},
		{Ruling{Action: Resolve, Events: []string{"E-1"}, At: time.Unix(5, 0)}, true},
		{Ruling{Action: AddAlias, Events: []string{"E-1"}, Aliases: []string{"b"}}, true},
		{Ruling{Action: AddPlace, Name: "Mill", Lat: new(1.0), Lon: new(2.0)}, false},
	} {
		ruled := *r
		ruled.Rulings = []Ruling{c.ruling}
		if same := ruled.Vocabulary().Version == first.Version; same != c.same {
			t.Errorf("after %s the vocabulary is the same: %t", c.ruling.Action, same)
		}
	}
}
