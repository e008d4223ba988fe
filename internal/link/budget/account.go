// Package budget keeps what one end of a link sends within a number of bytes
// an epoch, and optionally a day, across restarts and without a wall clock.
//
// An Account counts over a sliding window a little longer than an epoch, so no
// observer sees too much wherever its own epochs begin. A Book keeps an upper
// bound of every account on disk, ahead of the spending.
package budget

import (
	"fmt"
	"sync"
	"time"

	"crest/internal/model/config"
)

// Class says how much of a budget a packet may use.
type Class int

const (
	// Control packets may use all of it, so a link at its cap can still say so.
	Control Class = iota
	// Ranking covers the ranking's messages, and hellos.
	Ranking
	// Dispatch packets share what photos may use, and a quarter of the ranking reserve.
	Dispatch
	// Photo packets never touch the ranking reserve.
	Photo
	// Request packets may go one packet beyond the dispatches' share, so that calls which fill it do not shut them out.
	Request
	// HostPhoto packets are the photos of a link that also carries guests. They stop short of the last of the photos' room, which the guests share.
	HostPhoto
)

const (
	// leasePoll is how soon to ask again while a lease is on its way to disk.
	leasePoll  = 20 * time.Millisecond
	ampleLease = 32 << 10
	// Dispatches may have one part in leastDispatchShare of whatever the ranking leaves, so that a busy one does not shut out every call.
	leastDispatchShare = 8
	// Guests keep one part in guestsShare of the budget, up to mostForGuests bytes.
	guestsShare, mostForGuests = 8, 4 * largestPacket
)

// Window is how long sent bytes count: an epoch, plus an allowance for packets
// that reach an observer with unequal delays.
func Window(epoch time.Duration) time.Duration {
	return epoch + min(max(epoch/10, 250*time.Millisecond), 3*time.Second)
}

// Limits are the most that may be sent in an epoch and in any 24 hours. Day may be zero, for no cap.
type Limits struct {
	Epoch, Day int64
	standby    int64
	unasked
}

func (l Limits) check(id string) error {
	if l.Epoch < config.MinBytes {
		return fmt.Errorf("the budget of %s is %d bytes an epoch; set budget_bytes to at least %d", id, l.Epoch, config.MinBytes)
	}
	if l.Day != 0 && l.Day < config.MinDailyBytes {
		return fmt.Errorf("the daily cap of %s is %d bytes; set daily_bytes to at least %d, or leave it out", id, l.Day, config.MinDailyBytes)
	}
	return nil
}

// Account is the budget of one direction of one link. It is safe for concurrent use.
type Account struct {
	// renew asks for a new lease, which is urgent unless ampleLease of the old is left.
	renew func(urgent bool)

	mu    sync.Mutex
	epoch meter
	day   dayMeter
	// standby is the part of the budget that epoch's limit leaves out. Until lossEnds nothing else may be spent.
	standby  int64
	lossEnds time.Time
	claim    claim

	spent  int64 // since the book was opened
	leased int64 // what drawn may reach, by the record on disk
	// onRecord is the sum of the epoch's charges in that record.
	onRecord int64
	// unmetered counts the open sockets whose kernel sends packets of its own.
	unmetered int
	// margin is left to those sockets. It does not shrink while one is open, since its kernel may hold half as much.
	margin int64

	// photosYieldUntil is set by CallRoom.
	photosYieldUntil time.Time

	epochIn, dayIn meter // what the other end has sent
}

func newAccount(limits Limits, epoch time.Duration, renew func(bool)) *Account {
	return &Account{
		renew:   renew,
		standby: limits.standby,
		claim:   claim{unasked: limits.unasked, graceUsed: meter{window: Window(epoch)}},
		epoch:   meter{limit: limits.Epoch - limits.standby, window: Window(epoch)},
		day:     dayMeter{meter: meter{limit: limits.Day, window: Window(Day)}},

		epochIn: meter{window: Window(epoch)}, dayIn: meter{window: Window(Day)},
	}
}

// lease is how far spending may run ahead of the record on disk. A crash forfeits it.
// Short epochs get more, to write less often: what they forfeit is soon back.
// A daily cap gets less, since it stays forfeit for a day, and so does a standby, which is slow to earn.
// A cloudlet's shrinks to half of what is left, so that a restart, or a copy of its record, still finds room to link.
func (a *Account) lease() int64 {
	lease := a.leaseOf(a.earning())
	if atCloudlet := a.claim.grace == 0 && a.standby == 0; atCloudlet {
		return min(lease, max(a.left()-a.controlReserve(), 0)/2+leastLease)
	}
	return lease
}

// leastLease pays for a hello.
const leastLease = 160

// controlReserve is the part of the budget that only Control packets may use.
func (a *Account) controlReserve() int64 { return min(a.epoch.limit/16, 2048) }

func (a *Account) leaseOf(onStandby bool) int64 {
	share := a.epoch.limit / 4
	if a.epoch.window < 10*time.Second {
		share = a.epoch.limit / 2
	}
	if a.day.limit > 0 {
		share = min(share, a.day.limit/100)
	}
	if onStandby && a.standby > 0 {
		share = min(share, a.standby*standbyLease.Milliseconds()/a.epoch.window.Milliseconds())
	}
	return min(max(share, 3000), 64<<10)
}

// reserve is the part of the budget that photos leave alone.
func (a *Account) reserve() int64 { return min(max(a.epoch.limit/5, 8000), a.epoch.limit*2/3) }

// Room returns how many bytes of the class may be sent now.
func (a *Account) Room(class Class) int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(max(0, a.room(class)))
}

// Spend charges size bytes and reports true, if there is room for them.
func (a *Account) Spend(class Class, size int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	n := int64(size)
	if n > a.room(class) {
		return false
	}
	a.count(class, n)
	return true
}

func (a *Account) room(class Class) int64 {
	return min(a.dayRoom(class), a.windowRoom(class), a.claimRoom(class), a.leaseRoom(class))
}

func (a *Account) count(class Class, n int64) {
	var photo int64
	if class >= Dispatch {
		photo = n
	}
	a.countGrace(n)
	a.epoch.count(n, photo)
	a.day.count(n, 0)
	a.spent += n
	if a.leaseIsLow() {
		a.renew(a.leased-a.drawn() < ampleLease)
	}
}

func (a *Account) leaseIsLow() bool { return a.leased-a.drawn() < a.lease()*3/4 }

// drawn is how much the leases have paid for, since the book was opened.
func (a *Account) drawn() int64 { return a.spent + a.claim.surcharged }

// LeastMargin is the least margin that holds a packet with data.
const LeastMargin = 1500

// KeepMargin leaves a Margin of the budget to Charge, until release is called.
func (a *Account) KeepMargin() (release func()) {
	add := func(n int) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.unmetered += n
		a.fitMargin()
	}
	add(1)
	return sync.OnceFunc(func() { add(-1) })
}

// Margin returns the margin that is kept. It begins small in a budget that is nearly spent, and grows as that refills.
func (a *Account) Margin() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fitMargin()
	return int(a.margin)
}

func (a *Account) fitMargin() {
	if a.unmetered == 0 {
		a.margin = 0
		return
	}
	full := min(a.epoch.limit/4, 32<<10)
	if a.day.limit > 0 {
		full = min(full, max(a.day.limit/64, 3000))
	}
	a.margin = max(a.margin, min(full, max(a.left()/3, LeastMargin)))
}

// Left returns how much of the epoch's budget is unspent.
func (a *Account) Left() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.left()
}

// Charge counts bytes that the kernel has sent unasked, and reports whether two thirds of the margin are left.
func (a *Account) Charge(size int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.count(Control, int64(size))
	return a.credit() >= 0
}

// Credit returns how much may be charged before Charge reports false, however much else is spent meanwhile.
func (a *Account) Credit() int {
	a.mu.Lock()
	defer a.mu.Unlock()
	return int(max(a.credit(), 0))
}

func (a *Account) credit() int64 {
	return min(a.dayRoom(Control), a.windowRoom(Control), a.claimRoom(Control), 0) + a.margin/3
}

func (a *Account) dayRoom(class Class) int64 {
	if class == HostPhoto {
		return a.dayRoom(Photo) - a.guestsReserve()
	}
	return a.day.room(class) - a.margin
}

func (a *Account) guestsReserve() int64 { return min(a.epoch.limit/guestsShare, mostForGuests) }

// Wait returns zero if size bytes may be sent now, or else how long to wait
// before asking again. capped says that the budget is the cause, not the disk or a claim that is on its way.
func (a *Account) Wait(class Class, size int) (wait time.Duration, capped bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case a.isAmple(int64(size)) && int64(size) <= a.leaseRoom(class):
	case int64(size) > a.dayRoom(class):
		return a.day.untilMore(), true
	case int64(size) > a.windowRoom(class):
		return a.untilMore(), true
	case int64(size) > a.claimRoom(class):
		return min(a.untilMore(), a.claim.graceUsed.untilMore()), a.claim.refused || class == Control
	case int64(size) > a.leaseRoom(class):
		a.renew(true)
		return leasePoll, false
	}
	return 0, false
}

// isAmple reports, without reading a clock, that no budget or claim can hold a packet of any class back.
func (a *Account) isAmple(size int64) bool {
	return a.day.limit == 0 && !a.earning() && a.epoch.total+a.claim.graceUsed.total+a.margin+size+a.reserve() < a.claim.free
}

func (a *Account) windowRoom(class Class) int64 {
	room := a.left() - a.margin
	switch class {
	case Ranking:
		return room - a.controlReserve()
	case Dispatch:
		spare := min(room-a.reserve()/2, a.epoch.limit-a.reserve()*5/8-a.epoch.photo)
		least := min(a.windowRoom(Ranking), a.epoch.limit/leastDispatchShare-a.epoch.photo)
		return max(spare, least)
	case Request:
		return min(a.windowRoom(Dispatch)+largestPacket, a.windowRoom(Ranking))
	case Photo:
		if time.Now().Before(a.photosYieldUntil) {
			return 0
		}
		return min(room-a.reserve()/2, a.epoch.limit-a.reserve()-a.epoch.photo)
	case HostPhoto:
		return a.windowRoom(Photo) - a.guestsReserve()
	}
	return room
}

// leaseRoom keeps part of each lease for the ranking, so that nothing else
// makes its messages wait for the disk.
func (a *Account) leaseRoom(class Class) int64 {
	if class >= Dispatch {
		return a.affords(a.leased - a.drawn() - max(a.lease()-a.leaseOf(a.earning())*3/4, 0))
	}
	return a.affords(a.leased - a.drawn())
}
