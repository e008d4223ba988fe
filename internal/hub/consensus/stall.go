package consensus

import (
	"context"
	"errors"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"crest/internal/base/durable"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
)

// Raft's heartbeats do not touch the disk, so a leader whose disk hangs would never be replaced.

const (
	// stallTimeout is how long one write may take before the hub makes way for another, whatever that one's disk is like.
	// It leaves time for an election within the 10 s that a ranking may take after a hub's failure.
	stallTimeout = 7 * time.Second
	// After slowWrite the leader has the other hubs try their disks. It makes way if theirs take less than promptWrite,
	// and its own write has still not ended after twice that. Hubs that share one busy disk so keep their leader.
	slowWrite, promptWrite = time.Second, 250 * time.Millisecond
	// slowAbstains is how long it then leaves elections to them.
	slowAbstains = 3 * abstainFor
)

var errStalled = errors.New("this hub's disk does not finish a write")

// timeDisk asks a hub how long it takes to save a file.
const timeDisk peers.Method[struct{}, time.Duration] = "/time-disk"

func (n *Node) timeOwnDisk(struct{}) (time.Duration, error) {
	if !n.isLevel() {
		return 0, errNotLevel
	}
	began := time.Now()
	err := durable.WriteFile(filepath.Join(n.Dir, RaftDir, "disk-probe"), nil)
	return time.Since(began), err
}

// makeWayForPrompterDisks is called once a write to the log has taken slowWrite.
func (g *gate) makeWayForPrompterDisks() {
	n, r := g.node, g.node.raft.Load()
	if r == nil || r.State() != raft.Leader {
		return
	}
	term, asked, voters := r.CurrentTerm(), time.Now(), n.Network.Roster().In(config.Voting)
	var prompt atomic.Int32
	var asking sync.WaitGroup
	for _, id := range slices.DeleteFunc(slices.Clone(voters), func(id string) bool { return id == n.Network.Self }) {
		asking.Go(func() {
			if took, err := timeDisk.Call(context.Background(), n.Network, id, struct{}{}); err == nil && took < promptWrite {
				prompt.Add(1)
			}
		})
	}
	asking.Wait()
	time.Sleep(time.Until(asked.Add(2 * promptWrite)))
	if int(prompt.Load()) > len(voters)/2 && g.store.writing.Exceeds(slowWrite+promptWrite) {
		slog.Warn("handing over the lead", "why", "this hub's disk is much slower than the others'")
		g.abstainsTo.Store(new(time.Now().Add(slowAbstains)))
		g.resignedIn.Store(term)
	}
}
