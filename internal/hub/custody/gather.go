package custody

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"crest/internal/base/sleep"
	"crest/internal/hub/ledger"
	"crest/internal/model/dispatch"
	"crest/internal/model/holding"
	"crest/internal/model/report"
)

const (
	// budgetParts makes an errand's share of each link an eighth.
	budgetParts = 8
	// largestParcel keeps a ranking's messages from waiting long behind one of an errand.
	largestParcel = 16 << 10
)

// route leads from a holder of copies to the cloudlet that is to count all the reports of their producer.
type route struct {
	from, to string
	// counted means that a ranking has had the copies, so those that have faded since stay behind.
	counted bool
}

// errands returns the copies that must move for each producer's reports to count in one place.
func (s situation) errands(all []ledger.Custody) map[route]report.Runs {
	all = slices.DeleteFunc(slices.Clone(all), func(c ledger.Custody) bool {
		return c.Home == ledger.HomeHasThem || s.spent(c) || s.mayBeTwin(c)
	})
	carriers, errands := s.carriers(), map[route]report.Runs{}
	meetAt := s.meetingPlaces(all, carriers)
	for _, c := range all {
		to := meetAt[c.First.Producer]
		if c.Home == ledger.HomeLacksThem {
			to = c.First.Producer
		}
		isThere := s.holds(to, c.Run) || s.fleet[to].brought.Has(c.First)
		if holders := s.holders(carriers, c.Run); len(holders) > 0 && s.fleet[to].present && !isThere {
			way := route{holders[0], to, c.Counted}
			if slices.Contains(holders, c.Carrier) {
				way.from = c.Carrier
			}
			runs := errands[way]
			runs.AddRun(c.Run)
			errands[way] = runs
		}
	}
	return errands
}

// meetingPlaces gives each producer the carrier that has the most of some runs, so that the fewest copies move. Of equals it is the one that counts.
func (s situation) meetingPlaces(all []ledger.Custody, carriers []string) map[string]string {
	places, most := map[string]string{}, map[string]uint64{}
	for _, id := range carriers {
		held, counts := map[string]uint64{}, map[string]bool{}
		for _, c := range all {
			if home := c.First.Producer; id != home && s.holds(id, c.Run) {
				held[home], counts[home] = held[home]+c.Count, counts[home] || c.Carrier == id
			}
		}
		for home, n := range held {
			if n > most[home] || n == most[home] && counts[home] {
				places[home], most[home] = id, n
			}
		}
	}
	return places
}

// gather starts the errands whose links have no other. One that fails is started again after the next ranking.
func (d *Desk) gather(ctx context.Context, errands map[route]report.Runs) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for way, runs := range errands {
		from, to := d.links[way.from], d.links[way.to]
		if yetToAnswer := !slices.Equal(to.delivered, to.brought); from.busy || to.busy || yetToAnswer {
			continue
		}
		from.busy, to.busy = true, true
		go func() {
			err := d.pass(ctx, way, runs, from.asker, to.asker)
			d.mu.Lock()
			defer d.mu.Unlock()
			if from.busy, to.busy = false, false; err != nil {
				slog.Warn("carried reports have yet to join the others of their cloudlet", "from", way.from, "to", way.to, "error", err)
				return
			}
			to.delivered = to.delivered.Union(runs)
			d.pose(to, holding.Question{Own: to.asked})
		}()
	}
}

// pass moves copies from one cloudlet to another, a parcel at a time. Their photos' previews follow the last of them.
func (d *Desk) pass(ctx context.Context, way route, runs report.Runs, from, to *dispatch.Asker) error {
	sender, _ := d.ledger.Member(way.from) // Only a member has a link.
	taker, _ := d.ledger.Member(way.to)
	epoch := d.ledger.FirstRules().Settings.Epoch()
	order := holding.Order{Copies: runs, Unfaded: way.counted, Room: largestParcel}
	for _, budget := range []int64{sender.BudgetBytes, taker.BudgetBytes} {
		if budget > 0 {
			order.Room = min(order.Room, uint64(budget)/budgetParts)
		}
	}
	for {
		data, err := from.Ask(ctx, dispatch.Holdings, holding.Question{Send: order}.Encode())
		answer, malformed := holding.DecodeAnswer(data)
		if err = errors.Join(err, malformed); err != nil {
			return err
		}
		if len(answer.Parcel) == 0 {
			if order.Previews {
				return nil
			}
			order.Previews, order.After = true, 0
			continue
		}
		if _, err := to.Ask(ctx, dispatch.Carry, answer.Parcel); err != nil {
			return err
		}
		order.After = answer.Through
		if !sleep.For(ctx, max(sender.TimeToPay(len(data), budgetParts, epoch), taker.TimeToPay(len(data), budgetParts, epoch))) {
			return ctx.Err()
		}
	}
}
