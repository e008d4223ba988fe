package message

import (
	"math"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/district"
	"crest/internal/model/rules"
	"crest/internal/rounds/bounds"
	"crest/internal/step/feature"
	"crest/internal/step/guard"
	"crest/internal/step/tally"
)

// These bound the memory that a short message can claim.
const (
	maxEvents = 1 << 17
	maxKeys   = 1 << 20
	maxCount  = 1 << 20
)

// encodeRequest names events by the lengths of the runs, over the scheme's
// dense indexes, that are in turn left out and asked for.
func encodeRequest(w *wire.BitWriter, request *bounds.Request) {
	if push := request.Push; w.Bool(push != nil) {
		for _, share := range [...]bounds.Share{push.Events, push.Names, push.Windows, push.Local} {
			w.Number(uint64(share))
		}
	}
	var edges []uint64
	for _, index := range request.Events {
		if n := len(edges); n > 0 && edges[n-1] == uint64(index) {
			edges[n-1]++
		} else {
			edges = append(edges, uint64(index), uint64(index+1))
		}
	}
	w.Rising(edges, 1)
	w.Rising(column(request.Buckets, func(b guard.Bucket) guard.Bucket { return b }), 1)
	if d := request.Latest; w.Bool(d != nil) {
		w.Number(d.Stride)
		w.Number(uint64(d.Limit))
		w.Number(uint64(len(d.Districts)))
		for _, level := range []byte(d.Districts) {
			w.Number(uint64(level))
		}
	}
}

func decodeRequest(r *wire.BitReader) *bounds.Request {
	request := &bounds.Request{}
	if share := func() bounds.Share { return bounds.Share(r.Number(uint64(bounds.Silent))) }; r.Bool() {
		request.Push = &bounds.Push{Events: share(), Names: share(), Windows: share(), Local: share()}
	}
	for run := range slices.Chunk(r.Rising(1, maxEvents, maxEvents+1), 2) {
		for index := run[0]; index < run[len(run)-1]; index++ {
			request.Events = append(request.Events, int(index))
		}
	}
	for _, b := range r.Rising(1, guard.Buckets, guard.Buckets) {
		request.Buckets = append(request.Buckets, guard.Bucket(b))
	}
	if r.Bool() {
		request.Latest = &bounds.Draw{Stride: r.Number(1 << 60), Limit: int(r.Number(math.MaxInt32))}
		levels := make([]byte, r.Number(district.MaxDistricts))
		for i := range levels {
			levels[i] = byte(r.Number(math.MaxUint8))
		}
		request.Latest.Districts = tally.Strides(levels)
	}
	return request
}

func column[T any, N ~int | ~uint16 | ~uint32 | ~uint64](rows []T, field func(T) N) []uint64 {
	numbers := make([]uint64, len(rows))
	for i, row := range rows {
		numbers[i] = uint64(field(row))
	}
	return numbers
}

// zigzag maps a difference to a number that is small if the difference is.
func zigzag(to, from uint64) uint64 {
	if to < from {
		return 2*(from-to) - 1
	}
	return 2 * (to - from)
}

// unzigzag wraps below zero, to a value that no limit admits.
func unzigzag(difference, from uint64) uint64 {
	if difference%2 == 1 {
		return from - (difference+1)/2
	}
	return from + difference/2
}

// base returns the events that a reply lists unnamed, and the summary that it is written against.
func (c Codec) base(request *bounds.Request) (asked []int, before *bounds.Summary) {
	if c.Draft != nil {
		return nil, c.Draft.Summary
	}
	return request.Events, c.Before
}

func (c Codec) encodeReply(w *wire.Writer, request *bounds.Request, reply *bounds.Reply) {
	var bits wire.BitWriter
	asked, before := c.base(request)
	if c.Draft != nil {
		c.devicesOut.Fixed32(digestOf(reply))
		reply = subtract(&bits, reply, c.Draft)
	}
	if reply.Summary != nil {
		encodeSummary(&bits, reply.Summary, before)
	}
	encodeEvents(&bits, asked, reply.Events)
	encodeGuards(&bits, request.Buckets, reply.Guards)
	if w.Bytes(bits.Data); reply.Latest != nil {
		w.Uint(reply.Latest.Floor)
		c.encodeVotes(w, reply.Latest.Votes)
	}
}

func (c Codec) decodeReply(r *wire.Reader, request *bounds.Request) *bounds.Reply {
	reply, bits := &bounds.Reply{}, wire.NewBitReader(r.Bytes())
	asked, before := c.base(request)
	var kept *bounds.Reply
	var digest uint32
	if c.Draft != nil {
		kept, digest = remaining(bits, c.Draft), c.devicesIn.Fixed32()
	}
	if request.Push != nil {
		reply.Summary = decodeSummary(bits, before)
	}
	reply.Events = decodeEvents(bits, asked)
	if reply.Guards = decodeGuards(bits, request.Buckets); bits.End() != nil {
		r.Fail()
	}
	if request.Latest != nil {
		reply.Latest = &bounds.Sample{Floor: readValue(r), Votes: c.decodeVotes(r, uint64(request.Latest.Limit))}
	}
	if kept != nil {
		if complete(reply, kept); reply.Latest != nil && len(reply.Latest.Votes) > request.Latest.Limit || digestOf(reply) != digest {
			r.Fail()
		}
	}
	return reply
}

// encodeGuards numbers the keys of the buckets that were asked for from zero, and
// gives the gaps between those that have a sum, and then the sums.
func encodeGuards(w *wire.BitWriter, buckets []guard.Bucket, guards []guard.Sum) {
	var first uint64
	w.Rising(column(guards, func(g guard.Sum) uint64 {
		for ; buckets[0] != g.Key.Bucket(); buckets = buckets[1:] {
			first += uint64(buckets[0].Size())
		}
		return first + uint64(g.Key-buckets[0].First())
	}), 1)
	w.Column(column(guards, func(g guard.Sum) uint64 { return g.Score - 1 }))
}

func decodeGuards(r *wire.BitReader, buckets []guard.Bucket) (guards []guard.Sum) {
	var first, keys uint64
	for _, b := range buckets {
		keys += uint64(b.Size())
	}
	numbers := r.Rising(1, int(min(keys, maxKeys)), keys)
	for i, score := range r.Column(len(numbers), bounds.MaxValue) {
		for ; numbers[i] >= first+uint64(buckets[0].Size()); buckets = buckets[1:] {
			first += uint64(buckets[0].Size())
		}
		guards = append(guards, guard.Sum{Key: buckets[0].First() + guard.Key(numbers[i]-first), Score: score + 1})
	}
	return guards
}

// perReporter is the unit, in parts of a point, of a reply's mean score for a reporter.
const perReporter = 8

// encodeEvents gives the events that were not asked for, the reporters of all, the
// few that are disputed, closed or moved, and for each with reporters how far its score is from what
// they would make on average, its reports by kind, and its repeaters.
func encodeEvents(w *wire.BitWriter, asked []int, events []bounds.EventSum) {
	var unasked []uint64
	var total tally.Sum
	for _, e := range events {
		if _, found := slices.BinarySearch(asked, e.Index); !found {
			unasked = append(unasked, uint64(e.Index))
		}
		total.Add(e.Sum)
	}
	w.Rising(unasked, 1)
	listed := slices.Sorted(slices.Values(append(column(asked, func(index int) int { return index }), unasked...)))
	n := len(listed)
	reporters, others := make([]uint64, n), make([]uint64, 3*n)
	var scoring []bounds.EventSum
	for _, e := range events {
		i, _ := slices.BinarySearch(listed, uint64(e.Index))
		if reporters[i], others[i], others[n+i], others[2*n+i] = e.Reporters, e.Disputed, e.Closed, e.Moved; e.Reporters > 0 {
			scoring = append(scoring, e)
		}
	}
	w.Column(reporters)
	encodeSparse(w, others)
	mean := min(total.Score*perReporter/max(total.Reporters, 1), maxCount)
	w.Number(mean)
	w.Column(column(scoring, func(e bounds.EventSum) uint64 { return zigzag(e.Score, expected(e.Reporters, mean)) }))
	encodeMembers(w, scoring)
	encodeSparse(w, slices.Concat(
		column(scoring, func(e bounds.EventSum) uint64 { return e.Repeaters }), column(scoring, func(e bounds.EventSum) uint64 { return e.RepeatScore }),
		column(scoring, func(e bounds.EventSum) uint64 { return e.Roamers }),
	))
}

func expected(reporters, mean uint64) uint64 {
	return min((reporters*mean+perReporter/2)/perReporter, bounds.MaxValue/2)
}

func decodeEvents(r *wire.BitReader, asked []int) (events []bounds.EventSum) {
	listed := append(column(asked, func(index int) int { return index }), r.Rising(1, maxEvents, maxEvents)...)
	slices.Sort(listed)
	reporters, others := r.Column(len(listed), bounds.MaxValue), decodeSparse(r, 3*len(listed))
	for i, index := range listed {
		if sum := (tally.Sum{Reporters: reporters[i], Disputed: others[i], Closed: others[len(listed)+i], Moved: others[2*len(listed)+i]}); sum != (tally.Sum{}) {
			events = append(events, bounds.EventSum{Index: int(index), Sum: sum})
		}
	}
	var scoring []*bounds.EventSum
	for i := range events {
		if events[i].Reporters > 0 {
			scoring = append(scoring, &events[i])
		}
	}
	mean := r.Number(maxCount)
	for i, difference := range r.Column(len(scoring), 2*bounds.MaxValue) {
		scoring[i].Score = r.UpTo(unzigzag(difference, expected(scoring[i].Reporters, mean)), bounds.MaxValue)
	}
	decodeMembers(r, scoring)
	repeats := decodeSparse(r, 3*len(scoring))
	for i, e := range scoring {
		e.Repeaters, e.RepeatScore = r.UpTo(repeats[i], e.Reporters), r.UpTo(repeats[len(scoring)+i], e.Score)
		e.Roamers = r.UpTo(repeats[2*len(scoring)+i], e.Repeaters)
	}
	return events
}

// encodeSparse writes a column that is mostly zeros, by where it is not.
func encodeSparse(w *wire.BitWriter, numbers []uint64) {
	var places, values []uint64
	for i, n := range numbers {
		if n > 0 {
			places, values = append(places, uint64(i)), append(values, n-1)
		}
	}
	w.Rising(places, 1)
	w.Column(values)
}

func decodeSparse(r *wire.BitReader, length int) []uint64 {
	numbers, places := make([]uint64, length), r.Rising(1, length, uint64(length))
	for i, n := range r.Column(len(places), bounds.MaxValue) {
		numbers[places[i]] = n + 1
	}
	return numbers
}

// encodeMembers gives, for each event, how many more reports than reporters it has, how
// many kinds, those kinds, and the reports of each but the last.
func encodeMembers(w *wire.BitWriter, events []bounds.EventSum) {
	encodeSparse(w, column(events, func(e bounds.EventSum) uint64 { return e.Members.Total() - e.Reporters }))
	encodeSparse(w, column(events, func(e bounds.EventSum) int { return len(e.Members) - 1 }))
	var kinds, counts []uint64
	for _, e := range events {
		for i, count := range e.Members {
			if kinds = append(kinds, uint64(count.Kind)); i < len(e.Members)-1 {
				counts = append(counts, count.Reports-1)
			}
		}
	}
	w.Column(kinds)
	w.Column(counts)
}

func decodeMembers(r *wire.BitReader, events []*bounds.EventSum) {
	repeats, others := decodeSparse(r, len(events)), decodeSparse(r, len(events))
	more := 0
	for _, n := range others {
		more += int(r.UpTo(n, rules.MaxKinds))
	}
	kinds, counts := r.Column(len(events)+more, rules.MaxKinds), r.Column(more, bounds.MaxValue)
	for i := 0; i < len(events) && r.Err() == nil; i++ {
		left := r.UpTo(events[i].Reporters+repeats[i], bounds.MaxValue)
		for n := range others[i] {
			reports := r.UpTo(counts[n]+1, left-1)
			events[i].Members.Add(tally.ByKind{{Kind: feature.Kind(kinds[n]), Reports: reports}})
			left -= reports
		}
		events[i].Members.Add(tally.ByKind{{Kind: feature.Kind(kinds[others[i]]), Reports: left}})
		kinds, counts = kinds[others[i]+1:], counts[others[i]:]
	}
}

func encodeTotals(w *wire.BitWriter, totals tally.ByKind) {
	w.Rising(column(totals, func(c tally.KindCount) uint64 { return uint64(c.Kind) }), 1)
	w.Column(column(totals, func(c tally.KindCount) uint64 { return c.Reports - 1 }))
}

func decodeTotals(r *wire.BitReader) (totals tally.ByKind) {
	kinds := r.Rising(1, rules.MaxKinds+1, rules.MaxKinds+1)
	for i, n := range r.Column(len(kinds), bounds.MaxValue) {
		totals = append(totals, tally.KindCount{Kind: feature.Kind(kinds[i]), Reports: n + 1})
	}
	return totals
}

// encodeVotes writes votes, by rising Seq, with all that counting them takes.
func (c Codec) encodeVotes(w *wire.Writer, votes []tally.Vote) {
	w.Len(len(votes))
	var seq uint64
	for i := range votes {
		vote := &votes[i]
		w.Uint((vote.Seq-seq-1)<<1 | uint64(flags(vote.HasExtras())))
		seq = vote.Seq
		c.devicesOut.Fixed32(vote.Device())
		if vote.HasExtras() {
			vote.WriteExtras(w)
		}
		c.Extractor.Encode(w, &vote.Features, c.Site)
	}
}

func (c Codec) decodeVotes(r *wire.Reader, most uint64) (votes []tally.Vote) {
	var seq uint64
	for n := r.UintUpTo(most); n > 0 && r.Err() == nil && c.devicesIn.Err() == nil; n-- {
		gap := readValue(r)
		seq += gap>>1 + 1
		vote := tally.Vote{Seq: seq, Reporter: uint64(c.devicesIn.Fixed32())}
		if gap&1 == 1 {
			vote.ReadExtras(r)
		}
		vote.Features = c.Extractor.Decode(r, c.Site)
		votes = append(votes, vote)
	}
	return votes
}
