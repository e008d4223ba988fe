package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"crest/internal/base/ports"
	"crest/internal/base/sleep"
	"crest/internal/model/fleet"
	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
	"crest/internal/ops/rehearsal"
	"crest/internal/workload"
)

// With emulated links a machine needs no root, and can hold many cloudlets. Each terminal is emulated
// on the machine of its cloudlets, and each hub's line on the machine of that hub.

// runHubBehindLine runs a hub at an emulated site.
func (h *host) runHubBehindLine(ctx context.Context) error {
	c, err := cluster.Load(h.Cluster)
	if err != nil {
		return err
	}
	if h.site, err = h.openSite(c); err != nil {
		return err
	}
	h.Token = c.Token
	err = errors.Join(h.runHub(ctx), h.site.close())
	h.record.Overflow = overflowOf(&rehearsal.SharedLines{Hubs: []*netem.Line{h.site.line}})
	return err
}

// moveNode copies a node's settings into the machine's folder, as edit leaves them.
func (h *host) moveNode(node cluster.Node, kind string, edit func(settings map[string]any) error) (cluster.Node, error) {
	var settings map[string]any
	text, err := os.ReadFile(node.Config)
	if err := cmp.Or(err, json.Unmarshal(text, &settings)); err != nil {
		return node, err
	}
	if err := edit(settings); err != nil {
		return node, err
	}
	text, _ = json.Marshal(settings) // it came from JSON
	node.Config = filepath.Join(h.Dir, node.ID+".json")
	node.Command = []string{h.Crest, kind, "--config", node.Config}
	return node, os.WriteFile(node.Config, text, 0o600)
}

// moveAddress moves one setting to the nth of loopback's addresses, and returns what it was and is.
func moveAddress(settings map[string]any, setting string, n int) (was, now string, _ error) {
	free, err := ports.Free(1)
	if err != nil {
		return "", "", err
	}
	own := netip.AddrFrom4([4]byte{127, 1, byte(n / 250), byte(1 + n%250)})
	was, now = fmt.Sprint(settings[setting]), netip.AddrPortFrom(own, netip.MustParseAddrPort(free[0]).Port()).String()
	settings[setting] = now
	return was, now, nil
}

// partOf deals out a fleet, and returns one machine's part. The cloudlets behind a terminal stay together.
func partOf(f *fleet.Fleet, part, parts int) *fleet.Fleet {
	meshed := map[string]int{}
	for _, p := range f.Producers {
		meshed[p.UplinkID]++
	}
	own, sizes, dealt := &fleet.Fleet{}, make([]int, parts), map[string]int{}
	deal := func(cloudlets int) int {
		smallest := slices.Index(sizes, slices.Min(sizes))
		sizes[smallest] += cloudlets
		return smallest
	}
	for _, t := range f.Uplinks {
		if dealt[t.ID] = deal(meshed[t.ID]); dealt[t.ID] == part {
			own.Uplinks = append(own.Uplinks, t)
		}
	}
	for _, p := range f.Producers {
		to := dealt[p.UplinkID]
		if p.UplinkID == "" {
			to = deal(1)
		}
		if to == part {
			own.Producers = append(own.Producers, p)
		}
	}
	return own
}

// partCluster returns the cloudlets of a part, with settings for this machine.
func (h *host) partCluster(part *fleet.Fleet) (*cluster.Cluster, error) {
	whole, err := cluster.Load(h.Cluster)
	if err != nil {
		return nil, err
	}
	var hubs []string
	for _, hub := range whole.Hubs {
		hubs = append(hubs, hub.Link)
	}
	c := &cluster.Cluster{Dir: h.Dir}
	for n, node := range whole.Cloudlets {
		if !slices.ContainsFunc(part.Producers, func(p fleet.Producer) bool { return p.ID == node.ID }) {
			continue
		}
		var address string
		node, err := h.moveNode(node, "cloudlet", func(settings map[string]any) (err error) {
			_, address, err = moveAddress(settings, "http", n)
			return err
		})
		if err != nil {
			return nil, err
		}
		node.URL, node.Command = "http://"+address, append(node.Command, cluster.HubsFlag, strings.Join(hubs, ","))
		c.Cloudlets = append(c.Cloudlets, node)
	}
	return c, nil
}

// runPart runs some cloudlets with their reports and faults, and writes a record for each.
func (h *host) runPart(ctx context.Context) error {
	if h.Part < 0 || h.Part >= h.Parts {
		return errors.New("give a hub's ID as --node, or --parts and a --part from 0 to one less")
	}
	part, began := partOf(h.fleet, h.Part, h.Parts), time.Now()
	c, err := h.partCluster(part)
	if err != nil {
		return err
	}
	rig, err := rehearsal.Start(ctx, c, part, rehearsal.Conditions{Seed: h.Seed<<16 + uint64(h.Part), Burst: h.Burst, Remote: true}, h.fail)
	if err != nil {
		return err
	}
	defer rig.Stop()
	if h.say.Printf("%d cloudlets are ready, %.0f s before the start.", len(c.Cloudlets), time.Until(h.Start).Seconds()); time.Now().After(h.Start) {
		h.fail(errors.New("the cloudlets were not ready at --start"))
	}

	running, cancel := context.WithDeadline(ctx, h.finish())
	defer cancel()
	var faults sync.WaitGroup
	for _, p := range part.Producers {
		for _, o := range h.plan.outages[p.ID] {
			faults.Go(func() { rig.Inject(running, o) })
		}
	}
	passages, activities := map[string]func() []passage{}, map[string]func() []activity{}
	for i, node := range c.Cloudlets {
		if passages[node.ID] = h.plan.tapCuts(rig.Stations[node.ID]); i%sampledOneIn == 0 {
			activities[node.ID] = h.plan.sampleActivity(node.Command, nil)
		}
	}
	records, err := h.sendShares(running, c.Cloudlets)
	if err != nil {
		cancel()
	}
	<-running.Done()
	faults.Wait()
	rig.Stop()
	h.record.Overflow = overflowOf(rig.Lines)
	for _, p := range part.Producers {
		h.record.Node, h.record.Cloudlet = p.ID, records[p.ID]
		records[p.ID].Passages = passages[p.ID]()
		if stop := activities[p.ID]; stop != nil {
			records[p.ID].Activity = stop()
		}
		for _, d := range []netem.Direction{netem.Up, netem.Down} {
			records[p.ID].Offered[d] = bySecond(rig.Stations[p.ID], d, began)
		}
		err = cmp.Or(err, context.Cause(ctx), h.record.write(filepath.Join(h.Dir, p.ID+recordSuffix)))
		h.record.Failures, h.record.Overflow = nil, overflow{}
	}
	return err
}

func bySecond(s *rehearsal.Station, d netem.Direction, since time.Time) map[int64]int64 {
	offered := map[int64]int64{}
	for second := since.Unix(); second <= time.Now().Unix(); second++ {
		if bytes := s.Offered(d, time.Unix(second, 0), time.Unix(second+1, 0)); bytes > 0 {
			offered[second] = bytes
		}
	}
	return offered
}

// sendShares posts each report of some cloudlets when it is due, and returns what became of them.
func (h *host) sendShares(ctx context.Context, cloudlets []cluster.Node) (records map[string]*cloudletRecord, err error) {
	records = map[string]*cloudletRecord{}
	for _, node := range cloudlets {
		records[node.ID] = &cloudletRecord{Photos: map[int][]int{}, Refusals: map[int]string{}}
	}
	if h.PhotoShare > 0 {
		if h.photos, err = rehearsal.PhotosIn(h.PhotoDir, h.Seed+uint64(h.Part)); err != nil {
			return records, err
		}
	}
	unanswered := map[*rehearsal.Delivery]int{}
	sender := rehearsal.NewSender(cloudlets, func(d *rehearsal.Delivery) {
		h.mu.Lock()
		defer h.mu.Unlock()
		records[d.Producer].add(newAnswer(unanswered[d], d))
		delete(unanswered, d)
	})
	defer sender.Wait()
	return records, h.scanShares(func(line workload.Line, index int, d *rehearsal.Delivery) {
		c := records[line.Producer]
		if c == nil {
			return
		}
		if h.photos != nil {
			d.Photos = h.photos.Pick(line.PhotoCount, h.PhotoShare)
		}
		h.mu.Lock()
		c.Share, unanswered[d] = chain(c.Share, d), index
		c.Shift, c.LagMs, c.WaitMs = append(c.Shift, 0), append(c.LagMs, 0), append(c.WaitMs, 0)
		h.mu.Unlock()
		if sleep.Until(ctx, d.Due) {
			sender.Send(ctx, d)
		}
	})
}
