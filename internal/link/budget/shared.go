package budget

import (
	"sync"
	"time"
)

// Shared keeps one book for hubs that take turns to send, as a log of records.
type Shared interface {
	// LoadBudgets returns the log. leased says that it ends with a takeover that
	// was recorded for this call, whose leases the caller may spend at once.
	LoadBudgets() (log Log, leased bool)
	// SaveBudgets returns nil only if every later LoadBudgets will find the record.
	// A whole record begins a new log, and any other is added to the old.
	SaveBudgets(record []byte, whole bool) error
}

// Log is the last whole record, which is empty if there is none, and the changes
// since. An empty change is a takeover: it ends every account's lease, and grants another.
type Log struct {
	Whole   Saved
	Changes []Saved
}

// Saved is a record, and a lower bound on its age.
type Saved struct {
	Record []byte
	Age    time.Duration
}

// OpenShared takes over the book from the hub that had it last, as Open does
// after a crash. Nothing can be spent beyond what shared and spare, which may be nil, have recorded.
// If the book has been used, an empty log is one that was lost, and the hubs' spares take its place.
func OpenShared(shared Shared, epoch time.Duration, limits map[string]Limits, used bool, spare *Spare) (*Book, error) {
	b, err := newBook(epoch, limits)
	if err != nil {
		return nil, err
	}
	log, leased := shared.LoadBudgets()
	if !leased {
		log.Changes = append(log.Changes, Saved{}) // ends the last leader's leases, and grants none
	}
	if err := b.replay(log); err != nil {
		spare.recall(b)
		b.assumeSpent(Window(epoch), err)
	} else if len(log.Whole.Record) == 0 {
		unknownFor := spare.recall(b)
		if used && unknownFor > 0 {
			b.assumeSpent(unknownFor, errLost)
		}
	}
	b.followLoss()
	isUrgent := !leased
	if leased {
		spare.keep(b, true)
		for _, a := range b.accounts {
			if a.epoch.limit > 0 {
				a.grant(b.takeoverLease(a))
				isUrgent = isUrgent || b.takeoverLease(a) < ampleLease
			}
		}
	}
	// The first record is whole, so that takeovers do not pile up in the log. If it can wait, a ranking has the line first.
	renewer := sharedRenewer{book: b, shared: shared, own: spare}
	b.requestRenewal(isUrgent)
	b.start(renewer.renew, renewer.handBack)
	return b, nil
}

// takeoverLease is what a takeover grants. No record says how much that was, so it goes by whether
// the log names a loss, on which all later leaders agree, and not by whether that has ended.
func (b *Book) takeoverLease(a *Account) int64 { return a.leaseOf(b.accounts[lossID] != nil) }

// replay charges each account with its last entry, and with each lease that has ended since.
func (b *Book) replay(log Log) error {
	type latest struct {
		entry
		age       time.Duration
		takeovers int // those before it
	}
	entries := map[string]latest{}
	var takeovers []time.Duration // their ages
	for i, saved := range append([]Saved{log.Whole}, log.Changes...) {
		if len(saved.Record) == 0 {
			if i > 0 {
				takeovers = append(takeovers, saved.Age)
			}
			continue
		}
		r, err := decodeRecord(saved.Record)
		if err != nil {
			return err
		}
		for id, e := range r.entries {
			b.recorded(id)
			entries[id] = latest{e, saved.Age, len(takeovers)}
		}
	}
	for id, a := range b.accounts {
		e := entries[id]
		a.restore(entry{epoch: e.epoch, day: e.day}, e.age)
		if id == lossID {
			continue // it has no lease to forfeit
		}
		lease := e.lease
		for _, age := range takeovers[e.takeovers:] {
			a.forfeit(lease, age)
			lease = max(e.lease, b.takeoverLease(a))
		}
	}
	return nil
}

// sharedRenewer records only the accounts whose leases run low or that are overstated, until the changes are as long as a whole record.
type sharedRenewer struct {
	book   *Book
	shared Shared
	own    *Spare
	// spare is how many more entries the changes may take.
	spare int
}

// handBack returns the unused leases, which a daily cap would lack for a day, and a standby for long. If that fails they are forfeit, as after a crash.
func (s *sharedRenewer) handBack() error {
	s.own.keep(s.book, false)
	if len(s.book.where((*Account).hasDailyCap)) > 0 || time.Now().Before(s.book.lossEnds) {
		data, _ := draft(s.book.all(), false)
		_ = s.shared.SaveBudgets(data, true)
	}
	return nil
}

// renew grants nothing if the record cannot be saved.
func (s *sharedRenewer) renew() {
	accounts := s.book.where(func(a *Account) bool { return a.needsLease() || a.isOverstated() })
	// No change can take an account out.
	whole, spare := len(accounts) >= s.spare || len(s.book.where((*Account).hasLapsed)) > 0, s.spare-len(accounts)
	if whole {
		accounts = s.book.all()
		spare = len(accounts)
	}
	if len(accounts) == 0 {
		return
	}
	data, grant := draft(accounts, true)
	var keeping sync.WaitGroup
	keeping.Go(func() { s.own.keep(s.book, true) })
	err := s.shared.SaveBudgets(data, whole)
	keeping.Wait()
	if err == nil {
		grant()
		s.spare = spare
	}
}
