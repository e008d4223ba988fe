package sealed

import (
	"context"
	"errors"
	"io"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Part is a stretch of a file.
type Part struct {
	File
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
}

// A file crosses the hubs' line one part at a time, so no heartbeat or ranking waits behind more than one part.
const (
	leastPart = 16 << 10
	mostPart  = 8 << 20
	// partTime is about how long a part may keep the line busy.
	partTime = 250 * time.Millisecond
	// partPatience ends the wait for a part.
	partPatience = 30 * time.Second
)

// Read returns the part, from the file at path.
func (p Part) Read(disk vfs.FS, path string) ([]byte, error) {
	if p.Length < 0 || p.Length > mostPart {
		return nil, errors.New("that part is too long")
	}
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, p.Length)
	_, err = io.ReadFull(io.NewSectionReader(file, p.Offset, p.Length), data)
	return data, err
}

// Source is another hub, and what has been learned of the line to it.
type Source struct {
	// Turn, if set, waits until the line has room for a part.
	Turn func(context.Context) (done func())

	ask      func(context.Context, Part) ([]byte, error)
	length   int64
	quickest time.Duration
}

// NewSource returns one that starts with small parts.
func NewSource(ask func(context.Context, Part) ([]byte, error)) *Source {
	return &Source{ask: ask, length: leastPart, quickest: math.MaxInt64}
}

func (s *Source) next(ctx context.Context, f File, offset int64) ([]byte, error) {
	if s.Turn != nil {
		defer s.Turn(ctx)()
	}
	ctx, cancel := context.WithTimeout(ctx, partPatience)
	defer cancel()
	part, began := Part{f, offset, min(s.length, f.Size-offset)}, time.Now()
	data, err := s.ask(ctx, part)
	if err == nil && int64(len(data)) != part.Length {
		err = io.ErrUnexpectedEOF
	}
	if err != nil {
		s.length = leastPart
		return nil, err
	}
	took := time.Since(began)
	s.quickest = min(s.quickest, took)
	if busy := took - s.quickest; busy > partTime {
		s.length = max(s.length/2, leastPart)
	} else if busy < partTime/4 && part.Length == s.length {
		s.length = min(s.length*2, mostPart)
	}
	return data, nil
}

// Pull adds a file from a Source, durably, in place of any damaged one. After an error it goes on where it stopped.
func (d Folder) Pull(ctx context.Context, f File, from *Source) error {
	draft := d.Path(f) + ".part"
	if err := d.make(); err != nil {
		return err
	}
	file, err := d.FS.OpenReadWrite(draft, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for offset := info.Size(); offset < f.Size; {
		data, err := from.next(ctx, f, offset)
		if err == nil {
			_, err = file.WriteAt(data, offset)
		}
		if err != nil {
			return err
		}
		offset += int64(len(data))
	}
	if err := f.Copy(io.Discard, io.NewSectionReader(file, 0, math.MaxInt64)); err != nil {
		return errors.Join(err, d.FS.Remove(draft))
	}
	return d.name(file, draft, f)
}
