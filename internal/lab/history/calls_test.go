package history

import (
	"slices"
	"testing"
	"time"
)

func TestALostOrRepeatedCallIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		copies int
		notes  []string
		broken bool
	}{
		"sound": {1, []string{"closed 1"}, false}, "lost": {0, []string{"closed 1"}, true}, "twice": {2, []string{"closed 1"}, true}, "decision lost": {1, nil, true},
	} {
		r := sound()
		r.Reports[0].Call, r.Reports[0].ID, r.Reports[0].Reporter, r.CallDecisions = true, "the call", "ana", []string{"closed 1"}
		r.CallLists = []Reading[CallList]{{"h0", at(90), CallList{Contacts: slices.Repeat([]string{"the call"}, c.copies), Notes: c.notes}}}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Called }) != c.broken {
			t.Errorf("%s: %v", name, found)
		}
	}
}

func TestACallersLostWordIsCaught(t *testing.T) {
	for messages, broken := range map[int]bool{2: false, 1: true} {
		r := sound()
		plea, word := r.Reports[0], r.Reports[slices.IndexFunc(r.Reports[1:], func(r *Report) bool { return r.Scene == 0 })+1]
		plea.Call, plea.Reporter, word.Reporter = true, "ana", "ana"
		history := []CallPast{{Producer: "a", Seq: plea.Seq()}, {Producer: "a", Seq: word.Seq()}}
		r.CallLists = []Reading[CallList]{{"h0", at(200), CallList{Contacts: []string{plea.ID}, Histories: map[string][]CallPast{"C-a-1": history[:messages]}}}}
		if found := Judge(r).Violations; slices.ContainsFunc(found, func(v Violation) bool { return v.Promise == Called }) != broken {
			t.Errorf("with %d messages: %v", messages, found)
		}
	}
}

func TestALostWordIsExcusedOnlyLongBeforeItsCallOrLongAfterItsClosing(t *testing.T) {
	const day, late = 24 * time.Hour, followFor + time.Second
	type decision struct {
		state  string
		before time.Duration
	}
	for name, c := range map[string]struct {
		// The calls and the decisions on their row came so long before the word.
		before    []time.Duration
		decisions []decision
		broken    bool
	}{
		"closed at once, just in time": {[]time.Duration{followFor - time.Second}, []decision{{"closed", followFor - time.Second}}, true},
		"closed long ago":              {[]time.Duration{day}, []decision{{"closed", late}}, false},
		"closed lately":                {[]time.Duration{day}, []decision{{"closed", followFor - time.Minute}}, true},
		"closed only afterwards":       {[]time.Duration{day}, []decision{{"closed", -time.Hour}}, true},
		"reopened":                     {[]time.Duration{day}, []decision{{"open", late}, {"closed", 2 * late}}, true},
		"open for 10 days":             {[]time.Duration{10 * day}, nil, true},
		"a second call":                {[]time.Duration{day, time.Hour}, []decision{{"closed", late}}, true},
		"between calls":                {[]time.Duration{day, -time.Hour}, []decision{{"closed", late}}, false},
		"just before its call":         {[]time.Duration{-4 * time.Minute}, nil, true},
		"long before its call":         {[]time.Duration{-6 * time.Minute}, nil, false},
	} {
		for _, cloudlet := range []string{"a", "b"} {
			written := at(0)
			word := saved{Report: &Report{Cloudlet: cloudlet, Reporter: "ana"}, sent: written, confirmed: written}
			j := &judge{Record: &Record{Calm: written.Add(day)}, logs: map[string][]*log{cloudlet: {{saved: map[uint64]saved{9: word}}}}}
			for _, d := range c.before {
				receipt := Attempt{Sent: written.Add(-d), Done: written.Add(-d), Seq: 1}
				j.Reports = append(j.Reports, &Report{ID: "plea", Cloudlet: "a", Reporter: "ana", Attempts: []Attempt{receipt}})
			}
			var history []CallPast
			for _, d := range c.decisions {
				history = append(history, CallPast{State: d.state, Decided: written.Add(-d.before).Unix()})
			}
			list := CallList{Histories: map[string][]CallPast{"C-a-1": append(history, CallPast{Producer: "a", Seq: 1})}}
			if j.checkLaterWords(Reading[CallList]{Value: list}, map[string]bool{"plea": true}); (len(j.verdict.Violations) > 0) != c.broken {
				t.Errorf("%s, at %s: got %v, want broken = %t", name, cloudlet, j.verdict.Violations, c.broken)
			}
		}
	}
}

func TestAWordIsOwedOnceAMessageHasReopenedItsRow(t *testing.T) {
	const day = 24 * time.Hour
	written := at(0)
	for name, c := range map[string]struct {
		// The row was closed 10 hours before the word. Another of its messages came so long before the word, and its cloudlet was cut for so long from then.
		before, cutFor time.Duration
		broken         bool
	}{
		"reopened":           {5 * time.Hour, 0, true},
		"after a cut":        {5 * time.Hour, time.Hour, true},
		"still behind a cut": {5 * time.Hour, 6 * time.Hour, false},
		"still on its way":   {time.Minute, 0, false},
		"before the closing": {11 * time.Hour, 0, false},
	} {
		sent := written.Add(-c.before)
		j := &judge{Record: &Record{Calm: written.Add(day)}, logs: map[string][]*log{
			"a": {{saved: map[uint64]saved{2: {Report: &Report{Reporter: "ana"}, sent: sent, confirmed: sent}}}},
			"b": {{saved: map[uint64]saved{9: {Report: &Report{Reporter: "ana"}, sent: written, confirmed: written}}}},
		}}
		j.Reports = []*Report{{ID: "plea", Cloudlet: "a", Reporter: "ana", Attempts: []Attempt{{Sent: written.Add(-day), Done: written.Add(-day), Seq: 1}}}}
		j.Faults = []Fault{{Nodes: []string{"a"}, From: sent, To: sent.Add(c.cutFor)}}
		history := []CallPast{{Producer: "a", Seq: 2}, {State: "closed", Decided: written.Add(-10 * time.Hour).Unix()}, {Producer: "a", Seq: 1}}
		j.checkLaterWords(Reading[CallList]{Value: CallList{Histories: map[string][]CallPast{"C-a-1": history}}}, map[string]bool{"plea": true})
		if (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: got %v, want broken = %t", name, j.verdict.Violations, c.broken)
		}
	}
}

// Seq 19 and 20 are in no row, and 21 may stand for them.
func TestOnlyAFloodsRepeatMayTravelAsACount(t *testing.T) {
	const hidden = -1
	for name, c := range map[string]struct {
		earlier int
		gap     time.Duration
		next    Report
		more    int
		folded  bool
	}{
		"a flood's repeat":     {8, time.Second, Report{}, 2, true},
		"with pauses":          {12, time.Minute, Report{}, 2, false},
		"too few for a flood":  {7, time.Second, Report{}, 2, false},
		"other words":          {8, time.Second, Report{Scene: 1}, 2, false},
		"another pin":          {8, time.Second, Report{East: true}, 2, false},
		"another tick":         {8, time.Second, Report{Insists: true}, 2, false},
		"a correction":         {8, time.Second, Report{Corrects: "other"}, 2, false},
		"its repeat is hidden": {8, time.Second, Report{}, hidden, false},
		"no count":             {8, time.Second, Report{}, 0, false},
		"a count that is low":  {8, time.Second, Report{}, 1, false},
	} {
		c.next.Reporter = "ana"
		all, histories := map[uint64]saved{21: {Report: &c.next}}, map[string][]CallPast{}
		for seq := range uint64(c.earlier + 2) {
			sent := at(0).Add(-time.Duration(seq) * c.gap)
			all[20-seq] = saved{Report: &Report{Reporter: "ana"}, sent: sent, confirmed: sent}
		}
		if c.more != hidden {
			histories["C-a-1"] = []CallPast{{State: "open"}, {Producer: "a", Seq: 21, More: c.more}}
		}
		j := &judge{Record: &Record{Calm: at(1)}, logs: map[string][]*log{"a": {{saved: all}}}}
		if got := j.isFoldedRepeat(receipt{"a", 19}, all[19], rowsOf(histories)); got != c.folded {
			t.Errorf("%s: it is excused: %t", name, got)
		}
	}
}
