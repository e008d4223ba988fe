package message

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/fork"
	"crest/internal/rounds/bounds"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// Encode returns the fields in order. A list of digests is a byte with a bit for each
// that is there, and then those.
func (h Hello) Encode() []byte {
	var w wire.Writer
	w.Byte(flags(h.Damaged, h.Mirrored, h.CanBeQuiet, h.IsPost, h.Committed != 0, h.TakesParts, h.SetUpWith != ""))
	if h.Committed != 0 {
		writeDigest(&w, h.Committed)
	}
	if h.CanBeQuiet {
		w.Uint(h.Window)
	}
	if h.SetUpWith != "" {
		w.Text(h.SetUpWith)
	}
	w.Uint(h.Inherited)
	w.Fixed64(h.Log)
	w.Fixed64(h.Instance)
	w.Fixed32(h.Link)
	for _, digests := range [][Slots]entries.Digest{h.Frames, h.Schemes} {
		w.Byte(flags(digests[0] != 0, digests[1] != 0, digests[2] != 0, digests[3] != 0))
		for _, digest := range digests {
			if digest != 0 {
				w.Fixed64(uint64(digest))
			}
		}
	}
	for i, version := range h.Vocabularies {
		if w.Text(version); version != "" {
			w.Fixed64(uint64(h.Unruled[i]))
		}
	}
	h.Book.Write(&w)
	if h.Partial.encode(&w); h.Resumed == nil {
		w.Bytes(nil)
	} else {
		w.Bytes(h.Resumed.Encode())
	}
	if len(h.Starts) > 0 {
		h.Starts.Encode(&w)
	}
	return w
}

// DecodeHello reads a Hello.
func DecodeHello(data []byte) (h Hello, err error) {
	r := wire.NewReader(data)
	var committed, namesSetUp bool
	if readFlags(r, &h.Damaged, &h.Mirrored, &h.CanBeQuiet, &h.IsPost, &committed, &h.TakesParts, &namesSetUp); committed {
		h.Committed = readDigest(r)
	}
	if h.CanBeQuiet {
		h.Window = readValue(r)
	}
	if namesSetUp {
		h.SetUpWith = r.Text()
	}
	h.Inherited, h.Log, h.Instance, h.Link = r.Uint(), r.Fixed64(), r.Fixed64(), r.Fixed32()
	for _, digests := range []*[Slots]entries.Digest{&h.Frames, &h.Schemes} {
		var held [Slots]bool
		readFlags(r, &held[0], &held[1], &held[2], &held[3])
		for i := range digests {
			if held[i] {
				digests[i] = entries.Digest(r.Fixed64())
			}
		}
	}
	for i := range h.Vocabularies {
		h.Vocabularies[i] = r.Text()
		if h.Vocabularies[i] != "" {
			h.Unruled[i] = entries.Digest(r.Fixed64())
		}
	}
	h.Book, h.Partial = tally.ReadStamp(r), decodeParcel(r)
	if resumed := r.Bytes(); len(resumed) > 0 {
		h.Resumed, err = DecodeQuestion(resumed)
	}
	if r.More() {
		h.Starts = fork.Decode(r)
	}
	return h, cmp.Or(r.End(), err)
}

// flags packs booleans into a byte, the first into its lowest bit.
func flags(bits ...bool) (b byte) {
	for i, set := range bits {
		if set {
			b |= 1 << i
		}
	}
	return b
}

// readFlags is the reverse of flags.
func readFlags(r *wire.Reader, bits ...*bool) {
	b := r.Byte()
	for i, set := range bits {
		*set = b>>i&1 == 1
	}
	if b>>len(bits) != 0 {
		r.Fail()
	}
}

// Encode returns any Parts, a byte of flags whose top bit is clear, a byte with the slots, the
// ID, the epoch, and the parts that the flags announce, in the order of the fields.
func (q *Question) Encode() []byte {
	if q.Fetch != nil {
		return q.encodeFetch()
	}
	w := q.Parts.encode()
	w.Byte(flags(q.Urgent, q.WantEarlier, q.Check != nil, q.Vocabulary == 1, q.Frame.Update != nil, q.Scheme.Update != nil, q.Sample != nil))
	w.Byte(byte(q.Frame.Slot | q.Frame.From<<2 | q.Scheme.Slot<<4 | q.Scheme.From<<6))
	w.Uint(q.ID)
	w.Uint(uint64(q.Epoch))
	if q.Check != nil {
		writeCheck(&w, *q.Check)
	}
	for _, update := range []*Update{q.Frame.Update, q.Scheme.Update} {
		if update != nil {
			update.encode(&w)
		}
	}
	if q.Sample != nil {
		q.Sample.encode(&w)
		w.Uint(q.Pool)
	} else {
		var bits wire.BitWriter
		bits.Number(q.Since)
		encodeRequest(&bits, q.Sums)
		w.Bytes(bits.Data)
	}
	if q.Counts() {
		q.Scopes.encode(&w)
		w.Len(q.CensusBytes)
	}
	encodeNotes(&w, q.Notes)
	if w.Len(q.BookLabels); q.Loan != nil {
		w.Len(loanFollows)
		q.Loan.encode(&w)
	}
	if q.Track != 0 {
		w.Len(q.Track - 1)
	} else if q.Tentative {
		w.Len(Tracks)
	}
	return w
}

// DecodeQuestion reads a Question.
func DecodeQuestion(data []byte) (*Question, error) {
	if len(data) > 0 && data[0] == fetchByte {
		return decodeFetch(data)
	}
	if len(data) > 0 && data[0] == partsByte {
		return decodeWithParts(data)
	}
	return decodeQuestion(data, MostNotes)
}

func decodeQuestion(data []byte, mostNotes uint64) (*Question, error) {
	r, q := wire.NewReader(data), &Question{}
	var check, secondVocabulary, frame, scheme, sample bool
	readFlags(r, &q.Urgent, &q.WantEarlier, &check, &secondVocabulary, &frame, &scheme, &sample)
	slots := int(r.Byte())
	q.Vocabulary = int(flags(secondVocabulary))
	q.Frame, q.Scheme = Placed{Slot: slots & 3, From: slots >> 2 & 3}, Placed{Slot: slots >> 4 & 3, From: slots >> 6}
	q.ID, q.Epoch = r.UintUpTo(bounds.MaxValue), int64(r.UintUpTo(bounds.MaxValue))
	if check {
		q.Check = new(readCheck(r))
	}
	if frame {
		q.Frame.Update = decodeUpdate(r)
	}
	if scheme {
		q.Scheme.Update = decodeUpdate(r)
	}
	if sample {
		q.Sample, q.Pool = decodeSample(r), r.Uint()
	} else {
		bits := wire.NewBitReader(r.Bytes())
		if q.Since, q.Sums = bits.Number(bounds.MaxValue), decodeRequest(bits); bits.End() != nil {
			r.Fail()
		}
	}
	if q.Counts() {
		q.Scopes, q.CensusBytes = decodeScopes(r), readInt(r)
	}
	q.Notes, q.BookLabels = decodeNotes(r, mostNotes), readInt(r)
	q.decodeEnding(r, loanFollows)
	return q, r.End()
}

// loanFollows is the number of no track.
const loanFollows = Tracks + 1

// decodeEnding reads the optional parts at a question's end, whose first number is at most highest.
func (q *Question) decodeEnding(r *wire.Reader, highest uint64) {
	if !r.More() {
		return
	}
	if n := int(r.UintUpTo(highest)); n == loanFollows {
		q.Loan = decodeLoan(r)
		q.decodeEnding(r, Tracks)
	} else {
		q.Track, q.Tentative = (n+1)%(Tracks+1), n == Tracks
	}
}

// Key is the same for two samples exactly if they draw the same votes under
// the same scheme.
func (s Sample) Key() string {
	var w wire.Writer
	s.MostNew, s.ToCount = 0, false
	s.encode(&w)
	return string(w)
}

func (s *Sample) encode(w *wire.Writer) {
	w.Byte(flags(s.At == tally.Final, s.Unmatched, s.Naming, s.ToCount, s.Districts != "", s.At == tally.Late))
	if s.Districts != "" {
		w.Text(string(s.Districts))
		w.Uint(s.PerEvent)
	}
	w.Uint(s.Stride)
	w.Len(s.Limit)
	w.Len(s.MostNew)
	w.Len(len(s.Guards))
	for _, key := range slices.Sorted(maps.Keys(s.Guards)) {
		w.Fixed32(uint32(key))
		w.Uint(s.Guards[key])
	}
}

func decodeSample(r *wire.Reader) *Sample {
	s := &Sample{}
	var final, late, districts bool
	if readFlags(r, &final, &s.Unmatched, &s.Naming, &s.ToCount, &districts, &late); final {
		s.At = tally.Final
	} else if late {
		s.At = tally.Late
	}
	if districts {
		s.Districts, s.PerEvent = tally.Strides(r.Text()), r.Uint()
	}
	if (s.Naming || districts) && !s.Unmatched || final && late {
		r.Fail()
	}
	s.Stride, s.Limit, s.MostNew = r.Uint(), readInt(r), readInt(r)
	if n := r.Len(); n > 0 {
		s.Guards = map[guard.Key]uint64{}
		for range n {
			key := guard.Key(r.Fixed32())
			s.Guards[key] = r.Uint()
		}
		if !s.Unmatched {
			r.Fail()
		}
	}
	return s
}

func readInt(r *wire.Reader) int { return int(r.UintUpTo(math.MaxInt32)) }
