package consensus

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"crest/internal/base/knownbug"

	"github.com/hashicorp/raft"
)

func twoRafts(roundTrip time.Duration) []*raft.Raft {
	ids, rafts := []string{"h0", "h1"}, []*raft.Raft{}
	a, first := raft.NewInmemTransport("h0")
	b, second := raft.NewInmemTransport("h1")
	first.Connect(b, second)
	second.Connect(a, first)
	for i, transport := range []raft.Transport{distant{first, roundTrip}, distant{second, roundTrip}} {
		config, disk, snapshots := raftConfig(ids[i]), raft.NewInmemStore(), raft.NewInmemSnapshotStore()
		must(0, raft.BootstrapCluster(config, disk, disk, snapshots, transport, votersOf(ids)))
		rafts = append(rafts, must(raft.NewRaft(config, &raft.MockFSM{}, disk, disk, snapshots, transport)))
	}
	return rafts
}

func TestALeaderIsConfirmedThoughTheHubThatItAskedIsRemoved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rafts := twoRafts(0)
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

// distant is a transport whose requests to append take a round trip.
type distant struct {
	*raft.InmemTransport
	roundTrip time.Duration
}

func (d distant) AppendEntries(id raft.ServerID, to raft.ServerAddress, request *raft.AppendEntriesRequest, reply *raft.AppendEntriesResponse) error {
	time.Sleep(d.roundTrip / 2)
	defer time.Sleep(d.roundTrip / 2)
	return d.InmemTransport.AppendEntries(id, to, request, reply)
}

func (distant) AppendEntriesPipeline(raft.ServerID, raft.ServerAddress) (raft.AppendPipeline, error) {
	return nil, raft.ErrPipelineReplicationNotSupported
}

func TestALeaderLastsBetweenHubsOverASecondApart(t *testing.T) {
	var wrong error
	synctest.Test(t, func(*testing.T) {
		rafts := twoRafts(1200 * time.Millisecond)
		time.Sleep(time.Minute)
		term := rafts[0].CurrentTerm()
		if time.Sleep(time.Minute); rafts[0].CurrentTerm() > term {
			wrong = fmt.Errorf("a minute has %d elections", rafts[0].CurrentTerm()-term)
		}
		must(0, errors.Join(rafts[0].Shutdown().Error(), rafts[1].Shutdown().Error()))
	})
	knownbug.Always(t, "far-hubs-keep-no-leader", wrong)
}
