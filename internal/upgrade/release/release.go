// Package release names the programs of one release, under a signature that no hub can make,
// and has the base protocol's messages about it. All of them are JSON, and may only gain fields.
package release

import (
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"crest/internal/base/sealed"
	"crest/internal/model/config"
)

// MostBytes bounds a program.
const MostBytes = 512 << 20

const signingContext = "crest release"

// Manifest is what is signed.
type Manifest struct {
	Cluster string `json:"cluster"`
	// Serial rises with each release. No node goes to a lower one, so a stolen hub cannot bring back an old flaw.
	Serial int64  `json:"serial"`
	Name   string `json:"name"`
	// Programs has one for each build.Platform.
	Programs map[string]sealed.File `json:"programs"`
}

// Signed is a Manifest, as the very bytes that were signed.
type Signed struct {
	Text      []byte `json:"manifest"`
	Signature []byte `json:"signature"`
}

// Sign signs a manifest.
func Sign(m Manifest, key ed25519.PrivateKey) Signed {
	text, _ := json.Marshal(m) // It always encodes.
	return Signed{text, ed25519.Sign(key, slices.Concat([]byte(signingContext), text))}
}

// Trust is whose releases a node runs.
type Trust struct{ Cluster, PublicKey string }

// Open returns the manifest, if it is signed for this cluster.
func (t Trust) Open(s Signed) (m Manifest, _ error) {
	if t.PublicKey == "" {
		return m, errors.New(`its settings have no "release_key"; run ` + "`crest upgrade --dir`" + `, and install its file again`)
	}
	key, err := config.ParsePublicKey(t.PublicKey)
	if err != nil {
		return m, err
	}
	if !ed25519.Verify(key, slices.Concat([]byte(signingContext), s.Text), s.Signature) {
		return m, errors.New("the release is not signed with the cluster's release key")
	}
	if err := json.Unmarshal(s.Text, &m); err != nil {
		return m, err
	}
	if m.Cluster != t.Cluster {
		return m, fmt.Errorf("the release is signed for cluster %s, and this is %s", m.Cluster, t.Cluster)
	}
	return m, nil
}

// Offer is the question of dispatch.Offer, and a Standing its answer.
type Offer struct {
	Release Signed `json:"release"`
	// Patch, if set, turns the program that the cloudlet runs into the release's. The cloudlet opens a stream, and writes as
	// a varint how much of it it has. The hub writes the rest, and is answered once the program is staged.
	Patch *sealed.File `json:"patch,omitempty"`
	// Run has the cloudlet switch to the release, if that is staged.
	Run bool `json:"run,omitempty"`
}

// State is how far a node has come with a release.
type State string

// The states, in order.
const (
	// Lacking means that it has yet to get the program, and Refused that it cannot take it.
	Lacking State = "lacking"
	Refused State = "refused"
	Staged  State = "staged"
	// Failed means that it has tried the program, and gone back.
	Failed State = "failed"
	// OnTrial means that it runs the program, and may yet go back.
	OnTrial State = "on-trial"
	Running State = "running"
)

// Standing is a node's word on one release.
type Standing struct {
	State State  `json:"state"`
	Why   string `json:"why,omitempty"`
	// Platform and Program are of what it runs now.
	Platform string      `json:"platform,omitempty"`
	Program  sealed.File `json:"program,omitzero"`
	// Relocates is true if it can apply what patch.MakeRelocating writes.
	Relocates bool `json:"relocates,omitempty"`
}

// MaySwitch reports whether the node has the program, and either has not tried it or may by now try again.
func (s Standing) MaySwitch(retryAt time.Time) bool {
	return s.State == Staged || s.State == Failed && time.Now().After(retryAt)
}

// Runs reports whether the node has switched.
func (s State) Runs() bool { return s == OnTrial || s == Running }

// TrialPeriod is how long a hub runs a release before that may count as proved: long enough to rank with it.
// A cloudlet takes twice as long, so that it can still go back if the hubs do.
func TrialPeriod(epoch time.Duration) time.Duration {
	return min(max(2*epoch, 5*time.Second), time.Hour)
}
