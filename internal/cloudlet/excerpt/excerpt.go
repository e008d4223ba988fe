// Package excerpt carries a stretch of a cloudlet's log to an auditor, without photos, in pieces that hold up no call.
package excerpt

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
	"crest/internal/model/report"
)

const (
	// MostReports is the longest stretch.
	MostReports = 1000
	// mostBytes is more than so many of the largest reports have.
	mostBytes = 256 << 20
)

// Question asks for the packed reports after After, through Through, from Offset on.
type Question struct {
	After, Through uint64
	Offset         int
}

// Piece is the answer.
type Piece struct {
	Data []byte `json:"data"`
	// Size is that of all the pieces, and Hash that of the log at Through.
	Size int    `json:"size"`
	Hash uint64 `json:"hash,string"`
}

// Encode returns the question, for a piece of at most so many bytes.
func (q Question) Encode(most int) []byte {
	var w wire.Writer
	w.Uint(q.After)
	w.Uint(q.Through)
	w.Len(q.Offset)
	w.Len(most)
	return w
}

// DecodePiece reads a Server's answer.
func DecodePiece(answer []byte) (Piece, error) {
	r := wire.NewReader(answer)
	p := Piece{Size: int(r.UintUpTo(mostBytes)), Hash: r.Fixed64(), Data: r.Bytes()}
	return p, r.End()
}

// Server answers at a cloudlet. It is safe for concurrent use.
type Server struct {
	Log *store.Store

	mu sync.Mutex
	// packed is the stretch that was last asked for.
	stretch [2]uint64
	packed  []byte
}

var errUnsettled = errors.New("its log waits for its mirror or for a repair")

// Passes reports whether a Server's refusal, of which a link carries only the text, may end by itself.
func Passes(refusal error) bool { return refusal.Error() == errUnsettled.Error() }

// Answer is a dispatch.Handler.
func (s *Server) Answer(_ context.Context, question []byte) ([]byte, error) {
	r := wire.NewReader(question)
	after, through, offset, most := r.Uint(), r.Uint(), int(r.UintUpTo(mostBytes)), int(r.UintUpTo(mostBytes))
	if r.End() != nil || through <= after || through-after > MostReports {
		return nil, wire.ErrMalformed
	}
	if mode, _ := s.Log.Mode(); mode != store.Numbering {
		return nil, errUnsettled
	}
	hash, err := s.Log.Hash(through)
	if err != nil {
		return nil, fmt.Errorf("its log does not reach report %d: %w", through, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if stretch := [2]uint64{after, through}; stretch != s.stretch || offset == 0 {
		if s.packed, err = pack(s.Log, after, through); err != nil {
			return nil, err
		}
		s.stretch = stretch
	}
	var w wire.Writer
	w.Len(len(s.packed))
	w.Fixed64(hash)
	w.Bytes(s.packed[min(offset, len(s.packed)):min(offset+most, len(s.packed))])
	return w, nil
}

func pack(log *store.Store, after, through uint64) ([]byte, error) {
	var w wire.Writer
	err := log.Scan(after, through, func(saved store.Saved) error {
		if saved.IsKept {
			return nil
		}
		w.Uint(saved.Seq - after)
		saved.Report.Unknown = "" // No ranking reads it.
		w.Bytes(report.AppendSaved[[sha256.Size]byte](nil, &saved.Report, nil))
		after = saved.Seq
		return nil
	})
	encoder, failure := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true), zstd.WithWindowSize(1<<18))
	if err := errors.Join(err, failure); err != nil {
		return nil, err
	}
	return encoder.EncodeAll(w, nil), nil
}

var decoder, _ = zstd.NewReader(nil, zstd.WithDecoderMaxMemory(mostBytes)) // Only an option can fail.

// Unpack returns the reports of a stretch, given all its pieces. It fails if the cloudlet has packed it anew, and otherwise, between two.
func (q Question) Unpack(packed []byte) (reports []store.Saved, _ error) {
	data, err := decoder.DecodeAll(packed, nil)
	r := wire.NewReader(data)
	for seq := q.After; err == nil && r.More(); {
		step := r.UintUpTo(q.Through - seq)
		seq += step
		saved := store.Saved{Seq: seq}
		if saved.Report, _, err = report.Decode[[sha256.Size]byte](r.Bytes()); step == 0 {
			r.Fail()
		}
		reports = append(reports, saved)
	}
	return reports, errors.Join(err, r.End())
}
