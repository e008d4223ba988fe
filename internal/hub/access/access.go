// Package access says who holds a token, and what they may do.
package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// Role is what a token allows. From Feed up, each role may make every request that the lower ones may.
type Role int

// The roles, lowest first.
const (
	// Crew stands apart: it reads the scenes that its name has been given, unredacted, reports from them, and may do nothing else.
	Crew Role = iota + 1
	// Feed reads the published rankings and the calls' exports, as a viewer would. Only a feed's token may stand in an address.
	Feed
	// ExactFeed is a feed that is not redacted, for a map that teams steer by.
	ExactFeed
	// Viewer reads all that the board shows, redacted.
	Viewer
	// Observer reads the same without redaction, and changes nothing.
	Observer
	// Responder also files reports that are always shown.
	Responder
	// Commander also makes rulings, and asks the cloudlets for more.
	Commander
	// Admin also manages tokens, the fleet and backups.
	Admin
)

var roleNames = []string{"none", "crew", "feed", "exact-feed", "viewer", "observer", "responder", "commander", "admin"}

// Roles names them all, for a message.
var Roles = strings.Join(roleNames[Crew:], ", ")

// IsFeed reports whether its token may stand in an address.
func (r Role) IsFeed() bool { return r == Feed || r == ExactFeed }

// Redacted reports whether its replies leave out personal details and exact positions.
func (r Role) Redacted() bool { return r < Observer && r != ExactFeed && r != Crew }

func (r Role) String() string { return roleNames[r] }

// MarshalText gives the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a role's name.
func (r *Role) UnmarshalText(text []byte) error {
	role := Role(slices.Index(roleNames, string(text)))
	if role < Crew {
		return fmt.Errorf("there is no role %q; use one of %s", text, Roles)
	}
	*r = role
	return nil
}

// SettingsName is the name of the token in the hubs' settings.
const SettingsName = "settings"

// Holder is whom a token was given to.
type Holder struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Districts are those that the token is limited to.
	Districts Districts `json:"districts,omitempty"`
}

// Districts are the IDs of some districts. None means the whole region.
type Districts []string

// All reports whether they are the whole region.
func (d Districts) All() bool { return len(d) == 0 }

// Cover reports whether a district is among them. What has no district is only the whole region's.
func (d Districts) Cover(id string) bool { return d.All() || slices.Contains(d, id) }

func (d Districts) String() string {
	if d.All() {
		return "all"
	}
	return strings.Join(d, ", ")
}

// Author returns the name to record for a decision. The settings' token is
// nobody's own, so only its holder's claim counts.
func (h Holder) Author(claimed string) string {
	if h.Name == SettingsName && claimed != "" {
		return claimed
	}
	return h.Name
}

// Act says who did something, and when.
type Act struct {
	By   string    `json:"by"`
	Note string    `json:"note,omitempty"`
	At   time.Time `json:"at"`
}

// Token is all that is kept of a token.
type Token struct {
	Holder
	Hash string `json:"hash,omitempty"`
	// Created is nil for the settings' token.
	Created *Act `json:"created,omitempty"`
	Revoked *Act `json:"revoked,omitempty"`
	// Webhook is set for a webhook's token, until it is revoked.
	Webhook *Webhook `json:"webhook,omitempty"`
}

// Hash is what stands for a token on disk. Tokens are random, so it needs no salt.
func Hash(token string) string {
	sum := sha256.Sum256([]byte(token))
	return hex.EncodeToString(sum[:])
}

// Register holds the tokens that were created or revoked. It answers from memory.
type Register interface {
	Token(hash string) (Token, bool)
}

// TrustedFor is how long a register's tokens last without news of revocations. The
// settings' token outlasts that, since whoever has the machine can replace it.
const TrustedFor = 7 * 24 * time.Hour

// Keyring knows every token of a cluster.
type Keyring struct {
	settings string // its hash
	register Register
	// unchecked and spare are nil until LapseBy.
	unchecked func() time.Duration
	spare     *spare
}

// LapseBy has the register's tokens lapse while unchecked, the time for which no revocation could have reached it,
// is TrustedFor or more. The SpareFile goes in dir.
func (k *Keyring) LapseBy(unchecked func() time.Duration, dir string) {
	k.unchecked, k.spare = unchecked, &spare{path: filepath.Join(dir, SpareFile)}
}

func (k *Keyring) hasLapsed() bool { return k.unchecked != nil && k.unchecked() >= TrustedFor }

// NewKeyring returns the tokens of a register, and the settings' token as an admin's.
func NewKeyring(settingsToken string, register Register) *Keyring {
	return &Keyring{settings: Hash(settingsToken), register: register}
}

// Settings returns the settings' token.
func (k *Keyring) Settings() Token {
	t, _ := k.register.Token(k.settings)
	return Token{Holder: Holder{Name: SettingsName, Role: Admin}, Hash: k.settings, Revoked: t.Revoked}
}

// Identify returns a token's holder, unless the token is unknown, revoked or expired.
func (k *Keyring) Identify(token string) (Holder, bool) {
	hash := Hash(token)
	t, known := k.register.Token(hash)
	if k.hasLapsed() {
		t, known = Token{Holder: k.Settings().Holder}, k.Settings().Revoked != nil && hash == k.spare.currentHash()
	} else if k.spare != nil {
		k.spare.drop()
	}
	if subtle.ConstantTimeCompare([]byte(hash), []byte(k.settings)) == 1 {
		t, known = k.Settings(), token != ""
	}
	if !known || t.Revoked != nil {
		return Holder{}, false
	}
	return t.Holder, true
}
