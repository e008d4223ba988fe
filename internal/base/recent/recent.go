// Package recent keeps a process's latest warnings and errors, for an operator who cannot read its log.
package recent

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"time"
)

const (
	mostEntries = 20
	mostBytes   = 300
)

// Entry is one kind of message, as it was last logged.
type Entry struct {
	// AgoS is how many seconds ago that was. The machine's own clock may be wrong.
	AgoS  int64  `json:"ago_s"`
	Level string `json:"level"`
	Text  string `json:"text"`
	// Times is how often the message has been logged, whatever its details.
	Times int `json:"times"`

	message string
	at      time.Time
}

// Log is a slog.Handler. A message that repeats takes one place, so a flood of it pushes no other out.
type Log struct {
	mu      sync.Mutex
	entries []Entry
}

// Process is the Log that package cli sets up.
var Process = new(Log)

// Enabled implements slog.Handler.
func (*Log) Enabled(_ context.Context, level slog.Level) bool { return level >= slog.LevelWarn }

// WithAttrs implements slog.Handler.
func (l *Log) WithAttrs([]slog.Attr) slog.Handler { return l }

// WithGroup implements slog.Handler.
func (l *Log) WithGroup(string) slog.Handler { return l }

// Handle implements slog.Handler.
func (l *Log) Handle(_ context.Context, r slog.Record) error {
	text := r.Message
	for attr := range r.Attrs {
		text += " " + attr.String()
	}
	e := Entry{Level: strings.ToLower(r.Level.String()), Text: strings.ToValidUTF8(text[:min(len(text), mostBytes)], ""), Times: 1, message: r.Message, at: time.Now()}
	l.mu.Lock()
	defer l.mu.Unlock()
	if i := slices.IndexFunc(l.entries, func(earlier Entry) bool { return earlier.message == e.message }); i >= 0 {
		e.Times += l.entries[i].Times
		l.entries = slices.Delete(l.entries, i, i+1)
	}
	l.entries = slices.Insert(l.entries[:min(len(l.entries), mostEntries-1)], 0, e)
	return nil
}

// Within returns the entries that are no older than age, newest first.
func (l *Log) Within(age time.Duration) []Entry {
	l.mu.Lock()
	defer l.mu.Unlock()
	entries := []Entry{}
	for _, e := range l.entries {
		if e.AgoS = int64(time.Since(e.at).Seconds()); time.Since(e.at) <= age {
			entries = append(entries, e)
		}
	}
	return entries
}
