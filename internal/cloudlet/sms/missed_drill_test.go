package sms

import (
	"errors"
	"testing"
	"time"

	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/report"
)

func TestTwiliosLogBringsNoTextOfADrillBack(t *testing.T) {
	d, log := newDesk(t, "twilio")
	played, missed := message{"SM1", "+15045550142", "We are trapped", time.Now()}, message{"SM2", "+15045550143", "We are trapped", time.Now()}
	err := errors.Join(log.SetClock(time.Now(), time.Now(), 0), d.takes(t, played))
	list := operation.List{{Drill: true}, {ID: operation.ID(time.Now().Add(100 * time.Millisecond).UnixMilli())}}
	follow := func() error {
		return log.Follow(t.Context(), operation.Order{List: list}, store.Reader{SaysExercise: true, Sort: func(*report.Report) store.Sort { return store.Plea }})
	}
	if err = errors.Join(err, follow(), d.saveMissed(t.Context(), played), d.saveMissed(t.Context(), missed)); err != nil || log.Head() != 2 {
		t.Fatalf("after a text that was saved and one that got no reply, the log has %d: %v", log.Head(), err)
	}
	list[0].Purged.At, played.id = 1, "SM0"
	if err = errors.Join(follow(), d.saveMissed(t.Context(), played)); err != nil || log.Head() != 2 {
		t.Fatalf("after the purge, the log has %d: %v", log.Head(), err)
	}
}
