package consensus

import (
	"encoding/json"
	"errors"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"

	"crest/internal/base/boltfile"
	"crest/internal/model/config"
)

// inspect reads the log in the state folder of a hub that does not run. It does nothing if there is none.
func inspect(dir string, read func(*store) error) error {
	if !HasRun(dir) {
		return nil
	}
	disk := &store{dir: dir, fail: func(err error) error { return err }}
	if err := disk.open(hclog.NewNullLogger()); err != nil {
		return err
	}
	return errors.Join(boltfile.Guard(func() error { return read(disk) }), disk.Close())
}

// LoggedRoster returns the last roster in a state folder's log or snapshot. That is zero if neither has one.
func LoggedRoster(dir string) (roster config.Roster, _ error) {
	err := inspect(dir, func(disk *store) (err error) {
		roster, err = disk.lastRoster()
		return err
	})
	return roster, err
}

func (s *store) lastRoster() (roster config.Roster, _ error) {
	index, err := s.LastIndex()
	for ; err == nil && index > 0; index-- {
		var entry raft.Log
		if err = s.GetLog(index, &entry); err == nil && holdsRoster(&entry) {
			err = json.Unmarshal(entry.Data[1:], &roster)
			return roster, err
		}
	}
	if err != nil && !errors.Is(err, raft.ErrLogNotFound) {
		return roster, err
	}
	return s.snapshotRoster()
}

// snapshotRoster checks all of the snapshot, if there is one.
func (s *store) snapshotRoster() (roster config.Roster, _ error) {
	snapshots, err := s.snapshots.List()
	if len(snapshots) == 0 {
		return roster, err
	}
	_, content, err := s.snapshots.Open(snapshots[0].ID)
	if err != nil {
		return roster, s.unreadable(err)
	}
	defer content.Close()
	p, _, err := readProgress(content)
	return p.Roster, err
}

func holdsRoster(entry *raft.Log) bool {
	return entry.Type == raft.LogCommand && len(entry.Data) > 0 && entry.Data[0] == rosterEntry
}

// checkAll reads the snapshot and every entry after it.
func (s *store) checkAll() error {
	_, damage := s.snapshotRoster()
	base, baseErr := s.snapshotEnd()
	last, err := s.LastIndex()
	for index := base.Index + 1; err == nil && index <= last; index++ {
		if err = s.GetLog(index, new(raft.Log)); errors.Is(err, raft.ErrLogNotFound) {
			err = s.unreadable(err)
		}
	}
	return errors.Join(damage, baseErr, err)
}
