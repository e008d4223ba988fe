package bench

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/hub/ranker"
	"crest/internal/ops/netem"
)

// When each machine had finished each phase of an epoch, in a run on several. Times are in milliseconds after the epoch's end.

const (
	// ackBytes is the largest packet that only acknowledges.
	ackBytes = 60
	// Machines' clocks differ by mostSkewMs at most, and by earlyMs once that is corrected.
	mostSkewMs, earlyMs = 200, 50
	lastShown           = 5
)

// phase holds when each machine had finished it.
type phase map[string]int64

// by returns when so many percent of the machines had finished.
func (p phase) by(percent int) int64 {
	return slices.Sorted(maps.Values(p))[(len(p)*percent+99)/100-1]
}

// epochTrace is the way to the ranking that first covered every healthy cloudlet of an epoch.
type epochTrace struct {
	*gathering
	seen   sighting
	end    int64 // in Unix milliseconds
	leader *hostRecord
	// step is the ranking's own line, and learn that of the epoch's first Learn.
	step, learn hubLine

	// These are of the ranking's cloudlets. A push is the first message after the cut, and pulled has the last one of those that were asked again.
	evidence, cut, push, pulled phase
	pushBytes                   map[string]int
	// behind is how far each machine's clock was behind the leader's, by the folder of its records.
	behind map[string]int64
}

// explain describes each timed epoch whose leader has traced it.
func (g *gathering) explain() (lines []string) {
	for _, e := range g.rec.timed() {
		if t := g.trace(e); t != nil {
			lines = append(lines, fmt.Sprintf("Epoch %d, revision %d, by %s, in ms after the cut:", e.Number-g.rec.epochs[0].Number+1, t.seen.Revision, t.leader.Node))
			lines = slices.Concat(lines, t.phases(e), t.outcome(e), t.shares(), t.last())
		}
	}
	return lines
}

func (g *gathering) trace(e *epochRecord) *epochTrace {
	seen, covered := g.rec.covering(e)
	t := &epochTrace{gathering: g, seen: seen, end: g.rec.end(e.Number).UnixMilli(), evidence: phase{}, cut: phase{}, push: phase{}, pulled: phase{}, pushBytes: map[string]int{}}
	for _, h := range g.hubs {
		for _, line := range h.Hub.Usage.Traced {
			switch {
			case !covered || line.Epoch != e.Number:
			case line.Revision == seen.Revision:
				t.leader, t.step = h, line
			case line.Revision == 0 && (t.learn.Committed == 0 || line.Committed < t.learn.Committed):
				t.learn = line
			}
		}
	}
	if t.leader == nil {
		return nil
	}
	counted := map[string]bool{}
	for _, p := range seen.Producers {
		counted[p.ID] = true
	}
	for _, m := range t.learn.Messages {
		if m.Way == "in" && m.At <= t.learn.Computed && counted[m.Cloudlet] {
			t.evidence[m.Cloudlet] = m.At - t.end
		}
	}
	var after []ranker.Traced
	for _, line := range t.leader.Hub.Usage.Traced {
		after = append(after, slices.DeleteFunc(slices.Clone(line.Messages), func(m ranker.Traced) bool {
			return m.At < t.end || m.At > t.step.Computed || !counted[m.Cloudlet]
		})...)
	}
	t.follow(after)
	if len(t.push) == 0 {
		return nil
	}
	return t
}

// follow takes in the messages between the cut and the ranking.
func (t *epochTrace) follow(messages []ranker.Traced) {
	slices.SortStableFunc(messages, func(a, b ranker.Traced) int { return cmp.Compare(a.At, b.At) })
	asked := map[string]bool{}
	for _, m := range messages {
		_, pushed := t.push[m.Cloudlet]
		switch id := m.Cloudlet; {
		case m.Way == "out":
			asked[id] = true
		case !pushed:
			t.push[id], t.pushBytes[id] = m.At-t.end, m.Bytes
		case asked[id]:
			t.pulled[id] = m.At - t.end
		}
	}
	if !slices.ContainsFunc(messages, func(m ranker.Traced) bool { return m.Way == "copy" }) { // Copies wait at the hub.
		t.compareClocks()
	}
	for id, at := range t.push {
		if sent := t.sentBy(id, t.end-earlyMs, t.end+at); len(sent) > 0 {
			t.cut[id] = max(sent[0].Sent-t.end, 0)
		}
	}
}

// compareClocks goes by the quickest quarter of each machine's pushes, which were one packet, and met no queue at the hub.
func (t *epochTrace) compareClocks() {
	gaps := map[string]phase{}
	for id, at := range t.push {
		if sent := t.sentBy(id, t.end-mostSkewMs, t.end+at); len(sent) > 0 && sent[0].Arrived != 0 {
			machine := t.cloudlets[id].folder
			if gaps[machine] == nil {
				gaps[machine] = phase{}
			}
			gaps[machine][id] = t.end + at - sent[0].Arrived
		}
	}
	t.behind = map[string]int64{}
	for machine, gap := range gaps {
		t.behind[machine] = min(max(gap.by(25), -mostSkewMs), mostSkewMs)
	}
}

// sentBy returns the packets with data that a cloudlet sent between two times, by the leader's clock.
func (t *epochTrace) sentBy(id string, from, to int64) (sent []passage) {
	h := t.cloudlets[id]
	if h == nil {
		return nil
	}
	for _, p := range h.Cloudlet.Passages {
		if p.Sent += t.behind[h.folder]; !p.Down && p.Bytes > ackBytes && p.Sent >= from && p.Sent <= to {
			sent = append(sent, p)
		}
	}
	return sent
}

func (t *epochTrace) phases(e *epochRecord) (lines []string) {
	led, read, districts := phase{}, phase{}, phase{}
	for _, at := range t.leader.Hub.Usage.Led {
		if at := at.UnixMilli(); at > t.end && at < t.step.Computed {
			led[t.leader.Node] = at - t.end
		}
	}
	for _, h := range t.hubs {
		own := h.Hub.Epochs[e.Number-t.rec.epochs[0].Number]
		if seen, covered := t.rec.covering(own); covered {
			if read[h.Node] = seen.At.UnixMilli() - t.end; !own.Districts[seen.Revision].At.IsZero() {
				districts[h.Node] = own.Districts[seen.Revision].At.UnixMilli() - t.end
			}
		}
	}
	add := func(name string, p phase) {
		if len(p) > 0 {
			lines = append(lines, fmt.Sprintf("  %-18s half %7d, 90%% %7d, last %7d, of %d", name, p.by(50), p.by(90), p.by(100), len(p)))
		}
	}
	once := func(name string, at int64) {
		if at != 0 {
			lines = append(lines, fmt.Sprintf("  %-18s %d", name, at-t.end))
		}
	}
	add("evidence arrived", t.evidence)
	once("Learn computed", t.learn.Computed)
	once("Learn committed", t.learn.Committed)
	add("cut made and sent", t.cut)
	add("took the lead", led)
	add("push arrived", t.push)
	add("asked again", t.pulled)
	once("ranked", t.step.Computed)
	once("committed", t.step.Committed)
	add("read at a hub", read)
	add("districts read", districts)
	photos := phase{}
	for i, wait := range t.rec.photoWaits(e, 1) {
		photos[fmt.Sprint(i)] = wait.Milliseconds()
	}
	add("a first photo", photos)
	return lines
}

// outcome describes the epoch's first ranking, which may have lacked cloudlets, and what the epoch cost each hub.
func (t *epochTrace) outcome(e *epochRecord) (lines []string) {
	first, cut := e.Revisions[0], time.UnixMilli(t.end)
	lines = append(lines, fmt.Sprintf("  the first of %d revisions was read at %d, and lacked %d healthy cloudlets",
		e.newest().Revision, first.At.Sub(cut).Milliseconds(), len(t.rec.uncovered(first))))
	for _, h := range t.hubs {
		lines = append(lines, fmt.Sprintf("  %s used %.0f CPU-s, from half an epoch before the cut until half after",
			h.Node, h.Hub.Usage.cpuBetween(cut.Add(-t.rec.epoch/2), cut.Add(t.rec.epoch/2))))
	}
	return lines
}

// last describes the cloudlets whose pushes came last.
func (t *epochTrace) last() (lines []string) {
	ids := slices.SortedFunc(maps.Keys(t.push), func(a, b string) int { return cmp.Or(cmp.Compare(t.push[b], t.push[a]), strings.Compare(a, b)) })
	for _, id := range ids[:min(len(ids), lastShown)] {
		sent, lost := t.sentBy(id, t.end-earlyMs, t.end+t.push[id]-t.oneWay(id)), 0
		for _, p := range sent {
			if p.Arrived == 0 {
				lost++
			}
		}
		line := fmt.Sprintf("  last: %s at %d, %d bytes over %g kbps and %d ms, sent from %d in %d packets, of which %d were lost",
			id, t.push[id], t.pushBytes[id], t.known[id].Kbps, t.oneWay(id), t.cut[id], len(sent), lost)
		if !t.rec.healthy(id, time.UnixMilli(t.end), t.seen.At) {
			line += "; it had a fault"
		}
		lines = append(lines, line)
	}
	return lines
}

// oneWay is the delay of a cloudlet's link and terminal.
func (t *epochTrace) oneWay(id string) int64 {
	terminal, _ := t.fleet.TerminalOf(t.known[id])
	return (netem.OwnShape(t.known[id]).Delay + netem.TerminalShape(terminal).Delay).Milliseconds()
}
