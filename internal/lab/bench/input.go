package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/model/fleet"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// syntheticPhotos is enough that few of a ranking's 75 photos are the same.
const syntheticPhotos = 1024

// input is a workload folder that has been checked, so that a bad line is
// found before the cluster starts.
type input struct {
	fleet                              *fleet.Fleet
	known                              map[string]fleet.Producer // the fleet, by ID
	faults                             []workload.Fault
	fleetFile, reportsFile, placesFile string // placesFile may be empty
	// districts holds the IDs of those that are ranked.
	districts []string
	// timeline lacks only its Start.
	timeline rehearsal.Timeline
	// photos is nil if none will be sent.
	photos *rehearsal.PhotoPool
	// calls chooses those of a run on several machines. Each machine shows it every report, so all choose the same.
	calls *callWatch
}

func readInput(o Options) (*input, error) {
	in, err := readSetting(o)
	if err != nil {
		return nil, err
	}
	photos, err := in.surveyReports(o)
	if err == nil && photos > 0 && o.PhotoShare > 0 {
		in.photos, err = photoPool(o, photos)
	}
	return in, err
}

// readSetting reads all of a workload but its reports.
func readSetting(o Options) (in *input, err error) {
	in = &input{
		calls:       newCallWatch(o, nil),
		known:       map[string]fleet.Producer{},
		fleetFile:   filepath.Join(o.Workload, workload.FleetFile),
		reportsFile: filepath.Join(o.Workload, workload.ReportsFile),
		timeline:    rehearsal.Timeline{WorkloadEpoch: o.WorkloadEpoch, Epoch: o.Epoch},
	}
	if in.fleet, err = fleet.Read(in.fleetFile); err != nil {
		return nil, err
	}
	places := filepath.Join(o.Workload, workload.PlacesFile)
	if _, err := os.Stat(places); err == nil {
		in.placesFile = places
	}
	if in.districts, err = readDistricts(o); err != nil {
		return nil, err
	}
	for _, p := range in.fleet.Producers {
		in.known[p.ID] = p
	}
	if in.faults, err = workload.ReadFaults(filepath.Join(o.Workload, workload.FaultsFile)); err != nil {
		return nil, err
	}
	for i, f := range in.faults {
		if _, ok := in.known[f.Producer]; !ok {
			return nil, fmt.Errorf("%s: fault %d: the producer %q is not in %s", workload.FaultsFile, i+1, f.Producer, workload.FleetFile)
		}
	}
	dark, err := darkness(o, in.fleet)
	in.faults = append(in.faults, dark...)
	return in, err
}

// surveyReports sets the timeline, and counts the photos within it.
func (in *input) surveyReports(o Options) (photos int, err error) {
	t := &in.timeline
	wanted := o.Warmup + o.Epochs
	err = rehearsal.File(in.reportsFile).Scan(func(line workload.Line) error {
		if t.Epochs == 0 {
			t.Origin = rehearsal.EpochStart(line.Received, o.WorkloadEpoch)
		}
		t.Epochs = max(t.Epochs, int(line.Received.Sub(t.Origin)/o.WorkloadEpoch)+1)
		if o.Epochs > 0 && t.Epochs > wanted {
			t.Epochs = wanted
			return rehearsal.ErrEnough
		}
		if _, ok := in.known[line.Producer]; !ok {
			return fmt.Errorf("the producer %q is not in %s", line.Producer, workload.FleetFile)
		}
		photos += line.PhotoCount
		return nil
	})
	if need := o.Warmup + max(o.Epochs, 1); err == nil && t.Epochs < need {
		err = fmt.Errorf("%s spans %d epochs of %s, and the run needs %d; lower --epochs, --warmup or --workload-epoch",
			in.reportsFile, t.Epochs, o.WorkloadEpoch, need)
	}
	return photos, err
}

// photoPool draws synthetic photos ahead of the run, which they would slow.
func photoPool(o Options, photos int) (*rehearsal.PhotoPool, error) {
	if o.PhotoDir != "" {
		return rehearsal.PhotosIn(o.PhotoDir, o.Seed)
	}
	pool := rehearsal.SyntheticPhotos(min(photos, syntheticPhotos), o.Seed)
	var painters errgroup.Group
	painters.SetLimit(runtime.GOMAXPROCS(0))
	for _, photo := range pool.Photos {
		painters.Go(func() error { photo.Bytes(); return nil })
	}
	return pool, painters.Wait()
}

// outages lays the faults on the timeline. Those that outlast it end soon
// after, so that every report can be acknowledged.
func (in *input) outages() (outages []rehearsal.Outage) {
	t := in.timeline
	limit := t.End().Add(min(t.Epoch, 10*time.Second))
	// Clamping first keeps the scaling from overflowing.
	span := time.Duration(t.Epochs+1) * t.WorkloadEpoch
	for _, f := range in.faults {
		o := rehearsal.Outage{Producer: f.Producer, Fault: f.Fault, From: t.At(min(f.At(), span)), To: t.At(min(f.At()+f.For(), span))}
		if o.To.After(limit) {
			o.To = limit
		}
		if o.From.Before(limit) {
			outages = append(outages, o)
		}
	}
	return outages
}
