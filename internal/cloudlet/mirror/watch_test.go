package mirror

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/clock"
)

func TestTheMirrorVouchesOnlyForWhatItSaw(t *testing.T) {
	const hour = time.Hour
	for name, c := range map[string]struct {
		outOfStep, noHangUp, reboot, copiedBack bool
		// The cloudlet is silent, hangs up, and the mirror listens and then is down.
		silent, down, want time.Duration
	}{
		"a stop in step":                 {},
		"a restart of the mirror":        {down: hour, want: hour},
		"a reboot of the mirror":         {reboot: true, want: unknown},
		"a log that is copied back":      {copiedBack: true, want: unknown},
		"a stop while catching up":       {outOfStep: true, want: unknown},
		"a cut cable, or a dead machine": {noHangUp: true, want: unknown},
		"a mirror that was paused":       {silent: claimLife, want: unknown},
	} {
		synctest.Test(t, func(t *testing.T) {
			dir, machine := t.TempDir(), clock.Process()
			last := uint64(30)
			head := func() uint64 { return last }
			time.Sleep(hour)
			w := newWatch(dir, machine, head)
			w.claim(!c.outOfStep, machine.Uptime())
			if time.Sleep(c.silent); !c.noHangUp {
				w.hungUp()
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			if w.run(ctx); c.copiedBack {
				last = 10
			}
			if time.Sleep(c.down); c.reboot {
				machine.Boot = "another"
			}
			if got := newWatch(dir, machine, head).greeted(); got != c.want {
				t.Errorf("after %s it was blind for %v, want %v", name, got, c.want)
			}
			if got := newWatch(dir, machine, head).greeted(); got != unknown {
				t.Errorf("after %s the proof outlives a greeting: %v", name, got)
			}
		})
	}
}
