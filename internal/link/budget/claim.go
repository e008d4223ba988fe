package budget

import (
	"math"
	"slices"
	"time"
)

// Nodes that cannot confer may send down one link: a leader into a cut, a stand-in, or a hub that has lost its
// record. None knows what the others have lost on the way. So each sends only a small part of the budget unasked. For
// more it needs a claim, which the cloudlet has acknowledged. A cloudlet that has seen no claim can thus bound what was sent.
//
// Each new leader has a grace of its own. So that any number of them leave the stand-in its part, the record counts each byte of a grace
// that no claim has followed gracePrice times. The budget then runs out before the earlier graces exceed the part that is kept for them.

const (
	gracePrice = 3
	// largestPacket is an upper bound, in IP bytes.
	largestPacket = 1100
)

// unasked is what a node may send without a claim: until the window holds free bytes, and then grace more, to make its claim with.
type unasked struct {
	free, grace int64
	// earlier is kept for the graces of earlier leaders. It is zero at any other node.
	earlier int64
}

func graceOf(budget int64) int64 { return min(max(budget/10, 360), 16<<10) }

func standInPart(budget int64) int64 { return budget * 7 / 16 }

// Leading returns the limits of the leading hub, which unasked leaves a stand-in its part.
func (l Limits) Leading() Limits {
	grace := graceOf(l.Epoch)
	earlier := max(2*grace, (standInPart(l.Epoch)+grace)/(gracePrice-1)+1)
	l.unasked = unasked{l.Epoch - standInPart(l.Epoch) - earlier - grace, grace, earlier}
	return l.WithStandby()
}

// Aside returns the limits of a node that stands in for the leader.
func (l Limits) Aside() Limits {
	l.standby, l.unasked = l.Epoch-standInPart(l.Epoch), unasked{free: l.Epoch / 8, grace: graceOf(l.Epoch)}
	return l
}

// Unasked returns the most that one node sends in a window without a claim.
func (l Limits) Unasked() int64 { return l.free + l.grace }

// ClaimTime is how long a claim holds, from when it was sent.
func ClaimTime(epoch time.Duration) time.Duration { return max(epoch/5, 4*time.Second) }

// claim is an account's standing with its cloudlet. An account with no grace needs none.
type claim struct {
	unasked
	graceUsed meter
	// surcharged is what grace has taken from the leases beyond its own bytes, since the book was opened.
	surcharged int64
	until      time.Time
	// refused means that a stand-in may be spending its part.
	refused bool
}

func (c *claim) holds() bool { return c.grace == 0 || isAhead(c.until) }

// freeLeft is nothing after a loss, since the lost record may have spent it.
func (a *Account) freeLeft() int64 {
	if a.earning() {
		return 0
	}
	return max(a.claim.free-a.epoch.used()-a.margin, 0)
}

// claimRoom keeps a quarter of the grace for the packets that make a claim.
func (a *Account) claimRoom(class Class) int64 {
	if a.claim.holds() {
		return math.MaxInt64
	}
	room := a.freeLeft() + a.claim.grace - a.claim.graceUsed.used()
	if class == Control {
		return room
	}
	return room - a.claim.grace/4
}

func (a *Account) countGrace(n int64) {
	if beyond := n - a.freeLeft(); beyond > 0 && !a.claim.holds() {
		a.claim.graceUsed.count(beyond, 0)
		a.claim.surcharged += a.claim.surcharge(beyond)
	}
}

func (c *claim) surcharge(graceBytes int64) int64 {
	if c.earlier == 0 {
		return 0
	}
	return graceBytes * (gracePrice - 1)
}

// surcharges returns what a record with a lease must add to the window's charges. The lease is forfeit with
// the record, and pays for some grace whether or not that is spent. So only the rest of a whole grace is surcharged.
func (c *claim) surcharges(lease int64) (charges []charge) {
	unpaid := c.grace - lease/gracePrice
	for _, used := range slices.Backward(c.graceUsed.charges) {
		if more := c.surcharge(min(used.total, unpaid)); more > 0 {
			charges = append(charges, charge{expires: used.expires, total: more})
		}
		unpaid -= used.total
	}
	return charges
}

// affords returns how many bytes the rest of a lease pays for.
func (a *Account) affords(lease int64) int64 {
	if surelyFree := a.epoch.total+a.margin+lease <= a.claim.free && !a.earning(); surelyFree || a.claim.earlier == 0 || a.claim.holds() {
		return lease
	}
	free := min(a.freeLeft(), lease)
	return free + (lease-free)/gracePrice
}

func (a *Account) claims() bool {
	if a.isAmple(largestPacket) {
		return false
	}
	free := a.freeLeft()
	return free == 0 || free+a.claim.grace*3/4-a.claim.graceUsed.used() < largestPacket
}

// Claims reports whether the next packet should make a claim.
func (a *Account) Claims() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.claims()
}

// Answered takes a packet from the cloudlet, which refuses claims, or else lets one hold until a time that may be zero.
func (a *Account) Answered(refused bool, until time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.claim
	if c.refused = refused; !refused && until.After(c.until) && isAhead(until) {
		c.until, c.graceUsed = until, meter{window: a.epoch.window}
	}
}

// AwaitsClaim reports whether the account lacks a claim that the cloudlet would grant.
func (a *Account) AwaitsClaim() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.claims() && !a.claim.refused && !a.claim.holds()
}

// GraceIsLow reports whether only the part of the grace that is kept for making a claim is left.
func (a *Account) GraceIsLow() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.claims() && a.claimRoom(Ranking) <= 0
}

// Vouch takes the cloudlet's word that no claim and no stand-in reaches into the present window.
// After a loss, an account without a standby then assumes only that hubs have sent all that they may unasked.
func (a *Account) Vouch() {
	a.mu.Lock()
	defer a.mu.Unlock()
	most := a.claim.free + a.claim.earlier
	if a.standby == 0 && isAhead(a.lossEnds) && a.spent == 0 && a.epoch.used() > most {
		a.epoch = meter{limit: a.epoch.limit, window: a.epoch.window}
		a.epoch.count(most, 0)
	}
}

// NeedsVouching reports whether hubs that have lost their record are silent until Vouch.
func (l Limits) NeedsVouching() bool { return l.WithStandby().standby == 0 }

// Share takes the cloudlet's word of how much of a stand-in's part may have been spent in the last window.
func (a *Account) Share(spent int64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if unknown := min(spent, a.epoch.limit) - a.epoch.used(); unknown > 0 {
		a.epoch.count(unknown, 0)
	}
}

// StretchGrace makes room for a packet of a handshake, at a leader whose claims are refused and whose grace is spent. It
// turns so much of the grace into an earlier one, at that price, just as a change of leader would. The stand-in's part is thus kept.
func (a *Account) StretchGrace(size int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	c := &a.claim
	if !c.refused || c.holds() || c.earlier == 0 || isAhead(a.lossEnds) {
		return
	}
	// The price is paid from what is free, so the grace alone must hold the packet.
	lacking := int64(size) - (c.grace - c.graceUsed.used())
	if int64(size) > a.claimRoom(Control) && lacking <= c.graceUsed.used() && c.surcharge(lacking)+int64(size) <= a.windowRoom(Control) {
		a.epoch.count(c.surcharge(lacking), 0)
		c.graceUsed.takeBack(lacking)
	}
}
