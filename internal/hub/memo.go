package hub

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"
	"time"

	"crest/internal/base/wire"
	"crest/internal/hub/access"
	"crest/internal/hub/ledger"
	"crest/internal/link"
)

// A memo is the part of a ledger's Reach that cloudlets keep. It holds nobody's name.
//
//	8 bytes  Born
//	8 bytes  the start of the SHA-256 of the format and the lists
//	8 bytes  progress
//	1 byte   memoFormat
//	lists    revoked keys, the hashes of revoked tokens, and cloudlets enrolled since init
const memoFormat = 1

// recalledBy stands for the author of a revocation that only the cloudlets remembered.
const recalledBy = "the cloudlets' memory"

func encodeMemo(r ledger.Reach) []byte {
	w := wire.Writer{memoFormat}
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
	w.Len(len(r.Enrolled))
	for _, id := range r.Enrolled {
		w.Text(id)
	}
	sum := sha256.Sum256(w)
	return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(r.Born)), sum[:8], binary.BigEndian.AppendUint64(nil, progress(r)), w)
}

// progress rises with each event ID and announcement.
func progress(r ledger.Reach) uint64 { return r.LastID + r.LastChange }

// head is the start of a memo. It is zero for none.
type head struct {
	born             int64
	digest, progress uint64
}

func headOf(memo []byte) head {
	if len(memo) < link.MemoHeadSize {
		return head{}
	}
	r := wire.NewReader(memo)
	return head{int64(r.Fixed64()), r.Fixed64(), r.Fixed64()}
}

// saysAs reports whether two memos differ in progress at most.
func (h head) saysAs(other head) bool { return h.born == other.born && h.digest == other.digest }

// decodeMemo dates the revocations now, since their own times are lost.
func decodeMemo(memo []byte, now time.Time) (ledger.Reach, error) {
	reach := ledger.Reach{Born: headOf(memo).born}
	r := wire.NewReader(memo[min(len(memo), link.MemoHeadSize):])
	if r.Byte() != memoFormat {
		return reach, wire.ErrMalformed
	}
	for range r.Len() {
		reach.Revocations = append(reach.Revocations, ledger.Revocation{Cloudlet: r.Text(), PublicKey: r.Text(), By: recalledBy, At: now})
	}
	for range r.Len() {
		reach.RevokedTokens = append(reach.RevokedTokens, access.Token{
			Holder: access.Holder{Name: "lost", Role: access.Viewer}, Hash: hex.EncodeToString(r.Bytes()), Revoked: &access.Act{By: recalledBy, At: now},
		})
	}
	for range r.Len() {
		reach.Enrolled = append(reach.Enrolled, r.Text())
	}
	return reach, r.End()
}
