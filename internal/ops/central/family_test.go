package central

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"crest/internal/model/ranking"
	"crest/internal/model/rules"
)

// version is a report of ana's with some more fields.
func version(id, received, fields string) string {
	return strings.Replace(line("p1", id, "ana", received, 0), `"seq": 0`, fields, 1)
}

const withdrawalOfA = `{"producer": "p1", "id": "d", "reporter": "ana", "received": "2027-01-05T10:17:00Z", "corrects_id": "a", "withdraws": true}` + "\n"

func TestAWithdrawalOfAnOriginalEndsItsNewestCorrection(t *testing.T) {
	file := fileOf(line("p1", "a", "ana", "10:00:00", 0), version("b", "10:01:00", `"corrects_id": "a"`), version("c", "10:16:00", `"corrects_id": "b"`), withdrawalOfA)
	var got []string
	if err := Rank(file, rulesOf(t, "2"), nil, summary(&got)); err != nil || !slices.Equal(got, []string{"05: E-1 2/1", "10: E-1 1/1", "15:", "20:"}) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestAWithdrawalOfAnOriginalEndsACorrectionThatOvertookAnother(t *testing.T) {
	for _, order := range []string{"a cb ba", "ba a", "ba", "cb ba a", "cb a ba", "a dc cb ba", "a ba ec cb", "a ba fa ec cb", "a ba ec cb ge hg"} {
		if err := standsAfterWithdrawal(t, order); err != nil {
			t.Error(err)
		}
	}
}

func TestAWithdrawalOfAnOriginalEndsItsVersionsInAnyOrder(t *testing.T) {
	for seed := range uint64(60) {
		random, versions := rand.New(rand.NewPCG(seed, 1)), []string{"a"}
		for i := 1; i < 7; i++ {
			versions = append(versions, string([]byte{'a' + byte(i), 'a' + byte(max(i-1-random.IntN(3)/2, 0))}))
		}
		random.Shuffle(len(versions), func(i, j int) { versions[i], versions[j] = versions[j], versions[i] })
		if err := standsAfterWithdrawal(t, strings.Join(versions, " ")); err != nil {
			t.Error(err)
		}
	}
}

// standsAfterWithdrawal sends some versions, each as its id and the id that it corrects, and then withdraws a.
func standsAfterWithdrawal(t *testing.T, order string) error {
	t.Helper()
	var lines, got []string
	for i, ids := range strings.Fields(order) {
		lines = append(lines, version(ids[:1], fmt.Sprintf("10:15:%02d", i+1), fmt.Sprintf(`"corrects_id": %q`, ids[1:])))
	}
	withdrawal := strings.Replace(withdrawalOfA, `"d"`, `"x"`, 1)
	if err := Rank(fileOf(append(lines, withdrawal)...), rulesOf(t, "2"), nil, summary(&got)); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(got, []string{"20:"}) {
		return fmt.Errorf("%s was taken back: %q", order, got)
	}
	return nil
}

func TestFollowFindsWhatACorrectionNamesByID(t *testing.T) {
	file := fileOf(line("p1", "a", "ana", "10:00:00", 1), line("p1", "a", "ben", "10:00:01", 2),
		version("b", "10:01:00", `"seq": 3, "corrects_id": "a"`), version("c", "10:02:00", `"seq": 4, "corrects_id": "b", "withdraws": true`))
	file.Numbered = true
	steps := &ranking.Steps{Rules: map[string]*rules.Rules{"v": rulesOf(t, "all")}}
	for _, cut := range []uint64{3, 4} {
		steps.Steps = append(steps.Steps, ranking.Step{
			Epoch: 5997141 + int64(cut), Rules: "v", Producers: []ranking.StepProducer{{ID: "p1", Cuts: ranking.Cuts{Cut: cut}}},
		})
	}
	var got []string
	if err := Follow(file, steps, summary(&got)); err != nil || !slices.Equal(got, []string{"05: E-1 2/2", "10: E-1 1/1"}) {
		t.Errorf("got %q, %v", got, err)
	}
}
