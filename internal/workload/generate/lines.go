package generate

import (
	"fmt"
	"math"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/workload"
)

const (
	largestMesh = 20
	// The way through a mesh adds little to its terminal's delay and loss.
	meshRoundTripMs, meshLoss = 14, 0.002

	slowKbps, slowRoundTripMs = 22, 1800
	longestStall              = 70 * time.Second
	meanStallGap              = 30 * time.Minute

	fitfulUp, fitfulPeriod = 30 * time.Second, 10 * time.Minute
)

// lines puts some of a fleet into meshes, on slow links, and on links that are seldom up.
// It returns their stalls and silences.
func (r *land) lines(f *fleet.Fleet) (faults []workload.Fault) {
	d := newDice(keyLines, r.Seed)
	if r.HubLine != (fleet.HubLine{}) {
		f.HubLine = &r.HubLine
	}
	r.addMeshes(d, f)
	slow, fitful := r.cloudletsIn(r.Slow), r.cloudletsIn(r.Fitful)
	for _, i := range d.Perm(r.Cloudlets) {
		switch p := &f.Producers[i]; {
		case p.UplinkID != "":
		case slow > 0:
			slow--
			p.Kbps, p.RTTMs = slowKbps, slowRoundTripMs
			faults = append(faults, r.stalls(d, p.ID)...)
		case fitful > 0:
			fitful--
			faults = append(faults, r.silences(d, p.ID)...)
		}
	}
	return faults
}

func (o Options) cloudletsIn(share float64) int { return int(math.Round(share * float64(o.Cloudlets))) }

// addMeshes joins cloudlets of one district behind terminals that queue for up to 8 s.
func (r *land) addMeshes(d dice, f *fleet.Fleet) {
	var meshes [][]*cloudlet
	for _, t := range r.seats() {
		for left := t.cloudlets; len(left) > 0; {
			size := min(len(left), pick(d, []int{4, 8, 12, 16, largestMesh, largestMesh}))
			meshes, left = append(meshes, left[:size]), left[size:]
		}
	}
	shuffle(d, meshes)
	for n, wanted := 0, r.cloudletsIn(r.Meshed); wanted > 0; n++ {
		mesh := meshes[n][:min(len(meshes[n]), wanted)]
		wanted -= len(mesh)
		t := fleet.Terminal{ID: fmt.Sprintf("t%03d", n), Kbps: pick(d, []float64{128, 256, 384, 512}), RTTMs: r.roundTripMs(), Loss: r.Loss}
		t.QueueBytes = int(t.Kbps * 1000 / 8 * pick(d, []float64{1, 2, 4, 8}))
		f.Uplinks = append(f.Uplinks, t)
		for _, c := range mesh {
			p := &f.Producers[c.index]
			p.UplinkID, p.Kbps, p.RTTMs, p.Loss = t.ID, t.Kbps, meshRoundTripMs, min(meshLoss, r.Loss)
		}
	}
}

// stalls are mostly short, and seldom near longestStall.
func (r *land) stalls(d dice, producer string) (faults []workload.Fault) {
	gap := func() float64 { return math.Ceil(d.ExpFloat64() * meanStallGap.Seconds()) }
	for at := gap(); at < r.Duration.Seconds(); at += gap() {
		length := math.Ceil(math.Pow(longestStall.Seconds(), d.Float64()))
		faults = append(faults, workload.Fault{AtS: at, ForS: length, Producer: producer, Fault: workload.Stall})
		at += length
	}
	return faults
}

// silences leave a link up for fitfulUp in each fitfulPeriod.
func (r *land) silences(d dice, producer string) (faults []workload.Fault) {
	period, down := fitfulPeriod.Seconds(), (fitfulPeriod - fitfulUp).Seconds()
	for at := -math.Floor(d.between(0, down)); at < r.Duration.Seconds(); at += period {
		faults = append(faults, workload.Fault{AtS: max(at, 0), ForS: down + min(at, 0), Producer: producer, Fault: workload.Cut})
	}
	return faults
}
