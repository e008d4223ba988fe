package upgrader

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/base/sleep"
	"crest/internal/hub/rollout"
	"crest/internal/ops/client"
	"crest/internal/upgrade/release"
)

// Order is an upgrade to begin.
type Order struct {
	// Programs has one for each platform. From are those that cloudlets run, if the hubs do not.
	Programs, From []*Program
	Key            ed25519.PrivateKey
	By             string
}

// Begin signs a release and hands it to a hub, unless the hubs are at work on the same programs. It returns the serial.
func Begin(ctx context.Context, hub *client.Client, o Order) (int64, error) {
	status, err := hub.Status(ctx)
	if err != nil {
		return 0, err
	}
	last, err := hub.Upgrade(ctx)
	if err != nil {
		return 0, err
	}
	m := release.Manifest{Cluster: status.Cluster, Serial: last.Serial + 1, Name: o.Programs[0].Name, Programs: map[string]sealed.File{}}
	// Hubs that have lost their folders know no serial, and the cloudlets take none below their last.
	m.Serial = max(m.Serial, time.Now().UnixMilli())
	for _, p := range o.Programs {
		if _, twice := m.Programs[p.Platform]; twice {
			return 0, fmt.Errorf("two of the programs are for %s; give one", p.Platform)
		}
		m.Programs[p.Platform] = p.File
	}
	if isStaging(last) && !lacksSource(last) && maps.Equal(last.Programs, m.Programs) && len(o.From) == 0 && failure(last) == nil {
		return last.Serial, nil
	}
	order := rollout.Order{Release: new(release.Sign(m, o.Key)), By: o.By}
	for _, p := range o.From {
		order.Bases = append(order.Bases, p.File)
	}
	for _, p := range slices.Concat(o.Programs, o.From) {
		if _, err := hub.SendProgram(ctx, p.Content); err != nil {
			return 0, err
		}
	}
	_, err = hub.OrderUpgrade(ctx, order)
	return m.Serial, err
}

func isStaging(p *rollout.Progress) bool {
	return p.Phase == rollout.Staging || p.Phase == rollout.Hurrying
}

// lacksSource reports whether no hub in reach has the programs that are being staged.
func lacksSource(p *rollout.Progress) bool {
	return isStaging(p) && !slices.ContainsFunc(p.Hubs, func(n rollout.Node) bool { return n.State != release.Lacking && n.State != rollout.Away })
}

const (
	followGap = 500 * time.Millisecond
	// relinking is how long after the switch a node that had the release is expected back.
	relinking = time.Minute
)

// Follow prints the upgrade's progress until every node in reach runs the release, or one has failed. The hubs restart meanwhile, so it asks any,
// and passes over one that has yet to hear of the serial.
func Follow(ctx context.Context, serial int64, hubs func(context.Context) (*client.Client, error), out io.Writer) error {
	var said string
	lastSeen, hadSource := map[string]time.Time{}, time.Now()
	for ok := true; ok; ok = sleep.For(ctx, followGap) {
		p, err := ask(ctx, hubs)
		if refusal, refused := errors.AsType[*client.Error](err); refused && refusal.Status < 500 {
			return err
		}
		if err != nil || p.Serial >= serial && !lacksSource(p) {
			hadSource = time.Now()
		} else if time.Since(hadSource) > relinking {
			return errors.New("no hub in reach has the release; run `crest upgrade` with it again")
		}
		if err != nil || p.Serial < serial {
			continue
		}
		if now := Summary(p); now != said {
			said = now
			fmt.Fprintln(out, now)
		}
		if p.Phase == rollout.Cancelled {
			return fmt.Errorf("%s has cancelled the upgrade", p.By)
		}
		done := p.Phase == rollout.Switching && len(p.Cloudlets) > 0
		for _, n := range slices.Concat(p.Hubs, p.Cloudlets) {
			if n.State == release.Staged || n.State.Runs() {
				lastSeen[n.ID] = time.Now()
			}
			done = done && (n.State == release.Running || n.State == rollout.Away && time.Since(lastSeen[n.ID]) > relinking)
		}
		if err := failure(p); err != nil || done {
			return err
		}
	}
	return errors.New("the upgrade goes on without this command; `crest upgrade --status` shows it")
}

func ask(ctx context.Context, hubs func(context.Context) (*client.Client, error)) (*rollout.Progress, error) {
	ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
	defer cancel()
	hub, err := hubs(ctx)
	if err != nil {
		return nil, err
	}
	defer hub.Close()
	return hub.Upgrade(ctx)
}

// failure names the nodes that keep an upgrade from its end.
func failure(p *rollout.Progress) error {
	nodes, remedy := slices.Concat(p.Hubs, p.Cloudlets), "They run the release before."
	switch p.Phase {
	case rollout.Staging:
		remedy = "No node has switched. Put that right and run this again, or go on without those cloudlets with `crest upgrade --now`."
	case rollout.Hurrying:
		nodes, remedy = p.Hubs, "No node has switched."
	}
	var lines []string
	for _, n := range nodes {
		if n.State == release.Refused || n.State == release.Failed {
			lines = append(lines, fmt.Sprintf("  %s: %s", n.ID, n.Why))
		}
	}
	if lines == nil {
		return nil
	}
	const most = 10
	return fmt.Errorf("%d nodes cannot run %s:\n%s\n%s", len(lines), p.Name, strings.Join(lines[:min(len(lines), most)], "\n"), remedy)
}

// Summary counts the nodes in each state.
func Summary(p *rollout.Progress) string {
	if p.Phase == "" {
		return "There has been no upgrade."
	}
	phase, isBehind := string(p.Phase), func(n rollout.Node) bool { return n.State != release.Running }
	if len(p.Cloudlets) > 0 && !slices.ContainsFunc(slices.Concat(p.Hubs, p.Cloudlets), isBehind) {
		phase = "on every node"
	}
	return fmt.Sprintf("%s is %s. Hubs: %s. Cloudlets: %s.", p.Name, phase, tally(p.Hubs), tally(p.Cloudlets))
}

func tally(nodes []rollout.Node) string {
	counts := map[release.State]int{}
	for _, n := range nodes {
		counts[n.State]++
	}
	var parts []string
	for _, state := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, fmt.Sprint(counts[state], " ", state))
	}
	if parts == nil {
		return "not known yet"
	}
	return strings.Join(parts, ", ")
}
