package edge

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

// fading is a link that is last heard at some time.
type fading struct {
	last time.Time
	owes bool
}

func (fading) RoundTrip() time.Duration { return 600 * time.Millisecond }
func (f fading) AwaitsAck() bool        { return f.owes }
func (f fading) LastHeard() time.Time   { return time.Now().Add(min(time.Until(f.last), 0)) }

func TestAPageGivesUpOnlyOnALinkThatOwesAnAnswer(t *testing.T) {
	const never = time.Minute
	for name, c := range map[string]struct {
		heardFor, want time.Duration
		owes           bool
	}{
		"cut before the question":    {-time.Second, silentAfter, true},
		"a packet that is under way": {300 * time.Millisecond, silentAfter * 5 / 4, true},
		"a cloudlet that is working": {600 * time.Millisecond, never, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			asked := time.Now()
			ctx, cancel := context.WithTimeout(t.Context(), never)
			defer cancel()
			if cancelOnSilence(ctx, fading{asked.Add(c.heardFor), c.owes}, asked, cancel); time.Since(asked) != c.want {
				t.Errorf("%s: it gave up after %v, want %v", name, time.Since(asked), c.want)
			}
		})
	}
}
