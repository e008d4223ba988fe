package api

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"

	"crest/internal/hub/calls"
	"crest/internal/model/rules"
)

var errOtherEra = fail(http.StatusGone, `this "since" or "after" is from before a restore, a change of places, borders or mutes, or a node's work by itself; ask for the whole list again`)

// era is a span in which the index of calls logs all that changes a list. The index knows nothing of places and borders, of a
// restore until its next entry, or of another index at the same address. Each of those begins an era, with versions of its own.
type era struct {
	// offset is added to the index's versions, which are first raised to the floor.
	offset, floor uint64
}

// versionsPerEra is more than an index counts between two restores.
const versionsPerEra = 1 << 32

// ownOffset puts the versions of a node that works by itself far from all others, and below the 2^53 that JavaScript can hold.
func ownOffset() uint64 { return 1<<52 + rand.Uint64N(1<<50) }

// era must be read before the rules and the rows.
func (s *server) era() era {
	return era{s.versionOffset + s.Ledger.MapChanges()*versionsPerEra, uint64(max(s.Ledger.RebornAt().UnixMicro(), 0))}
}

// eraFor has each mute, and each undoing of one, begin an era for a reader from whom muted words are withheld.
func (s *server) eraFor(r *http.Request) era {
	e, newest := s.era(), s.newestRules()
	if !redacted(r) {
		return e
	}
	for _, ruling := range newest.Rulings {
		if newest.Original(ruling).Action == rules.Mute {
			e.offset += versionsPerEra
		}
	}
	return e
}

// versionOf returns the "since" that gives all that a list lacks. The counts must be read before the list.
func (e era) versionOf(counts calls.Counts) uint64 {
	if counts.Partial {
		return 0
	}
	return e.offset + max(counts.Version, e.floor)
}

// indexVersion is the reverse of versionOf. It refuses a version that no list of this era has had.
func (s *server) indexVersion(e era, since uint64) (uint64, error) {
	switch counts, _ := s.Calls.Counts(); {
	case since == 0:
		return 0, nil
	case counts.Partial:
		return 0, calls.ErrBehind
	case since < e.offset+e.floor, since > e.versionOf(counts):
		return 0, errOtherEra
	}
	return since - e.offset, nil
}

// awaitVersion catches up with the leader if a version may be from a hub that is ahead of this one.
func (s *server) awaitVersion(r *http.Request, since uint64) error {
	if counts, _ := s.Calls.Counts(); since <= s.eraFor(r).versionOf(counts) {
		return nil
	}
	if err := s.awaitLeader(r.Context()); err != nil {
		return err
	}
	return s.Calls.CatchUp(r.Context(), calls.Patience)
}

// nextOf makes a page's "next" of the index's bookmark. It adds how far this hub has come, since another may serve the next page.
// The page must be read first.
func (s *server) nextOf(e era, bookmark string) string {
	if bookmark == "" {
		return ""
	}
	counts, _ := s.Calls.Counts()
	return fmt.Sprint(bookmark, "-", e.versionOf(counts))
}

// readAfter is the reverse of nextOf. Both are zero for a first page.
func readAfter(after string) (bookmark string, reached uint64, _ error) {
	if after == "" {
		return "", 0, nil
	}
	bookmark, version, _ := strings.Cut(after, "-")
	reached, err := strconv.ParseUint(version, 10, 63)
	if err != nil || bookmark == "" {
		return "", 0, calls.ErrBadPage
	}
	return bookmark, reached, nil
}

// undoOffset makes an "undo" of an entry's number, which a restore or a node that works by itself gives to another decision.
func (s *server) undoOffset() uint64 { return s.Calls.Offset + s.era().floor }

// entryOfUndo returns 0 for an "undo" of another history.
func (s *server) entryOfUndo(undo uint64) uint64 {
	if entry := undo - s.undoOffset(); entry < versionsPerEra {
		return entry
	}
	return 0
}

// indexSeenAll takes a list's version too. One of another history stays beyond the index, which refuses it.
func (s *server) indexSeenAll(seenAll uint64) uint64 {
	if counts, _ := s.Calls.Counts(); seenAll-s.Calls.Offset <= counts.Version {
		return seenAll - s.Calls.Offset
	} else if version, err := s.indexVersion(s.era(), seenAll); err == nil && version != 0 {
		return version
	}
	return seenAll
}
