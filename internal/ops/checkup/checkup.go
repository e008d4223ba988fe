// Package checkup asks running nodes how they are, for `crest status`.
package checkup

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"crest/internal/cloudlet/lan"
	"crest/internal/cloudlet/status"
	"crest/internal/model/config"
)

const (
	patience = 5 * time.Second
	parallel = 64
)

// Result is what one node says of itself, or why it does not.
type Result struct {
	Title string
	Lines []status.Line
	// retired are the cloudlets that a hub lists as such.
	retired []string
}

// Level returns the worst of the lines' levels.
func (r Result) Level() status.Level {
	worst := status.OK
	for _, line := range r.Lines {
		if line.Level != status.OK && worst != status.Fault {
			worst = line.Level
		}
	}
	return worst
}

// Ask returns a result for each node, in order.
func Ask(ctx context.Context, nodes []Node) []Result {
	results := make([]Result, len(nodes))
	var asking errgroup.Group
	asking.SetLimit(parallel)
	for i, node := range nodes {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			result, err := node.ask(ctx)
			if err != nil {
				result = Result{Lines: []status.Line{{Name: "node", Level: status.Fault, Text: err.Error()}}}
			}
			result.Title = fmt.Sprint(node.Kind, " ", node.ID)
			results[i] = result
			return nil
		})
	}
	_ = asking.Wait() // Each failure is in its result.
	var retired []string
	for _, result := range results {
		retired = append(retired, result.retired...)
	}
	for i, node := range nodes {
		if node.Kind != config.HubKind && slices.Contains(retired, node.ID) {
			results[i].Lines = []status.Line{status.NewLine("node", status.OK, "retired; ask for it by its ID to see more")}
		}
	}
	return results
}

func (n Node) ask(ctx context.Context) (Result, error) {
	switch n.Kind {
	case config.CloudletKind:
		c, err := fetchBy[status.Cloudlet](ctx, n.URL, n.Token, lan.Discreet)
		return Result{Lines: c.Lines()}, cmp.Or(err, n.is(c.ID))
	case config.MirrorKind:
		m, err := fetchBy[status.Mirror](ctx, n.URL, n.Token, lan.Discreet)
		return Result{Lines: m.Lines()}, cmp.Or(err, n.is(m.Of))
	}
	h, err := Fetch[hub](ctx, n.URL, n.Token)
	h.speaksForFleet = n.SpeaksForFleet
	lines := h.lines()
	if n.SpeaksForFleet && h.Leader == h.Hub {
		lines = append(lines, h.fleetLine())
	}
	return Result{Lines: lines, retired: h.retired()}, cmp.Or(err, n.is(h.Hub))
}

// is keeps one node's health from passing for another's.
func (n Node) is(id string) error {
	if id != n.ID {
		return fmt.Errorf("%q answers at %s; run this on the node's own machine", id, n.URL)
	}
	return nil
}
