package membership

import (
	"crypto/ed25519"
	"encoding/json"

	"crest/internal/link"
	"crest/internal/model/config"
)

// signRosterAs returns a signature, and then the roster as JSON.
func (k *Keeper) signRosterAs(purpose string) ([]byte, error) {
	key, err := link.PrivateKey(k.Config.Key)
	if err != nil {
		return nil, err
	}
	text, err := json.Marshal(k.Roster())
	return append(ed25519.Sign(key, k.asSigned(purpose, text)), text...), err
}

func (k *Keeper) asSigned(purpose string, text []byte) []byte {
	return append([]byte(purpose+k.Cluster), text...)
}

// openRoster reports whether the hub with that public key signed the roster.
func (k *Keeper) openRoster(purpose string, signed []byte, publicKey string) (roster config.Roster, ok bool) {
	key, err := config.ParsePublicKey(publicKey)
	if err != nil || len(signed) < ed25519.SignatureSize {
		return roster, false
	}
	signature, text := signed[:ed25519.SignatureSize], signed[ed25519.SignatureSize:]
	ok = ed25519.Verify(key, k.asSigned(purpose, text), signature) && json.Unmarshal(text, &roster) == nil
	return roster, ok
}
