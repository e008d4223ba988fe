package fleet

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"

	"crest/internal/model/config"
)

// Neighbourhood is cloudlets that reach each other without their uplinks, by ID, each with its address on that network.
type Neighbourhood map[string]netip.AddrPort

// NeighboursOf returns a cloudlet's part of the fleet's neighbourhoods, or nil if it is in none.
func (f *Fleet) NeighboursOf(id string) *config.Neighbours {
	var n config.Neighbours
	for _, group := range f.Neighbours {
		own, belongs := group[id]
		if !belongs {
			continue
		}
		n.Listen = listenFor(own)
		for _, other := range slices.Sorted(maps.Keys(group)) {
			if other != id && !slices.Contains(n.Addresses, group[other]) {
				n.Addresses = append(n.Addresses, group[other])
			}
		}
	}
	if n.Addresses == nil {
		return nil
	}
	return &n
}

func (f *Fleet) validateNeighbours() error {
	ports := map[string]uint16{}
	for i, group := range f.Neighbours {
		owners := map[netip.AddrPort]string{}
		for _, id := range slices.Sorted(maps.Keys(group)) {
			switch addr := group[id]; {
			case !slices.ContainsFunc(f.Producers, func(p Producer) bool { return p.ID == id }):
				return fmt.Errorf(`"neighbours", group %d: there is no cloudlet %q`, i+1, id)
			case owners[addr] != "":
				return fmt.Errorf(`"neighbours", group %d: %s and %s both have the address %v`, i+1, owners[addr], id, addr)
			case ports[id] != 0 && ports[id] != addr.Port():
				return fmt.Errorf(`"neighbours", group %d: %s has the port %d in an earlier group; give it the same in all`, i+1, id, ports[id])
			default:
				owners[addr], ports[id] = id, addr.Port()
			}
			if err := f.NeighboursOf(id).Check(); err != nil {
				return fmt.Errorf(`"neighbours" of %s: %w`, id, err)
			}
		}
	}
	return nil
}
