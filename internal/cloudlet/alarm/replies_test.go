package alarm

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/cloudlet/replies"
	"crest/internal/hub/calls"
	"crest/internal/model/call"
	"crest/internal/model/report"
)

// modelCall is what a model knows of one call.
type modelCall struct {
	at      *site
	saved   report.Report
	seq     uint64
	seen    bool
	answers []string
}

func (f *smallFleet) rowOf(c *modelCall) (row calls.Row, there bool) {
	must(0, f.hub.CatchUp(f.Context(), time.Minute))
	rows, _, err := f.hub.Page(calls.Query{States: []call.State{call.Open, call.Acknowledged}, Limit: 1000})
	if i := slices.IndexFunc(must(rows, err), func(row calls.Row) bool { return row.Reporter == c.saved.Reporter }); i >= 0 {
		return rows[i], true
	}
	return row, false
}

// check fails if a cloudlet tells a caller anything untrue, or with whole, less than the truth.
func (c *modelCall) check(f *smallFleet, whole bool) {
	id := c.saved.Origin.ID
	status, left := c.at.box.StatusOf(id, []report.OriginID{id}), c.at.alarm.HasLeft(c.seq)
	_, committed := f.rowOf(c)
	untrue := slices.ContainsFunc(status.Answers, func(a replies.Answer) bool { return !slices.Contains(c.answers, a.Text) })
	lacking := !left || status.Seen != c.seen || len(status.Answers) != len(c.answers)
	if untrue || status.Seen && !c.seen || (left || status.Left) && !committed || whole && lacking {
		f.Errorf("%s reads %+v and left=%v, and the model has %v and %q", c.saved.Reporter, status, left, c.seen, c.answers)
	}
}

func TestACallerLearnsNothingUntrueAndInTheEndEverything(t *testing.T) {
	gaps := []time.Duration{0, time.Second, 4 * time.Second, 20 * time.Second, 2 * time.Minute}
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, notices, began := newSmallFleet(t, seed, 2), map[*site]string{}, time.Now()
				var all []*modelCall
				for step := range 50 {
					s := f.sites[f.dice.IntN(len(f.sites))]
					seq, _, err := s.Log.Save(t.Context(), &report.Report{Reporter: fmt.Sprint("phone-", step), Danger: true}, nil)
					all = append(all, &modelCall{at: s, saved: must(s.Log.Get(must(seq, err))).Report, seq: seq})
					c, text := all[f.dice.IntN(len(all))], fmt.Sprint(step, strings.Repeat(" help is coming", f.dice.IntN(20)))
					switch row, there := f.rowOf(c); {
					case f.journal.stalled.Load():
					case f.dice.IntN(6) == 0:
						must(0, f.hub.Post(t.Context(), call.Notice{Text: text, Until: began.Add(24 * time.Hour), Sites: []string{s.Producer}}, "ops", time.Now()))
						notices[s] = text
					case there && f.dice.IntN(3) == 0:
						must(0, f.hub.Decide(t.Context(), call.Decision{ID: row.ID, State: call.Acknowledged, By: "ops"}, time.Now()))
						c.seen = true
					case there:
						must(0, f.hub.Decide(t.Context(), call.Decision{ID: row.ID, Answer: &call.Answer{Text: text}, By: "ops"}, time.Now()))
						c.seen, c.answers = true, append(c.answers, text)
					}
					if time.Sleep(gaps[f.dice.IntN(len(gaps))]); f.dice.IntN(2) == 0 {
						f.upset()
					} else if f.dice.IntN(20) == 0 {
						s.dir = t.TempDir()
						s.restart()
					}
					all[f.dice.IntN(len(all))].check(f, false)
				}
				for range 3 {
					for _, c := range all {
						c.check(f, false)
					}
					f.heal()
				}
				for _, c := range all {
					c.check(f, true)
				}
				for s, text := range notices {
					if n := s.box.Notice(time.Now()); n == nil || n.Text != text || s.box.Notice(began.Add(24*time.Hour)) != nil {
						t.Errorf("%s has the notice %+v, want %q", s.Producer, n, text)
					}
				}
			})
		})
	}
}

func TestRepliesKeepToTheirShareOfTheLeastBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSmallFleet(t, 1, 1)
		c := &modelCall{at: f.sites[0], saved: report.Report{Reporter: "ana", Danger: true}}
		_, _, err := c.at.Log.Save(t.Context(), &c.saved, nil)
		must(0, err)
		time.Sleep(time.Minute)
		row, _ := f.rowOf(c)
		for range 100 {
			must(0, f.hub.Decide(t.Context(), call.Decision{ID: row.ID, Answer: &call.Answer{Text: strings.Repeat("a", 300)}, By: "ops"}, time.Now()))
		}
		const epochs, share = 6, 12_000 / 8
		time.Sleep(epochs * 5 * time.Minute)
		if got, _, _ := c.at.box.AnswersAfter(0); len(got) < 3*epochs || 300*len(got) > (epochs+1)*share {
			t.Errorf("%d answers came in %d epochs", len(got), epochs)
		}
	})
}
