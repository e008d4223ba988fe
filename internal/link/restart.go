package link

import (
	"encoding/json"
	"net/netip"
	"os"
	"time"

	"crest/internal/base/sleep"
)

// sessionsFile lists where a hub's cloudlets were last heard, so that after a
// crash it can tell them at once. It is only a shortcut: without it each cloudlet
// finds out at its next keep-alive. So it is not synced, and a failure to read or write it is ignored.
const sessionsFile = "link-sessions"

type savedSession struct {
	ID      sessionID      `json:"id"`
	Address netip.AddrPort `json:"address"`
	Dialled netip.Addr     `json:"dialled,omitzero"`
}

// noticeGaps follow each round of notices to the cloudlets that have yet to call.
var noticeGaps = []time.Duration{60 * time.Millisecond, 1500 * time.Millisecond, 0}

// announceRestart tells the cloudlets of the hub's previous run that their sessions are gone.
func (l *Listener) announceRestart(path string) {
	var sessions []savedSession
	if data, err := os.ReadFile(path); err != nil || json.Unmarshal(data, &sessions) != nil {
		return
	}
	for _, gap := range noticeGaps {
		for _, s := range sessions {
			if m := l.fleet.owner(s.ID); m != nil && m.current.Load() == nil && !m.revoked.Load() {
				m.sayUnknown(s.ID, route{l.port.replyBy, s.Address, s.Dialled})
			}
		}
		if !sleep.For(l.ctx, gap) {
			return
		}
	}
}

// recordSessions keeps the file current, at most once a second, until the Listener closes.
func (l *Listener) recordSessions(path string) {
	for sleep.For(l.ctx, time.Second) {
		select {
		case <-l.ctx.Done():
			return
		case <-l.moved:
		}
		if data, err := json.Marshal(l.liveSessions()); err == nil {
			_ = os.WriteFile(path, data, 0o600)
		}
	}
}

func (l *Listener) liveSessions() (sessions []savedSession) {
	for _, m := range l.fleet.all() {
		if conn, r := m.conn(), m.lastRoute.Load(); conn != nil && r != nil && r.direct() {
			sessions = append(sessions, savedSession{conn.id, r.remote, r.local})
		}
	}
	return sessions
}
