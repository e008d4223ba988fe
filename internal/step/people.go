package step

import (
	"cmp"
	"encoding/binary"
	"maps"
	"math"
	"slices"

	"crest/internal/model/rules"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// people is a set of devices, known by their hashes. Of a large one only the lowest are
// known, which are a uniform sample of the rest.
type people struct {
	// Hashes rise, and take four bytes each.
	Hashes []byte `json:"hashes,omitempty"`
	// Last, unless it is zero, is the hash above which nothing is known.
	Last uint32 `json:"last,omitempty"`
}

// Every step stores the state and sends it to the other hubs, so all closings together keep at
// most mostPeople, and at most mostRemembering closings keep any.
const mostPeople, mostRemembering = 8192, 256

func (p people) last() uint32 { return cmp.Or(p.Last, math.MaxUint32) }

func (p people) devices() (devices []uint32) {
	for hash := range slices.Chunk(p.Hashes, 4) {
		devices = append(devices, binary.BigEndian.Uint32(hash))
	}
	return devices
}

// with adds the devices of a set that is known up to last.
func (p people) with(more []uint32, last uint32) (all people) {
	last = min(last, p.last())
	devices := slices.DeleteFunc(append(p.devices(), more...), func(device uint32) bool { return device > last })
	for _, device := range slices.Compact(slices.Sorted(slices.Values(devices))) {
		all.Hashes = binary.BigEndian.AppendUint32(all.Hashes, device)
	}
	if last < math.MaxUint32 {
		all.Last = max(last, 1)
	}
	return all
}

func (p people) known() int { return len(p.Hashes) / 4 }

func (p people) size() uint64 { return scaled(uint64(p.known()), p.last()) }

// thinned returns a sample of at most so many, which is at least one.
func (p people) thinned(most int) people {
	if p.known() <= most {
		return p
	}
	return p.with(nil, p.devices()[most-1])
}

// fitPeople gives each closing an equal share of mostPeople, and what a small one leaves to the others.
// Past mostRemembering, the oldest whose events have faded or returned forget theirs first, so anyone is new there.
func fitPeople(closings map[uint64]Closing, live map[uint64]bool) {
	var current, faded []uint64
	for _, seq := range slices.Backward(slices.Sorted(maps.Keys(closings))) {
		switch {
		case closings[seq].People.known() == 0:
		case live[seq]:
			current = append(current, seq)
		default:
			faded = append(faded, seq)
		}
	}
	keep := func(seq uint64, kept people) {
		closing := closings[seq]
		closing.People = kept
		closings[seq] = closing
	}
	all := slices.Concat(current, faded)
	kept := all[:min(len(all), mostRemembering)]
	for _, seq := range all[len(kept):] {
		keep(seq, people{})
	}
	slices.SortStableFunc(kept, func(a, b uint64) int { return cmp.Compare(closings[a].People.known(), closings[b].People.known()) })
	room := mostPeople
	for i, seq := range kept {
		keep(seq, closings[seq].People.thinned(room/(len(kept)-i)))
		room -= closings[seq].People.known()
	}
}

// scaled returns what a sum over the devices up to last stands for among all.
func scaled(sum uint64, last uint32) uint64 {
	return sum * (math.MaxUint32 << 8 / max(uint64(last), 1)) >> 8
}

// closedVote is a person's word on a closed event, from before or after its closing.
type closedVote struct {
	tally.Drawn
	producer, event int
	// stands is false if its sender has corrected, withdrawn or ended it.
	closed, stands bool
}

// closedVotes samples the people who report the scheme's closed events. It has all whose device is at most last.
func (r *run) closedVotes(at tally.Moment) (votes []closedVote, last uint32, _ error) {
	samples, err := r.source.Evidence(tally.Query{At: at, Stride: 1, Unmatched: r.scheme, Closed: true})
	if err != nil {
		return nil, 0, err
	}
	last = math.MaxUint32
	for i, sample := range samples {
		site := r.Rules.Site(r.Producers[i].ID)
		corrected, ended := tally.Corrected(sample), r.scheme.Ended(sample, site)
		for _, d := range sample {
			if placed := r.scheme.Place(&d.Features, site, d.Before); placed.Event >= 0 && d.Weight > 0 {
				votes = append(votes, closedVote{d, i, placed.Event, placed.Closed, !corrected[d.Seq] && !ended[d.Seq]})
				last = min(last, tally.LastDevice(d.Weight))
			}
		}
	}
	return votes, last, nil
}

// rememberPeople asks whose reports some closings of the window closed, unless every cloudlet has said.
func (r *run) rememberPeople(closings map[uint64]Closing, at tally.Moment, asks func(seq uint64) bool) error {
	if r.Rules.Settings.Window == rules.WindowAll {
		return nil
	}
	devices := map[uint64][]uint32{}
	for seq := range r.Rules.ClosedAt(r.Epoch) {
		if closing, known := closings[seq]; known && !closing.Heard && closing.ReturnedIn == 0 && asks(seq) {
			devices[seq] = nil
		}
	}
	if len(devices) == 0 {
		return nil
	}
	votes, last, err := r.closedVotes(at)
	if err != nil {
		return err
	}
	overlay := r.catalog.Overlay()
	for _, v := range votes {
		for _, o := range overlay.Closings(r.scheme.Events[v.event].ID) {
			if _, wanted := devices[o.Seq]; wanted && v.closed && v.Before <= o.Seq {
				devices[o.Seq] = append(devices[o.Seq], v.Device())
			}
		}
	}
	for seq, more := range devices {
		closing := closings[seq]
		if len(r.Absent) > 0 && r.isFirstUnder(seq) {
			more = append(more, r.rankedBefore(seq)...)
		}
		closing.People, closing.Heard = closing.People.with(more, last), len(r.Absent) == 0 && r.isFirstUnder(seq)
		closings[seq] = closing
	}
	live := map[uint64]bool{}
	now := r.catalog
	if !r.current() {
		now = r.State.Catalog
	}
	overlay = now.Overlay()
	for _, e := range now.Events {
		for _, o := range overlay.Closings(e.ID) {
			live[o.Seq] = closings[o.Seq].ReturnedIn == 0
		}
	}
	fitPeople(closings, live)
	return nil
}

// rankedBefore returns the senders of the trail's reports that a ruling has surely closed. By the time
// that a missing cloudlet can say who its own were, they may have left the window.
func (r *run) rankedBefore(seq uint64) (devices []uint32) {
	overlay, made := r.catalog.Overlay(), r.ruling(seq).At
	for _, report := range r.trail {
		if report.Sender == 0 || report.Features == nil || r.Rules.Settings.End(report.From).After(made) {
			continue
		}
		event := r.scheme.Match(report.Features, report.Site)
		if event >= 0 && slices.ContainsFunc(overlay.Closings(r.scheme.Events[event].ID), func(o catalog.Order) bool { return o.Seq == seq }) {
			devices = append(devices, report.Sender)
		}
	}
	return devices
}

// isFirstUnder reports whether the step's epoch is the first under a ruling. Later windows lack its oldest reports.
func (r *run) isFirstUnder(seq uint64) bool { return r.ruling(seq).FromEpoch >= r.Epoch }

// recallPeople is rememberPeople for a ranking of a closing's first epoch that may have a cloudlet which Learn lacked.
// By the time that such a cloudlet is back, only that epoch's window may have its closed reports.
func (r *run) recallPeople() error {
	if r.State.Learned == r.Epoch && !r.hasOneThatLearnLacked() {
		return nil
	}
	state := *r.State
	state.Closings, r.State = maps.Clone(state.Closings), &state
	return r.rememberPeople(state.Closings, tally.Final, r.isFirstUnder)
}

// turnout tells the people of a closed event's sum apart.
type turnout struct {
	// fresh is the part of the sum from people who had not reported it before its closings. If that
	// is estimated from a sample, it may well be as much as most, which is otherwise the same.
	fresh, most tally.Sum
	// repeaters had, and are reporting it again.
	repeaters uint64
}

// unseenInSample is how many people a sample may be expected to hold, and hold none, about once in a thousand times.
const unseenInSample = 7

func (r *run) turnoutOf(e Scored) (turnout, error) {
	var fresh tally.Sum
	var repeaters uint64
	var known people
	for _, o := range r.catalog.Overlay().Closings(r.scheme.Events[e.Index].ID) {
		if theirs := r.State.Closings[o.Seq].People; !r.lapsed(o.Seq) {
			known = known.with(theirs.devices(), theirs.last())
		}
	}
	earlier := known.devices()
	if len(earlier) == 0 {
		return turnout{fresh: e.Sum, most: e.Sum}, nil
	}
	votes, last, err := r.closedVotes(tally.Final)
	last = min(last, known.last())
	// As in a score, a sender counts once, and so do the forwards of one text at a cloudlet.
	type voice struct {
		producer int
		hash     uint32
	}
	counted := map[voice]bool{}
	for _, v := range slices.Backward(votes) {
		sender, text := voice{v.producer, v.Device()}, voice{v.producer, v.Voice()}
		_, repeats := slices.BinarySearch(earlier, v.Device())
		switch {
		case v.event != e.Index || v.closed || v.Device() > last || counted[sender]:
		case repeats:
			counted[sender] = true
			repeaters++
		case v.stands && !counted[text]:
			counted[sender], counted[text] = true, true
			fresh.Add(tally.Sum{Score: v.Value * r.scheme.Events[e.Index].Weight, Reporters: 1})
		}
	}
	if repeaters == 0 {
		return turnout{fresh: e.Sum, most: e.Sum}, err
	}
	among := func(sampled tally.Sum) tally.Sum {
		return tally.Sum{Score: min(scaled(sampled.Score, last), e.Score), Reporters: min(scaled(sampled.Reporters, last), e.Reporters)}
	}
	most := fresh
	if last < math.MaxUint32 {
		newest := uint64(max(r.Rules.Settings.Window, 1)) * r.scheme.Events[e.Index].Weight
		most.Add(tally.Sum{Score: fresh.Score + unseenInSample*newest, Reporters: fresh.Reporters + unseenInSample})
	}
	return turnout{among(fresh), among(most), scaled(repeaters, last)}, nil
}
