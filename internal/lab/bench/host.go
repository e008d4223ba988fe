package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"time"

	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
)

// Plan is what all machines of one run must agree on.
type Plan struct {
	// The paths in Options are each machine's own, and are not recorded.
	Options
	// Start is when the first epoch begins.
	Start time.Time
}

// Host describes one machine's part in a run on several. `crest-bench host --help` explains each field.
type Host struct {
	Plan
	// Node is a hub, unless its ID is in the fleet. Token is a hub's.
	Node  cluster.Node
	Token string
	// Device is the network device that leads to the other machines.
	Device string
	// Dir takes the record, the node's log, and the notes that outlast a power cut.
	Dir string

	// Cluster, if set, is the folder that crest init wrote. Links and lines are then emulated, and
	// the machine runs the hub that Node names, or else the cloudlets of one Part of so many Parts.
	Cluster     string
	Part, Parts int
}

func (p Plan) validate() error {
	switch err := p.Options.validate(); {
	case err != nil:
		return err
	case p.FailLeader == rehearsal.Replace:
		return errors.New("across machines, --fail-leader takes kill, pause, vanish or lose")
	case p.Epochs == 0:
		return errors.New("give --epochs, since no machine sees the whole workload")
	case p.Epoch%time.Second != 0 || p.Start.UnixNano()%p.Epoch.Nanoseconds() != 0:
		return errors.New("--epoch must be whole seconds, and --start a multiple of it in Unix time")
	}
	return nil
}

// finish is when every machine stops its node. A hub that fails at the last cut is back by then, and can be read.
func (p Plan) finish() time.Time {
	settle := p.Settle
	if p.FailLeader != "" && p.FailLeader != rehearsal.Lose && p.Epochs%max(p.FailEvery, 1) == 0 {
		settle = max(settle, p.FailAt+p.Epoch/2+restartPatience)
	}
	return p.Start.Add(time.Duration(p.Warmup+p.Epochs)*p.Epoch + settle)
}

// host is one machine's part under way.
type host struct {
	Host
	*input
	// plan is the record of the whole run, of which this machine fills in little.
	plan    *record
	process *cluster.Process
	site    *site // nil unless a hub's line is emulated
	say     *log.Logger

	mu     sync.Mutex
	record hostRecord
}

// RunHost runs one node through the plan, and writes what it observed to a
// record for Gather. After a power cut, the same call carries on.
func RunHost(ctx context.Context, o Host, progress io.Writer) (err error) {
	if err := o.validate(); err != nil {
		return err
	}
	if o.PhotoShare > 0 && o.PhotoDir == "" {
		return errors.New("give every machine the same folder of photos as --photos, or give --photo-share 0")
	}
	if !time.Now().Before(o.finish()) {
		return fmt.Errorf("a run from --start %d is already over; give every machine a later one", o.Start.Unix())
	}
	h := &host{Host: o, say: log.New(progress, "", log.Ltime)}
	if h.input, err = readSetting(o.Options); err != nil {
		return err
	}
	if (h.needsEmulator() || o.hasSites()) && o.Cluster == "" {
		return errors.New("uplinks, a hub_line, stalls and hubs at sites need emulated links; give --cluster")
	}
	h.timeline.Start, h.timeline.Epochs = o.Start, o.Warmup+o.Epochs
	h.plan = newRecord(o.Options, h.input)
	h.record = hostRecord{Node: o.Node.ID, Plan: o.Plan, Sent: map[netip.Addr]map[int64]int64{}}
	h.record.Plan.Start = o.Start.UTC()
	h.record.Plan.Workload, h.record.Plan.PhotoDir, h.record.Plan.Crest = "", "", ""

	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return err
	}
	switch _, isCloudlet := h.known[o.Node.ID]; {
	case o.Cluster != "" && o.Node.ID == "":
		return h.runPart(ctx)
	case o.Cluster != "":
		err = h.runHubBehindLine(ctx)
	case isCloudlet:
		err = h.runCloudlet(ctx)
	default:
		err = h.runTappedHub(ctx)
	}
	if err = errors.Join(err, context.Cause(ctx)); err != nil {
		return err
	}
	return h.record.write(filepath.Join(o.Dir, o.Node.ID+recordSuffix))
}

// fail notes a violation. The run goes on, since the other machines do.
func (h *host) fail(err error) {
	if err == nil {
		return
	}
	h.say.Printf("VIOLATION: %v", err)
	h.mu.Lock()
	defer h.mu.Unlock()
	if len(h.record.Failures) < maxViolationsShown {
		h.record.Failures = append(h.record.Failures, err.Error())
	}
}
