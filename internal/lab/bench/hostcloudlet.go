package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/sleep"
	"crest/internal/lab/bench/kernel"
	"crest/internal/ops/cluster"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

const (
	// heartbeat bounds how much earlier than the truth a power cut is dated.
	heartbeat = 500 * time.Millisecond
	slowKbps  = 20
)

// note is a line of the file from which a cloudlet's machine carries on after a
// power cut. With only a time, it says that the machine was on.
type note struct {
	At      time.Time
	Answer  *answer           `json:",omitempty"`
	Packet  *kernel.Packet    `json:",omitempty"`
	Down    *rehearsal.Outage `json:",omitempty"`
	Failure string            `json:",omitempty"`
}

// runCloudlet runs a cloudlet behind a shaped link, with its share of the reports and faults.
func (h *host) runCloudlet(ctx context.Context) error {
	share, err := h.readShare()
	if err != nil {
		return err
	}
	notes, err := h.resume()
	if err != nil {
		return err
	}
	defer notes.Close()
	setRate, release, err := h.shapeLink(notes)
	if err != nil {
		return err
	}
	defer release()
	if err := setRate(h.kbpsAt(time.Now())); err != nil {
		return err
	}
	supervisor, err := cluster.Start(&cluster.Cluster{Dir: h.Dir, Cloudlets: []cluster.Node{h.Node}}, cluster.Supervision{
		OnCrash: func(err error) { h.note(notes, note{Failure: err.Error()}) },
	})
	if err != nil {
		return err
	}
	defer supervisor.Stop()
	h.process = supervisor.Cloudlets[0]

	ctx, cancel := context.WithDeadline(ctx, h.finish())
	defer cancel()
	var running sync.WaitGroup
	running.Go(func() { h.injectFaults(ctx, setRate) })
	running.Go(func() { h.send(ctx, share, notes) })
	for sleep.For(ctx, heartbeat) {
		h.note(notes, note{})
	}
	running.Wait()
	return nil
}

// shapeLink takes over the cloudlet's link, and counts its bytes. Without a device it does
// neither, so that many cloudlets can share a machine.
func (h *host) shapeLink(notes io.Writer) (setRate func(kbps float64) error, release func(), err error) {
	if h.Device == "" {
		return func(kbps float64) error {
			if kbps != h.known[h.Node.ID].Kbps {
				return errors.New("a link cannot be cut or slowed without --device")
			}
			return nil
		}, func() {}, nil
	}
	hubs := slices.Index(h.Node.Command, cluster.HubsFlag) + 1
	if hubs == 0 || hubs == len(h.Node.Command) {
		return nil, nil, fmt.Errorf("the command of %s has no %s ADDRESSES", h.Node.ID, cluster.HubsFlag)
	}
	shaper, err := kernel.NewShaper(h.Device, strings.Split(h.Node.Command[hubs], ","))
	if err != nil {
		return nil, nil, err
	}
	stopTap, err := kernel.Tap(kernel.Offered, func(p kernel.Packet) { h.note(notes, note{Packet: &p}) })
	if err != nil {
		return nil, nil, errors.Join(err, shaper.Close())
	}
	return shaper.Set, func() { h.fail(errors.Join(stopTap(), shaper.Close())) }, nil
}

// readShare returns this cloudlet's reports, and makes room for their answers.
func (h *host) readShare() (share []*rehearsal.Delivery, err error) {
	if h.PhotoShare > 0 {
		if h.photos, err = rehearsal.PhotosIn(h.PhotoDir, h.Seed^xxhash.Sum64String(h.Node.ID)); err != nil {
			return nil, err
		}
	}
	c := &cloudletRecord{Photos: map[int][]int{}, Refusals: map[int]string{}}
	err = h.scanShares(func(line workload.Line, _ int, d *rehearsal.Delivery) {
		if line.Producer != h.Node.ID {
			return
		}
		if h.photos != nil {
			d.Photos = h.photos.Pick(line.PhotoCount, h.PhotoShare)
		}
		share, c.Share = append(share, d), chain(c.Share, d)
	})
	c.Shift, c.LagMs, c.WaitMs = make([]int64, len(share)), make([]int64, len(share)), make([]int64, len(share))
	h.record.Cloudlet = c
	return share, err
}

// scanShares calls fn with each report that is due, and its index in its cloudlet's share.
func (in *input) scanShares(fn func(line workload.Line, index int, d *rehearsal.Delivery)) error {
	t, counts, scanned := in.timeline, map[string]int{}, 0
	return rehearsal.File(in.reportsFile).Scan(func(line workload.Line) error {
		if len(counts) == 0 {
			t.Origin = rehearsal.EpochStart(line.Received, t.WorkloadEpoch)
		}
		index := counts[line.Producer]
		if due := t.At(max(line.Received.Sub(t.Origin), 0)); due.Before(t.End()) {
			counts[line.Producer]++
			d := newDelivery(line, index+1, due)
			scanned++
			in.calls.choose(d, scanned)
			fn(line, index, d)
		}
		return nil
	})
}

// chain adds a report to the hash of a share.
func chain(hash uint64, d *rehearsal.Delivery) uint64 {
	text, _ := json.Marshal(d.Report) // it came from JSON
	return xxhash.Sum64(fmt.Appendf(text, " %d %d", d.Due.UnixNano(), hash))
}

// resume takes in the notes of this run so far, and notes how long the machine was off.
func (h *host) resume() (*os.File, error) {
	path := filepath.Join(h.Dir, fmt.Sprintf("%s-%d.notes", h.Node.ID, h.Start.Unix()))
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	last := h.Start
	for line := range bytes.Lines(text) {
		// A power cut may tear a line. Its report is then sent again.
		if n := (note{}); json.Unmarshal(line, &n) == nil && (n.Answer == nil || n.Answer.Index < len(h.record.Cloudlet.Shift)) {
			h.record.apply(n)
			last = n.At
		}
	}
	if now := time.Now(); now.After(h.Start) {
		h.note(file, note{Down: &rehearsal.Outage{Producer: h.Node.ID, Fault: workload.Kill, From: last, To: now}})
	}
	return file, nil
}

// note begins with the line break, which also ends a torn line.
func (h *host) note(notes io.Writer, n note) {
	n.At = time.Now()
	line, _ := json.Marshal(n) // it holds nothing that JSON lacks
	h.mu.Lock()
	h.record.apply(n)
	_, err := notes.Write(append([]byte{'\n'}, line...))
	h.mu.Unlock()
	h.fail(err)
}

func (h *hostRecord) apply(n note) {
	switch {
	case n.Answer != nil:
		h.Cloudlet.add(n.Answer)
	case n.Packet != nil:
		h.count(n.At, *n.Packet)
	case n.Down != nil:
		h.Cloudlet.Down = append(h.Cloudlet.Down, *n.Down)
	case n.Failure != "" && len(h.Failures) < maxViolationsShown:
		h.Failures = append(h.Failures, n.Failure)
	}
}

// send posts each report that has no answer yet, when it is due.
func (h *host) send(ctx context.Context, share []*rehearsal.Delivery, notes io.Writer) {
	began, unanswered := time.Now(), map[*rehearsal.Delivery]int{}
	for i, d := range share {
		if h.record.Cloudlet.WaitMs[i] == 0 {
			unanswered[d] = i
		}
	}
	sender := rehearsal.NewSender([]cluster.Node{h.Node}, func(d *rehearsal.Delivery) {
		if d.Due.Before(began) {
			d.Sent = d.Due // a first try may have been saved before the power cut
		}
		h.note(notes, note{Answer: newAnswer(unanswered[d], d)})
	})
	for _, d := range share {
		if _, ok := unanswered[d]; ok && sleep.Until(ctx, d.Due) {
			sender.Send(ctx, d)
		}
	}
	sender.Wait()
}

// injectFaults brings the link and the process in line with the plan whenever that changes.
func (h *host) injectFaults(ctx context.Context, setRate func(kbps float64) error) {
	var changes []time.Time
	for _, o := range h.plan.outages[h.Node.ID] {
		changes = append(changes, o.From, o.To)
	}
	slices.SortFunc(changes, time.Time.Compare)
	for _, at := range changes {
		if !sleep.Until(ctx, at) {
			return
		}
		now := time.Now()
		h.fail(setRate(h.kbpsAt(now)))
		if h.suffers(workload.Kill, now) {
			h.process.Kill()
		} else {
			h.process.Revive()
		}
		if h.suffers(workload.Pause, now) {
			h.process.Pause()
		} else {
			h.process.Resume()
		}
	}
}

func (h *host) kbpsAt(t time.Time) float64 {
	switch kbps := h.known[h.Node.ID].Kbps; {
	case h.suffers(workload.Cut, t):
		return 0
	case h.suffers(workload.Slow, t):
		return min(kbps, slowKbps)
	default:
		return kbps
	}
}

func (h *host) suffers(fault string, t time.Time) bool {
	return slices.ContainsFunc(h.plan.outages[h.Node.ID], func(o rehearsal.Outage) bool {
		return o.Fault == fault && !t.Before(o.From) && t.Before(o.To)
	})
}
