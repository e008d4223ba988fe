package replica

import (
	"fmt"
	"reflect"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// A field that is added to a vote, and forgotten in its encoding, must not be forgotten here too.
func TestEveryFieldOfAVoteChangesTheDigest(t *testing.T) {
	digest := func(v tally.Vote) uint32 {
		return Digest(&tally.Window{Cuts: ranking.Cuts{Earlier: []uint64{0}, Cut: 9}, Votes: []tally.Vote{v}})
	}
	for _, field := range reflect.VisibleFields(reflect.TypeFor[tally.Vote]()) {
		if field.Anonymous || field.Name == "PleaChance" { // No ranking depends on that.
			continue
		}
		plain := tally.Vote{Seq: 2}
		changed := plain
		if change(reflect.ValueOf(&changed).Elem().FieldByIndex(field.Index)); digest(changed) == digest(plain) {
			t.Errorf("%s leaves the digest as it is", field.Name)
		}
	}
}

func change(v reflect.Value) {
	switch kind := v.Kind(); {
	case v.CanUint():
		v.SetUint(1)
	case v.CanInt():
		v.SetInt(1)
	case kind == reflect.Bool:
		v.SetBool(true)
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
	case kind == reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 1, 1))
		change(v.Index(0))
	default:
		change(v.Field(0))
	}
}

func BenchmarkDigest(b *testing.B) {
	for _, votes := range []uint64{50, 500} {
		window := &tally.Window{Cuts: ranking.Cuts{Earlier: []uint64{0}, Cut: votes}}
		for seq := range votes {
			v := tally.Vote{Seq: seq + 1, Reporter: seq << 40}
			v.Phrases = []*feature.Phrase{{Text: "Pelican Bridge"}}
			window.Votes = append(window.Votes, v)
		}
		b.Run(fmt.Sprint(votes), func(b *testing.B) {
			for b.Loop() {
				Digest(window)
			}
		})
	}
}
