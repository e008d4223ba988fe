package monitor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"crest/internal/base/sleep"
	"crest/internal/base/stopwatch"
	"crest/internal/cloudlet/status"
	"crest/internal/hub/calls"
	"crest/internal/hub/consensus"
	"crest/internal/hub/diskspace"
	"crest/internal/hub/fleetclock"
	"crest/internal/hub/gallery"
	"crest/internal/hub/ledger"
	"crest/internal/hub/peers"
	"crest/internal/model/config"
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

// Monitor is what a hub keeps to know what is wrong. Reading it waits for no disk and no peer.
type Monitor struct {
	Config  *config.Hub
	Ledger  *ledger.Ledger
	Calls   *calls.Register
	Gallery *gallery.Gallery
	Clock   *fleetclock.Clock
	// Network and Node are nil at a lone hub.
	Network *peers.Network
	Node    *consensus.Node
	// Sources give the troubles that only this hub knows of, and Shared those that every hub reads in its ledger.
	Sources []func() []health.Trouble
	Shared  func() []health.Trouble

	stateDisk, witnessDisk stopwatch.Watch
	// heard has the last troubles of each other hub that answers.
	heard sync.Map
}

// Start tries the disks and asks the other hubs, until ctx ends. Nothing waits for it, since a disk may hang.
func (m *Monitor) Start(ctx context.Context) {
	go probe(ctx, m.Config.Dir, &m.stateDisk)
	go probe(ctx, m.Config.Witness, &m.witnessDisk)
	if m.Network == nil {
		return
	}
	troublesOf.Serve(m.Network, func(struct{}) ([]health.Trouble, error) { return m.firstHandTroubles(), nil })
	go m.Network.ForEach(ctx, func(ctx context.Context, other string) {
		defer m.heard.Delete(other)
		for sleep.Tick(ctx, troublesGap) {
			theirs, _ := troublesOf.Call(ctx, m.Network, other, struct{}{}) // A silent leader is a fault by itself.
			m.heard.Store(other, theirs)
		}
	})
}

// probe keeps timing a small write, so that a hung disk shows before a call has had to wait for it.
func probe(ctx context.Context, dir string, timer *stopwatch.Watch) {
	var file *os.File
	defer func() { _ = file.Close() }()
	for sleep.Tick(ctx, probeGap) {
		timer.Start()
		if file == nil {
			file = diskspace.NamelessFile(dir)
		}
		// Only the time counts. A failure shows in the writes that matter.
		_, _ = file.WriteAt([]byte{0}, 0)
		_ = file.Sync()
		timer.Stop()
	}
}

// OwnTroubles lists what keeps this hub from showing new calls.
func (m *Monitor) OwnTroubles() (troubles []health.Trouble) {
	note := func(kind health.Kind, format string, args ...any) {
		troubles = append(troubles, kind.At(m.Config.ID, fmt.Sprintf(format, args...)))
	}
	const effect = "so this hub shows no new call or ranking, and saves no decision"
	switch {
	case m.diskHangs():
		note(health.DiskHung, "A disk does not answer, %s. Check the disks of its folder and its witness.", effect)
	case m.Ledger.Err() != nil:
		note(health.DiskFailing, "The ledger cannot be written, %s. Check its disks and their free space.", effect)
	case m.Calls != nil && m.Calls.Stuck() != nil:
		note(health.CallsStuck, "This hub cannot sort the calls that it has saved, so it shows no new one. Read its log, and check its disk.")
	}
	return troubles
}

func (m *Monitor) diskHangs() bool {
	const limit = health.DiskPatience
	return m.Ledger.WriteExceeds(limit) || m.stateDisk.Exceeds(limit) || m.witnessDisk.Exceeds(limit)
}

func (m *Monitor) firstHandTroubles() []health.Trouble {
	troubles := m.OwnTroubles()
	if m.Node != nil {
		for _, id := range m.Node.Rivals() {
			troubles = append(troubles, health.SecondCluster.At(m.Config.ID, fmt.Sprintf(
				"Hub %s, which a recovery shut out, serves in a second cluster, with its own rankings and decisions. At the side that you do not want, run `crest hubs remove` for each of its hubs: the last one hands over its decisions.", id)))
		}
	}
	if m.Calls != nil && m.Calls.Lost() > 0 {
		troubles = append(troubles, health.CallsLost.At(m.Config.ID,
			"Some earlier calls are missing, since the part of the ledger that held them is damaged. Put that file back from a backup that has it. The cloudlets still have the reports."))
	}
	if m.Calls != nil && m.Calls.Unsorted() > 0 {
		troubles = append(troubles, health.CallsLost.At(m.Config.ID,
			"A bug in crest kept it from sorting some messages or a decision. Each such message has a row of its own, and such a decision must be made again. Report the error in its log."))
	}
	if m.Gallery != nil && m.Gallery.Failing() {
		troubles = append(troubles, health.PhotosFailing.At(m.Config.ID, "It may lack some photos, since its gallery has failed. Rankings and calls go on. Read its log."))
	}
	if past := m.Ledger.History(); past.LackingFiles > 0 && m.Ledger.Damage() != nil {
		troubles = append(troubles, health.HistoryLacking.At(m.Config.ID, "A file of its history is damaged or gone, and no hub has it. `crest status` says how to put it back from a backup."))
	} else if past.LackingFiles > 0 {
		troubles = append(troubles, health.HistoryLacking.At(m.Config.ID, fmt.Sprintf(
			"It lacks %d of its %d files of history (%s), and fetches them from any other hub that has them. Empty no other hub meanwhile.",
			past.LackingFiles, past.Files, status.Bytes(past.LackingBytes))))
	}
	for _, source := range m.Sources {
		troubles = append(troubles, source()...)
	}
	return troubles
}

// Troubles lists what is wrong anywhere in the cluster, as far as this hub hears of it.
func (m *Monitor) Troubles() []health.Trouble {
	all := m.firstHandTroubles()
	if m.Shared != nil {
		all = append(all, m.Shared()...)
	}
	for other, theirs := range m.heard.Range {
		leads := other == m.Node.Status().Leader
		for _, t := range theirs.([]health.Trouble) {
			t.Grave = t.Grave && leads // A follower keeps no call from this hub's readers.
			all = append(all, t)
		}
	}
	health.Sort(all)
	return all
}

// RankingPatience is how long after an epoch's end its ranking is overdue.
const RankingPatience = 30 * time.Second

var errOverdue = errors.New("the next ranking is overdue; read the leading hub's log")

// Unready returns a function that says why a hub which started then cannot do its job, or nil.
func (m *Monitor) Unready(started time.Time) func() error {
	return func() error {
		if own := m.OwnTroubles(); len(own) > 0 {
			return errors.New(own[0].Text)
		}
		if err := m.Clock.Unset(); err != nil {
			return err
		}
		latest, patience := m.Ledger.Latest(), m.Ledger.FirstRules().Settings.Epoch()+RankingPatience
		if latest != nil && min(m.Clock.Now().Sub(latest.EndsAt), time.Since(started)) > patience {
			return errOverdue
		}
		return nil
	}
}
