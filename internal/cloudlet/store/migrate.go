package store

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	bolt "go.etcd.io/bbolt"

	"crest/internal/base/boltfile"
	"crest/internal/base/wire"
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
	if db.DB == nil {
		return err
	}
	defer db.Close()
	into := filepath.Join(s.dir, incomingDir)
	if s.role == reader {
		if into, err = os.MkdirTemp("", "crest-"); err != nil {
			return err
		}
		s.scratch, s.disk = into, newDisk(into, true)
		return old.copyInto(into, db)
	}
	slog.Info("the report log is written anew, in this release's format", "dir", s.dir, "reports", old.Head)
	if err := s.roomToCopy(s.disk.path); err != nil {
		return fmt.Errorf("this release must write the log anew, but %w", err)
	}
	defer os.Remove(filepath.Join(into, logFile))
	if err := old.copyInto(into, db); err != nil {
		return err
	}
	s.disk.witness.outer.noteMigration()
	return os.Rename(filepath.Join(into, logFile), s.disk.path)
}

// openEarlier returns no database if the folder's log is not of an earlier format.
func openEarlier(dir string) (db boltfile.DB, old earlierState, err error) {
	path := filepath.Join(dir, logFile)
	if db, err = boltfile.Open(path, true); err != nil {
		return boltfile.DB{}, old, nil //nolint:nilerr // Opening it as a log says why.
	}
	if err = boltfile.Check(path); err == nil || errors.Is(err, boltfile.ErrFreeList) {
		err = db.View(func(tx *bolt.Tx) (err error) {
			key := []byte("state")
			payload, _ := verify(key, tx.Bucket(key).Get(key))
			old, err = decodeEarlierState(payload)
			return err
		})
	}
	if err != nil || old.Version == formatVersion {
		return boltfile.DB{}, old, db.Close()
	}
	old.Reach = max(old.Reach, earlierReach(dir))
	return db, old, nil
}

// earlierReach returns how far the log had come by reports.witness, which began with that, a root of bbolt's and a checksum.
func earlierReach(dir string) uint64 {
	content, _ := os.ReadFile(filepath.Join(dir, witnessFile)) // One that is missing or damaged knows nothing.
	payload, _ := verify(nil, content[:min(len(content), 8+len(boltfile.Root{})+4)])
	return wire.NewReader(payload).Fixed64()
}

// copyInto makes the new log in a folder. A damaged report leaves a gap there, for a Repair to fill.
func (old *earlierState) copyInto(dir string, db boltfile.DB) error {
	c := &copier{next: old.upgraded(), to: newDisk(dir, false), leavesGaps: true}
	if err := cmp.Or(createDisk(dir, c.next.entry()), c.to.reopen()); err != nil {
		return err
	}
	c.next.Head, c.next.Held.Through = 0, old.Held.After
	err := db.View(func(tx *bolt.Tx) error {
		for seq, log := uint64(1), tx.Bucket([]byte("log")); seq <= old.Head; seq++ {
			payload, _ := verify(seqKey(seq), log.Get(seqKey(seq)))
			var kept *record
			if r, err := decodeRecord(seq, payload); err == nil {
				kept = new(old.upgradeRecord(seq, r))
			}
			if err := c.copyRecord(seq, kept); err != nil {
				return err
			}
		}
		return tx.Bucket([]byte("waiting")).ForEach(func(key, value []byte) error {
			if payload, whole := verify(key, value); whole {
				return c.add(c.next.Held.add(old.upgradeHeld(c.next.Held.count()+1, payload)))
			}
			c.next.Held.Through++
			return nil
		})
	})
	c.next.Hash, c.next.Held.Through = old.Hash, max(c.next.Held.Through, old.Held.Through)
	c.unwritten = append(c.unwritten, c.next.entry())
	return errors.Join(err, c.flush(), c.to.close())
}
