package hubs

import (
	"slices"
	"strings"
)

// leaderWithoutCloudlets starts the first cloudlets again with no way to the leader.
func leaderWithoutCloudlets(r *rig, cloudlets int) {
	leader, followers := r.roles()
	r.report(leader, "Pelican Bridge is down")
	for _, cloudlet := range r.nodes.Cloudlets[:cloudlets] {
		cloudlet.Kill()
		at := slices.Index(cloudlet.Command, "--hubs") + 1
		cloudlet.Command[at] = strings.Join(slices.Delete(strings.Split(cloudlet.Command[at], ","), leader, leader+1), ",")
		cloudlet.Revive()
	}
	r.report(followers[0], "fire at the refinery")
	r.finish()
}
