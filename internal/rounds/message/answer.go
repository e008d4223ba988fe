package message

import (
	"cmp"
	"maps"
	"slices"

	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/model/geo"
	"crest/internal/model/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/step/feature"
	"crest/internal/step/tally"
)

// Codec encodes answers for one cloudlet under one version of the rules. An
// answer repeats nothing that its question says:
//
//	twice the ID, plus one for a draft, which has only the reply about sums; then packed:
//	a byte with a flag for each of parts; a refusal's position in refusals, or the scopes that it lacks, end the answer
//	if wanted: the learning cut, the distance back to each earlier cut, the distance
//	    back to the older epoch if there is one, and each closing ruling with its cut
//	if about the epoch's own cut: that cut, and the log's hash; if about the second learning cut: that cut
//	if flagged: the doubts, each seq as its distance back from the cut; the censuses; the moves; the book
//	the evidence, or the reply about sums
//	after the packed part, a drafted reply's digest and the votes' devices, which are random and would spoil its compression
type Codec struct {
	Extractor *feature.Extractor
	Site      *geo.Point
	Window    int
	// Before is the summary that the question names in Since, if this end holds it.
	Before *bounds.Summary
	// Draft is the last draft of the answer, if there has been one.
	Draft *bounds.Reply

	devicesOut *wire.Writer
	devicesIn  *wire.Reader
}

var refusals = []ranking.Reason{"", ranking.Clock, ranking.DataLost}

// parts says what an answer holds beside its evidence or sums. Most hold nothing, and spend one byte on that.
type parts struct{ refusal, lacks, doubts, censuses, moved, book bool }

func partsOf(a *Answer) parts {
	return parts{a.Refusal != "", len(a.Lacks) > 0, a.Doubts.Through > 0 || len(a.Doubts.Seqs) > 0, len(a.Censuses) > 0, a.Moved != nil, a.Book != nil}
}

// AnswerID returns the ID of the question that an encoded answer is for.
func AnswerID(data []byte) (uint64, error) {
	r := wire.NewReader(data)
	return r.Uint() / 2, r.Err()
}

// Encode encodes the answer to q.
func (c Codec) Encode(q *Question, a *Answer) []byte {
	var w, devices wire.Writer
	c.devicesOut = &devices
	if a.Draft {
		c.encodeReply(&w, q.Sums, a.Sums)
	} else {
		c.encodeBody(&w, q, a)
	}
	var out wire.Writer
	out.Uint(2*q.ID + uint64(flags(a.Draft)))
	out.Bytes(pack(w))
	return append(out, devices...)
}

// Decode reads the answer to q.
func (c Codec) Decode(q *Question, data []byte) (*Answer, error) {
	r := wire.NewReader(data)
	a := &Answer{ID: r.Uint() / 2, Draft: IsDraft(data)}
	body, err := unpack(r.Bytes())
	if err != nil || r.Err() != nil || a.Draft && q.Sums == nil {
		return nil, wire.ErrMalformed
	}
	r, c.devicesIn = wire.NewReader(body), r
	if a.Draft {
		a.Sums = c.decodeReply(r, q.Sums)
	} else {
		c.decodeBody(r, q, a)
	}
	return a, cmp.Or(r.End(), c.devicesIn.End())
}

func (c Codec) encodeBody(w *wire.Writer, q *Question, a *Answer) {
	has := partsOf(a)
	switch w.Byte(flags(has.refusal, has.lacks, has.doubts, has.censuses, has.moved, has.book)); {
	case has.refusal:
		w.Len(slices.Index(refusals, a.Refusal))
		return
	case has.lacks:
		w.Len(len(a.Lacks))
		for _, digest := range a.Lacks {
			w.Fixed64(uint64(digest))
		}
		return
	}
	if encodeCuts(w, q, a); has.doubts {
		encodeDoubts(w, a.Doubts, a.Cuts.Cut)
	}
	if has.censuses {
		a.Censuses.Write(w)
	}
	if has.moved {
		a.Moved.encode(w)
	}
	if has.book {
		a.Book.Write(w)
	}
	if q.Sample != nil {
		c.encodeEvidence(w, a.Sample)
	} else {
		c.encodeReply(w, q.Sums, a.Sums)
	}
}

func (c Codec) decodeBody(r *wire.Reader, q *Question, a *Answer) {
	var has parts
	switch readFlags(r, &has.refusal, &has.lacks, &has.doubts, &has.censuses, &has.moved, &has.book); {
	case has.refusal:
		if a.Refusal = refusals[r.UintUpTo(uint64(len(refusals)-1))]; a.Refusal == "" {
			r.Fail()
		}
		return
	case has.lacks:
		for range max(r.Len(), 1) {
			a.Lacks = append(a.Lacks, entries.Digest(r.Fixed64()))
		}
		return
	}
	if c.decodeCuts(r, q, a); has.doubts {
		a.Doubts = decodeDoubts(r, a.Cuts.Cut)
	}
	if has.censuses {
		a.Censuses = tally.ReadCensuses(r)
	}
	if has.moved {
		a.Moved = decodeMoved(r)
	}
	if has.book {
		a.Book = tally.ReadBook(r)
	}
	if q.Sample != nil {
		a.Sample = c.decodeEvidence(r, q.Sample)
	} else {
		a.Sums = c.decodeReply(r, q.Sums)
	}
}

func encodeCuts(w *wire.Writer, q *Question, a *Answer) {
	if q.WantEarlier {
		later := a.Cuts.LearnCut
		w.Uint(later)
		for _, cut := range a.Cuts.Earlier {
			w.Uint(later - cut)
			later = cut
		}
		if a.Cuts.Weak() > 0 {
			w.Uint(uint64(q.Epoch - 1 - a.Cuts.Older))
		}
		encodeClosed(w, a.Cuts.Closed)
	}
	if q.At() != tally.Early {
		w.Uint(a.Cuts.Cut)
	}
	if q.At() == tally.Final {
		w.Fixed64(a.Hash)
	}
}

func (c Codec) decodeCuts(r *wire.Reader, q *Question, a *Answer) {
	if q.WantEarlier {
		cut := readValue(r)
		a.Cuts.LearnCut = cut
		for range c.Window {
			cut -= r.UintUpTo(cut)
			a.Cuts.Earlier = append(a.Cuts.Earlier, cut)
		}
		if a.Cuts.Weak() > 0 {
			a.Cuts.Older = q.Epoch - 1 - int64(r.UintUpTo(uint64(max(q.Epoch-1, 0))))
		}
		a.Cuts.Closed = decodeClosed(r)
	}
	if q.At() != tally.Early {
		a.Cuts.Cut = readValue(r)
	}
	if q.At() == tally.Final {
		a.Hash = r.Fixed64()
	}
}

func encodeClosed(w *wire.Writer, cuts map[uint64]uint64) {
	w.Len(len(cuts))
	for _, ruling := range slices.Sorted(maps.Keys(cuts)) {
		w.Uint(ruling)
		w.Uint(cuts[ruling])
	}
}

func decodeClosed(r *wire.Reader) (cuts map[uint64]uint64) {
	for range r.Len() {
		if cuts == nil {
			cuts = map[uint64]uint64{}
		}
		ruling := r.Uint()
		cuts[ruling] = readValue(r)
	}
	return cuts
}

func encodeDoubts(w *wire.Writer, d ranking.Doubts, cut uint64) {
	w.Uint(d.Through)
	w.Len(len(d.Seqs))
	for _, seq := range d.Seqs {
		w.Uint(cut - seq)
	}
}

func decodeDoubts(r *wire.Reader, cut uint64) ranking.Doubts {
	d := ranking.Doubts{Through: r.UintUpTo(cut)}
	for range r.UintUpTo(ranking.MaxDoubts) {
		d.Seqs = append(d.Seqs, cut-r.UintUpTo(cut))
	}
	return d
}

func (c Codec) encodeEvidence(w *wire.Writer, e *Evidence) {
	encodeLoad(w, e.Load)
	w.Byte(flags(e.Withheld, e.Whole))
	w.Uint(e.Floor)
	w.Len(e.Size)
	c.encodeVotes(w, e.New)
}

func (c Codec) decodeEvidence(r *wire.Reader, asked *Sample) *Evidence {
	e := &Evidence{Load: decodeLoad(r)}
	readFlags(r, &e.Withheld, &e.Whole)
	e.Floor, e.Size = readValue(r), int(r.UintUpTo(uint64(asked.Limit)))
	most := uint64(e.Size)
	if e.Withheld {
		most = 0
	} else if asked.MostNew > 0 {
		most = min(most, uint64(asked.MostNew))
	}
	e.New = c.decodeVotes(r, most)
	return e
}

func encodeLoad(w *wire.Writer, l tally.Load) {
	w.Uint(l.Reports)
	w.Uint(l.Mass)
}

func decodeLoad(r *wire.Reader) tally.Load {
	return tally.Load{Reports: readValue(r), Mass: readValue(r)}
}

func readValue(r *wire.Reader) uint64 { return r.UintUpTo(bounds.MaxValue) }
