package ranked

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"

	"crest/internal/cloudlet/store"
)

const offersFile, keptOffers = "offered.json", 64

// Offer is a cut that was given to a hub for an epoch's ranking. Only the hub knows whether that was published.
type Offer struct {
	Epoch int64  `json:"epoch"`
	Cut   uint64 `json:"cut"`
	Hash  uint64 `json:"hash"`
}

// Offers returns the latest offers in dir that are of this log, in the order in which they were made.
func Offers(dir string, log *store.Store) []Offer {
	return slices.DeleteFunc(readOffers(dir), func(o Offer) bool {
		hash, err := log.Hash(o.Cut)
		return err != nil || hash != o.Hash
	})
}

func readOffers(dir string) (offers []Offer) {
	if data, _ := os.ReadFile(filepath.Join(dir, offersFile)); json.Unmarshal(data, &offers) != nil {
		return nil
	}
	return offers
}

// NoteOffer records an offer.
func NoteOffer(dir string, o Offer) error {
	offers := readOffers(dir)
	if slices.Contains(offers, o) {
		return nil
	}
	return save(filepath.Join(dir, offersFile), append(offers[max(len(offers)+1-keptOffers, 0):], o))
}
