package ledger

import (
	"bytes"
	"maps"
)

// claimsFact keeps what a cloudlet had told of its unsettled corrections when it was retired, as package roaming encodes it.
type claimsFact struct {
	Cloudlet string `json:"cloudlet"`
	Claims   []byte `json:"claims"`
}

// LastClaims returns what KeepLastClaims was last given for a cloudlet.
func (l *Ledger) LastClaims(cloudlet string) []byte { return l.view().lastClaims[cloudlet] }

// KeepLastClaims commits a retired cloudlet's open claims.
func (l *Ledger) KeepLastClaims(cloudlet string, claims []byte) error {
	if bytes.Equal(claims, l.LastClaims(cloudlet)) {
		return nil
	}
	_, err := l.submit(command{Claims: &claimsFact{cloudlet, claims}})
	return err
}

func (m *memory) absorbClaims(f *claimsFact) {
	all := map[string][]byte{}
	maps.Copy(all, m.lastClaims)
	all[f.Cloudlet], m.lastClaims = f.Claims, all
}
