package outbox

import (
	"context"

	"crest/internal/model/homeward"
)

// IsGone asks the hubs whether a cloudlet is retired, or was never in the fleet. It is false if ctx ends first.
func (b *Box) IsGone(ctx context.Context, cloudlet string) bool {
	fate := make(chan bool, 1)
	b.mu.Lock()
	b.inquiries[fate] = cloudlet
	b.announce()
	b.mu.Unlock()
	select {
	case gone := <-fate:
		return gone
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.inquiries, fate)
	return false
}

// tellFates needs b.mu.
func (b *Box) tellFates(fates []homeward.Fate) {
	for _, fate := range fates {
		for waiting, about := range b.inquiries {
			if about == fate.Cloudlet {
				waiting <- fate.Gone
				delete(b.inquiries, waiting)
			}
		}
	}
}
