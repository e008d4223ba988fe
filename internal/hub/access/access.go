// Package access says who holds a token, and what they may do.
package access

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"fmt"
	"slices"
	"time"
)

// Role is what a token allows. Each role may do all that the lower ones may.
type Role int

// The roles, lowest first.
const (
	// Feed reads the published rankings and the calls' exports, as a viewer would. Only its token may stand in an address.
	Feed Role = iota + 1
	// Viewer reads all that the board shows, redacted.
	Viewer
	// Commander also reads reports in full, and makes rulings.
	Commander
	// Admin also manages tokens, the fleet and backups.
	Admin
)

var roleNames = []string{"none", "feed", "viewer", "commander", "admin"}

func (r Role) String() string { return roleNames[r] }

// MarshalText gives the role's name.
func (r Role) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads a role's name.
func (r *Role) UnmarshalText(text []byte) error {
	role := Role(slices.Index(roleNames, string(text)))
	if role < Feed {
		return fmt.Errorf("there is no role %q; use feed, viewer, commander or admin", text)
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

// Keyring knows every token of a cluster.
type Keyring struct {
	settings string // its hash
	register Register
}

// NewKeyring returns the tokens of a register, and the settings' token as an admin's.
func NewKeyring(settingsToken string, register Register) *Keyring {
	return &Keyring{Hash(settingsToken), register}
}

// Settings returns the settings' token.
func (k *Keyring) Settings() Token {
	t, _ := k.register.Token(k.settings)
	return Token{Holder: Holder{SettingsName, Admin}, Hash: k.settings, Revoked: t.Revoked}
}

// Identify returns a token's holder, unless the token is unknown or revoked.
func (k *Keyring) Identify(token string) (Holder, bool) {
	hash := Hash(token)
	t, known := k.register.Token(hash)
	if subtle.ConstantTimeCompare([]byte(hash), []byte(k.settings)) == 1 {
		t, known = k.Settings(), token != ""
	}
	if !known || t.Revoked != nil {
		return Holder{}, false
	}
	return t.Holder, true
}
