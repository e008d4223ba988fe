package bench

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"

	"crest/internal/model/district"
	"crest/internal/model/fleet"
	"crest/internal/model/geo"
	"crest/internal/workload"
)

// darkness cuts off whole districts, in the seed's order, as long as they fit into the share o.Dark of the cloudlets.
func darkness(o Options, f *fleet.Fleet) (faults []workload.Fault, _ error) {
	if o.Dark == 0 {
		return nil, nil
	}
	borders, err := district.Read(filepath.Join(o.Workload, workload.DistrictsFile))
	if err != nil {
		return nil, fmt.Errorf("--dark needs a workload with districts: %w", err)
	}
	cloudlets := map[string][]string{}
	for _, p := range f.Producers {
		home := borders.HomeOf(geo.FromDegrees(p.Lat, p.Lon))
		cloudlets[home] = append(cloudlets[home], p.ID)
	}
	homes, most, epoch := slices.Sorted(maps.Keys(cloudlets)), int(math.Round(o.Dark*float64(len(f.Producers)))), o.WorkloadEpoch.Seconds()
	random := rand.New(rand.NewPCG(o.Seed, 0))
	for _, i := range random.Perm(len(homes)) {
		if len(faults)+len(cloudlets[homes[i]]) > most {
			continue
		}
		epochs := o.DarkFor + o.DarkSpread*random.Float64()
		for _, id := range cloudlets[homes[i]] {
			faults = append(faults, workload.Fault{AtS: o.DarkAt * epoch, ForS: epochs * epoch, Producer: id, Fault: workload.Cut})
		}
	}
	return faults, nil
}
