package call

import (
	"encoding/base64"

	"crest/internal/base/wire"
	"crest/internal/model/report"
)

// A message that is no call may still be a plea. There are many such messages, and people read few of them. So beyond a fixed
// number, a cloudlet first sends only a Stub of each. The message itself follows when a hub asks for it, in News.Wanted.

// DoubtfulKind is the Kind of a FollowUp that travels only because it may be a plea, or because its sender has written such a message.
const DoubtfulKind = "doubtful"

// MostPleaChance is the highest PleaChance of a Call or a Stub.
const MostPleaChance = 9

// IsDoubt reports whether a Kind is that of a message which is no call, and which a person should read all the same.
func IsDoubt(kind string) bool { return kind == UnreadKind || kind == DoubtfulKind }

// Stub stands for a message of DoubtfulKind that is still at its cloudlet.
type Stub struct {
	Origin report.OriginID
	// Sender is its SenderKey, and Corrects the key of a message that it takes back or answers with a no.
	Sender, Corrects uint64
	// PleaChance is 0 for a message that matters only along with its sender's others.
	PleaChance uint8
	// Lost means that a hub has asked for the message, and the cloudlet no longer has it.
	Lost bool
}

// StubBytes is about what a Stub adds to a batch.
const StubBytes = 9

// Stubs are as short in JSON as on a link, since the ledger keeps them all.
type Stubs []Stub

// The bits of a stub's first byte, above its PleaChance.
const (
	stubSenderBit = 16 << iota
	stubCorrectsBit
	stubLostBit
)

// write gives the origins as steps from last.
func (all Stubs) write(w *wire.Writer, last report.OriginID) {
	origins := make([]report.OriginID, len(all))
	for i, s := range all {
		origins[i] = s.Origin
	}
	WriteOrigins(w, origins, last)
	for _, s := range all {
		w.Uint(uint64(s.PleaChance) | stubSenderBit*bitsOf(s.Sender != 0, s.Corrects != 0, s.Lost))
		if s.Sender != 0 {
			w.Uint(s.Sender)
		}
		if s.Corrects != 0 {
			w.Fixed64(s.Corrects)
		}
	}
}

func readStubs(r *wire.Reader, last report.OriginID) (all Stubs) {
	for _, origin := range ReadOrigins(r, last) {
		bits := r.UintUpTo(2*stubLostBit - 1)
		s := Stub{Origin: origin, PleaChance: uint8(min(bits%stubSenderBit, MostPleaChance)), Lost: bits&stubLostBit != 0}
		if bits&stubSenderBit != 0 {
			s.Sender = r.Uint()
		}
		if bits&stubCorrectsBit != 0 {
			s.Corrects = r.Fixed64()
		}
		all = append(all, s)
	}
	return all
}

// MarshalText gives the stubs' bytes in Base64.
func (all Stubs) MarshalText() ([]byte, error) {
	var w wire.Writer
	all.write(&w, report.OriginID{})
	return base64.RawStdEncoding.AppendEncode(nil, w), nil
}

// UnmarshalText is the reverse of MarshalText.
func (all *Stubs) UnmarshalText(text []byte) error {
	data, err := base64.RawStdEncoding.AppendDecode(nil, text)
	if err != nil {
		return err
	}
	r := wire.NewReader(data)
	*all = readStubs(r, report.OriginID{})
	return r.End()
}
