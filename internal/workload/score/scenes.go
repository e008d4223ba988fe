package score

import (
	"fmt"
	"slices"

	"crest/internal/model/geo"
	"crest/internal/model/report"
	"crest/internal/workload"
)

const (
	// mostPins is how many of a true event's first pins decide where it is, if no facts do.
	mostPins = 200
	// A row joins far scenes if true events over farM from its largest one give it farPercent of
	// its votes from farPhones senders, or if it holds such an event of fewestPhones senders.
	farM       = 20_000
	farPercent = 20
	farPhones  = 3
)

// site is where a true event is.
type site struct {
	at geo.Point
	// home is the ID of its district, or empty.
	home string
}

func (t *truth) notePin(event int32, pin *report.Location) {
	if pin != nil && (pin.Lat != 0 || pin.Lon != 0) && event != noEvent && len(t.pins[event]) < mostPins {
		t.pins[event] = append(t.pins[event], geo.FromDegrees(pin.Lat, pin.Lon))
	}
}

// noteFacts takes a line of facts.jsonl.
func (t *truth) noteFacts(f workload.Facts) error {
	report, found := t.byID[t.hash(f.Producer, f.ID)]
	if !found || report == ambiguous || t.reports[report].event == noEvent {
		return fmt.Errorf("producer %q has no one report %q of a true event: generate the workload again, or remove its %s", f.Producer, f.ID, workload.FactsFile)
	}
	t.links[report] = f.Links
	t.pins[t.reports[report].event] = []geo.Point{geo.FromDegrees(f.Lat, f.Lon)}
	return nil
}

// locate puts each true event at the median of its pins, and in the district that has most of them.
func (t *truth) locate() {
	t.sites = make(map[int32]site, len(t.pins))
	for event, pins := range t.pins {
		var lats, lons []float64
		for _, pin := range pins {
			lat, lon := pin.Degrees()
			lats, lons = append(lats, lat), append(lons, lon)
		}
		slices.Sort(lats)
		slices.Sort(lons)
		t.sites[event] = site{geo.FromDegrees(lats[len(pins)/2], lons[len(pins)/2]), t.commonestDistrict(pins)}
	}
	t.pins = nil
}

func (t *truth) commonestDistrict(pins []geo.Point) (id string) {
	if t.Districts == nil {
		return ""
	}
	counts, most := map[string]int{}, 0
	for _, pin := range pins {
		if d, inside := t.Districts.At(pin); inside {
			here := t.Districts.All()[d].ID
			if counts[here]++; counts[here] > most {
				id, most = here, counts[here]
			}
		}
	}
	return id
}

// joinsFarScenes reports whether a row has more than stray reports of scenes far from its main one.
func (c *comparison) joinsFarScenes(r *rankedEvent) bool {
	located := slices.DeleteFunc(r.largestParts(), func(index int32) bool {
		_, known := c.sites[index]
		return !known
	})
	var far share
	for _, index := range located {
		if c.sites[index].at.Distance(c.sites[located[0]].at) <= farM {
			continue
		}
		if e := c.events[index]; e.phones >= fewestPhones && r.holds(e) {
			return true
		}
		far.votes, far.phones = far.votes+r.parts[index].votes, far.phones+r.parts[index].phones
	}
	return far.phones >= farPhones && far.atLeast(farPercent, &r.share)
}
