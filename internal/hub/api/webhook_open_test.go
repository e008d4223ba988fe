package api_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"crest/internal/base/knownbug"
	"crest/internal/model/push"
)

func TestAnEventThatRanksOnlyBetweenTwoLooksIsPushed(t *testing.T) {
	isMissed := func(looksBetween bool) error {
		d := newDispatcher(newHub(t))
		if d.publish(0, 0, "Bridge down", "Market on fire"); looksBetween {
			d.look()
		}
		d.publish(1, 0, "Bridge down")
		d.look()
		if !slices.ContainsFunc(d.queue.Waiting, func(p push.Push) bool { return strings.Contains(string(p.Data), "Market on fire") }) {
			return errors.New("the fire is not pushed")
		}
		return nil
	}
	if err := isMissed(true); err != nil {
		t.Fatal(err)
	}
	knownbug.Always(t, "webhook-misses-a-brief-event", isMissed(false))
}
