package step

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"
	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/entries"
	"crest/internal/model/ranking"
	"crest/internal/step/catalog"
	"crest/internal/step/tally"
)

// Scopes are those of the closings that one Learn carried out. The state holds them only until
// the next ranking. From then on they are in the snapshot of the first ranked epoch from theirs on.
type Scopes struct {
	Epoch    int64         `json:"epoch"`
	Closings []ScopeRecord `json:"closings"`
	// After is the scheme that the Learn left, as its difference from none.
	After []byte `json:"after"`
	// Seen is how far rankings had counted each log. They had read by the vocabulary SeenBy, but for those in Behind.
	Seen   map[string]uint64 `json:"seen,omitempty"`
	SeenBy string            `json:"seen_by"`
	Behind map[string]string `json:"behind,omitempty"`
}

// ScopeRecord is one closing's part of some Scopes.
type ScopeRecord struct {
	Ruling uint64         `json:"ruling"`
	Digest entries.Digest `json:"digest,string"`
	MadeMs int64          `json:"made_ms"`
	Closes []catalog.ID   `json:"closes"`
	// Before is the scheme that it found, as its difference from that of the closing before it, or from After.
	Before []byte `json:"before"`
	// SeenBy, unless empty, takes the place of the Scopes' own SeenBy and Behind.
	SeenBy Readers `json:"seen_by,omitzero"`
}

// name gives each closing a digest of all that its censuses depend on.
func (s *Scopes) name() {
	content, _ := json.Marshal(s) // It holds only numbers, strings and bytes.
	sum := xxhash.Sum64(content)
	for i := range s.Closings {
		s.Closings[i].Digest = entries.Digest(max(sum+s.Closings[i].Ruling, 1))
	}
}

// Scope is one closing's, for the whole fleet.
type Scope struct {
	// BeforeDigest and AfterDigest are those of its schemes.
	BeforeDigest, AfterDigest entries.Digest

	common tally.Scope
	of     *Scopes
	seenBy Readers
}

// For returns the scope as a cloudlet applies it.
func (s *Scope) For(producer string) tally.Scope {
	scope := s.common
	scope.Seen, scope.SeenBy = s.of.Seen[producer], cmp.Or(s.seenBy.Of(producer), s.of.Behind[producer], s.of.SeenBy)
	return scope
}

// Archive finds the scopes of past closings. It is safe for concurrent use.
type Archive struct {
	kept func(epoch int64) ([]Scopes, error)
	// recent holds the scopes of some epochs, by their digests. One Learn's are unpacked together, so they leave together, however many they are.
	recent *lru.Cache[int64, map[entries.Digest]*Scope]
}

// NewArchive is given a function that returns the Scopes of the first ranking of an epoch or a later one.
func NewArchive(kept func(epoch int64) ([]Scopes, error)) *Archive {
	const remembered = 128
	recent, _ := lru.New[int64, map[entries.Digest]*Scope](remembered) // It fails only for a size below one.
	return &Archive{kept, recent}
}

// ArchiveOf returns an Archive of a ledger, given its function that returns the snapshots around an epoch.
func ArchiveOf(around func(epoch int64) (Around, error)) *Archive {
	return NewArchive(func(epoch int64) ([]Scopes, error) {
		near, err := around(epoch)
		switch {
		case near.From != nil:
			return near.From.Scopes, nil
		case errors.Is(err, ranking.ErrUnreadable) && !errors.Is(err, ranking.ErrFetching):
			return nil, nil
		}
		return nil, err
	})
}

// Find looks for a scope among some that no ranking may have yet, and then in the rankings.
// One that the hubs have lost is empty, so that its closing takes the reports which match its event at each count.
func (a *Archive) Find(id catalog.ScopeID, pending []Scopes) (*Scope, error) {
	if opened, _ := a.recent.Get(id.Epoch); opened[id.Digest] != nil {
		return opened[id.Digest], nil
	}
	if scope, err := a.open(id, pending); scope != nil || err != nil {
		return scope, err
	}
	kept, err := a.kept(id.Epoch)
	if err != nil {
		return nil, err
	}
	scope, err := a.open(id, kept)
	none := entries.Set{}.Digest()
	return cmp.Or(scope, &Scope{BeforeDigest: none, AfterDigest: none, of: &Scopes{}}), err
}

// open unpacks the scopes that have the one with an ID, and returns that, or nil.
func (a *Archive) open(id catalog.ScopeID, all []Scopes) (*Scope, error) {
	at := slices.IndexFunc(all, func(s Scopes) bool {
		return s.Epoch == id.Epoch && slices.ContainsFunc(s.Closings, func(c ScopeRecord) bool { return c.Digest == id.Digest })
	})
	if at < 0 {
		return nil, nil
	}
	opened, err := new(all[at]).unpack()
	if err != nil {
		return nil, err
	}
	others, _ := a.recent.Peek(id.Epoch)
	maps.Copy(opened, others)
	a.recent.Add(id.Epoch, opened)
	return opened[id.Digest], nil
}

// unpack returns the scopes by their digests. Those that found the same scheme share one copy of it.
func (s *Scopes) unpack() (map[entries.Digest]*Scope, error) {
	after, err := entries.Patch(nil, s.After)
	if err != nil {
		return nil, err
	}
	opened, afterDigest := map[entries.Digest]*Scope{}, after.Digest()
	before, beforeDigest, unchanged := after, afterDigest, entries.Diff(after, after)
	for _, c := range s.Closings {
		if !bytes.Equal(c.Before, unchanged) {
			if before, err = entries.Patch(before, c.Before); err != nil {
				return nil, err
			}
			beforeDigest, unchanged = before.Digest(), entries.Diff(before, before)
		}
		opened[c.Digest] = &Scope{beforeDigest, afterDigest, tally.Scope{Closes: c.Closes, Before: before, After: after}, s, c.SeenBy}
	}
	return opened, nil
}

// scopesToKeep returns the Scopes of the step's snapshot.
func (r *run) scopesToKeep() []Scopes {
	scopes := r.State.Scopes
	if r.From != nil {
		scopes = slices.Concat(r.From.Scopes, scopes)
	}
	return slices.DeleteFunc(slices.Clone(scopes), func(s Scopes) bool { return s.Epoch > r.Epoch })
}
