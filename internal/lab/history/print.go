package history

import (
	"fmt"
	"io"
	"strings"
	"time"
)

// shownPerPromise keeps one fault that spoils every ranking from hiding the others.
const shownPerPromise = 5

// Print writes what was checked, and the first violations of each promise.
func (v Verdict) Print(out io.Writer, r *Record) {
	fmt.Fprintf(out, "seed %d: %d hubs, %d cloudlets, %d faults, %d rulings, %d announcements\n",
		r.Seed, len(r.Hubs), len(r.Cloudlets), len(r.Faults), len(r.Rulings), v.Announcements)
	fmt.Fprintf(out, "reports: %d acknowledged of %d, in %d attempts, %d unanswered\n", v.Acknowledged, len(r.Reports), v.Attempts, v.Unanswered)
	fmt.Fprintf(out, "rankings: %d recomputed of %d; %d partial, %d revisions, %d late, %d tied at the edge, %d unresolved\n",
		v.Recomputed, v.Rankings, v.Partial, v.Revisions, v.Late, v.Ties, v.Unresolved)
	fmt.Fprintf(out, "districts: %d rankings\n", v.Districts)
	fmt.Fprintf(out, "photos: %d showings traced to their reports; bans: %d, tried %d times\n", v.Photos, len(r.Bans), v.Probes)
	fmt.Fprintf(out, "texts: %d traced; events: %d announced as late, %d back after being closed, %d split; moved reports: %d; restores: %d\n",
		v.Texts, v.Belated, v.Returns, v.Splits, v.Moved, len(r.Restores))
	fmt.Fprintf(out, "streams: %d rankings; full-size photos: %d served of %d\n", v.Streamed, v.Originals, len(r.Originals))
	fmt.Fprintf(out, "corrections at another cloudlet: %d; rankings with carried reports: %d\n", v.Corrections, v.Carried)
	fmt.Fprintf(out, "calls: %d traced, with %d decisions, %d readings of later words and %d boats from sites\n", v.Calls, len(r.CallDecisions), v.LaterWords, v.Rescues)
	fmt.Fprintf(out, "scenes: %d listed; %d calls that crews reported on\n", v.Scenes, v.Missions)
	fmt.Fprintf(out, "pleas: %d ticks timed; %d readings of possible ones\n", v.Ticks, v.PossiblePleas)
	fmt.Fprintf(out, "incidents: %d notes; lists: %d readings\n", len(r.Handlings), len(r.Lists))
	fmt.Fprintf(out, "apart: %d provisional rankings, %d of several cloudlets, %d recounted, %d of logs that are gone; %d IDs led home; %d decisions, and %d readings of conflicting ones\n",
		v.Provisional, v.ProvisionalOfSeveral, v.ProvisionalRecounted, v.ProvisionalUnchecked, v.Led, len(r.DecisionsApart), v.Quarrels)
	fmt.Fprintf(out, "on demand: %d recomputed of %d answers to %d queries; %d lacked more cloudlets than their ranking\n", v.Answers, len(r.Answers), r.Queries, v.Narrower)
	if r.Verification != nil {
		said := strings.Split(strings.TrimSpace(r.Verification.Said), "\n")
		fmt.Fprintln(out, "verify:", said[len(said)-1])
	}
	if n := len(v.Delays); n > 0 {
		fmt.Fprintf(out, "delay: median %v, worst %v, of %d epochs; the recorder itself stalled for up to %v, and its disk for %v\n",
			v.Delays[n/2].Round(time.Millisecond), v.Delays[n-1].Round(time.Millisecond), n, r.Stall.Round(time.Millisecond), r.DiskStall.Round(time.Millisecond))
	}
	if r.Attached {
		fmt.Fprintln(out, "not checked: budgets, delays and rejoining, which need the links and the list of faults")
	} else {
		fmt.Fprintf(out, "fullest link: %.0f%% of its budget\n", 100*v.FullestLink)
	}
	fmt.Fprintf(out, "clones: %d had to be noticed; moves: %d producers had to tell them; lists of calls: %d compared\n", v.Clones, v.Movers, v.Views)
	fmt.Fprintln(out, "cases judged, by promise:", v.Judged())
	count := map[Promise]int{}
	for _, violation := range v.Violations {
		if count[violation.Promise]++; count[violation.Promise] <= shownPerPromise {
			fmt.Fprintf(out, "BROKEN %s: %s\n", violation.Promise, violation.Detail)
		}
	}
	if len(count) > 0 {
		fmt.Fprintln(out, "violations by promise:", count)
	}
	if v.Err(r) == nil {
		fmt.Fprintln(out, "Every promise was kept.")
	}
}

// Err is nil if the run shows that every promise within its reach was kept.
func (v Verdict) Err(r *Record) error {
	switch idle := v.Unjudged(r); {
	case r.Void() != "":
		return fmt.Errorf("there is no verdict, since %s", r.Void())
	case len(v.Violations) > 0:
		return fmt.Errorf("%d violations", len(v.Violations))
	case len(idle) > 0:
		return fmt.Errorf("nothing in the run could have broken %v", idle)
	}
	return nil
}
