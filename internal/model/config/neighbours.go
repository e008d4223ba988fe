package config

import (
	"fmt"
	"net/netip"
)

// maxNeighbours is as many as one byte can name.
const maxNeighbours = 256

// Neighbours are the cloudlets through which one may reach the hubs, and which may do so through it.
type Neighbours struct {
	// Listen is the cloudlet's own UDP address for them, and Addresses are theirs.
	Listen    string           `json:"listen"`
	Addresses []netip.AddrPort `json:"addresses"`
}

// Check reports what is wrong. It takes nil, for none.
func (n *Neighbours) Check() error {
	if n == nil {
		return nil
	}
	if len(n.Addresses) > maxNeighbours {
		return fmt.Errorf("there are %d; list at most %d", len(n.Addresses), maxNeighbours)
	}
	for _, addr := range n.Addresses {
		if !addr.IsValid() || addr.Port() == 0 || addr.Addr().IsUnspecified() {
			return fmt.Errorf("%v is not an address like 10.1.0.7:7070", addr)
		}
	}
	_, _, err := SplitAddress(n.Listen)
	return err
}
