package step

import (
	"encoding/binary"
	"math"
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/tally"
)

// people is a set of devices, as their rising hashes in four bytes each. It holds only the
// mostPeople lowest, which are a uniform sample of any more.
type people []byte

const mostPeople = 256

// highest returns the hash above which nothing is known of any device, so that those below stand for them.
func (p people) highest() uint32 {
	if len(p) < 4*mostPeople {
		return math.MaxUint32
	}
	return binary.BigEndian.Uint32(p[len(p)-4:])
}

// scaled returns how many of all devices some that are at most the highest stand for.
func (p people) scaled(n uint64) uint64 {
	return n * (math.MaxUint32 << 8 / max(uint64(p.highest()), 1)) >> 8
}

func (p people) size() uint64 { return p.scaled(uint64(len(p) / 4)) }

func (p people) devices() (devices []uint32) {
	for hash := range slices.Chunk(p, 4) {
		devices = append(devices, binary.BigEndian.Uint32(hash))
	}
	return devices
}

func (p people) with(more []uint32) (all people) {
	devices := slices.Compact(slices.Sorted(slices.Values(append(p.devices(), more...))))
	for _, device := range devices[:min(len(devices), mostPeople)] {
		all = binary.BigEndian.AppendUint32(all, device)
	}
	return all
}

// closedVotes calls each with the votes for the scheme's closed events, and where they belong.
func (r *run) closedVotes(at tally.Moment, each func(d tally.Drawn, event int, closed bool)) error {
	samples, err := r.source.Evidence(tally.Query{At: at, Stride: 1, Unmatched: r.scheme, Closed: true})
	if err != nil {
		return err
	}
	for i, sample := range samples {
		site := r.Rules.Site(r.Producers[i].ID)
		for _, d := range sample {
			if placed := r.scheme.Place(&d.Features, site, d.Before); placed.Event >= 0 && d.Weight > 0 {
				each(d, placed.Event, placed.Closed)
			}
		}
	}
	return nil
}

// rememberPeople asks whose reports the closings of the window closed, until every cloudlet has said.
func (r *run) rememberPeople(closings map[uint64]Closing) error {
	if r.Rules.Settings.Window == rules.WindowAll {
		return nil
	}
	devices := map[uint64][]uint32{}
	for seq := range r.Rules.ClosedAt(r.Epoch) {
		if closing, known := closings[seq]; known && !closing.Heard && closing.ReturnedIn == 0 {
			devices[seq] = nil
		}
	}
	if len(devices) == 0 {
		return nil
	}
	overlay := r.catalog.Overlay()
	err := r.closedVotes(tally.Early, func(d tally.Drawn, event int, closed bool) {
		for _, o := range overlay.Closings(r.scheme.Events[event].ID) {
			if _, wanted := devices[o.Seq]; wanted && closed && d.Before <= o.Seq {
				devices[o.Seq] = append(devices[o.Seq], d.Device())
			}
		}
	})
	for seq, more := range devices {
		closing := closings[seq]
		closing.People, closing.Heard = closing.People.with(more), len(r.Absent) == 0
		closings[seq] = closing
	}
	return err
}

// newPeople returns the part of a closed event's sum that is from people who had not reported
// it before its closings, and how many who had are reporting it again.
func (r *run) newPeople(e Scored) (fresh tally.Sum, repeaters uint64, _ error) {
	var known people
	for _, o := range r.catalog.Overlay().Closings(r.scheme.Events[e.Index].ID) {
		if !r.lapsed(o.Seq) {
			known = known.with(r.State.Closings[o.Seq].People.devices())
		}
	}
	earlier := known.devices()
	if len(earlier) == 0 {
		return e.Sum, 0, nil
	}
	newest := map[uint32]tally.Drawn{}
	err := r.closedVotes(tally.Final, func(d tally.Drawn, event int, closed bool) {
		if event == e.Index && !closed && d.Device() <= known.highest() {
			newest[d.Device()] = d
		}
	})
	// A vote of a thinned sample stands for several people. They are counted in 256ths.
	for device, d := range newest {
		if _, repeats := slices.BinarySearch(earlier, device); repeats {
			repeaters += d.Weight << 8 / d.Value
		} else {
			fresh.Add(tally.Sum{Score: d.Weight * r.scheme.Events[e.Index].Weight, Reporters: d.Weight << 8 / d.Value})
		}
	}
	if repeaters == 0 {
		return e.Sum, 0, err
	}
	fresh = tally.Sum{Score: min(known.scaled(fresh.Score), e.Score), Reporters: min(known.scaled(fresh.Reporters)>>8, e.Reporters)}
	return fresh, known.scaled(repeaters) >> 8, err
}
