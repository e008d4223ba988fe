// Package remote is a cloudlet's end of the base protocol (package lifeline): what is done to it without a visit.
package remote

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"crest/internal/base/durable"
	"crest/internal/model/config"
	"crest/internal/model/geo"
	"crest/internal/model/health"
	"crest/internal/model/lifeline"
	"crest/internal/model/report"
)

// ErrAmended ends a cloudlet that must start again with another uplink.
var ErrAmended = errors.New("the hubs have changed this cloudlet's link")

// Amended is a cloudlet's settings, with what has changed since its file was written. It is safe for concurrent use.
type Amended struct {
	// Settings are those to run with.
	Settings *config.Cloudlet
	// MoveTo moves the log. It is set before any question is answered.
	MoveTo func(context.Context, report.Site) error

	files []string
	// outdated is closed once the saved uplink is not that of Settings.
	outdated chan struct{}

	// inForce and site are read without mu, which a disk that hangs may hold.
	inForce atomic.Int64
	site    atomic.Pointer[geo.Point]

	mu    sync.Mutex
	saved saved
}

// saved is the content of each file.
type saved struct {
	// Over names the settings file that it amends. A new one, as from another enrolment, starts afresh.
	Over string `json:"over"`
	// Writes tells the newer of the files.
	Writes int64 `json:"writes"`
	lifeline.Settings
}

// Amend reads the changes, which are kept both in the cloudlet's folder and beside its witness.
func Amend(file *config.Cloudlet) *Amended {
	a := &Amended{Settings: new(*file), files: []string{filepath.Join(file.Dir, "amended"), file.Witness + ".amended"}, outdated: make(chan struct{})}
	key, _ := os.ReadFile(file.Key) // The link says so, if it cannot be read.
	over := fmt.Sprintf("%x", sha256.Sum256(fmt.Append(key, file.Uplink, file.Site)))
	a.saved = saved{Over: over, Settings: lifeline.Settings{Uplink: file.Uplink}}
	for _, path := range a.files {
		var found saved
		data, _ := os.ReadFile(path) // The hubs send again what is lost or damaged.
		if json.Unmarshal(data, &found) == nil && found.Over == over && found.Writes > a.saved.Writes && found.Check() == nil {
			a.saved = found
		}
	}
	a.inForce.Store(a.saved.Serial)
	a.site.Store(a.saved.Site)
	if a.Settings.Uplink = a.saved.Uplink; a.saved.Site != nil {
		a.Settings.Site, a.Settings.MovedFrom = (*report.Site)(a.saved.Site), cmp.Or(file.Site, file.MovedFrom)
	}
	return a
}

// Take answers dispatch.Amend.
func (a *Amended) Take(ctx context.Context, s lifeline.Settings) (lifeline.Settings, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := s.Check(); err != nil || s.Serial <= a.saved.Serial {
		return a.saved.Settings, err
	}
	if err := a.change(ctx, s); err != nil {
		return a.saved.Settings, err
	}
	slog.Info("the hubs have changed this cloudlet's settings", "link", s.Uplink, "site", s.Site)
	select {
	case <-a.outdated:
	default:
		if s.Uplink == a.Settings.Uplink {
			a.inForce.Store(s.Serial)
		} else {
			close(a.outdated)
		}
	}
	return a.saved.Settings, nil
}

// change moves the log before it saves, since a site that is saved is told to the hubs. It needs the lock.
func (a *Amended) change(ctx context.Context, to lifeline.Settings) error {
	if to.Site == nil {
		to.Site = a.saved.Site
	} else if err := a.MoveTo(ctx, report.Site(*to.Site)); err != nil {
		return err
	}
	next := saved{a.saved.Over, a.saved.Writes + 1, to}
	data, err := json.Marshal(next)
	if err != nil {
		return err
	}
	// Either disk may be full or dead.
	if inFolder, beside := durable.WriteFile(a.files[0], data), durable.WriteFile(a.files[1], data); inFolder != nil && beside != nil {
		return errors.Join(inFolder, beside)
	}
	a.saved = next
	a.site.Store(to.Site)
	return nil
}

// Outdated is closed once the cloudlet must end with ErrAmended.
func (a *Amended) Outdated() <-chan struct{} { return a.outdated }

// Describe adds to a report what is in force.
func (a *Amended) Describe(r *health.Report) { r.Settings, r.Site = a.inForce.Load(), a.site.Load() }
