package fleetclock

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/sleep"
	"crest/internal/link"
)

// A new cluster has no time of its own to compare a wall clock with, and the fleet's clock never goes back. So a hub whose wall clock
// is long after its release asks the cloudlets first. Their clocks may be months behind, as from a card's image, but hardly over a year.

const year = 366 * 24 * time.Hour

// IsFarAhead reports whether a wall clock needs the cloudlets' word before a new cluster starts from it.
func IsFarAhead(wall time.Time) bool { return wall.After(build.Date().Add(year)) }

// askForDate waits for one cloudlet, and a little longer for the rest.
func (p Poll) askForDate(ctx context.Context) (err error) {
	var dates sync.Map
	options := p.Links()
	options.Now = func() time.Time { return time.Time{} }
	options.OnDate = func(cloudlet string, theirs time.Time) { dates.Store(cloudlet, time.Until(theirs)) }
	fleet := len(options.Cloudlets) - len(options.Revoked)
	if fleet == 0 {
		p.Clock.trustWalls()
		return nil
	}
	slog.Warn("the wall clock is over a year after this release, so the hub waits for a cloudlet to confirm the date", "wall_clock", time.Now().UTC())
	listener, err := link.Listen(options)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, listener.Close()) }()
	for deadline := (time.Time{}); p.Clock.Doubting() && sleep.For(ctx, watchGap); {
		var told []time.Time
		for _, ahead := range dates.Range {
			told = append(told, time.Now().Add(ahead.(time.Duration)))
		}
		if len(told) > 0 && deadline.IsZero() {
			deadline = time.Now().Add(link.CallingTime(options.Epoch))
		}
		if len(told) > fleet/2 || len(told) > 0 && time.Now().After(deadline) {
			p.startFrom(told)
		}
	}
	return nil
}

func (p Poll) startFrom(told []time.Time) {
	date, overruled := earlierDate(p.Clock.Latest(), told)
	if !overruled {
		p.Clock.trustWalls()
		return
	}
	slog.Warn("the cloudlets' date is over a year before the wall clock's, and the fleet starts from theirs", "date", date.UTC())
	p.Clock.resume(reading{date, p.Clock.uptime()})
}

// earlierDate returns the middle of the plausible dates, if that is over a year before the wall clock.
// `crest accept-clock` can still step forward from it.
func earlierDate(wall time.Time, told []time.Time) (_ time.Time, overruled bool) {
	told = slices.DeleteFunc(told, func(t time.Time) bool { return !t.After(FirstPlausible) })
	if len(told) == 0 {
		return wall, false
	}
	slices.SortFunc(told, time.Time.Compare)
	middle := told[len(told)/2]
	return middle, wall.After(middle.Add(year))
}
