package message

import (
	"slices"

	"crest/internal/geo"
	"crest/internal/ranking"
	"crest/internal/rounds/bounds"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
	"crest/internal/wire"
)

// Codec encodes answers for one cloudlet under one version of the rules. An
// answer repeats nothing that its question says:
//
//	ID, then packed:
//	refusal: 0, or its position in refusals
//	if wanted: the learning cut, and the distance back to each earlier cut
//	if about the epoch's own cut: that cut, and the log's hash
//	the evidence, or the reply about sums
type Codec struct {
	Extractor *feature.Extractor
	Site      *geo.Point
	Window    int
}

var refusals = []ranking.Reason{"", ranking.Clock, ranking.DataLost}

// AnswerID returns the ID of the question that an encoded answer is for.
func AnswerID(data []byte) (uint64, error) {
	r := wire.NewReader(data)
	return r.Uint(), r.Err()
}

// Encode encodes the answer to q.
func (c Codec) Encode(q *Question, a *Answer) []byte {
	var w wire.Writer
	w.Len(slices.Index(refusals, a.Refusal))
	if a.Refusal == "" {
		encodeCuts(&w, q, a)
		if q.Sample != nil {
			c.encodeEvidence(&w, a.Sample)
		} else {
			encodeReply(&w, a.Sums)
		}
	}
	var out wire.Writer
	out.Uint(q.ID)
	out.Bytes(pack(w))
	return out
}

// Decode reads the answer to q.
func (c Codec) Decode(q *Question, data []byte) (*Answer, error) {
	r := wire.NewReader(data)
	a := &Answer{ID: r.Uint()}
	body, err := unpack(r.Bytes())
	if err != nil || r.End() != nil {
		return nil, wire.ErrMalformed
	}
	r = wire.NewReader(body)
	if a.Refusal = refusals[r.UintUpTo(uint64(len(refusals)-1))]; a.Refusal == "" {
		c.decodeCuts(r, q, a)
		if q.Sample != nil {
			a.Sample = c.decodeEvidence(r, q.Sample)
		} else {
			a.Sums = decodeReply(r, q.Sums)
		}
	}
	return a, r.End()
}

func encodeCuts(w *wire.Writer, q *Question, a *Answer) {
	if q.WantEarlier {
		later := a.Cuts.LearnCut
		w.Uint(later)
		for _, cut := range a.Cuts.Earlier {
			w.Uint(later - cut)
			later = cut
		}
	}
	if q.At() == tally.Final {
		w.Uint(a.Cuts.Cut)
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
	}
	if q.At() == tally.Final {
		a.Cuts.Cut, a.Hash = readValue(r), r.Fixed64()
	}
}

func (c Codec) encodeEvidence(w *wire.Writer, e *Evidence) {
	encodeLoad(w, e.Load)
	w.Bool(e.Withheld)
	w.Uint(e.Floor)
	w.Len(e.Size)
	w.Len(len(e.New))
	var seq uint64
	for i := range e.New {
		vote := &e.New[i]
		w.Uint(vote.Seq - seq - 1)
		seq = vote.Seq
		w.Fixed32(vote.Device())
		c.Extractor.Encode(w, &vote.Features, c.Site)
	}
}

func (c Codec) decodeEvidence(r *wire.Reader, asked *Sample) *Evidence {
	e := &Evidence{Load: decodeLoad(r), Withheld: r.Bool(), Floor: readValue(r), Size: int(r.UintUpTo(uint64(asked.Limit)))}
	most := uint64(e.Size)
	if e.Withheld {
		most = 0
	}
	var seq uint64
	for n := r.UintUpTo(most); n > 0 && r.Err() == nil; n-- {
		seq += readValue(r) + 1
		e.New = append(e.New, tally.Vote{Seq: seq, Reporter: uint64(r.Fixed32()), Features: c.Extractor.Decode(r, c.Site)})
	}
	return e
}

// encodeReply gives sorted indexes as gaps, so an event takes three or four bytes.
func encodeReply(w *wire.Writer, reply *bounds.Reply) {
	if s := reply.Summary; s != nil {
		encodeLoad(w, s.All)
		encodeLoad(w, s.Unmatched)
		w.Uint(s.EventFloor)
		w.Uint(s.GuardFloor)
		encodeCeilings(w, s)
	}
	w.Len(len(reply.Events))
	next := 0
	for _, e := range reply.Events {
		w.Len(e.Index - next)
		w.Uint(e.Score)
		w.Uint(e.Reporters)
		next = e.Index + 1
	}
	for _, score := range reply.Guards {
		w.Uint(score)
	}
	for _, page := range reply.Pages {
		w.Uint(page.Rest)
		w.Len(len(page.Guards))
		for _, g := range page.Guards {
			w.Uint(uint64(g.Key % guard.BucketSize))
			w.Uint(g.Score)
		}
	}
}

func decodeReply(r *wire.Reader, request *bounds.Request) *bounds.Reply {
	reply := &bounds.Reply{}
	if request.Push != nil {
		reply.Summary = decodeSummary(r)
	}
	next := 0
	for range r.Len() {
		next += readInt(r)
		reply.Events = append(reply.Events, bounds.EventSum{Index: next, Sum: tally.Sum{Score: readValue(r), Reporters: readValue(r)}})
		next++
	}
	for range request.Guards {
		reply.Guards = append(reply.Guards, readValue(r))
	}
	for _, asked := range request.Pages {
		page := bounds.PageReply{Rest: readValue(r)}
		for range r.Len() {
			key := asked.Bucket.First() + guard.Key(r.UintUpTo(guard.BucketSize-1))
			page.Guards = append(page.Guards, guard.Sum{Key: key, Score: readValue(r)})
		}
		reply.Pages = append(reply.Pages, page)
	}
	return reply
}

func decodeSummary(r *wire.Reader) *bounds.Summary {
	s := &bounds.Summary{All: decodeLoad(r), Unmatched: decodeLoad(r), EventFloor: readValue(r), GuardFloor: readValue(r)}
	s.Ceilings = decodeCeilings(r, s.GuardFloor)
	return s
}

func encodeLoad(w *wire.Writer, l tally.Load) {
	w.Uint(l.Reports)
	w.Uint(l.Mass)
}

func decodeLoad(r *wire.Reader) tally.Load {
	return tally.Load{Reports: readValue(r), Mass: readValue(r)}
}

func readValue(r *wire.Reader) uint64 { return r.UintUpTo(bounds.MaxValue) }
