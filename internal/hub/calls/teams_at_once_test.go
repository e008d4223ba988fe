package calls

import (
	"errors"
	"testing"

	"crest/internal/model/call"
	"crest/internal/model/geo"
	"crest/internal/model/rules"
)

// overtaken has something happen just before its next decision is committed.
type overtaken struct {
	Journal
	by func(*call.Decision)
}

func (j *overtaken) AddCalls(e *call.Entry) (uint64, error) {
	if by := j.by; by != nil && e.Decision != nil {
		j.by = nil
		by(e.Decision)
	}
	return j.Journal.AddCalls(e)
}

func TestOfTwoTeamsThatAreSentToOnePlaceAtOnceOneIsRefused(t *testing.T) {
	for name, c := range map[string]struct {
		metres      int64
		house, team string
		want        error
	}{
		"one house":     {0, "12 elm", "Boat 5", ErrMissed},
		"one pin":       {0, "", "Boat 5", ErrMissed},
		"one team":      {0, "12 elm", "boat 3", nil},
		"another house": {3000, "40 oak", "Boat 5", nil},
	} {
		t.Run(name, func(t *testing.T) {
			first, none := newDesk(t), &rules.Rules{}
			first.deliver(first.from("ana", 0, func(m *call.Call) { m.House = "12 elm" }), first.from("ben", c.metres, func(m *call.Call) { m.House = c.house }))
			journal := &overtaken{Journal: first.book, by: func(late *call.Decision) {
				check(first.rule(1, call.Decision{Owner: new("Boat 3")}))
				if goesHome := check(first.Admits(t.Context(), late)); goesHome != (c.want == nil) {
					t.Errorf("a site would send it home: %t", goesHome)
				}
			}}
			second := check(Open(t.TempDir(), journal))
			followed := make(chan error)
			go func() { followed <- second.Follow(t.Context()) }()
			t.Cleanup(func() { must(<-followed); must(second.Close()) })
			second.KeepScenes(func() (*rules.Rules, func(string) *geo.Point) { return none, func(string) *geo.Point { return nil } })
			must(first.CatchUp(t.Context(), 20*Patience))
			must(second.CatchUp(t.Context(), 20*Patience))

			_, err := second.RuleOnCall(t.Context(), call.Decision{ID: "C-p1-2", Owner: &c.team, By: "ops"}, nil, noon)
			must(first.CatchUp(t.Context(), 20*Patience))
			if owner := first.read(2).Owner; !errors.Is(err, c.want) || (owner == "") != (c.want != nil) || journal.by != nil {
				t.Errorf("the second hub says %v, and the first has the owner %q", err, owner)
			}
		})
	}
}
