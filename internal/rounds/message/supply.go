package message

import (
	"cmp"
	"slices"

	"crest/internal/base/wire"
	"crest/internal/model/ranking"
	"crest/internal/rounds/replica"
	"crest/internal/step/tally"
)

// Supply answers a Fetch. A standing one gets a Supply at each cut, and may get some votes ahead of that.
type Supply struct {
	// Epoch and At name the cut, unless the fetch is a Lookup.
	Epoch int64
	At    tally.Moment
	// Refusal is as in Answer. TooMany means that the votes are more than the fetch allows. Neither goes with any of the rest.
	Refusal ranking.Reason
	TooMany bool

	// Affirms means that the cut is durable. Cuts has no Cut at the learning cut. There Hash travels only if the epoch has a report.
	Affirms bool
	Cuts    ranking.Cuts
	Hash    uint64
	// Digest, at an epoch's own cut, is that of the window's votes.
	Digest uint32

	// Runs leave out what the hub has been sent.
	Runs []replica.Run
	Book *tally.Book
	// Passes are checks that the log passes through. It fails any other of a Lookup's.
	Passes []Check
	// CutsAt follows the Lookup's, and Censuses has those of its censuses that the cloudlet keeps.
	CutsAt   []uint64
	Censuses tally.Censuses
}

// MostVotes bounds the reports of one supply's runs, whatever its fetch allows.
const MostVotes = 1 << 13

// supplyByte begins a Supply. In an Answer it would mean a draft of a resumed push, which has none.
const supplyByte = 1

// IsSupply tells a Supply from an Answer.
func IsSupply(data []byte) bool { return len(data) > 0 && data[0] == supplyByte }

// SupplyID returns the ID of the question that an encoded Supply is for.
func SupplyID(data []byte) (uint64, error) {
	r := wire.NewReader(data[1:])
	return r.Uint(), r.Err()
}

// cutQuestion returns a question whose answer would have a supply's cuts.
func (s *Supply) cutQuestion() *Question {
	return &Question{Epoch: s.Epoch, WantEarlier: true, Fetch: &Fetch{At: s.At}}
}

// hasEarlyHash reports whether a supply has a new hash before its epoch's end. Half of those still hold then, so far hubs get them ahead.
func (s *Supply) hasEarlyHash() bool {
	return s.Affirms && s.At != tally.Final && (len(s.Cuts.Earlier) == 0 || tally.Stop(s.Cuts, s.At) > s.Cuts.Earlier[0])
}

// EncodeSupply returns supplyByte and the question's ID; then, packed, a byte of flags, the epoch and the moment, and
// the parts that the flags announce; and then the votes' reporters and the digest, which are random.
func (c Codec) EncodeSupply(id uint64, s *Supply) []byte {
	var w, reporters wire.Writer
	c.devicesOut = &reporters
	w.Byte(flags(s.Refusal != "", s.TooMany, s.Affirms, s.Book != nil, len(s.Passes) > 0, len(s.CutsAt) > 0, len(s.Censuses) > 0, s.Digest != 0))
	w.Uint(uint64(s.Epoch)<<2 | uint64(s.At))
	if s.Refusal != "" {
		w.Len(slices.Index(refusals, s.Refusal))
	}
	if s.Affirms {
		encodeCuts(&w, s.cutQuestion(), &Answer{Cuts: s.Cuts, Hash: s.Hash})
	}
	if s.hasEarlyHash() {
		w.Fixed64(s.Hash)
	}
	writeList(&w, s.Runs, c.encodeRun)
	if s.Book != nil {
		s.Book.Write(&w)
	}
	if len(s.Passes) > 0 {
		writeList(&w, s.Passes, writeCheck)
	}
	if len(s.CutsAt) > 0 {
		writeList(&w, s.CutsAt, (*wire.Writer).Uint)
	}
	if len(s.Censuses) > 0 {
		s.Censuses.Write(&w)
	}
	out := wire.Writer{supplyByte}
	out.Uint(id)
	if out.Bytes(pack(w)); s.Digest != 0 {
		reporters.Fixed32(s.Digest)
	}
	return append(out, reporters...)
}

// DecodeSupply reads the answer to a fetch.
func (c Codec) DecodeSupply(data []byte) (*Supply, error) {
	c.devicesIn = wire.NewReader(data[1:])
	c.devicesIn.Uint()
	body, err := unpack(c.devicesIn.Bytes())
	if err != nil {
		return nil, err
	}
	r, s := wire.NewReader(body), &Supply{}
	var refusal, book, passes, cutsAt, censuses, digest bool
	readFlags(r, &refusal, &s.TooMany, &s.Affirms, &book, &passes, &cutsAt, &censuses, &digest)
	cut := r.Uint()
	if s.Epoch, s.At = int64(cut>>2), tally.Moment(cut&3); s.At > tally.Late {
		r.Fail()
	}
	if refusal {
		s.Refusal = refusals[r.UintUpTo(uint64(len(refusals)-1))]
	}
	if s.Affirms {
		var a Answer
		c.decodeCuts(r, s.cutQuestion(), &a)
		s.Cuts, s.Hash = a.Cuts, a.Hash
	}
	if s.hasEarlyHash() {
		s.Hash = r.Fixed64()
	}
	room := uint64(MostVotes)
	s.Runs = readList(r, func(r *wire.Reader) replica.Run { return c.decodeRun(r, &room) })
	if book {
		s.Book = tally.ReadBook(r)
	}
	if passes {
		s.Passes = readList(r, readCheck)
	}
	if cutsAt {
		s.CutsAt = readList(r, readValue)
	}
	if censuses {
		s.Censuses = tally.ReadCensuses(r)
	}
	if digest {
		s.Digest = c.devicesIn.Fixed32()
	}
	return s, cmp.Or(r.End(), c.devicesIn.End())
}

// encodeRun gives each reporter in full, where evidence has only its device, so that a stand-in tells apart all that its cloudlet does.
func (c Codec) encodeRun(w *wire.Writer, run replica.Run) {
	writeSpan(w, run.Span)
	c.encodeVotes(w, run.Votes)
	for i := range run.Votes {
		c.devicesOut.Fixed32(uint32(run.Votes[i].Reporter >> 32))
	}
	writeList(w, run.PhotoVersions, func(w *wire.Writer, v tally.PhotoVersion) {
		w.Uint(v.Seq)
		w.Uint(v.Of)
	})
}

// decodeRun takes the run's reports from the room that is left.
func (c Codec) decodeRun(r *wire.Reader, room *uint64) (run replica.Run) {
	if run.Span = readSpan(r); run.Len() > *room {
		r.Fail()
		return replica.Run{}
	}
	*room -= run.Len()
	run.Votes = c.decodeVotes(r, run.Len())
	for i := range run.Votes {
		run.Votes[i].Reporter |= uint64(c.devicesIn.Fixed32()) << 32
	}
	run.PhotoVersions = readList(r, func(r *wire.Reader) tally.PhotoVersion { return tally.PhotoVersion{Seq: r.Uint(), Of: r.Uint()} })
	if !run.IsSound() {
		r.Fail()
	}
	return run
}
