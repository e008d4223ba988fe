package consensus

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hashicorp/raft"
)

func twoRafts() []*raft.Raft {
	ids, rafts := []string{"h0", "h1"}, []*raft.Raft{}
	a, first := raft.NewInmemTransport("h0")
	b, second := raft.NewInmemTransport("h1")
	first.Connect(b, second)
	second.Connect(a, first)
	for i, transport := range []raft.Transport{first, second} {
		config, disk, snapshots := raftConfig(ids[i]), raft.NewInmemStore(), raft.NewInmemSnapshotStore()
		must(0, raft.BootstrapCluster(config, disk, disk, snapshots, transport, votersOf(ids)))
		rafts = append(rafts, must(raft.NewRaft(config, &raft.MockFSM{}, disk, disk, snapshots, transport)))
	}
	return rafts
}

func TestALeaderIsConfirmedThoughTheHubThatItAskedIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rafts := twoRafts()
		time.Sleep(time.Minute)
		leader := slices.IndexFunc(rafts, func(r *raft.Raft) bool { return r.State() == raft.Leader })
		must(0, rafts[1-leader].Shutdown().Error())
		answer := make(chan error, 1)
		go func() { answer <- verifyLead(rafts[leader]) }()
		synctest.Wait()
		must(0, rafts[leader].RemoveServer(raft.ServerID(fmt.Sprint("h", 1-leader)), 0, 0).Error())
		if time.Sleep(time.Minute); len(answer) == 0 || <-answer != nil {
			t.Error("the only hub that is left is not confirmed")
		}
		must(0, rafts[leader].Shutdown().Error())
	})
}
