package peers

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

// TCP takes two round trips to notice that the last packet of a write is lost, and holds up all that follows on that connection.
// So what is written to a bundle is cut into stripes, and each of those into frames for different connections. Spare frames
// follow the others, by Reed and Solomon's code. Any that are as many as the stripe needs restore it.

const (
	// A stripe is cut into more frames only once each fills a packet with smallestFrame. None can be read before most of its stripe has come.
	smallestFrame, largestFrame = 1400, 4 * smallestFrame
	// A stripe of up to fewFrames has one spare, and a longer one mostSpares.
	fewFrames, mostSpares = 3, 2
)

var errBadFrame = errors.New("a frame does not fit its stripe")

const headBytes = 10

// frameHead comes before a frame's data, in headBytes.
type frameHead struct {
	// Stripe counts them in one direction, and may wrap around.
	Stripe uint32
	// Bytes is the stripe's length, and Need the number of frames that it is cut into.
	Bytes uint32
	Need  uint8
	// Index is at least Need for a spare.
	Index uint8
}

func (h frameHead) frameBytes() int { return (int(h.Bytes) + int(h.Need) - 1) / int(h.Need) }

type frame struct {
	frameHead
	data []byte
}

// packets returns the frame as it travels.
func (f frame) packets() [][]byte {
	head, _ := binary.Append(nil, binary.BigEndian, f.frameHead) // It fails only for other types.
	return slices.Collect(slices.Chunk(append(head, f.data...), headBytes+smallestFrame))
}

func readFrame(r io.Reader) (f frame, _ error) {
	if err := binary.Read(r, binary.BigEndian, &f.frameHead); err != nil {
		return f, err
	}
	if f.Bytes == 0 || f.Need == 0 || f.Need > bundleWidth || f.Index >= f.Need+mostSpares || f.frameBytes() > largestFrame {
		return f, errBadFrame
	}
	f.data = make([]byte, f.frameBytes())
	_, err := io.ReadFull(r, f.data)
	return f, err
}

// coders are by the frames that a stripe needs. Each makes mostSpares, of which a sender may use fewer.
var coders = sync.OnceValue(func() (all [bundleWidth + 1]reedsolomon.Encoder) {
	for need := 1; need <= bundleWidth; need++ {
		all[need], _ = reedsolomon.New(need, mostSpares, reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1)) // It fails only for other numbers.
	}
	return all
})

// mostNeeded returns into how many frames a stripe may be cut, so that each has a connection of its own, and each spare too.
func mostNeeded(width int) int { return max(width-mostSpares, 1) }

// cut returns the frames of a stripe.
func cut(stripe uint32, data []byte, width int) (needed, spare []frame) {
	need := min((len(data)+smallestFrame-1)/smallestFrame, mostNeeded(width))
	head := frameHead{Stripe: stripe, Bytes: uint32(len(data)), Need: uint8(need)}
	shards, _ := coders()[need].Split(bytes.Clone(data)) // It fails only without data.
	_ = coders()[need].Encode(shards)                    // It fails only for empty or unequal shards.
	spares := mostSpares
	if need <= fewFrames {
		spares = 1
	}
	frames := make([]frame, min(need+spares, width))
	for i := range frames {
		head.Index = uint8(i)
		frames[i] = frame{head, shards[i]}
	}
	return frames[:need], frames[need:]
}

// stripes puts the frames of one direction together. Its zero value awaits the first.
type stripes struct {
	// next is the first that has not been passed on.
	next uint32
	open map[uint32]*openStripe
}

type openStripe struct {
	frameHead
	shards [][]byte
	// come counts the frames that have come.
	come int
}

// add takes a frame, and returns the data that can now be passed on, in order.
func (s *stripes) add(f frame) (ready []byte, _ error) {
	if isPast := int32(f.Stripe-s.next) < 0; isPast {
		return nil, nil
	}
	if s.open == nil {
		s.open = map[uint32]*openStripe{}
	}
	if s.open[f.Stripe] == nil {
		s.open[f.Stripe] = &openStripe{frameHead: f.frameHead, shards: make([][]byte, f.Need+mostSpares)}
	}
	if err := s.open[f.Stripe].add(f); err != nil {
		return nil, err
	}
	for o := s.open[s.next]; o != nil && o.come >= int(o.Need); o = s.open[s.next] {
		ready = append(ready, bytes.Join(o.shards[:o.Need], nil)[:o.Bytes]...)
		delete(s.open, s.next)
		s.next++
	}
	return ready, nil
}

func (o *openStripe) add(f frame) error {
	if f.Need != o.Need || f.Bytes != o.Bytes {
		return errBadFrame
	}
	if o.shards[f.Index] != nil {
		return nil
	}
	o.shards[f.Index] = f.data
	o.come++
	if o.come != int(o.Need) {
		return nil
	}
	return coders()[o.Need].ReconstructData(o.shards)
}
