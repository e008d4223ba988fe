package rehearsal

import (
	"fmt"
	"slices"
	"strings"

	"crest/internal/ops/cluster"
	"crest/internal/ops/netem"
)

// Links are one cloudlet's emulated links, one to each hub.
type Links []*netem.Link

// Interpose starts a link to each hub that a cloudlet's command dials, and returns a
// command that dials the links instead. Close the links even after an error.
func Interpose(command []string, shape netem.Shape, seed uint64) ([]string, Links, error) {
	return new(SharedLines).Interpose(command, "", shape, seed)
}

// Interpose is the function of that name, for a cloudlet behind the given terminal, or "" for none.
func (s *SharedLines) Interpose(command []string, terminal string, shape netem.Shape, seed uint64) (_ []string, links Links, _ error) {
	value := slices.Index(command, cluster.HubsFlag) + 1
	if value == 0 || value == len(command) {
		return nil, nil, fmt.Errorf("the command %q has no %s ADDRESSES", command, cluster.HubsFlag)
	}
	addresses, start := strings.Split(command[value], ","), netem.New
	if s.remote {
		start = netem.NewRemote
	}
	for i, hub := range addresses {
		link, err := start(hub, shape, seed+uint64(i), s.way(terminal, i)...)
		if err != nil {
			return nil, links, err
		}
		links, addresses[i] = append(links, link), link.Addr()
	}
	command = slices.Clone(command)
	command[value] = strings.Join(addresses, ",")
	return command, links, nil
}

// Set gives every link a shape.
func (links Links) Set(shape netem.Shape) {
	for _, link := range links {
		link.Set(shape)
	}
}

// Close stops every link. It may be called again.
func (links Links) Close() {
	for _, link := range links {
		_ = link.Close() // a second call fails harmlessly
	}
}
