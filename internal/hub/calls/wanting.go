package calls

import (
	"context"
	"time"

	"crest/internal/hub/access"
	"crest/internal/model/call"
	"crest/internal/model/scene"
)

// Wanting has the scenes that are unattended, wholly or in part, the gravest first, without those of floods.
type Wanting struct {
	Scenes []*scene.Scene
	// Now is the time up to which their waits are counted.
	Now time.Time
	// Real has, in a drill, the rows of those scenes that are no part of it.
	Real map[uint64]bool
	// Partial means that some rows that are not closed are in no scene.
	Partial bool
}

// Wanting returns those of at least some urgency. It gives ErrBehind until the index has the whole journal, without which a scene may lack its team or its closing.
// isReal is as in a Choice.
func (r *Register) Wanting(ctx context.Context, districts access.Districts, urgency int, now time.Time, isReal func(string, *call.Call) bool) (found Wanting, _ error) {
	keeps := (&SceneQuery{Districts: districts}).keeper()
	err := r.viewWhole(ctx, func(x index) error {
		err := r.withScenes(x, func(g *grouping) error {
			found = Wanting{Now: now.Truncate(waitStep), Partial: g.isPartial}
			order := g.orderAt(found.Now, false)
			for i := 0; i < len(order) && !order[i].Last && order[i].Urgency >= urgency; i++ {
				if s := &order[i]; keeps(s) && (!s.hasTeam || s.hasNews && isGrave(s.Unattended(), urgency, found.Now)) {
					found.Scenes = append(found.Scenes, s.Scene)
				}
			}
			return nil
		})
		if isReal != nil {
			found.Real = newReader(x, isReal).realRowsOf(found.Scenes)
		}
		return err
	})
	return found, err
}

func isGrave(part *scene.Scene, urgency int, now time.Time) bool {
	if part == nil {
		return false
	}
	rank := part.RankAt(now)
	return !rank.Last && rank.Urgency >= urgency
}

func (r *reader) realRowsOf(scenes []*scene.Scene) map[uint64]bool {
	rows := map[uint64]bool{}
	for _, s := range scenes {
		for _, m := range s.Members {
			if found := r.row(m.Row); found != nil && r.hasRealSender(found) {
				rows[m.Row] = true
			}
		}
	}
	return rows
}

// AsListed returns a scene as a list has it, or ErrNoScene if it has changed.
func (r *Register) AsListed(s *scene.Scene) (found FoundScene, _ error) {
	err := r.view(func(x index) error {
		return r.withScenes(x, func(g *grouping) error {
			if g.set.Of(s.Anchor().Row) != s {
				return ErrNoScene
			}
			found = g.found(s, true)
			return nil
		})
	})
	return found, err
}
