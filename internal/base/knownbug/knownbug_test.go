package knownbug

import (
	"errors"
	"testing"
)

type outcome struct{ logged, failed bool }

func (*outcome) Helper()                 {}
func (o *outcome) Logf(string, ...any)   { o.logged = true }
func (o *outcome) Errorf(string, ...any) { o.failed = true }

func TestAMarkFailsOnlyOnceASteadyBugIsGone(t *testing.T) {
	shows := errors.New("wrong answer")
	for name, c := range map[string]struct {
		mark  func(T, string, error)
		wrong error
		want  outcome
	}{
		"steady, shows": {Always, shows, outcome{logged: true}},
		"steady, gone":  {Always, nil, outcome{failed: true}},
		"rare, shows":   {Sometimes, shows, outcome{logged: true}},
		"rare, absent":  {Sometimes, nil, outcome{}},
	} {
		var got outcome
		if c.mark(&got, "example", c.wrong); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
