package torture

import (
	"context"
	"encoding/json"
	"net/http"

	"crest/internal/base/sleep"
)

// token returns the cloudlet's, which each enrolment changes.
func (s *station) token() string {
	settings, _ := readSettings(s.process.Config) // the caller tries again
	token, _ := settings["token"].(string)
	return token
}

// awaitMirror returns once a cloudlet says that its mirror holds all that it does.
func (g *rig) awaitMirror(ctx context.Context, s *station) {
	for sleep.For(ctx, poll) {
		var status struct {
			Mirror struct {
				State string `json:"state"`
			} `json:"mirror"`
		}
		_, body, _ := g.exchange(ctx, http.MethodGet, s.process.URL+"/v1/status", bearer(s.token()), nil)
		if json.Unmarshal(body, &status) == nil && status.Mirror.State == "in-step" {
			return
		}
	}
}

// mirroredDisk takes the folder of a cloudlet or of its mirror, under load. The
// other holds everything, so the record gets no fork: the judge allows no loss.
func mirroredDisk(ofMirror, rollBack bool) inflicter {
	return func(g *rig, ctx context.Context, b blow) error {
		s := g.stations[b.node]
		p := s.process
		if ofMirror {
			p = s.mirror
		}
		err := loseFolder(ctx, p, rollBack, b.length, func() { g.awaitMirror(ctx, s) })
		g.awaitMirror(ctx, s)
		return err
	}
}

// emptyAlone empties a cloudlet whose mirror then stays down for a while, so
// that it has to hold its reports.
func (g *rig) emptyAlone(ctx context.Context, b blow) error {
	s := g.stations[b.node]
	g.awaitMirror(ctx, s)
	err := whileDown(ctx, s.process, func() error {
		s.mirror.Kill()
		return replaceFolder(s.process.Dir, "")
	})
	sleep.For(ctx, b.length)
	s.mirror.Revive()
	g.awaitMirror(ctx, s)
	return err
}

// killMirror leaves a cloudlet to carry on alone.
func (g *rig) killMirror(ctx context.Context, b blow) error {
	mirror := g.stations[b.node].mirror
	mirror.Kill()
	sleep.For(ctx, b.length)
	mirror.Revive()
	return nil
}
