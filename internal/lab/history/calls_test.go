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

func TestALostWordIsExcusedOnlyAtAnotherCloudletAfterThreeHours(t *testing.T) {
	const late = followFor + time.Second
	for name, c := range map[string]struct {
		cloudlet string
		// The calls came so long before the word.
		before []time.Duration
		broken bool
	}{
		"elsewhere, just in time":   {"b", []time.Duration{followFor - time.Second}, true},
		"elsewhere, too late":       {"b", []time.Duration{late}, false},
		"elsewhere, a second call":  {"b", []time.Duration{late, time.Hour}, true},
		"elsewhere, between calls":  {"b", []time.Duration{late, -time.Hour}, false},
		"at its own, after 10 days": {"a", []time.Duration{240 * time.Hour}, true},
	} {
		written := at(0)
		word := saved{Report: &Report{Cloudlet: c.cloudlet, Reporter: "ana"}, sent: written, confirmed: written}
		j := &judge{Record: &Record{Calm: written}, logs: map[string][]*log{c.cloudlet: {{saved: map[uint64]saved{9: word}}}}}
		for _, d := range c.before {
			receipt := Attempt{Sent: written.Add(-d), Done: written.Add(-d), Seq: 1}
			j.Reports = append(j.Reports, &Report{ID: "plea", Cloudlet: "a", Reporter: "ana", Attempts: []Attempt{receipt}})
		}
		if j.checkLaterWords(Reading[CallList]{}, map[string]bool{"plea": true}); (len(j.verdict.Violations) > 0) != c.broken {
			t.Errorf("%s: got %v, want broken = %t", name, j.verdict.Violations, c.broken)
		}
	}
}
