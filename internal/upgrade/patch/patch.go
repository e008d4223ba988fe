// Package patch turns one build of a program into another, with few bytes.
//
// Most of a new build is the old one, shifted, with a few bytes of each address changed. So a patch lines
// stretches of the two up, and gives their differences, which repeat. journal/upgrades.md compares other ways.
//
// A patch is a zstd stream of steps. Each is a varint of a length times four plus its kind, and for two kinds that many bytes.
// A relocating patch has a mark before that stream, which then starts with the old program's length and a list of what has moved in it.
// Apply corrects the old program's references by that list, so the steps have little left to say.
//
// Both formats are part of the base protocol, and never change.
package patch

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/klauspost/compress/zstd"
)

const (
	// same copies from the old file, and changed adds the step's bytes to what it copies.
	same = iota
	changed
	// fresh gives the step's bytes, and seek goes to an offset in the old file.
	fresh
	seek
	kinds
)

// relocating starts a patch that has moves before its steps. No zstd stream starts so.
const relocating = "crest moves 1\n"

// window bounds the memory that Apply takes, beside the old program of a relocating patch.
const window = 8 << 20

// Apply writes the new file, which may have at most so many bytes. The caller must check its hash.
func Apply(w io.Writer, old io.ReaderAt, patch io.Reader, most int64) error {
	packed := bufio.NewReader(patch)
	mark, _ := packed.Peek(len(relocating)) // A shorter patch has no mark.
	relocates := string(mark) == relocating
	if relocates {
		_, _ = packed.Discard(len(mark)) // It is in the buffer.
	}
	unpacked, err := zstd.NewReader(packed, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(window))
	if err != nil {
		return err
	}
	defer unpacked.Close()
	steps := bufio.NewReader(unpacked)
	if relocates {
		if old, err = relocated(old, steps); err != nil {
			return err
		}
	}
	return follow(w, old, steps, most)
}

// relocated reads the head of a relocating patch, and returns the old program as its steps expect it. That is all in memory.
func relocated(old io.ReaderAt, head *bufio.Reader) (io.ReaderAt, error) {
	size, err := binary.ReadUvarint(head)
	if err == nil && size > 0 {
		_, err = io.ReadFull(io.NewSectionReader(old, int64(min(size, math.MaxUint32))-1, 1), make([]byte, 1))
	}
	if err != nil {
		return nil, errors.Join(errDamaged, err)
	}
	m, err := readMoves(head, int(size/4))
	if err != nil {
		return nil, err
	}
	file := make([]byte, size)
	if _, err := io.ReadFull(io.NewSectionReader(old, 0, int64(size)), file); err != nil {
		return nil, err
	}
	m.relocate(file)
	return bytes.NewReader(file), nil
}

func follow(w io.Writer, old io.ReaderAt, steps *bufio.Reader, most int64) error {
	was, differences := make([]byte, 32<<10), make([]byte, 32<<10)
	var at int64
	for mostSteps := 2*most + 1; mostSteps > 0; mostSteps-- {
		head, err := binary.ReadUvarint(steps)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		kind, length := head%kinds, int64(head/kinds)
		if kind == seek {
			at = length
			continue
		}
		if most -= length; most < 0 {
			break
		}
		for ; length > 0; length -= int64(len(was)) {
			n := min(length, int64(cap(was)))
			was, differences = was[:n], differences[:n]
			if err := piece(kind, was, differences, io.NewSectionReader(old, at, n), steps); err != nil {
				return errors.Join(errDamaged, err)
			}
			if kind != fresh {
				at += n
			}
			if _, err := w.Write(was); err != nil {
				return err
			}
		}
	}
	return errDamaged
}

var errDamaged = errors.New("the patch is damaged, or is for another file")

// piece fills out with the next bytes of a step.
func piece(kind uint64, out, scratch []byte, old, steps io.Reader) error {
	if kind == fresh {
		old = steps
	}
	if _, err := io.ReadFull(old, out); err != nil || kind != changed {
		return err
	}
	_, err := io.ReadFull(steps, scratch)
	for i := range out {
		out[i] += scratch[i]
	}
	return err
}
