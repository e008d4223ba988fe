package rounds

import (
	"runtime"
	"testing"
	"time"
	"weak"
)

func TestNoStepKeepsAnEarlierOneAlive(t *testing.T) {
	f := newIdleFleet(t, 2)
	f.tell("p0", "Pelican Bridge is down", 29.3, 5)
	f.runUntil(31 * time.Second)
	early := weak.Make(f.state)
	f.runUntil(101 * time.Second)
	if runtime.GC(); early.Value() != nil {
		t.Error("the hub still holds the state of seven epochs ago")
	}
	runtime.KeepAlive(f)
}
