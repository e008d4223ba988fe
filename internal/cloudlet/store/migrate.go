package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/base/mapping"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/store/tape"
	"crest/internal/model/report"
)

// This file has all that the store knows of earlier formats. Up to format 4, reports.db was a bbolt
// file, whose every value ends in the CRC-32C of its key and the rest of the value. Its reports are
// written anew, once, with origins. Each keeps its hash, which hubs and mirrors know.

// The formats in which the log began to keep something.
const (
	oldestFormat = 2
	// detailsSince is for every field of a report after its pin.
	detailsSince = 3
	// witnessSince is for the position of a report's photo too.
	witnessSince = 4
	originsSince = 5
)

// earlierState is the state in any format.
type earlierState struct {
	state
	// The reports up to these seqs were saved in formats 2 and 3 at the latest.
	Format2 uint64 `json:"format_2"`
	Format3 uint64 `json:"format_3"`
	// HeldFormat2 is how many of the oldest held reports were held in format 2.
	HeldFormat2 uint64 `json:"held_format_2"`
	// Parked is set while the records are in another file, which waits for its repair.
	Parked *struct{} `json:"parked"`
}

func decodeEarlierState(payload []byte) (old earlierState, err error) {
	if old.state, err = decodeState(payload); err != nil {
		return old, err
	}
	err = json.Unmarshal(payload, &old)
	old.Reach = max(old.Reach, old.Head)
	return old, err
}

func (old *earlierState) upgraded() state {
	next := old.state
	if next.Version = formatVersion; old.Version < witnessSince && old.Voids > 0 {
		next.Inherited = old.Head
	}
	return next
}

// upgradeRecord gives origins to a report, and to a target that it names only by seq.
func (old *earlierState) upgradeRecord(seq uint64, was record) record {
	if old.Version >= originsSince || was.void() {
		return was
	}
	r, photos, _ := decodeContent(was.content) // It has passed its checksum.
	r.Origin.ID, r.Format = report.OriginID{Boot: old.LogID | report.UpgradedBoot, Counter: seq}, uint8(old.Version)
	if r.CorrectsID == "" && r.Corrects != 0 {
		r.CorrectsOrigin = report.OriginID{Boot: r.Origin.ID.Boot, Counter: r.Corrects}
	}
	switch {
	case seq <= old.Format2:
		r.Format = 2
	case seq <= old.Format3:
		r.Format = 3
	}
	return record{was.hash, was.reading, encodeContent(&r, photos)}
}

// upgradeHeld gives the nth held report an origin. Format 4 put a mark, a time and a site before its content.
func (old *earlierState) upgradeHeld(nth uint64, payload []byte) arrival {
	a, site := arrival{content: payload}, old.Sites.at(old.Head)
	if rest, marked := bytes.CutPrefix(payload, []byte{0xff, 0xff, 0x7f}); marked {
		in := wire.NewReader(rest)
		if a.timed, a.at = in.Bool(), time.Duration(in.Int()); in.Bool() {
			site = &report.Site{Lat: int32(in.Int()), Lon: int32(in.Int())}
		}
		a.content = in.Bytes()
	}
	if r, photos, _ := decodeContent(a.content); r.Origin.IsZero() {
		// The mirror may have other reports at the next seqs, so the boot must differ from theirs.
		id := report.OriginID{Boot: ^old.LogID | report.UpgradedBoot, Counter: old.Reach + nth}
		if r.Origin, r.Format = (report.Origin{ID: id, Site: site, Earliest: unbounded}), uint8(old.Version); nth <= old.HeldFormat2 {
			r.Format = 2
		}
		a.content = encodeContent(&r, photos)
	}
	return a
}

// asMigrated reports whether a stored report is still in the record that an earlier format gave it.
func asMigrated(r *report.Report) bool { return r.Format != 0 && r.Origin.Earliest.IsZero() }

// forgiveFormat takes from a retry what the saved report's format did not keep, and from that what the migration added.
func forgiveFormat(sent, saved *report.Report, photos int) {
	if saved.Format == 0 {
		return
	}
	if saved.Format < detailsSince {
		*sent = report.Report{ID: sent.ID, Reporter: sent.Reporter, Time: sent.Time, Text: sent.Text, Tags: sent.Tags, Location: sent.Location}
	}
	if saved.Format < witnessSince && photos > 0 && saved.PhotoLocation == nil {
		sent.PhotoLocation = nil
	}
	if asMigrated(saved) {
		saved.CorrectsOrigin = report.OriginID{}
	}
}

// sharesOriginOnly reports whether two reports with one origin are different ones. That
// happens if two copies of a log went their own ways before the migration.
func sharesOriginOnly(a, b *report.Report) bool {
	sameWords := a.Reporter == b.Reporter && a.Typed() == b.Typed() && a.Location.Matches(b.Location)
	atOtherTimes := a.Origin.CameBefore(b.Origin.Earliest) || b.Origin.CameBefore(a.Origin.Earliest)
	return !sameWords || a.Origin.ID.Upgraded() && atOtherTimes
}

// migrate replaces a log of an earlier format. A reader gets a copy of its own. If it fails, nothing has changed.
func (s *Store) migrate() error {
	db, old, err := openEarlier(s.dir)
	if db.DB != nil {
		defer db.Close()
	}
	if err != nil || old.LogID == 0 { // A preface has a state without one.
		return err
	}
	aside := filepath.Join(s.dir, incomingDir)
	if s.role == reader {
		if s.scratch, err = os.MkdirTemp("", "crest-"); err != nil {
			return err
		}
		aside, s.disk = filepath.Join(s.scratch, incomingDir), newDisk(s.scratch, nil)
	} else if info, err := os.Stat(s.disk.path); err == nil {
		slog.Info("the report log is written anew, in this release's format", "dir", s.dir, "reports", old.Head)
		if err := s.roomToCopy(info.Size()); err != nil {
			return fmt.Errorf("this release must write the log anew, but %w, as with `crest archive`", err)
		}
	}
	if err := writePreface(filepath.Join(aside, logFile)); err != nil {
		return err
	}
	to, err := newDraft(aside)
	if err != nil {
		return err
	}
	defer to.discard()
	if err := db.View(func(tx *bolt.Tx) error { return old.copy(tx, to) }); err != nil {
		return err
	}
	s.outer.noteMigration()
	return os.Rename(to.file.Name(), s.disk.path)
}

// writePreface begins a log with what an earlier release needs to refuse it by its format, and not take it for a damaged one.
func writePreface(path string) error {
	_ = os.Mkdir(filepath.Dir(path), 0o700) // It may be there already.
	db, err := bolt.Open(path, 0o600, &bolt.Options{PageSize: tape.PageBytes})
	if err != nil {
		return err
	}
	err = db.Update(func(tx *bolt.Tx) error {
		b, err := tx.CreateBucket(earlierStateKey)
		if err != nil {
			return err
		}
		value := wire.Writer(state{Version: formatVersion}.encode())
		value.Fixed32(checksum(earlierStateKey, value))
		return b.Put(earlierStateKey, value)
	})
	return errors.Join(err, db.Close())
}

var earlierStateKey = []byte("state")

// openEarlier returns no database if the folder's log is not of an earlier format.
func openEarlier(dir string) (db boltfile.DB, old earlierState, err error) {
	file, err := os.Open(filepath.Join(dir, logFile))
	if err != nil {
		return db, old, err
	}
	defer file.Close()
	if tape.Is(file) {
		return db, old, nil
	}
	_, roots, err := boltfile.NewestRoot(file)
	reach := earlierReach(dir)
	if err != nil || roots == 0 && reach == 0 {
		return db, old, err
	}
	if err = boltfile.Check(file.Name()); err == nil || errors.Is(err, boltfile.ErrFreeList) {
		db, err = boltfile.Open(file.Name(), true)
	}
	if err == nil {
		err = db.View(func(tx *bolt.Tx) (err error) {
			payload, _ := verify(earlierStateKey, tx.Bucket(earlierStateKey).Get(earlierStateKey))
			old, err = decodeEarlierState(payload)
			return err
		})
	}
	damaged, lostItsRoot := errors.Is(err, boltfile.ErrDamaged) || errors.Is(err, ErrCorrupt), roots == 1 && reach > old.Reach
	if damaged || lostItsRoot || old.Parked != nil {
		err = errors.New("an earlier release left the log damaged; start that release until it has repaired the log, and then this one")
	}
	old.Reach = max(old.Reach, reach)
	return db, old, err
}

// earlierReach returns how far the log had come by reports.witness, which began with that, a root of bbolt's and a checksum.
func earlierReach(dir string) uint64 {
	content, _ := os.ReadFile(filepath.Join(dir, witnessFile)) // One that is missing or damaged knows nothing.
	payload, _ := verify(nil, content[:min(len(content), 8+len(boltfile.Root{})+4)])
	return wire.NewReader(payload).Fixed64()
}

// copy fills the new log. A damaged report leaves a gap there, for a Repair to fill.
func (old *earlierState) copy(tx *bolt.Tx, to *draft) error {
	for seq, log := uint64(1), tx.Bucket([]byte("log")); seq <= old.Head; seq++ {
		if seq%(1<<14) == 0 {
			mapping.Trim(tx)
		}
		payload, _ := verify(seqKey(seq), log.Get(seqKey(seq)))
		if r, err := decodeRecord(seq, payload); err != nil {
			continue
		} else if err := to.add([]entry{{logTable, seq, old.upgradeRecord(seq, r).encode()}}); err != nil {
			return err
		}
	}
	next := old.upgraded()
	next.Held.Through = next.Held.After
	err := tx.Bucket([]byte("waiting")).ForEach(func(key, value []byte) error {
		if payload, whole := verify(key, value); whole {
			return to.add(next.Held.add(old.upgradeHeld(next.Held.count()+1, payload)))
		}
		next.Held.Through++
		return nil
	})
	if err != nil {
		return err
	}
	next.Held.Through = max(next.Held.Through, old.Held.Through)
	return to.finish(next)
}
