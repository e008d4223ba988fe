package generate

import (
	"math"

	"crest/internal/model/fleet"
	"crest/internal/workload"
)

// fleet gives each cloudlet a link whose rate has nothing to do with its load.
// One in twenty has a clock that is wrong by up to a day.
func (r *land) fleet(d dice) *fleet.Fleet {
	f := new(fleet.Fleet)
	for _, c := range r.cloudlets.items {
		p := fleet.Producer{
			ID:         c.id,
			Kbps:       pick(d, []float64{64, 64, 96, 128, 128, 256, 384, 512}),
			RTTMs:      r.roundTripMs(),
			Loss:       r.Loss,
			ClockSkewS: math.Round(20*d.NormFloat64()) / 10,
		}
		if d.chance(0.05) {
			p.ClockSkewS = math.Round(d.between(-86400, 86400))
		}
		p.Lat, p.Lon = r.degrees(c.at)
		f.Producers = append(f.Producers, p)
	}
	return f
}

// faults gives each faulty cloudlet one fault in every six epochs, of up to two
// epochs. Half begin just before an epoch's end, where they hurt most.
func (r *land) faults(d dice) []workload.Fault {
	const spacing = 6
	kinds := []string{workload.Cut, workload.Slow, workload.Kill, workload.Pause}
	first, ends := r.epochEnds()
	epoch := r.Epoch.Seconds()
	faults := []workload.Fault{}
	for i, c := range d.Perm(r.Cloudlets)[:int(math.Ceil(r.Faulty*float64(r.Cloudlets)-1e-9))] {
		for n := d.IntN(min(spacing, max(ends, 1))); n < max(ends, 1); n += spacing {
			early := d.between(0, epoch)
			if d.chance(0.5) {
				early = d.between(0, min(1, epoch/10))
			}
			at := min(first.Seconds()+float64(n)*epoch, r.Duration.Seconds()) - early
			faults = append(faults, workload.Fault{
				AtS:      math.Floor(max(at, 0)*1000) / 1000,
				ForS:     math.Round(d.between(0.3, 2)*epoch*1000) / 1000,
				Producer: r.cloudlets.items[c].id,
				Fault:    kinds[i%len(kinds)],
			})
		}
	}
	return faults
}
