package budget

import "time"

// A node that has lost its record must assume that it has just spent all that it could. So a hub
// leaves a part of each budget unused, the standby. After a loss it earns that part evenly over one
// window. However many losses follow one another, they then earn one standby a window between them.

const (
	standbyShare = 8
	// leastStandby pays for a handshake and a question well within a window.
	leastStandby = 8000
	// standbyStep is how much is earned at once. A trickle would all go on telling the peer that it has come and gone.
	standbyStep = 1000
	// standbyLease is how long a lease takes to earn.
	standbyLease = 4 * time.Second
	// lossID names the account whose one charge lasts for as long as a lost record may have counted.
	// It is recorded like any other, and is no cloudlet's ID.
	lossID = "?"
)

// WithStandby returns the limits with a standby, if the budget is large enough for one to be of use.
func (l Limits) WithStandby() Limits {
	if l.Epoch/standbyShare >= leastStandby {
		l.standby = l.Epoch / standbyShare
	}
	return l
}

// noteLoss starts the earning of the standbys anew. All that their accounts knew of is part of what is assumed spent.
func (b *Book) noteLoss() {
	earning := b.where(func(a *Account) bool { return a.standby > 0 })
	for _, a := range earning {
		a.epoch = meter{limit: a.epoch.limit, window: a.epoch.window}
	}
	loss := &b.recorded(lossID).epoch
	*loss = meter{window: loss.window}
	loss.restore([]savedCharge{{left: loss.window, total: 1}}, 0)
}

// followLoss tells the accounts of a loss that this book or an earlier one has noted.
func (b *Book) followLoss() {
	if loss := b.accounts[lossID]; loss != nil && loss.epoch.used() > 0 {
		b.lossEnds = loss.epoch.charges[len(loss.epoch.charges)-1].expires
	}
	for _, a := range b.accounts {
		a.lossEnds = b.lossEnds
	}
}

// left returns how much of the epoch's budget may still be spent.
func (a *Account) left() int64 {
	if !a.earning() {
		return a.epoch.left()
	}
	steps, _ := a.earned()
	return steps*standbyStep - a.epoch.used()
}

func (a *Account) earning() bool { return a.standby > 0 && isAhead(a.lossEnds) }

// isAhead reads no clock for a zero time, since each packet asks several times.
func isAhead(t time.Time) bool { return !t.IsZero() && time.Until(t) > 0 }

// earned returns how many steps of the standby have been earned, and how long the next one takes.
func (a *Account) earned() (steps int64, next time.Duration) {
	since, each := max(a.epoch.window-time.Until(a.lossEnds), 0), a.epoch.window/time.Duration(a.standby/standbyStep)+1
	return int64(since / each), each - since%each
}

// untilMore returns how long it is until left next rises.
func (a *Account) untilMore() time.Duration {
	if !a.earning() {
		return a.epoch.untilMore()
	}
	_, next := a.earned()
	return max(min(a.epoch.untilMore(), next, time.Until(a.lossEnds)), time.Millisecond)
}
