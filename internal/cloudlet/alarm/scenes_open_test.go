package alarm

import (
	"fmt"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/hub/calls"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// sceneCount returns how many scenes the pleas of two senders make.
func sceneCount(t *testing.T, first, second string) int {
	d := newBoard(newBench(t))
	d.hub.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return d.Rules(), d.Rules().Site })
	d.saveEach(says("ana", first, ""), says("ben", second, ""))
	const sentinel = 1
	return len(must(d.hub.Scenes(calls.SceneQuery{Now: time.Now(), Limit: 9})).Scenes) - sentinel
}

func TestCallsShareASceneJustIfTheyAreOfOnePlace(t *testing.T) {
	has := func(want int, first, second string) error {
		if got := sceneCount(t, first, second); got != want {
			return fmt.Errorf("%q and %q make %d scenes", first, second, got)
		}
		return nil
	}
	const house, motel = "We are trapped at 12 Magnolia Street", "We are trapped at Prejean Motel"
	must(0, has(1, house, "Trapped in the attic at 12 Magnolia St"))
	knownbug.Always(t, "one-place-in-two-scenes", has(1, house, "Trapped in the attic at 12 Magnolya St"))
	// The second is another motel of that name.
	must(0, has(2, motel, "A man is trapped at Thibault Motel"))
	knownbug.Always(t, "namesakes-share-a-scene", has(2, motel, "A man is trapped at Prejean Motel"))
}
