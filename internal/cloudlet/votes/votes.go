// Package votes keeps the part of a cloudlet's log that is in the window at hand, as votes.
package votes

import (
	"slices"

	"crest/internal/cloudlet/store"
	"crest/internal/model/ranking"
	"crest/internal/step/parallel"
	"crest/internal/step/tally"
)

// Log is the part of a store.Store that a Cache reads.
type Log interface {
	Head() uint64
	Scan(after, through uint64, visit func(store.Saved) error) error
	Get(seq uint64) (store.Saved, error)
	Dir() string
}

// Cache reads each report from the store once, for as long as the rules stay
// the same. It is not safe for concurrent use, but the windows it returns are.
type Cache struct {
	store    Log
	producer string
	onLoss   func()

	reader *tally.Reader
	// older and then votes cover the log after from, through to.
	older    []*tally.Block
	votes    []tally.Vote
	from, to uint64
	// families has every correction in that stretch.
	families tally.Families
	// photoVersions are the reports in that stretch that only change photos.
	photoVersions []tally.PhotoVersion
}

// A window of more than looseVotes is packed, blockVotes at a time.
const (
	blockVotes = 1 << 12
	looseVotes = 1 << 16
)

// readAtOnce is how many reports are taken from the store, and then read on all cores.
const readAtOnce = 256

// New returns an empty cache of a producer's store. onLoss is called, in the midst of a count, if the
// disk does not give back votes. That count is wrong, and the cache and its windows must be dropped.
// If it is nil, all votes stay in memory.
func New(s Log, producer string, onLoss func()) *Cache {
	return &Cache{store: s, producer: producer, onLoss: onLoss, families: tally.Families{}}
}

// Window returns the votes within the cuts, up to the given moment at least.
func (c *Cache) Window(reader *tally.Reader, cuts ranking.Cuts, at tally.Moment) (*tally.Window, error) {
	start, stop := tally.Start(cuts), tally.Stop(cuts, at)
	if reader != c.reader || start > c.to || stop < c.from {
		*c = Cache{store: c.store, producer: c.producer, onLoss: c.onLoss, reader: reader, from: start, to: start, families: tally.Families{}}
	}
	if start < c.from {
		if err := c.readBackTo(start); err != nil {
			return nil, err
		}
	}
	if err := c.readThrough(stop); err != nil {
		return nil, err
	}
	c.dropFaded(start)
	return &tally.Window{Site: reader.Rules.Site(c.producer), Cuts: cuts, Votes: c.votes, Older: c.older, PhotoVersions: c.photoVersions}, nil
}

// ReadAhead reads a few of the log's new reports before a window needs them, and reports whether
// there are more. It leaves a long backlog, a change of reader and any error to Window.
func (c *Cache) ReadAhead(reader *tally.Reader) (more bool) {
	head := c.store.Head()
	if c.reader == nil {
		c.reader = reader
	}
	return reader == c.reader && head-c.to <= looseVotes && c.readThrough(min(c.to+readAtOnce, head)) == nil && c.to < head
}

// readBackTo serves a revision that reaches back before the votes at hand.
func (c *Cache) readBackTo(start uint64) error {
	earlier := Cache{store: c.store, producer: c.producer, onLoss: c.onLoss, reader: c.reader, from: start, to: start, families: c.families}
	if err := earlier.readThrough(c.from); err != nil {
		return err
	}
	if len(c.older) > 0 && len(earlier.votes) > 0 {
		earlier.older, earlier.votes = append(earlier.older, c.reader.Pack(earlier.votes, c.reader.Rules.Site(c.producer))), nil
	}
	c.older, c.votes, c.from = slices.Concat(earlier.older, c.older), slices.Concat(earlier.votes, c.votes), start
	c.photoVersions = slices.Concat(earlier.photoVersions, c.photoVersions)
	c.pack()
	return nil
}

// pack leaves the newest votes loose, since every cut counts them.
func (c *Cache) pack() {
	if len(c.votes) <= looseVotes && len(c.older) == 0 || len(c.votes) < 2*blockVotes {
		return
	}
	for ; len(c.votes) >= 2*blockVotes; c.votes = c.votes[blockVotes:] {
		block := c.reader.Pack(c.votes[:blockVotes], c.reader.Rules.Site(c.producer))
		if len(c.older) >= blocksInMemory && c.onLoss != nil {
			block.MoveOut(func(data []byte) func([]byte) []byte { return spill(c.store.Dir(), data, c.onLoss) })
		}
		c.older = append(c.older, block)
	}
	c.votes = append(make([]tally.Vote, 0, 2*blockVotes), c.votes...)
}

func (c *Cache) readThrough(stop uint64) error {
	site := c.reader.Rules.Site(c.producer)
	for c.to < stop {
		through := min(c.to+readAtOnce, stop)
		reports := make([]store.Saved, 0, through-c.to)
		if err := c.store.Scan(c.to, through, func(saved store.Saved) error { reports = append(reports, saved); return nil }); err != nil {
			return err
		}
		reports = slices.DeleteFunc(reports, func(saved store.Saved) bool { return saved.IsKept })
		votes := make([]tally.Vote, len(reports))
		parallel.Each(len(reports), func(i int) {
			if standing := c.reader.Standing(c.producer, &reports[i].Report); standing != nil {
				votes[i], _ = c.reader.Vote(c.producer, site, reports[i].Seq, standing)
			}
		})
		for i := range reports {
			if of := reports[i].Report.PhotosOf(); of != 0 {
				c.photoVersions = append(c.photoVersions, tally.PhotoVersion{Seq: reports[i].Seq, Of: of})
			}
		}
		for i := range votes {
			if err := c.join(&votes[i], reports[i].Report.Reporter); err != nil {
				return err
			}
		}
		muted := func(v tally.Vote) bool { return v.Seq == 0 }
		c.votes, c.to = append(c.votes, slices.DeleteFunc(votes, muted)...), through
		c.pack()
	}
	return nil
}

// dropFaded keeps faded votes for a while, since revisions of earlier epochs use them.
func (c *Cache) dropFaded(start uint64) {
	faded := 0
	for faded < len(c.older) && c.older[faded].Last <= start {
		faded++
	}
	live := tally.After(c.votes, start)
	if kept := len(live) + (len(c.older)-faded)*blockVotes; len(c.votes)-len(live)+faded*blockVotes > kept/2 {
		if c.from = start; faded < len(c.older) {
			c.from = c.older[faded-1].Last
		}
		c.older, c.votes = slices.Clone(c.older[faded:]), slices.Clone(live)
		c.families.Forget(c.from)
		c.photoVersions = slices.DeleteFunc(slices.Clone(c.photoVersions), func(v tally.PhotoVersion) bool { return v.Seq <= c.from })
	}
}
