package config

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
)

// FirstStartFile in a hub's state folder says that `crest init` has just made
// the folder, so that there is no history to lose. The hub removes it.
const FirstStartFile = "first-start"

// ClusterID returns the ID that a settings file names, or else the one that follows
// from the hubs' public keys. Those are random, and every hub and cloudlet has
// them, so a cluster whose settings name no ID agrees on one without a word.
func ClusterID(named string, hubKeys []string) string {
	sum := sha256.Sum256([]byte(strings.Join(slices.Sorted(slices.Values(hubKeys)), " ")))
	return cmp.Or(named, hex.EncodeToString(sum[:8]))
}

// Keys returns every hub's public key, given this hub's own.
func (c *Hub) Keys(own string) (keys []string) {
	if len(c.Hubs) == 0 {
		return []string{own}
	}
	for _, peer := range c.Hubs {
		keys = append(keys, peer.PublicKey)
	}
	return keys
}
