package consensus

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestALeaderWithASlowWriteMakesWayOnlyForHubsWhoseDisksWork(t *testing.T) {
	t.Parallel()
	hubs := settings(t)
	nodes := []running{start(t, hubs[0]), start(t, hubs[1]), start(t, hubs[2])}
	at := publish(t, nodes, 10)
	for _, n := range nodes {
		until(t, "every hub is level", n.isLevel)
	}
	// resigns plays a write that does not end, but is too short to count as a stall.
	resigns := func() bool {
		g := nodes[at].gate.Load()
		g.store.writing.Start()
		defer g.store.writing.Stop()
		time.Sleep(slowWrite)
		g.store.onSlowWrite()
		return g.resignedIn.Load() != 0
	}
	obstacle := filepath.Join(hubs[(at+1)%3].Dir, RaftDir, "disk-probe")
	must(0, os.MkdirAll(filepath.Join(obstacle, "inside"), 0o700))
	if resigns() {
		t.Fatal("it has made way, though the others could not do without its disk")
	}
	must(0, os.RemoveAll(obstacle))
	until(t, "it makes way", resigns)
	until(t, "another hub leads", func() bool { return nodes[(at+1)%3].leading.Load() || nodes[(at+2)%3].leading.Load() })
}
