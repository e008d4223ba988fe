package hub

import (
	"context"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/stopwatch"
	"crest/internal/cloudlet/status"
	"crest/internal/hub/peers"
	"crest/internal/model/health"
)

const (
	// probeGap is the time between trial writes to each of the hub's disks.
	probeGap = 5 * time.Second
	// troublesGap is how often a hub asks each other hub for its troubles.
	troublesGap = 2 * time.Second
)

// troublesOf gives a hub's own troubles and, if it leads, those of the cloudlets.
const troublesOf peers.Method[struct{}, []health.Trouble] = "/troubles"

// lookout is what a hub keeps to know what is wrong. Reading it waits for no disk and no peer.
type lookout struct {
	stateDisk, witnessDisk stopwatch.Watch
	// heard has the last troubles of each other hub that answers.
	heard sync.Map
	// unregained means that a ledger in partedDir could not be read.
	unregained atomic.Bool
	// uninherited has the IDs of the former hubs whose ledgers are on offer, and cannot be read.
	uninherited sync.Map
	// room is nil while the state's disk has enough.
	room atomic.Pointer[health.Trouble]
}

// lookOut tries the disks and asks the other hubs, until ctx ends. Nothing waits for it, since a disk may hang.
func (h *hub) lookOut(ctx context.Context) {
	go probe(ctx, h.cfg.Dir, &h.lookout.stateDisk)
	go probe(ctx, h.cfg.Witness, &h.lookout.witnessDisk)
	go h.keepRoom(ctx)
	if h.network == nil {
		return
	}
	troublesOf.Serve(h.network, func(struct{}) ([]health.Trouble, error) { return h.firstHandTroubles(), nil })
	go h.network.ForEach(ctx, func(ctx context.Context, other string) {
		defer h.lookout.heard.Delete(other)
		for sleep.Tick(ctx, troublesGap) {
			theirs, _ := troublesOf.Call(ctx, h.network, other, struct{}{}) // A silent leader is a fault by itself.
			h.lookout.heard.Store(other, theirs)
		}
	})
}

// probe keeps timing a small write, so that a hung disk shows before a call has had to wait for it.
func probe(ctx context.Context, dir string, timer *stopwatch.Watch) {
	var file *os.File
	defer func() { _ = file.Close() }()
	for sleep.For(ctx, probeGap) {
		timer.Start()
		if file == nil {
			file = namelessFile(dir)
		}
		// Only the time counts. A failure shows in the writes that matter.
		_, _ = file.WriteAt([]byte{0}, 0)
		_ = file.Sync()
		timer.Stop()
	}
}

// namelessFile returns nil if it cannot make one.
func namelessFile(dir string) *os.File {
	file, err := os.CreateTemp(dir, ".crest-")
	if err == nil {
		_ = os.Remove(file.Name()) // An empty file does no harm.
	}
	return file
}

// ownTroubles lists what keeps this hub from showing new calls.
func (h *hub) ownTroubles() (troubles []health.Trouble) {
	note := func(kind health.Kind, format string, args ...any) {
		troubles = append(troubles, kind.At(h.cfg.ID, fmt.Sprintf(format, args...)))
	}
	const effect = "so this hub shows no new call or ranking, and saves no decision"
	switch {
	case h.diskHangs():
		note(health.DiskHung, "A disk does not answer, %s. Check the disks of its folder and its witness.", effect)
	case h.ledger.Err() != nil:
		note(health.DiskFailing, "The ledger cannot be written, %s. Check its disks and their free space.", effect)
	case h.calls != nil && h.calls.Stuck() != nil:
		note(health.CallsStuck, "This hub cannot sort the calls that it has saved, so it shows no new one. Read its log, and check its disk.")
	}
	return troubles
}

func (h *hub) diskHangs() bool {
	const limit = health.DiskPatience
	return h.ledger.WriteExceeds(limit) || h.lookout.stateDisk.Exceeds(limit) || h.lookout.witnessDisk.Exceeds(limit)
}

func (h *hub) firstHandTroubles() []health.Trouble {
	troubles := h.ownTroubles()
	if h.lookout.unregained.Load() {
		troubles = append(troubles, health.DecisionLost.At(h.cfg.ID, "It cannot bring back the decisions that the other hubs went on without. Read its log."))
	}
	for id := range h.lookout.uninherited.Range {
		troubles = append(troubles, health.DecisionLost.At(h.cfg.ID, fmt.Sprintf("It cannot yet fetch the decisions of the former hub %s. Keep that hub running, and read this one's log.", id)))
	}
	if h.node != nil {
		for _, id := range h.node.Rivals() {
			troubles = append(troubles, health.SecondCluster.At(h.cfg.ID, fmt.Sprintf(
				"Hub %s, which a recovery shut out, serves in a second cluster, with its own rankings and decisions. Turn off the side that you do not want.", id)))
		}
	}
	if short := h.lookout.room.Load(); short != nil {
		troubles = append(troubles, *short)
	}
	if h.calls != nil && h.calls.Lost() > 0 {
		troubles = append(troubles, health.CallsLost.At(h.cfg.ID,
			"Some earlier calls are missing, since the part of the ledger that held them is damaged. Put that file back from a backup that has it. The cloudlets still have the reports."))
	}
	if past := h.ledger.History(); past.LackingFiles > 0 && h.ledger.Damage() != nil {
		troubles = append(troubles, health.HistoryLacking.At(h.cfg.ID, "A file of its history is damaged or gone, and no hub has it. `crest status` says how to put it back from a backup."))
	} else if past.LackingFiles > 0 {
		troubles = append(troubles, health.HistoryLacking.At(h.cfg.ID, fmt.Sprintf(
			"It lacks %d of its %d files of history (%s), and fetches them from any other hub that has them. Empty no other hub meanwhile.",
			past.LackingFiles, past.Files, status.Bytes(past.LackingBytes))))
	}
	if h.rollout != nil {
		troubles = append(troubles, h.rollout.Troubles()...)
	}
	if links := h.links.Load(); links != nil {
		troubles = append(troubles, links.history.troubles()...)
	}
	return troubles
}

// troubles lists what is wrong anywhere in the cluster, as far as this hub hears of it.
func (h *hub) troubles() []health.Trouble {
	all := append(h.firstHandTroubles(), h.lostDecisions()...)
	for other, theirs := range h.lookout.heard.Range {
		leads := other == h.node.Status().Leader
		for _, t := range theirs.([]health.Trouble) {
			t.Grave = t.Grave && leads // A follower keeps no call from this hub's readers.
			all = append(all, t)
		}
	}
	health.Sort(all)
	return all
}
