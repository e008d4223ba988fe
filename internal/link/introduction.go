package link

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"errors"
	"slices"
	"time"

	"crest/internal/link/budget"
	"crest/internal/model/config"
)

// A cloudlet that was away while hubs were added may trust a follower, but not the leader. It then asks that leader for an introduction:
//
//	cloudlet: kindChallenge     a nonce, the start of each key that it trusts, its signature
//	leader:   kindIntroduction  its own key, and a follower's signature of that key and the challenge
//
// The cloudlet takes one welcome on that word, and learns the Directory over the link, as ever.

const (
	nonceSize = 16
	// challengeFor is how long a challenge may be answered, and the least time between two to one address.
	challengeFor = 10 * time.Second
)

var errNotTrusted = errors.New("the cloudlet does not trust this hub")

// stranger is a hub that has welcomed the cloudlet with a key that it does not trust.
type stranger struct {
	welcome      datagram
	nonce        [nonceSize]byte
	challengedAt time.Time
}

// challenge names the keys, so that an introduction is void once the cloudlet has heard of other hubs.
func (s *stranger) challenge(trusted []ed25519.PublicKey) []byte {
	challenge := bytes.Clone(s.nonce[:])
	for _, key := range trusted {
		challenge = append(challenge, key[:len(keyHint{})]...)
	}
	return challenge
}

func introductionText(leader, challenge []byte) []byte {
	return slices.Concat([]byte("crest introduction"), leader, challenge)
}

// challengeStranger needs the lock. A cloudlet whose link works has no use for a stranger.
func (d *Dialer) challengeStranger(t *target, welcome datagram, to route) {
	if d.self.aside || d.search.since.IsZero() || time.Since(t.stranger.challengedAt) < challengeFor {
		return
	}
	welcome.body = bytes.Clone(welcome.body)
	t.stranger = stranger{welcome: welcome, challengedAt: time.Now()}
	_, _ = rand.Read(t.stranger.nonce[:]) // never fails
	g := datagram{kindChallenge, welcome.session, t.stranger.challenge(d.hubKeys)}
	_ = d.send(budget.Ranking, g.signed(d.self.key), to) // the search goes on
}

// takeIntroduction needs the lock.
func (d *Dialer) takeIntroduction(t *target, g datagram, from route) {
	s := &t.stranger
	if len(g.body) != keySize+ed25519.SignatureSize || g.session != s.welcome.session || time.Since(s.challengedAt) > challengeFor {
		return
	}
	leader, signature := bytes.Clone(g.body[:keySize]), g.body[keySize:]
	text := introductionText(leader, s.challenge(d.hubKeys))
	if slices.ContainsFunc(d.hubKeys, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, signature) }) {
		d.takeWelcome(t, s.welcome, from, []ed25519.PublicKey{leader})
	}
}

// answerChallenge waits for other hubs.
func (m *member) answerChallenge(id sessionID, challenge []byte, to route) {
	if introduction := m.hub.introduce(m.hub.ctx, challenge); introduction != nil {
		m.mu.Lock()
		defer m.mu.Unlock()
		if !m.revoked.Load() { // as each is once the Listener has closed
			_ = m.send(budget.Control, datagram{kindIntroduction, id, introduction}, to) // the cloudlet asks again
		}
	}
}

// Introduce answers a challenge with this hub's word that the hub with that public key leads now. The caller must know that it does.
func (p *Port) Introduce(leaderKey string, challenge []byte) ([]byte, error) {
	leader, err := config.ParsePublicKey(leaderKey)
	if err != nil {
		return nil, err
	}
	if !bytes.Contains(challenge, p.self.public()[:len(keyHint{})]) {
		return nil, errNotTrusted
	}
	return slices.Concat([]byte(leader), ed25519.Sign(p.self.key, introductionText(leader, challenge))), nil
}
