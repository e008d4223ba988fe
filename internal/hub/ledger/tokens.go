package ledger

import (
	"errors"
	"slices"
	"strings"
	"unicode"

	"crest/internal/hub/access"
)

// maxNameBytes leaves a token's name short enough to stand as a ruling's author.
const maxNameBytes = 64

// ErrTokenRevoked refuses a command that its token's revocation has overtaken.
var ErrTokenRevoked = errors.New("the token has been revoked, so nothing was changed; ask an admin for another")

func (m *memory) hasRevoked(w access.Warrant) bool {
	return w != "" && slices.ContainsFunc(m.tokens, func(t access.Token) bool { return t.Hash == string(w) && t.Revoked != nil })
}

// Token returns the token with the given hash, revoked or not.
func (l *Ledger) Token(hash string) (access.Token, bool) { return l.view().token(hash) }

func (m memory) token(hash string) (access.Token, bool) {
	if i := slices.IndexFunc(m.tokens, func(t access.Token) bool { return t.Hash == hash }); i >= 0 {
		return m.tokens[i], true
	}
	return access.Token{}, false
}

// Tokens returns every token that was created or revoked, oldest first.
func (l *Ledger) Tokens() []access.Token { return slices.Clip(l.view().tokens) }

// CreateToken records a new token.
func (l *Ledger) CreateToken(holder access.Holder, hash string, act access.Act) error {
	_, err := l.submit(command{Token: &tokenCommand{Token: access.Token{Holder: holder, Hash: hash, Created: &act}}})
	return err
}

// RevokeToken ends a token, unless no admin would be left. settings is the
// settings' token, which the ledger knows only once it is revoked. For a token
// that is revoked already, it returns the first revocation.
func (l *Ledger) RevokeToken(t, settings access.Token, act access.Act) (access.Token, error) {
	t.Revoked, t.Webhook = &act, nil
	e, err := l.submit(command{Token: &tokenCommand{t, settings.Hash}})
	if err != nil {
		return access.Token{}, err
	}
	return *e.fact.Token, nil
}

// tokenCommand creates a token, or revokes one if Revoked is set.
type tokenCommand struct {
	access.Token
	SettingsHash string `json:"settings_hash,omitempty"`
}

func (m *memory) decideToken(c tokenCommand) (effect, error) {
	earlier, known := m.token(c.Hash)
	if known && (earlier.Revoked != nil || c.Revoked == nil) {
		return effect{fact: fact{Token: &earlier}, repeated: true}, nil
	}
	if c.Revoked == nil {
		return effect{fact: fact{Token: &c.Token}}, m.checkHolder(c.Holder)
	}
	_, settingsRevoked := m.token(c.SettingsHash)
	otherAdmin := slices.ContainsFunc(m.tokens, func(t access.Token) bool {
		return t.Role == access.Admin && t.Revoked == nil && t.Hash != c.Hash
	})
	if c.Role == access.Admin && !otherAdmin && (settingsRevoked || c.Hash == c.SettingsHash) {
		return effect{}, refuse("%q is the last admin token; create another with `crest token create NAME --role admin` first", c.Name)
	}
	return effect{fact: fact{Token: &c.Token}}, checkAuthor(c.Revoked.By)
}

func (m *memory) checkHolder(h access.Holder) error {
	unfit := func(r rune) bool { return r == '/' || !unicode.IsPrint(r) }
	switch {
	case strings.IndexFunc(h.Name, unicode.IsLetter) != 0 || strings.HasSuffix(h.Name, " ") || len(h.Name) > maxNameBytes || strings.ContainsFunc(h.Name, unfit):
		return refuse("a token's name starts with a letter, and has at most %d bytes of printable text without '/'", maxNameBytes)
	case strings.EqualFold(h.Name, access.SettingsName):
		return refuse("%q names the token in the hubs' settings; choose another name", h.Name)
	case slices.ContainsFunc(m.tokens, func(t access.Token) bool { return t.Revoked == nil && strings.EqualFold(t.Name, h.Name) }):
		return refuse("%q has a token already; revoke it first, or choose another name", h.Name)
	}
	return nil
}

// absorbToken leaves the list that readers may hold unchanged.
func (m *memory) absorbToken(t access.Token) {
	if m.tokens = slices.Clone(m.tokens); t.Revoked != nil {
		delete(m.pushes, t.Hash)
	}
	if i := slices.IndexFunc(m.tokens, func(other access.Token) bool { return other.Hash == t.Hash }); i >= 0 {
		m.tokens[i] = t
	} else {
		m.tokens = append(m.tokens, t)
	}
}
