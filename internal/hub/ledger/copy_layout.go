package ledger

import (
	"errors"
	"fmt"
	"slices"
)

// layout checks that a copy has the records that a ledger needs, in the order of Copy.Write.
// For a copy without a checksum, nothing else covers the header and the records' names.
type layout struct {
	// counts holds how many records each bucket has had.
	counts  map[string]uint64
	applied uint64
}

func newLayout(header copyHeader) *layout {
	end := endOf(header.Volumes)
	return &layout{counts: map[string]uint64{stepsBucket: end.Steps, callsBucket: end.Calls, factsBucket: end.Facts}}
}

func (l *layout) add(r copyRecord) error {
	l.counts[r.Bucket]++
	var want string
	switch r.Bucket {
	case metaBucket:
		want = rulesKey
	case stepsBucket, callsBucket, factsBucket, keptBucket:
		want = number(l.counts[r.Bucket])
	case rankingsBucket, snapshotsBucket, catalogsBucket, checkpointsBucket:
		want = number(l.counts[stepsBucket])
	default:
		if want = nowKey; !slices.Contains(changingBuckets, r.Bucket) {
			return fmt.Errorf("it has a record of %q", r.Bucket)
		}
	}
	if r.Key != want {
		return fmt.Errorf("a record of its %s is out of place", r.Bucket)
	}
	if r.Bucket == appliedBucket {
		return unpack(r.Value, &l.applied)
	}
	return nil
}

func (l *layout) end(header copyHeader) error {
	hasState := l.counts[stateBucket] == 1 && l.counts[marksBucket] == 1
	// A lone hub that was restored from several keeps their last index on disk, and has none in its header.
	sameIndex := header.Applied == l.applied || header.Applied == 0
	hasFacts := l.counts[factsBucket] == header.Facts && l.counts[keptBucket] == uint64(len(header.Volumes))
	if l.counts[metaBucket] != 1 || !hasFacts || !sameIndex || l.counts[stepsBucket] > 0 && !hasState {
		return errors.New("it lacks records")
	}
	return nil
}
