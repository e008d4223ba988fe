package memo

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/model/geo"
	"crest/internal/model/operation"
	"crest/internal/photo"
)

// A memo is the part of a ledger's Reach that cloudlets keep. It holds nobody's name.
//
//	8 bytes  Born
//	8 bytes  the start of the SHA-256 of the lists
//	8 bytes  progress
//	1 byte   memoFormat
//	24 bytes the ledger's Tip
//	lists    revoked keys, the hashes of revoked tokens, cloudlets known by ID alone,
//	         enrolled cloudlets with their sites and terms, and the latest hidden photos;
//	         then the operations, if the first has ended
//
// Format 2 lacks the tip, and format 1 the last two lists too.
const memoFormat = 3

// memoHidings bounds the hidden photos in a memo, so that its revocations cross the smallest budget soon.
const memoHidings = 24

// RecalledBy stands for the author of a revocation that only the cloudlets remembered.
const RecalledBy = "the cloudlets' memory"

func encodeMemo(r ledger.Reach, tip ledger.Tip) []byte {
	var w wire.Writer
	w.Len(len(r.Revocations))
	for _, revoked := range r.Revocations {
		w.Text(revoked.Cloudlet)
		w.Text(revoked.PublicKey)
	}
	w.Len(len(r.RevokedTokens))
	for _, t := range r.RevokedTokens {
		hash, _ := hex.DecodeString(t.Hash) // access.Hash wrote it
		w.Bytes(hash)
	}
	enrolled := slices.DeleteFunc(slices.Clone(r.Members), func(m ledger.KnownMember) bool { return m.Enrolment == nil })
	inFull := map[string]bool{}
	for _, m := range enrolled {
		inFull[m.ID] = true
	}
	byID := slices.DeleteFunc(slices.Clone(r.Enrolled), func(id string) bool { return inFull[id] })
	w.Len(len(byID))
	for _, id := range byID {
		w.Text(id)
	}
	writeMembers(&w, enrolled)
	writeHidings(&w, r)
	writeOperations(&w, r.Operations)
	sum := sha256.Sum256(w)
	var start wire.Writer
	start.Fixed64(uint64(r.Born))
	start.Fixed64(binary.BigEndian.Uint64(sum[:]))
	start.Fixed64(progress(r))
	start.Byte(memoFormat)
	start.Fixed64(uint64(tip.Epoch))
	start.Fixed32(tip.Stamp)
	start.Fixed64(tip.Facts)
	start.Fixed32(tip.Digest)
	return append(start, w...)
}

// progress rises with each event ID, announcement and decision.
func progress(r ledger.Reach) uint64 { return r.LastID + r.LastChange + r.Decisions }

// head is the first link.MemoHeadSize bytes of a memo. It is zero for none.
type head struct {
	born             int64
	digest, progress uint64
	format           byte
	tip              ledger.Tip
}

func headOf(memo []byte) head { return readHead(wire.NewReader(memo)) }

func readHead(r *wire.Reader) head {
	h := head{born: int64(r.Fixed64()), digest: r.Fixed64(), progress: r.Fixed64(), format: r.Byte()}
	if h.format > 2 {
		h.tip = ledger.Tip{Epoch: int64(r.Fixed64()), Stamp: r.Fixed32(), Facts: r.Fixed64(), Digest: r.Fixed32()}
	}
	if r.Err() != nil {
		return head{}
	}
	return h
}

// saysAs reports whether two memos differ only in how far the ledger had come.
func (h head) saysAs(other head) bool { return h.born == other.born && h.digest == other.digest }

// decodeMemo dates the revocations now, since their own times are lost.
func decodeMemo(memo []byte, now time.Time) (ledger.Reach, error) {
	r := wire.NewReader(memo)
	start := readHead(r)
	reach, format := ledger.Reach{Born: start.born}, start.format
	if format < 1 || format > memoFormat {
		return reach, wire.ErrMalformed
	}
	for range r.Len() {
		reach.Revocations = append(reach.Revocations, ledger.Revocation{Cloudlet: r.Text(), PublicKey: r.Text(), By: RecalledBy, At: now})
	}
	for range r.Len() {
		reach.RevokedTokens = append(reach.RevokedTokens, access.Token{
			Holder: access.Holder{Name: "lost", Role: access.Viewer}, Hash: hex.EncodeToString(r.Bytes()), Revoked: &access.Act{By: RecalledBy, At: now},
		})
	}
	for range r.Len() {
		reach.Enrolled = append(reach.Enrolled, r.Text())
	}
	if format > 1 {
		readMembers(r, &reach, now)
		readHidings(r, &reach)
		reach.Operations = readOperations(r)
	}
	return reach, r.End()
}

func writeMembers(w *wire.Writer, members []ledger.KnownMember) {
	w.Len(len(members))
	for _, m := range members {
		w.Text(m.ID)
		w.Int(m.KeyVersion())
		if w.Bool(m.Location != nil); m.Location != nil {
			w.Int(int64(m.Location.Lat))
			w.Int(int64(m.Location.Lon))
		}
		w.Len(len(m.Terms))
		for _, t := range m.Terms {
			w.Int(t.From)
			w.Int(t.Until)
		}
	}
}

func readMembers(r *wire.Reader, reach *ledger.Reach, now time.Time) {
	for range r.Len() {
		var m ledger.KnownMember
		m.ID, m.Version, m.Enrolment = r.Text(), r.Int(), &access.Act{By: RecalledBy, At: now}
		if r.Bool() {
			m.Location = &geo.Point{Lat: int32(r.Int()), Lon: int32(r.Int())}
		}
		for range r.Len() {
			m.Terms = append(m.Terms, ledger.Term{From: r.Int(), Until: r.Int()})
		}
		if len(m.Terms) == 0 {
			r.Fail()
			return
		}
		if m.LastTerm().Until != 0 {
			m.Retired = m.Enrolment
		}
		*reach = reach.Join(ledger.Reach{Members: []ledger.KnownMember{m}, Enrolled: []string{m.ID}})
	}
}

func writeHidings(w *wire.Writer, r ledger.Reach) {
	looks := map[string]uint64{}
	for _, shot := range r.HiddenShots {
		looks[shot.ID.String()] = shot.Look
	}
	latest := r.Hidings[max(len(r.Hidings)-memoHidings, 0):]
	w.Len(len(latest))
	for _, h := range latest {
		w.Text(h.Photo)
		w.Int(h.At.UnixNano())
		look, known := looks[h.Photo]
		if w.Bool(known); known {
			w.Fixed64(look)
		}
	}
}

func readHidings(r *wire.Reader, reach *ledger.Reach) {
	count := r.Len()
	if count > memoHidings {
		r.Fail()
		return
	}
	for range count {
		h := ledger.Hiding{Photo: r.Text(), Hidden: true, By: RecalledBy, At: time.Unix(0, r.Int()).UTC()}
		reach.Hidings = append(reach.Hidings, h)
		if !r.Bool() {
			continue
		}
		shot := photo.Shot{Look: r.Fixed64()}
		if shot.ID.UnmarshalText([]byte(h.Photo)) == nil && shot.ID.String() == h.Photo {
			reach.HiddenShots = append(reach.HiddenShots, shot)
		}
	}
}

func writeOperations(w *wire.Writer, list operation.List) {
	for _, o := range list {
		w.Int(int64(o.ID))
		w.Text(o.Name)
		w.Bool(o.Drill)
		w.Int(int64(o.Drift))
		w.Int(o.Purged.At)
		w.Len(len(o.Unwarned))
		for _, id := range o.Unwarned {
			w.Text(id)
		}
	}
}

func readOperations(r *wire.Reader) (list operation.List) {
	for r.More() {
		o := operation.Operation{ID: operation.ID(r.Int()), Name: r.Text(), Drill: r.Bool(), Drift: time.Duration(r.Int())}
		o.Purged.At = r.Int()
		for range r.Len() {
			o.Unwarned = append(o.Unwarned, r.Text())
		}
		list = list.Join(operation.List{o})
	}
	return list
}
