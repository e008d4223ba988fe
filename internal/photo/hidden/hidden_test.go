package hidden

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/photo"
)

func TestACloudletComesToHoldTheHubsListThroughRestoresAndLostAnswers(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	var list List
	var answer []byte
	rapid.Check(t, func(t *rapid.T) {
		list = list[:max(len(list)-rapid.SampledFrom([]int{0, 0, 1, 99}).Draw(t, "lost"), 0)]
		for range rapid.IntRange(1, 2*atOnce).Draw(t, "more") {
			list = append(list, Entry{photo.Shot{ID: photo.ID{rapid.Byte().Draw(t, "id")}, Look: 7}, rapid.Bool().Draw(t, "hidden")})
		}
		losesOne := rapid.Bool().Draw(t, "the link breaks")
		for question := list.Question(list.Digests(), answer); question != nil; question = list.Question(list.Digests(), answer) {
			var err error
			if answer, err = Take(dir)(ctx, question); err != nil {
				t.Fatal(err)
			}
			if losesOne {
				answer, losesOne = nil, false
			}
		}
		if held := Load(dir); !slices.Equal(held, list) {
			t.Fatalf("it holds %d entries for %d", len(held), len(list))
		}
	})
}
