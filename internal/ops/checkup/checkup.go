// Package checkup asks running nodes how they are, for `crest status`.
package checkup

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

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
			lines, err := node.ask(ctx)
			if err != nil {
				lines = []status.Line{{Name: "node", Level: status.Fault, Text: err.Error()}}
			}
			results[i] = Result{fmt.Sprint(node.Kind, " ", node.ID), lines}
			return nil
		})
	}
	_ = asking.Wait() // Each failure is in its result.
	return results
}

func (n Node) ask(ctx context.Context) ([]status.Line, error) {
	switch n.Kind {
	case config.CloudletKind:
		c, err := Fetch[status.Cloudlet](ctx, n.URL, n.Token)
		return c.Lines(), cmp.Or(err, n.is(c.ID))
	case config.MirrorKind:
		m, err := Fetch[status.Mirror](ctx, n.URL, n.Token)
		return m.Lines(), cmp.Or(err, n.is(m.Of))
	}
	h, err := Fetch[hub](ctx, n.URL, n.Token)
	lines := h.lines()
	if n.SpeaksForFleet && h.Leader == h.Hub {
		lines = append(lines, h.fleetLine())
	}
	return lines, cmp.Or(err, n.is(h.Hub))
}

// is keeps one node's health from passing for another's.
func (n Node) is(id string) error {
	if id != n.ID {
		return fmt.Errorf("%q answers at %s; run this on the node's own machine", id, n.URL)
	}
	return nil
}
