package score

import (
	"bufio"
	"fmt"
	"io"
	"strings"

	"crest/internal/workload"
)

const (
	// An event that is shown once is still explained if less than closePercent
	// of its votes, or of its ranked event's, are in the right place.
	closePercent = 90
	// maxParts limits the groups listed for one ranked event.
	maxParts = 3
)

// note is one finding in one epoch.
type note struct {
	epoch int64
	// subject is equal for the same finding in other epochs.
	subject  string
	headline string
	groups   []group
}

type group struct {
	title string
	share
}

func percent(part, whole *share) int64 { return 100 * part.votes / max(whole.votes, 1) }

func (r *rankedEvent) String() string {
	s := fmt.Sprintf("%s (rank %d, %s %q", r.ID, r.Rank, r.Kind, r.Title)
	if r.Location != nil {
		s += fmt.Sprintf(" at %.5f,%.5f +%d m", r.Location.Lat, r.Location.Lon, r.ExtentM)
	}
	return s + ")"
}

func (c *comparison) describe(index int32) string {
	if index == noEvent {
		return c.names[index]
	}
	e := c.events[index]
	return fmt.Sprintf("%s (true rank %d, score %d)", c.names[index], e.rank, e.votes)
}

// noteEvent says where a true top event's reports went.
func (r *Result) noteEvent(c *comparison, e *trueEvent, v verdict) {
	if v == once {
		best := e.fragments[0]
		if part := best.parts[e.index]; part.atLeast(closePercent, &e.share) && part.atLeast(closePercent, &best.share) {
			return
		}
		v = "shown once, loosely"
	}
	n := note{epoch: c.output.Epoch, subject: string(v) + c.names[e.index], headline: fmt.Sprintf("%s: %s", v, c.describe(e.index))}
	for _, ranked := range c.ranked {
		if part := ranked.parts[e.index]; part != nil && (ranked.shows == e || percent(part, &e.share) >= 2) {
			n.groups = append(n.groups, group{fmt.Sprintf("%d%% of it is in %v", percent(part, &e.share), ranked), *part})
		}
	}
	if e.unranked.reports > 0 {
		n.groups = append(n.groups, group{fmt.Sprintf("%d%% of it is in no ranked event", percent(&e.unranked, &e.share)), e.unranked})
	}
	if len(e.fragments) > 0 {
		n.groups = append(n.groups, c.makeUp(e.fragments[0], e)...)
	}
	r.notes = append(r.notes, n)
}

// noteRanked says what a ranked event that should not be there is made of.
func (r *Result) noteRanked(c *comparison, ranked *rankedEvent, finding string) {
	r.notes = append(r.notes, note{c.output.Epoch, finding + ranked.ID, fmt.Sprintf("%s: %v", finding, ranked), c.makeUp(ranked, nil)})
}

func (r *Result) noteChange(c *comparison, headline string) {
	r.notes = append(r.notes, note{epoch: c.output.Epoch, headline: headline})
}

// makeUp lists the largest true events in a ranked event, except one, and then
// the others together.
func (c *comparison) makeUp(ranked *rankedEvent, except *trueEvent) (groups []group) {
	var rest share
	others := 0
	for _, index := range ranked.largestParts() {
		switch part := ranked.parts[index]; {
		case c.events[index] == except:
		case len(groups) < maxParts && percent(part, &ranked.share) >= 2:
			groups = append(groups, group{fmt.Sprintf("%d%% of %s is %s", percent(part, &ranked.share), ranked.ID, c.describe(index)), *part})
		default:
			rest.add(part.samples[0], part.votes)
			others++
		}
	}
	if others > 0 {
		groups = append(groups, group{fmt.Sprintf("%d%% of %s is %d lesser parts", percent(&rest, &ranked.share), ranked.ID, others), rest})
	}
	return groups
}

func (s *share) sampled() []int32 { return s.samples[:min(s.reports, maxSamples)] }

// Explain lists every miss, epoch by epoch. The first time that a finding comes
// up, it quotes samples from reports, the file that was scored.
func (r *Result) Explain(w io.Writer, reports io.Reader) error {
	quotes, err := r.readQuotes(reports)
	if err != nil {
		return err
	}
	out := bufio.NewWriter(w)
	seen := map[string]bool{}
	for _, n := range r.notes {
		fmt.Fprintf(out, "epoch %d: %s\n", n.epoch, n.headline)
		for _, g := range n.groups {
			fmt.Fprintf(out, "  %s\n", g.title)
			for _, report := range g.sampled() {
				if !seen[n.subject] {
					fmt.Fprintf(out, "      %s\n", quotes[report])
				}
			}
		}
		seen[n.subject] = true
	}
	return out.Flush()
}

func (r *Result) readQuotes(reports io.Reader) (map[int32]string, error) {
	quotes := map[int32]string{}
	for _, n := range r.notes {
		for _, g := range n.groups {
			for _, report := range g.sampled() {
				quotes[report] = ""
			}
		}
	}
	var index int32
	err := workload.ReadLines(reports, func(l workload.Line) error {
		if _, wanted := quotes[index]; wanted {
			quotes[index] = quote(&l)
		}
		index++
		return nil
	})
	return quotes, err
}

func quote(l *workload.Line) string {
	var b strings.Builder
	fmt.Fprintf(&b, "%s %s %q", l.Producer, l.ID, l.Text)
	if len(l.Tags) > 0 {
		fmt.Fprintf(&b, " %q", l.Tags)
	}
	if pin := l.Location; pin != nil {
		fmt.Fprintf(&b, " at %.5f,%.5f ±%.0f m", pin.Lat, pin.Lon, pin.AccuracyM)
	}
	return b.String()
}
