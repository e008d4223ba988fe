package budget

import (
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"sync"
	"time"
)

// unknownID names the entry that a spare has while it may lack what its hub sent. Its one charge lasts as long as that could count.
const unknownID = ""

// Spare is one hub's own copy of the shared book, as of when it last led. It is written before any lease
// is granted, so the spares of all hubs together bound what was sent, although a restore has emptied the log.
type Spare struct {
	// others returns the Saved of each other hub's spare, which is empty for a hub that does not answer.
	others func() []Saved

	mu       sync.Mutex
	file     *os.File
	settling *time.Timer
}

// OpenSpare reads or creates the spare at path. One that is new, damaged or doubted says so for a window.
func OpenSpare(path string, epoch time.Duration, doubted bool, others func() []Saved) (*Spare, error) {
	file, err := openDurably(path)
	if err != nil {
		return nil, fmt.Errorf("opening the copy of the link budgets: %w", err)
	}
	s := &Spare{others: others, file: file}
	r, err := s.read()
	if err != nil {
		r = record{uptime: uptime(), entries: map[string]entry{}}
	}
	if err != nil || doubted {
		r.entries[unknownID] = entry{epoch: []savedCharge{{left: elapsedSince(r.uptime) + Window(epoch), total: 1}}}
		s.write(r.encode())
	}
	s.settling = time.AfterFunc(Window(epoch), s.settle)
	return s, nil
}

// settle removes the entry of unknownID, whose age could not be told after a reboot.
func (s *Spare) settle() {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, err := s.read()
	if _, unknown := r.entries[unknownID]; err == nil && unknown {
		delete(r.entries, unknownID)
		s.write(r.encode())
	}
}

func (s *Spare) read() (record, error) {
	data, err := io.ReadAll(io.NewSectionReader(s.file, 0, math.MaxInt64))
	if err != nil {
		return record{}, err
	}
	return decodeRecord(data)
}

func (s *Spare) write(data []byte) {
	if err := write(s.file, data); err != nil {
		slog.Debug("cannot keep a copy of the link budgets; a restore will silence the links for an epoch", "error", err)
	}
}

// Saved returns what the spare holds, which is empty if it cannot be read.
func (s *Spare) Saved() Saved {
	s.mu.Lock()
	defer s.mu.Unlock()
	r, err := s.read()
	if err != nil {
		return Saved{}
	}
	return Saved{r.encode(), elapsedSince(r.uptime)}
}

// Close releases the file.
func (s *Spare) Close() error {
	s.settling.Stop()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.file.Close()
}

// keep records every account of a book, with a fresh lease or with none. A nil Spare keeps nothing.
func (s *Spare) keep(b *Book, withLeases bool) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	data, _ := draft(b.all(), withLeases)
	s.write(data)
}

// recall charges each account with the most that any hub's spare holds against it.
// It returns for how much longer bytes may count that none of them knows of.
func (s *Spare) recall(b *Book) (unknownFor time.Duration) {
	if s == nil {
		return Window(b.epoch)
	}
	for _, saved := range append(s.others(), s.Saved()) {
		r, err := decodeRecord(saved.Record)
		if err != nil {
			unknownFor = Window(b.epoch)
			continue
		}
		for _, c := range r.entries[unknownID].epoch {
			unknownFor = max(unknownFor, min(c.left-saved.Age, Window(b.epoch)))
		}
		delete(r.entries, unknownID)
		for id, e := range r.entries {
			b.recorded(id).raiseTo(e, saved.Age)
		}
	}
	return unknownFor
}
