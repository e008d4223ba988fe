package hubs

import (
	"fmt"
	"sync"
	"testing"

	"crest/internal/ops/cluster"
)

func TestCommandsThatRunTogetherAllLeaveTheirNodesInTheFolder(t *testing.T) {
	t.Parallel()
	const enrolments, additions = 12, 3
	r := start(t, buildSettable(t), 3)
	r.await(0, complete)
	var running sync.WaitGroup
	run := func(args ...string) {
		running.Go(func() {
			if out, err := r.crest(args...); err != nil {
				t.Errorf("crest %v: %v: %s", args, err, out)
			}
		})
	}
	for i := range enrolments {
		if run("enrol", fmt.Sprint("q", i), "--kbps", "512"); i < additions {
			run("hubs", "add")
		}
	}
	running.Wait()
	now, err := cluster.Load(r.layout.Dir)
	if r.must(err); len(now.Hubs) != 3+additions || len(now.Cloudlets) != 2+enrolments {
		t.Errorf("the folder has %d hubs and %d cloudlets", len(now.Hubs), len(now.Cloudlets))
	}
}
