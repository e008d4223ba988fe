package custody

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/hub/ledger"
	"crest/internal/model/report"
	"crest/internal/model/rules"
)

// cloudlet is what the leader knows of one. The zero value is a cloudlet that is away, retired or of another cluster.
type cloudlet struct {
	// listed means that the latest ranking counts it, and caughtUp that rankings have counted all its log too.
	listed, caughtUp bool
	// present means that it has said what it holds, and is expected in the next ranking.
	present bool
	// held is its answer, and asked those of its own reports that the answer is about.
	held, asked report.Runs
	// brought are the copies that this link has been passed, as far as they were wanted.
	brought  report.Runs
	returned []returned
}

// returned are a cloudlet's own reports that came back to it in the epoch savedIn.
type returned struct {
	reports report.Runs
	// lastEpoch is the end of the window in which their first log had them counted, or zero if it never did.
	savedIn, lastEpoch int64
}

// situation is all that a decision rests on.
type situation struct {
	fleet map[string]cloudlet
	// latest is the epoch of the latest ranking, and open the first that a decision can affect.
	latest, open int64
	window       int
}

// decide returns what should be settled now. A run that goes to a carrier with an Until
// of zero must first be made ready there, which gives its Until.
func (s situation) decide(settled []ledger.Custody) (next []ledger.Custody) {
	var before []ledger.Custody
	carriers := s.carriers()
	for _, run := range s.pieces(settled) {
		c := ledger.Custody{Home: ledger.HomeAway}
		i, known := slices.BinarySearchFunc(settled, run.First, ledger.Custody.Locate)
		if known {
			c = settled[i]
		}
		holders := s.holders(carriers, run)
		if c.Run = run; known || len(holders) > 0 || s.holds(run.First.Producer, run) {
			if !c.Counted && s.counted(c) {
				if c.Counted = true; c.Carrier != "" {
					c.LastEpoch = c.Until
				}
			}
			before, next = append(before, c), append(next, s.assign(c, holders))
		}
	}
	for i := range next {
		s.sendHome(&next[i])
	}
	s.keepOneCarrierEach(next, before, carriers)
	for i := range next {
		s.restart(&next[i], before[i])
	}
	return next
}

// carriers returns the cloudlets that hold any carried reports.
func (s situation) carriers() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.fleet)), func(id string) bool { return len(s.fleet[id].held) == 0 })
}

// holders returns those of the carriers that have copies of a piece.
func (s situation) holders(carriers []string, piece report.Run) []string {
	return slices.DeleteFunc(slices.Clone(carriers), func(id string) bool { return id == piece.First.Producer || !s.holds(id, piece) })
}

// spent reports whether a run has counted, and has left the window since.
func (s situation) spent(c ledger.Custody) bool {
	return c.Counted && s.window != rules.WindowAll && s.open > c.Until+int64(s.window)
}

// pieces cuts at both ends of every run, so that each cloudlet holds a piece whole or not at all.
func (s situation) pieces(settled []ledger.Custody) (pieces []report.Run) {
	var ends []report.OriginID
	for _, c := range settled {
		ends = append(ends, c.First, c.End())
	}
	for _, c := range s.fleet {
		runs := slices.Concat(c.held, c.asked, c.brought)
		for _, r := range c.returned {
			runs = append(runs, r.reports...)
		}
		for _, run := range runs {
			ends = append(ends, run.First, run.End())
		}
	}
	slices.SortFunc(ends, report.CompareByBoot)
	ends = slices.Compact(ends)
	for i := 1; i < len(ends); i++ {
		if piece := (report.Run{First: ends[i-1], Count: ends[i].Counter - ends[i-1].Counter}); piece.End() == ends[i] {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func (s situation) holds(id string, piece report.Run) bool {
	return s.fleet[id].present && s.fleet[id].held.Has(piece.First)
}

// counted reports whether the latest ranking shows that a run has counted.
func (s situation) counted(c ledger.Custody) bool {
	if c.From == 0 || s.latest < c.From {
		return false
	}
	if home := c.First.Producer; c.Home == ledger.HomeHasThem {
		return s.fleet[home].caughtUp && s.holds(home, c.Run)
	}
	return s.latest <= c.Until && s.fleet[c.Carrier].listed && s.holds(c.Carrier, c.Run)
}

// assign chooses who counts a run: its first cloudlet if that can, and else one of the holders of copies.
func (s situation) assign(c ledger.Custody, holders []string) ledger.Custody {
	home := s.fleet[c.First.Producer]
	if c.Until == 0 {
		c.Until = s.open
	}
	switch answered := home.present && home.asked.Has(c.First); {
	case s.holds(c.First.Producer, c.Run):
		c.Home, c.BackIn = ledger.HomeHasThem, min(c.BackIn, s.open)
		s.keepAge(&c, home.returned)
	case answered:
		c.Home, c.Aged, c.Faded = ledger.HomeLacksThem, 0, false
	case home.listed && !s.mayBeTwin(c):
		return c // It is about to answer, or the next ranking will miss it.
	default:
		c.Home = ledger.HomeAway
	}
	c.Carrier, c.Moving = s.carrierOf(c, holders), false
	return c
}

// keepAge has a run that was saved anew at its first cloudlet fade as it would have where it first counted.
func (s situation) keepAge(c *ledger.Custody, all []returned) {
	var leavesAfter int64
	for _, r := range all {
		if !r.reports.Has(c.First) {
			continue
		}
		if leavesAfter = r.savedIn + int64(s.window) - 1; r.lastEpoch != 0 {
			c.LastEpoch = min(cmp.Or(c.LastEpoch, r.lastEpoch), r.lastEpoch)
		}
	}
	switch c.Aged, c.Faded = 0, false; {
	case c.LastEpoch == 0 || c.LastEpoch >= leavesAfter || s.open > leavesAfter:
	case s.open > c.LastEpoch:
		c.Faded = true
	default:
		c.Aged = uint64(leavesAfter - c.LastEpoch)
	}
}

// sendHome marks the copies that are on their way to a first cloudlet that lacks them. Their
// senders may count there too, but they go on counting, since a danger must not leave the rankings.
func (s situation) sendHome(c *ledger.Custody) {
	if c.Home != ledger.HomeLacksThem || !s.holds(c.Carrier, c.Run) {
		return
	}
	if c.Moving = !s.fleet[c.First.Producer].declined(*c); c.Moving {
		c.BackIn = ledger.NotBack
	} else {
		c.Carrier = ""
	}
}

// declined reports whether a cloudlet lacks copies though their errand has ended: they had faded, or it has them under other origins.
func (c cloudlet) declined(run ledger.Custody) bool { return c.brought.Has(run.First) }

// restart has a run begin anew where it has changed hands, or must be made ready again.
func (s situation) restart(c *ledger.Custody, was ledger.Custody) {
	if c.Carrier != was.Carrier || c.Home != was.Home && c.Carrier == "" {
		c.From = 0
	}
	isOwed := !c.Counted || s.open <= c.LastEpoch // The next carrier's copies may have faded already.
	if unready := c.From == 0 || s.open > c.Until; unready && isOwed && s.holds(c.Carrier, c.Run) {
		c.From, c.Until = 0, 0
	}
}

// carrierOf returns a cloudlet that could count a run, or "" if no carrier should. keepOneCarrierEach has the last word.
func (s situation) carrierOf(c ledger.Custody, holders []string) string {
	switch now := s.fleet[c.Carrier]; {
	case c.Home == ledger.HomeHasThem || s.spent(c) || s.mayBeTwin(c):
		return ""
	case s.holds(c.Carrier, c.Run), now.listed && !now.present:
		return c.Carrier
	case len(holders) > 0:
		return holders[0]
	case now.present:
		return "" // It has lost them.
	}
	return c.Carrier // If it comes back, the epochs that it has missed are revised with them.
}

// mayBeTwin reports whether a run's first cloudlet may count the same reports under other origins.
func (s situation) mayBeTwin(c ledger.Custody) bool {
	_, serves := s.fleet[c.First.Producer]
	return c.First.NamesNoLog() && serves
}

// keepOneCarrierEach leaves each producer's reports with one carrier, since a device whose reports
// count at two cloudlets is two reporters. The runs that this carrier lacks wait until an errand has brought them together, or their turn comes.
func (s situation) keepOneCarrierEach(all, before []ledger.Custody, carriers []string) {
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].First.Producer == all[0].First.Producer {
			n++
		}
		turn := s.whoseTurn(all[:n], before[:n], carriers)
		for i, c := range all[:n] {
			if c.Carrier == "" || c.Carrier == turn {
				continue
			}
			if all[i].Carrier = ""; s.holds(turn, c.Run) {
				all[i].Carrier = turn
			} else if s.holds(c.Carrier, c.Run) && !s.fleet[turn].declined(c) {
				all[i].Moving = true
			}
		}
		all, before = all[n:], before[n:]
	}
}

// whoseTurn chooses among the carriers of one producer's runs: one that is in reach, then the one that would go on counting
// the most of what counts now, then one with reports that have yet to count, then the one with the most, and then the present one.
func (s situation) whoseTurn(runs, before []ledger.Custody, carriers []string) (turn string) {
	const inReach, kept, owed, copies, present = 0, 1, 2, 3, 4
	candidates := slices.DeleteFunc(slices.Clone(carriers), func(id string) bool { return id == runs[0].First.Producer })
	for _, c := range runs {
		if c.Carrier != "" && !slices.Contains(candidates, c.Carrier) {
			candidates = append(candidates, c.Carrier)
		}
	}
	var best [5]uint64
	for _, id := range candidates {
		var claim [5]uint64
		if s.fleet[id].present || s.fleet[id].listed {
			claim[inReach] = 1
		}
		for i, c := range runs {
			canCount := c.Carrier == id || c.Carrier != "" && s.holds(id, c.Run)
			if canCount {
				if claim[copies] += c.Count; !c.Counted {
					claim[owed] = 1
				}
			}
			if countsNow := before[i].Carrier != "" && s.open <= before[i].Until; countsNow && (canCount || s.fleet[id].declined(c)) {
				claim[kept] += c.Count
			}
			if before[i].Carrier == id {
				claim[present] = 1
			}
		}
		if claim[copies] > 0 && slices.Compare(claim[:], best[:]) > 0 {
			turn, best = id, claim
		}
	}
	return turn
}

// joined returns the same with the fewest runs.
func joined(all []ledger.Custody) (fewest []ledger.Custody) {
	for _, c := range all {
		if n := len(fewest); n > 0 {
			sequel := fewest[n-1]
			if sequel.Run = (report.Run{First: sequel.End(), Count: c.Count}); sequel == c {
				fewest[n-1].Count += c.Count
				continue
			}
		}
		fewest = append(fewest, c)
	}
	return fewest
}
