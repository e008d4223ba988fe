package test

import (
	"os"
	"regexp"
	"testing"

	"crest/internal/cloudlet/status"
	"crest/internal/model/ranking"
)

func (r *running) expectStatus(healthy bool, pattern string, args ...string) {
	r.t.Helper()
	out, err := r.crest(append([]string{"status"}, args...)...)
	if (err == nil) != healthy || !regexp.MustCompile("(?s)"+pattern).MatchString(out) {
		r.t.Errorf("crest status %v gave %v, and does not match %s:\n%s", args, err, pattern, out)
	}
}

func TestStatusFollowsALinkAndItsBacklog(t *testing.T) {
	m := startMirrored(t)
	m.send(0, bridge("a"))
	m.await("that is complete", complete)
	m.awaitCaughtUp()
	m.expectStatus(true, `hub h0.*complete.*all are up.*cloudlet p0.*1 saved.*link +up.*skew.*free.*backlog +0 .*budget.*mirror p0.*3 nodes`, "--dir", m.Dir)

	m.Supervisor.Hubs[0].Kill()
	m.awaitStatus("without a link", func(s status.Cloudlet) bool { return !s.Link.Up })
	m.send(0, bridge("b"))
	m.awaitStatus("with an overdue report", func(s status.Cloudlet) bool { return s.Backlog.Overdue })
	m.expectStatus(false, `fault +backlog +1 `, "--config", m.cloudlet.Config)
	m.expectStatus(false, `^hub h0\s+fault .*is running`, "--dir", m.Dir, "h0")
	m.expectStatus(false, `no node "p9"`, "--dir", m.Dir, "p9")

	m.Supervisor.Hubs[0].Revive()
	m.awaitStatus("without a backlog", func(s status.Cloudlet) bool { return s.Link.Up && s.Backlog.Reports == 0 && s.Budget.SentDay > 0 })
}

func TestStatusFailsForALostCloudletAndNotForARetiredOne(t *testing.T) {
	t.Parallel()
	r := start(t, 2)
	r.send(1, bridge("a"))
	r.await("that is complete", complete)
	r.Supervisor.Cloudlets[1].Kill()
	r.must(os.RemoveAll(r.Cluster.Cloudlets[1].Dir))
	r.Supervisor.Cloudlets[1].Revive()
	r.await("that names p1", missing("p1", ranking.DataLost))
	r.expectStatus(false, "fault +lost .*accept-loss`: p1", "--dir", r.Dir)

	_, err := r.hub.Retire(t.Context(), "p1", 0, "test", "")
	r.must(err)
	r.Supervisor.Cloudlets[1].Kill()
	r.await("without p1", complete)
	r.expectStatus(true, `cloudlet p1\s+ok +node +retired`, "--dir", r.Dir)
	r.expectStatus(false, `cloudlet p1\s+fault`, "--dir", r.Dir, "p1")
}
