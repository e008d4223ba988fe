package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sort"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"crest/internal/base/sealed"
	"crest/internal/model/ranking"
)

// SealedDir holds the volumes, in the ledger's folder.
const SealedDir = "sealed"

// shelf reads the volumes, and knows which of them this hub lacks. It is safe for concurrent use.
type shelf struct {
	folder   sealed.Folder
	contents *lru.Cache[sealed.Hash, *contents]
	// others is nil at a lone hub.
	others Lender
	// asked wakes the one who fetches.
	asked chan struct{}

	mu      sync.Mutex
	volumes []Volume // replaced, never changed
	// lacking has the index of each volume that is absent or damaged.
	lacking map[int]want
}

type want struct {
	// needed means that a reader has asked for it.
	needed bool
	// denials counts the times in a row that the other hubs have answered that they lack it too.
	denials int
}

// hopelessAfter is a minute's denials, which outlast another hub's delay in sealing the same volume.
const hopelessAfter = int(time.Minute / mendPause)

func newShelf(folder sealed.Folder) *shelf {
	s := &shelf{folder: folder, asked: make(chan struct{}, 1), lacking: map[int]want{}}
	s.contents, _ = lru.New[sealed.Hash, *contents](8) // fails only for a size below 1
	return s
}

func (s *shelf) list() []Volume {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.volumes
}

// set replaces the list, and looks for the files that are new in it.
func (s *shelf) set(volumes []Volume) {
	was, present := s.list(), map[int]bool{}
	for i, v := range volumes {
		if i >= len(was) || was[i] != v {
			present[i] = s.folder.Has(v.File)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.volumes = volumes
	for i, has := range present {
		if delete(s.lacking, i); !has {
			s.lacking[i] = want{}
			s.wake()
		}
	}
}

func (s *shelf) wake() {
	select {
	case s.asked <- struct{}{}:
	default:
	}
}

// holder returns the volume that a value belongs in, and its index.
func (s *shelf) holder(bucket string, n uint64) (_ Volume, i int, isSealed bool) {
	volumes := s.list()
	i = sort.Search(len(volumes), func(i int) bool { return volumes[i].End.last(bucket) >= n })
	if n == 0 || i == len(volumes) {
		return Volume{}, 0, false
	}
	return volumes[i], i, true
}

// get returns a sound value, or nil if no volume should have one.
func (s *shelf) get(bucket string, n uint64) ([]byte, error) {
	v, i, isSealed := s.holder(bucket, n)
	if !isSealed {
		return nil, nil
	}
	listed, err := s.contentsOf(v)
	if err != nil {
		return nil, s.miss(i, err)
	}
	at, found := listed.find(bucket, n)
	if !found {
		return nil, nil
	}
	value, err := s.read(v, at)
	if err == nil {
		err = checkValue(value)
	}
	if err != nil {
		return nil, s.miss(i, err)
	}
	return value, nil
}

func (s *shelf) read(v Volume, at extent) ([]byte, error) {
	file, err := s.folder.Open(v.File)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value := make([]byte, at.Length)
	_, err = file.ReadAt(value, at.Offset)
	return value, err
}

func (s *shelf) contentsOf(v Volume) (*contents, error) {
	if listed, ok := s.contents.Get(v.Hash); ok {
		return listed, nil
	}
	packed, err := s.read(v, extent{Offset: v.ContentsAt, Length: v.Size - v.ContentsAt})
	listed := new(contents)
	if err == nil {
		err = unpack(packed, listed)
	}
	if err != nil {
		return nil, err
	}
	s.contents.Add(v.Hash, listed)
	return listed, nil
}

// lineage returns that of some sealed facts, or that at the start of their volume if the hub lacks it.
func (s *shelf) lineage(facts uint64) Lineage {
	v, i, isSealed := s.holder(factsBucket, facts)
	if !isSealed || facts == v.End.Facts {
		return Lineage{v.End.Facts, v.End.Digest}
	}
	start := endOf(s.list()[:i])
	if listed, err := s.contentsOf(v); err == nil && facts-start.Facts <= uint64(len(listed.Digests)) {
		return Lineage{facts, listed.Digests[facts-start.Facts-1]}
	}
	return Lineage{start.Facts, start.Digest}
}

// check reads all of a volume, and notes whether it is sound.
func (s *shelf) check(i int) (Volume, error) {
	v := s.list()[i]
	if err := s.folder.Check(v.File); err != nil {
		s.note(i, err, false)
		return v, s.lack(i)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.volumes[i] == v {
		delete(s.lacking, i)
	}
	return v, nil
}

// miss has a volume that a reader needs fetched first, and returns that reader's error.
func (s *shelf) miss(i int, cause error) error {
	s.note(i, cause, true)
	return s.lack(i)
}

func (s *shelf) note(i int, cause error, needed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	was, known := s.lacking[i]
	if !known {
		slog.Error("a sealed file of the ledger is damaged or gone; check this hub's disk", "path", s.folder.Path(s.volumes[i].File), "error", cause)
		s.wake()
	}
	s.lacking[i] = want{was.needed || needed, was.denials}
}

// noteAnswer takes the outcome of an attempt to fetch a volume.
func (s *shelf) noteAnswer(i int, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if w, lacks := s.lacking[i]; lacks {
		if w.denials++; !errors.Is(err, ErrNobodyHasIt) {
			w.denials = 0
		}
		s.lacking[i] = w
	}
}

func (s *shelf) lack(i int) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.others != nil && s.lacking[i].denials < hopelessAfter {
		return ranking.ErrFetching
	}
	v := s.volumes[i]
	return fmt.Errorf("the ledger's file %s is damaged or gone, so %w; put it back with `tar -xf BACKUP -C %s %s/%s`",
		s.folder.Path(v.File), ranking.ErrUnreadable, s.folder.FS.PathDir(s.folder.Dir), SealedDir, v.Hash)
}

// lacks returns the indexes of the volumes that are absent or damaged: those that were asked for, and then the rest, each newest first.
func (s *shelf) lacks() []int {
	s.mu.Lock()
	defer s.mu.Unlock()
	urgency := func(i int) int {
		if s.lacking[i].needed {
			return i + len(s.volumes)
		}
		return i
	}
	return slices.SortedFunc(maps.Keys(s.lacking), func(a, b int) int { return urgency(b) - urgency(a) })
}
