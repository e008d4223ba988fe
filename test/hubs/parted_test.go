package hubs

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"testing"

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
	witness := filepath.Join(witnessOf(r.layout.Hubs[imaged]), "witness.db")
	witnessed, err := os.ReadFile(witness)
	r.must(err)
	disk := r.copyDisk(imaged)
	r.revive(imaged)
	r.rename(leader, event, "Forgotten title")
	r.kill(leader, imaged)
	r.replaceDisk(imaged, disk)
	r.must(os.WriteFile(witness, witnessed, 0o600))
	r.forgetRevisions()
	r.revive(imaged, behind)
	r.rename(imaged, event, "Later title")
	r.forgetRevisions()
	r.revive(leader)
	for _, hub := range r.all() {
		r.awaitTitle(hub, "Later title")
	}
	r.until("the loss is announced", func(context.Context) bool {
		return slices.ContainsFunc(r.changes(leader), func(c ranking.Change) bool { return c.Type == ranking.Restore })
	})
	r.await(leader, complete)
	r.verify()
}
