package link

import (
	"bytes"
	"crypto/ed25519"
	"log/slog"
	"os"
	"slices"

	"crest/internal/base/durable"
	"crest/internal/base/wire"
	"crest/internal/model/config"
)

// A cloudlet keeps a memo for its hubs, which it cannot forge and need not
// understand. The exchange shares the ranking lane, behind memoPrefix:
//
//	cloudlet: MemoKnown a Known, once the hubs have changed: ahead of MemoHead, and after each MemoHubs
//	cloudlet: MemoHead  the digest of its Directory and the first MemoHeadSize bytes of its memo, first thing on a link
//	hub:      MemoAsk   if it wants to see that memo
//	cloudlet: MemoBody  the memo
//	hub:      MemoBody  a new memo to keep, at any time, or the end of one
//	hub:      MemoPiece the start of a new memo, or its next part
//	hub:      MemoHubs  a Directory, whenever the cloudlet has another
//
// MemoHealth shares the prefix. A cloudlet sends it at any time, with a health.Report.
const (
	MemoHead = 'h'
	MemoAsk  = 'a'
	MemoBody = 'b'
	// MemoPiece lets a long memo cross a small budget over several epochs.
	MemoPiece = 'p'
	MemoHubs  = 'd'
	// MemoKnown passes only between nodes of one dialect.
	MemoKnown = 'k'

	MemoHealth = 'l'

	MemoHeadSize = 49
	memoPrefix   = "\xff\xffCH"
	memoContext  = "crest memo"
)

// SendMemo sends one message of the exchange.
func (c *Conn) SendMemo(kind byte, content []byte) error {
	return c.queue(rankingLane, slices.Concat([]byte(memoPrefix), []byte{kind}, content), kind == MemoHead || kind == MemoKnown)
}

// ParseMemo returns the kind and content of a message of the exchange, and kind 0 for any other.
func ParseMemo(msg []byte) (kind byte, content []byte) {
	if rest, ok := bytes.CutPrefix(msg, []byte(memoPrefix)); ok && len(rest) > 0 {
		return rest[0], rest[1:]
	}
	return 0, nil
}

// SignMemo returns the text with this hub's signature after it.
func (l *Listener) SignMemo(text []byte) []byte {
	return slices.Concat(text, ed25519.Sign(l.port.self.key, slices.Concat([]byte(memoContext), text)))
}

// OpenMemo returns the text of a memo, if one of the hubs signed it.
func OpenMemo(memo []byte, hubKeys []string) (text []byte, ok bool) {
	end := len(memo) - ed25519.SignatureSize
	signedBy := func(hubKey string) bool {
		key, err := config.ParsePublicKey(hubKey)
		return err == nil && ed25519.Verify(key, slices.Concat([]byte(memoContext), memo[:end]), memo[end:])
	}
	if end < 0 || !slices.ContainsFunc(hubKeys, signedBy) {
		return nil, false
	}
	return memo[:end], true
}

// keepMemo opens the cloudlet's side of the exchange, which Receive then carries on.
func (d *Dialer) keepMemo(c *Conn) {
	d.follower.tellKnown(c)
	var known wire.Writer
	known.Fixed32(d.follower.digest())
	memo, _ := os.ReadFile(d.memo) // the hub replaces one that is lost
	// A send fails only if the Conn has ended, which Receive reports.
	_ = c.SendMemo(MemoHead, append(known, memo[:min(len(memo), MemoHeadSize)]...))
	var pieces []byte
	c.divert = func(msg []byte) bool {
		kind, content := ParseMemo(msg)
		switch kind {
		case MemoAsk:
			_ = c.SendMemo(MemoBody, memo)
		case MemoHubs:
			d.takeDirectory(content)
			d.follower.tellKnown(c)
		case MemoPiece:
			pieces = append(pieces, content...)
		case MemoBody:
			if err := durable.WriteFile(d.memo, append(pieces, content...)); err != nil {
				slog.Warn("cannot keep the cluster's history for the hubs", "error", err)
			}
			pieces = nil
		}
		return kind != 0
	}
}
