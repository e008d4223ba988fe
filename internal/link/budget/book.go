package budget

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"crest/internal/model/config"
)

// Book holds the accounts of one node, and renews their leases in the background.
type Book struct {
	file *os.File // nil in a shared book
	// copies hold the same record in other places, in case file is lost.
	copies  []*os.File
	epoch   time.Duration
	failing bool
	// unknownUntil is when all that a lost record may have held has expired.
	unknownUntil time.Time
	// lossEnds is the same for the accounts that have a standby.
	lossEnds time.Time

	mu sync.Mutex
	// accounts includes those that only the record knew. They have no limit and no
	// lease, and keep their charges in case Add names them.
	accounts map[string]*Account

	// One of these is signalled when a lease runs low.
	renewals, urgent chan struct{}
	stop             chan struct{}
	stopped          chan struct{}
	close            func() error
}

// Open reads or creates the book at path, with an account for each entry of limits. It keeps
// copies where it can, for the day's charges. If the file is damaged, cannot be
// written, or is missing beside a copy, every epoch's budget counts as just spent.
func Open(path string, epoch time.Duration, limits map[string]Limits, copies ...string) (*Book, error) {
	b, err := newBook(epoch, limits)
	if err != nil {
		return nil, err
	}
	if b.file, err = openDurably(path); err != nil {
		return nil, fmt.Errorf("opening the link budget: %w", err)
	}
	for _, path := range copies {
		if file, err := openDurably(path); err == nil {
			b.copies = append(b.copies, file)
		} else {
			slog.Warn("cannot keep a copy of the link budget", "error", err)
		}
	}
	if err := b.load(); err != nil {
		b.assumeSpent(Window(epoch), err)
	}
	b.followLoss()
	if err := b.save(true); err != nil {
		b.assumeSpent(Window(epoch), err)
		b.followLoss()
	}
	b.start(b.renewInFile, func() error {
		err := errors.Join(b.save(false), b.file.Close())
		for _, file := range b.copies {
			_ = file.Close() // a copy's failure costs nothing until it is needed, and shows then
		}
		return err
	})
	return b, nil
}

func newBook(epoch time.Duration, limits map[string]Limits) (*Book, error) {
	b := &Book{
		epoch:    epoch,
		accounts: make(map[string]*Account, len(limits)),
		renewals: make(chan struct{}, 1),
		urgent:   make(chan struct{}, 1),
		stop:     make(chan struct{}),
		stopped:  make(chan struct{}),
	}
	for id, limit := range limits {
		if err := limit.check(id); err != nil {
			return nil, err
		}
		b.accounts[id] = newAccount(limit, epoch, b.requestRenewal)
	}
	return b, nil
}

// start calls renew when a lease runs low, until Close, which then calls finish.
func (b *Book) start(renew func(), finish func() error) {
	b.close = sync.OnceValue(func() error {
		close(b.stop)
		<-b.stopped
		return finish()
	})
	go b.run(renew)
}

// assumeSpent spares the daily caps: a day's silence would cost more than its bytes.
func (b *Book) assumeSpent(silence time.Duration, cause error) {
	slog.Warn("cannot tell how much of the link budget is left; the link is slow or silent for up to an epoch", "for", silence.Round(time.Second), "error", cause)
	b.unknownUntil = time.Now().Add(silence)
	for _, a := range b.accounts {
		b.chargeUnknown(a)
	}
	b.noteLoss()
}

// chargeUnknown counts an account's budget as spent, for as long as a lost record may have said so.
func (b *Book) chargeUnknown(a *Account) {
	if a.standby > 0 {
		return
	}
	unknown := meter{window: a.epoch.window}
	unknown.restore([]savedCharge{{left: time.Until(b.unknownUntil), total: a.epoch.limit}}, 0)
	a.epoch.cover(unknown)
}

// Account returns the account that Open was given under id.
func (b *Book) Account(id string) *Account {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.accounts[id]
}

// Add opens another account, with whatever the record holds against it.
func (b *Book) Add(id string, limits Limits) (*Account, error) {
	if err := limits.check(id); err != nil {
		return nil, err
	}
	defer b.requestRenewal(true)
	b.mu.Lock()
	defer b.mu.Unlock()
	a := b.accounts[id]
	if a == nil {
		a = newAccount(limits, b.epoch, b.requestRenewal)
		b.accounts[id] = a
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.epoch.limit, a.day.limit = limits.Epoch-limits.standby, limits.Day
	a.standby, a.lossEnds, a.claim.unasked = limits.standby, b.lossEnds, limits.unasked
	b.chargeUnknown(a)
	return a, nil
}

// Silenced reports whether every account's budget for the epoch is gone, as after their record was lost.
func (b *Book) Silenced() bool {
	return len(b.where((*Account).isSpent)) > 0 && len(b.where((*Account).maySpeak)) == 0
}

// Close stops the renewals, and hands back unused leases.
func (b *Book) Close() error { return b.close() }

func openDurably(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := dir.Sync(); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func (b *Book) requestRenewal(urgent bool) {
	requests := b.renewals
	if urgent {
		requests = b.urgent
	}
	select {
	case requests <- struct{}{}:
	default:
	}
}

// A renewal looks at every account, and in a large book some lease always runs low. So for each hundred accounts,
// renewals are restPerHundred apart, and one that is not urgent waits gatherPerHundred for others.
const restPerHundred, gatherPerHundred = 2 * time.Millisecond, time.Second

func (b *Book) run(renew func()) {
	defer close(b.stopped)
	looks := time.NewTicker(b.staleGap())
	defer looks.Stop()
	perHundred := func(wait time.Duration) <-chan time.Time {
		b.mu.Lock()
		defer b.mu.Unlock()
		return time.After(time.Duration(len(b.accounts)/100) * wait)
	}
	for {
		select {
		case <-b.stop:
			return
		case <-b.urgent:
		case <-b.renewals:
			select {
			case <-b.stop:
			case <-b.urgent:
			case <-perHundred(gatherPerHundred):
			}
		case <-looks.C:
			if !b.recordIsStale() {
				continue
			}
		}
		renew()
		select {
		case <-b.stop:
		case <-perHundred(restPerHundred):
		}
	}
}

// load takes the first sound record. Any may have been put back from an earlier
// time, so the epoch's charges are the most that one of them holds.
func (b *Book) load() (failure error) {
	loaded := false
	for _, file := range slices.Concat([]*os.File{b.file}, b.copies) {
		data, err := io.ReadAll(file)
		if err == nil && len(data) == 0 {
			continue
		}
		saved, damage := decodeRecord(data)
		if err = cmp.Or(err, damage); err != nil {
			if !loaded {
				failure = errors.Join(failure, err)
			}
			continue
		}
		for id, e := range saved.entries {
			if loaded {
				b.recorded(id).raiseTo(entry{lease: e.lease, epoch: e.epoch}, elapsedSince(saved.uptime))
			} else {
				b.recorded(id).restore(e, elapsedSince(saved.uptime))
			}
		}
		if !loaded && file != b.file {
			failure = errors.Join(failure, errLost)
		}
		loaded = true
	}
	return failure
}

var errLost = errors.New("its record is lost")

// recorded returns the account that a record names, and makes one if the book has none.
func (b *Book) recorded(id string) *Account {
	if b.accounts[id] == nil {
		b.accounts[id] = newAccount(Limits{Day: config.MinDailyBytes}, b.epoch, b.requestRenewal)
	}
	return b.accounts[id]
}

// draft returns a record of some accounts, and a function that grants its leases.
func draft(accounts map[string]*Account, withLeases bool) (data []byte, grant func()) {
	r := record{uptime: uptime(), entries: make(map[string]entry, len(accounts))}
	grants := make(map[*Account]int64, len(accounts))
	for id, a := range accounts {
		var e entry
		if e, grants[a] = a.snapshot(withLeases); e.lease > 0 || len(e.epoch)+len(e.day) > 0 {
			r.entries[id] = e
		}
	}
	return r.encode(), func() {
		for id, a := range accounts {
			a.grant(grants[a])
			a.noteRecorded(r.entries[id])
		}
	}
}

func (b *Book) all() map[string]*Account {
	b.mu.Lock()
	defer b.mu.Unlock()
	return maps.Clone(b.accounts)
}

func (b *Book) where(keep func(*Account) bool) map[string]*Account {
	b.mu.Lock()
	defer b.mu.Unlock()
	some := map[string]*Account{}
	for id, a := range b.accounts {
		if keep(a) {
			some[id] = a
		}
	}
	return some
}

// save records every account, with a fresh lease or with none. A failing disk
// must not cut the link, so the leases are granted even then, and the record is
// spoiled instead: the next start then assumes the worst.
func (b *Book) save(withLeases bool) error {
	data, grant := draft(b.all(), withLeases)
	defer grant()
	var copying sync.WaitGroup
	defer copying.Wait()
	for _, file := range b.copies {
		copying.Go(func() { _ = write(file, data) }) // one that fails is spoiled
	}
	return write(b.file, data)
}

func (b *Book) renewInFile() {
	err := b.save(true)
	if err != nil && !b.failing {
		slog.Warn("cannot record the link budget; a restart will silence the link for an epoch", "error", err)
	}
	b.failing = err != nil
}

// write works in place, which needs no free space and only one sync.
func write(file *os.File, data []byte) error {
	_, err := file.WriteAt(data, 0)
	if err == nil {
		err = file.Sync()
	}
	if err != nil {
		err = errors.Join(err, file.Truncate(1))
	}
	return err
}
