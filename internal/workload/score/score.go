package score

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/model/district"
	"crest/internal/model/ranking"
	"crest/internal/workload"
)

// Options are the settings that the reports were ranked with.
type Options struct {
	Epoch time.Duration
	// Window is a number of epochs, or 0 for every report, unfaded.
	Window int
	K      int
	// Districts may be nil.
	Districts *district.Map
	DistrictK int
	// Facts, unless nil, is the workload's facts.jsonl. It gives the true scenes and the linked ceiling.
	Facts io.Reader
}

func (o Options) check() error {
	switch {
	case o.Epoch < time.Millisecond:
		return fmt.Errorf("an epoch of %v: give the length that the reports were ranked with, such as 5m", o.Epoch)
	case o.Window < 0:
		return fmt.Errorf("a window of %d: give a number of epochs, or all", o.Window)
	case o.Districts != nil && o.DistrictK < 1:
		return fmt.Errorf("district-k is %d: give 1 or more", o.DistrictK)
	case o.K < 1:
		return fmt.Errorf("k is %d: give 1 or more", o.K)
	}
	return nil
}

func (o Options) epochOf(t time.Time) int64 { return t.UnixMilli() / o.Epoch.Milliseconds() }

// value returns what a report of the given age adds to a score: 0 outside the window.
func (o Options) value(age int64) int64 {
	switch {
	case age < 0:
		return 0
	case o.Window == 0:
		return 1
	}
	return max(int64(o.Window)-age, 0)
}

// Result holds the measures, summed over the epochs.
type Result struct {
	Epochs int
	Hours  float64
	Counts
	// WorstShownOnce is the count in the epoch with the most misses.
	WorstShownOnce, worstMisses int
	Top3Absent                  int
	// Fragments counts the ranked events that show the Found true top events.
	Fragments, Found int
	Fused, Phantoms  int
	// Witnessed counts the wanted events of five phones or more, and WitnessedOnce those shown once.
	Witnessed, WitnessedOnce int
	// FollowedIDs counts the IDs that have stood for a true event.
	FollowedIDs int
	// Of the Labelled reports, Right are in the ranked event that best shows their
	// true event. Relevant are the reports that should have been.
	Labelled, Relevant, Right int

	// Districts, unless nil, holds the same measures summed over the districts too.
	Districts *Result
	// Linked, unless nil, holds the measures of the true events as far as a pin or a name links their reports.
	Linked *Result

	// upTo holds the Counts after each epoch.
	upTo  []Counts
	notes []note
	// byDistrict holds each one's ShownOnce and Wanted.
	byDistrict map[string][2]int
}

// Score reads a workload's reports, and the rankings and labels that `crest rank` made of them.
func Score(reports, rankings, labels io.Reader, o Options) (*Result, error) {
	if err := o.check(); err != nil {
		return nil, err
	}
	t, err := readTruth(reports, o)
	if err != nil {
		return nil, fmt.Errorf("reports: %w", err)
	}
	if o.Facts != nil {
		if err := workload.ReadFacts(o.Facts, t.noteFacts); err != nil {
			return nil, fmt.Errorf("facts: %w", err)
		}
	}
	t.locate()
	outputs, err := readRankings(rankings, o)
	if err != nil {
		return nil, fmt.Errorf("rankings: %w", err)
	}
	if err := readLabels(labels, t, outputs); err != nil {
		return nil, fmt.Errorf("labels: %w", err)
	}
	byEpoch := map[int64]*output{}
	for epoch := range t.byEpoch { // an epoch without a ranking showed nothing
		byEpoch[epoch] = &output{Ranking: ranking.Ranking{Epoch: epoch}, epoch: epoch}
	}
	for _, number := range slices.Sorted(maps.Keys(outputs)) {
		byEpoch[outputs[number].epoch] = outputs[number]
	}
	r, err := t.judge(byEpoch)
	if err == nil && o.Facts != nil {
		r.Linked, err = t.judge(t.linkedOutputs(slices.Sorted(maps.Keys(byEpoch))))
	}
	return r, err
}

func (t *truth) judge(byEpoch map[int64]*output) (*Result, error) {
	r, ids, districts := new(Result), newHistory(), map[string]*history{}
	topMeanings, allMeanings := meanings{}, meanings{}
	for _, d := range t.Districts.All() {
		r.Districts, districts[d.ID] = &Result{byDistrict: map[string][2]int{}}, newHistory()
	}
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		c, err := compare(t, byEpoch[epoch])
		if err != nil {
			return nil, fmt.Errorf("labels: %w", err)
		}
		r.add(c)
		ids.follow(c, r)
		topMeanings.follow(c, c.ranked, r)
		r.upTo = append(r.upTo, r.Counts)
		if d := r.Districts; d != nil {
			allMeanings.follow(c, c.shown, d)
			d.addDistricts(c, districts)
			d.upTo = append(d.upTo, d.Counts)
		}
	}
	if r.Districts != nil {
		r.notes = append(r.notes, r.Districts.notes...)
	}
	r.Hours = float64(r.Epochs) * t.Epoch.Hours()
	return r, nil
}

// Precision is the share of the ranked events' reports that belong there.
func (r *Result) Precision() float64 { return ratio(r.Right, r.Labelled) }

// Recall is the share of the true top events' reports that their ranked events hold.
func (r *Result) Recall() float64 { return ratio(r.Right, r.Relevant) }

// F1 is the harmonic mean of Precision and Recall.
func (r *Result) F1() float64 { return ratio(2*r.Right, r.Labelled+r.Relevant) }

func ratio(part, whole int) float64 { return float64(part) / float64(max(whole, 1)) }

// String returns the measures as name=value lines.
func (r *Result) String() string {
	var b strings.Builder
	line := func(name string, decimals int, value float64) { fmt.Fprintf(&b, "%s=%.*f\n", name, decimals, value) }
	line("epochs", 0, float64(r.Epochs))
	line("true_events_mean", 2, ratio(r.Wanted, r.Epochs))
	line("shown_once_mean", 2, ratio(r.ShownOnce, r.Epochs))
	line("shown_once_worst", 0, float64(r.WorstShownOnce))
	line("shown_once_first", 0, float64(r.inEpoch(0).ShownOnce))
	line("top3_absent", 0, float64(r.Top3Absent))
	line("fragments_per_event", 3, ratio(r.Fragments, r.Found))
	line("fused_mean", 2, ratio(r.Fused, r.Epochs))
	line("phantoms_mean", 2, ratio(r.Phantoms, r.Epochs))
	line("five_phones_shown_once", 3, ratio(r.WitnessedOnce, r.Witnessed))
	line("chatter_rows", 3, ratio(r.ChatterRows, r.Rows))
	line("far_rows", 0, float64(r.FarRows))
	line("turned_ids", 0, float64(r.TurnedIDs))
	line("followed_ids", 0, float64(r.FollowedIDs))
	line("precision", 4, r.Precision())
	line("recall", 4, r.Recall())
	line("f1", 4, r.F1())
	line("id_changes_per_hour", 2, float64(r.IDChanges)/r.Hours)
	line("merges_per_hour", 2, float64(r.Merges)/r.Hours)
	line("splits_per_hour", 2, float64(r.Splits)/r.Hours)
	line("needless_changes_per_hour", 2, float64(r.needless())/r.Hours)
	if l := r.Linked; l != nil {
		line("linked_shown_once_mean", 2, ratio(l.ShownOnce, l.Epochs))
		line("linked_shown_once_first", 0, float64(l.inEpoch(0).ShownOnce))
	}
	if d := r.Districts; d != nil && d.Wanted > 0 {
		const goal = 0.9
		shares := d.Shares()
		below, _ := slices.BinarySearch(shares, goal)
		line("district_leaders", 0, float64(d.Wanted))
		line("district_shown_once", 4, ratio(d.ShownOnce, d.Wanted))
		line("district_shown_once_first", 4, ratio(d.inEpoch(0).ShownOnce, d.inEpoch(0).Wanted))
		line("district_shown_once_worst", 4, shares[0])
		line("districts_under_90_percent", 0, float64(below))
		line("district_chatter_rows", 3, ratio(d.ChatterRows, d.Rows))
		line("district_rows", 0, float64(d.Rows))
		line("district_far_rows", 0, float64(d.FarRows))
		line("district_turned_ids", 0, float64(d.TurnedIDs))
		line("district_followed_ids", 0, float64(d.FollowedIDs))
		line("district_f1", 4, d.F1())
		line("district_needless_changes_per_hour", 2, float64(d.needless())/r.Hours/float64(len(d.byDistrict)))
		if r.Linked != nil {
			l := r.Linked.Districts
			line("linked_district_shown_once", 4, ratio(l.ShownOnce, l.Wanted))
			line("linked_district_shown_once_first", 4, ratio(l.inEpoch(0).ShownOnce, l.inEpoch(0).Wanted))
		}
	}
	return b.String()
}
