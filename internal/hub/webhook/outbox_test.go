package webhook

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	_ "crest/internal/base/seeded"
	"crest/internal/model/push"
)

// leader sends as the lanes do, by a clock of its own. Each attempt ends at once.
type leader struct {
	push.Queue
	out    *outbox
	now    time.Time
	answer func(p push.Push) error
	tried  []string
}

func newLeader(answer func(push.Push) error) *leader {
	return &leader{out: newOutbox(nil), now: time.Unix(1e9, 0), answer: answer}
}

func (l *leader) add(id string, of push.Type, urgency int) {
	l.Apply(push.Change{Added: []push.Push{{ID: id, Type: of, Keys: []string{id}, Urgency: urgency}}})
	l.out.follow(l.Waiting)
}

// run gives each lane one attempt in each retryRest.
func (l *leader) run(d time.Duration) {
	for end := l.now.Add(d); l.now.Before(end); l.now = l.now.Add(retryRest) {
		for _, of := range push.Types {
			for _, retries := range []bool{false, true} {
				if p, _, _ := l.out.next(lane{of, retries}, l.now); p != nil {
					l.tried, l.now = append(l.tried, p.ID), l.now.Add(time.Microsecond)
					l.out.finish(p, l.answer(p.Push), l.now)
				}
			}
		}
		c, _ := l.out.outcome(l.Sending)
		l.Apply(c)
	}
}

func (l *leader) waits(id string) bool {
	return slices.ContainsFunc(l.Waiting, func(p push.Push) bool { return p.ID == id })
}

// Whatever the receiver does with other pushes, of any type and urgency, one that it takes at the second attempt arrives in seconds.
func TestNoPushHoldsUpAnother(t *testing.T) {
	failures := []error{errors.New("EOF"), refusal{status: 422}, refusal{status: 502}, refusal{status: 503}, refusal{status: 500, retryAfter: time.Hour}}
	rapid.Check(t, func(t *rapid.T) {
		fails := map[string]error{}
		l := newLeader(func(p push.Push) error {
			err := fails[p.ID]
			if p.ID[0] == 'g' {
				delete(fails, p.ID)
			}
			return err
		})
		for round := range rapid.IntRange(1, 4).Draw(t, "rounds") {
			for i := range rapid.IntRange(0, 10).Draw(t, "bad ones") {
				id := fmt.Sprint("bad ", round, i)
				fails[id] = rapid.SampledFrom(failures).Draw(t, "failure")
				l.add(id, rapid.SampledFrom(push.Types).Draw(t, "type"), 100)
			}
			l.run(time.Duration(rapid.IntRange(0, 20).Draw(t, "seconds")) * time.Second)
			if rapid.Bool().Draw(t, "fails over") {
				l.out = newOutbox(l.Waiting)
			}
			good := fmt.Sprint("good ", round)
			fails[good] = failures[0]
			l.add(good, rapid.SampledFrom(push.Types).Draw(t, "type"), 20)
			if l.run(6 * time.Second); l.waits(good) {
				t.Fatalf("%s still waits, after %v", good, l.tried)
			}
			if (l.Failure != "") != (len(l.Waiting) > 0) {
				t.Fatalf("%d wait, and the failure is %q", len(l.Waiting), l.Failure)
			}
		}
	})
}

func TestTheGravestGoesFirstOnceAReceiverIsBack(t *testing.T) {
	down := errors.New("connection refused")
	l := newLeader(func(push.Push) error { return down })
	for _, urgency := range []int{30, 90, 20, 100, 50} {
		l.add(fmt.Sprint(urgency), push.GraveScene, urgency)
		l.run(3 * time.Second)
	}
	l.run(5 * time.Minute)
	down, l.tried = nil, nil
	l.run(longestPause + time.Second)
	rest := slices.DeleteFunc([]string{"100", "90", "50", "30", "20"}, func(id string) bool { return id == l.tried[0] })
	if !slices.Equal(l.tried[1:], rest) || l.Failure != "" {
		t.Errorf("they went as %v, and the failure is %q", l.tried, l.Failure)
	}
}

func TestAReceiverMayAskForAPauseOrForNoMore(t *testing.T) {
	said := refusal{http.StatusTooManyRequests, retryAfter(http.Header{"Retry-After": {"120"}})}
	l := newLeader(func(push.Push) error { return said })
	l.add("first", push.GraveScene, 20)
	l.run(time.Second)
	l.add("second", push.NewLeader, 0)
	if l.run(118 * time.Second); len(l.tried) != 1 {
		t.Errorf("during the pause it tried %v", l.tried)
	}
	said = refusal{status: http.StatusGone}
	if l.run(10 * time.Minute); len(l.tried) != 2 || !l.IsGone {
		t.Errorf("it tried %v, and is gone: %t", l.tried, l.IsGone)
	}
	for header, least := range map[string]time.Duration{time.Now().Add(time.Hour).UTC().Format(http.TimeFormat): 30 * time.Minute, "999999": longestRetryAfter} {
		if got := retryAfter(http.Header{"Retry-After": {header}}); got < least || got > longestRetryAfter {
			t.Errorf("%q is %v", header, got)
		}
	}
}

func TestAPushIsHeldOnlyIfNoLeaderCanHaveSentIt(t *testing.T) {
	l := newLeader(func(push.Push) error { return errors.New("EOF") })
	l.add("inherited", push.GraveScene, 20)
	l.out = newOutbox(l.Waiting)
	l.add("tried", push.GraveScene, 20)
	l.run(retryRest)
	l.add("new", push.GraveScene, 20)
	if l.out.Hold("inherited") || l.out.Hold("tried") || !l.out.Hold("new") {
		t.Error("it holds the wrong ones")
	}
	if l.run(time.Minute); slices.Contains(l.tried, "new") {
		t.Error("it sent one that it holds")
	}
}
