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

// A memo is the part of a ledger's Reach that cloudlets keep. It leaves out what
// changes with every epoch, since the time bounds that, and every person's name.
//
//	8 bytes  Born
//	8 bytes  the start of the rest's SHA-256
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
	return slices.Concat(binary.BigEndian.AppendUint64(nil, uint64(r.Born)), sum[:8], w)
}

// bornIn reads a memo or its head, and returns 0 for none.
func bornIn(head []byte) int64 {
	if len(head) < link.MemoHeadSize {
		return 0
	}
	return int64(binary.BigEndian.Uint64(head))
}

// decodeMemo dates the revocations now, since their own times are lost.
func decodeMemo(memo []byte, now time.Time) (ledger.Reach, error) {
	reach := ledger.Reach{Born: bornIn(memo)}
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
