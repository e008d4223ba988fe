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
	brought report.Runs
	// faded are its own reports that came back to it as copies, and whose first window has ended.
	faded report.Runs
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
		if c.Run = run; known || len(holders) > 0 {
			c.Counted = c.Counted || s.counted(c)
			before, next = append(before, c), append(next, s.assign(c, holders))
		}
	}
	for i := range next {
		s.sendHome(&next[i])
	}
	s.keepOneCarrierEach(next)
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
		for _, run := range slices.Concat(c.held, c.asked, c.brought, c.faded) {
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
		c.Home, c.Faded, c.BackIn = ledger.HomeHasThem, home.faded.Has(c.First), min(c.BackIn, s.open)
	case answered:
		c.Home, c.Faded = ledger.HomeLacksThem, false
	case home.listed && !s.mayBeTwin(c):
		return c // It is about to answer, or the next ranking will miss it.
	default:
		c.Home = ledger.HomeAway
	}
	c.Carrier, c.Moving = s.carrierOf(c, holders), false
	return c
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
	if unready := c.From == 0 || s.open > c.Until; unready && !c.Counted && s.holds(c.Carrier, c.Run) {
		c.From, c.Until = 0, 0
	}
}

func (s situation) carrierOf(c ledger.Custody, holders []string) string {
	switch now := s.fleet[c.Carrier]; {
	case c.Home == ledger.HomeHasThem || s.spent(c) || s.mayBeTwin(c):
		return ""
	case s.holds(c.Carrier, c.Run) && s.open > c.Until, now.listed && !now.present:
		return c.Carrier // Another's newer copies would bring faded reports back.
	case s.holds(c.Carrier, c.Run):
		return s.fullest(c.First.Producer, append([]string{c.Carrier}, holders...))
	case len(holders) > 0:
		return s.fullest(c.First.Producer, holders)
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
// count at two cloudlets is two reporters. The runs that this carrier lacks wait until an errand brings them, or their turn comes.
func (s situation) keepOneCarrierEach(all []ledger.Custody) {
	for len(all) > 0 {
		n := 1
		for n < len(all) && all[n].First.Producer == all[0].First.Producer {
			n++
		}
		turn := s.whoseTurn(all[:n])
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
		all = all[n:]
	}
}

// whoseTurn chooses among the carriers of one producer's runs: one that is in reach, then
// one with reports that have yet to count, and then the one with the most reports.
func (s situation) whoseTurn(runs []ledger.Custody) (turn string) {
	const inReach, owed, copies = 0, 1, 2
	var best [3]uint64
	for _, id := range slices.Sorted(maps.Keys(runsBy(runs, func(c ledger.Custody) string { return c.Carrier }))) {
		var claim [3]uint64
		if s.fleet[id].present || s.fleet[id].listed {
			claim[inReach] = 1
		}
		for _, c := range runs {
			if canCount := c.Carrier == id || c.Carrier != "" && s.holds(id, c.Run); canCount {
				if claim[copies] += c.Count; !c.Counted {
					claim[owed] = 1
				}
			}
		}
		if id != "" && slices.Compare(claim[:], best[:]) > 0 {
			turn, best = id, claim
		}
	}
	return turn
}

// fullest returns the first of the holders with the most of a producer's reports.
func (s situation) fullest(producer string, holders []string) string {
	copies := func(id string) (n uint64) {
		for _, run := range s.fleet[id].held {
			if run.First.Producer == producer {
				n += run.Count
			}
		}
		return n
	}
	return slices.MaxFunc(holders, func(a, b string) int { return cmp.Compare(copies(a), copies(b)) })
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
