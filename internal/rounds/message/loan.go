package message

import "crest/internal/base/wire"

// Loan gives a cloudlet a vocabulary that neither of its slots holds. The cloudlet does not keep it beyond the link.
type Loan struct {
	Version string
	// From is the slot that Packed starts from.
	From int
	// Packed is from PackVocabulary. It is empty if the link's last loan to a question was of this version.
	Packed []byte
}

// MostLoans bounds the memory that the vocabularies of one question's scopes can claim.
const MostLoans = 2

func (l *Loan) encode(w *wire.Writer) {
	w.Text(l.Version)
	w.Len(l.From)
	w.Bytes(l.Packed)
}

func decodeLoan(r *wire.Reader) *Loan {
	l := &Loan{Version: r.Text(), From: int(r.UintUpTo(1))}
	if packed := r.Bytes(); len(packed) > 0 {
		l.Packed = packed
	}
	return l
}
