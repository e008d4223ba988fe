package edge

import (
	"errors"
	"testing"

	"crest/internal/model/dispatch"
)

// deadLane fails every question that is really sent.
type deadLane struct{ dispatch.Lane }

var errSent = errors.New("it was sent")

func (deadLane) SendDispatch([]byte, bool) error      { return errSent }
func (deadLane) HandleDispatches(func([]byte, error)) {}

// Its refusal would end an audit for good, although an upgrade's switch soon mends the link.
func TestACloudletOfAnotherReleaseIsAskedOnlyWhatItKnows(t *testing.T) {
	l, asker := &Links{}, dispatch.NewAsker(t.Context(), deadLane{})
	asker.Plain = true
	l.askers.Store("p0", asker)
	for topic, want := range map[dispatch.Topic]error{dispatch.RawReports: ErrOtherRelease, dispatch.Examine: errSent} {
		if _, err := l.Ask(t.Context(), "p0", topic, nil); !errors.Is(err, want) {
			t.Errorf("topic %d gives %v", topic, err)
		}
	}
}
