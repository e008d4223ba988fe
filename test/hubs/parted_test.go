package hubs

import (
	"context"
	"slices"
	"testing"

	"crest/internal/model/health"
	"crest/internal/model/ranking"
)

// forgetRevisions is for hubs that cannot know which revisions were given.
func (r *rig) forgetRevisions() {
	r.mu.Lock()
	defer r.mu.Unlock()
	clear(r.seen)
}

func TestWhatAHubFromAnImageForgotIsAnnouncedWhenItsLeaderReturns(t *testing.T) {
	r := start(t, buildSettable(t), 3)
	event := r.report(0, "Pelican Bridge is down")
	leader, followers := r.roles()
	imaged, behind := followers[0], followers[1]
	r.kill(behind, imaged)
	putBack := r.image(imaged)
	r.revive(imaged)
	r.rename(leader, event, "Forgotten title")
	r.kill(leader, imaged)
	putBack()
	r.revive(imaged, behind)
	r.rename(imaged, event, "Later title")
	r.forgetRevisions()
	r.revive(leader)
	for _, hub := range r.all() {
		r.awaitTrouble(hub, health.DecisionLost, true)
		r.awaitTitle(hub, "Later title")
	}
	r.until("the loss is announced", func(context.Context) bool {
		return slices.ContainsFunc(r.changes(leader), func(c ranking.Change) bool { return c.Type == ranking.Restore })
	})
	r.await(leader, complete)
	r.verify()
}
