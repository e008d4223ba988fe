package cloudlet

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cespare/xxhash/v2"

	"crest/internal/base/contain"
	"crest/internal/base/durable"
	"crest/internal/base/entries"
	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/votes"
	"crest/internal/link"
	"crest/internal/model/ranking"
	"crest/internal/rounds"
	"crest/internal/step/tally"
)

// censusFiles keep each closing's census in a file of its own: a checksum, the census, and the log's hash at
// its last report. If a file is lost or is of other reports, the hub sends the scope again.
type censusFiles struct{ log *store.Store }

const censusFolder = "closings"

func (f censusFiles) path(scope entries.Digest) string {
	return filepath.Join(f.log.Dir(), censusFolder, fmt.Sprintf("%016x", uint64(scope)))
}

// Census is as in rounds.Log.
func (f censusFiles) Census(scope entries.Digest) *tally.Census {
	data, _ := os.ReadFile(f.path(scope))
	file := wire.NewReader(data)
	sum, content := file.Fixed64(), file.Bytes()
	if file.End() != nil || sum != xxhash.Sum64(content) {
		return nil
	}
	r := wire.NewReader(content)
	census := tally.ReadCensus(r)
	if hash, err := f.log.Hash(census.Through); err != nil || hash != r.Fixed64() || r.End() != nil {
		return nil
	}
	return census
}

// KeepCensus is as in rounds.Log.
func (f censusFiles) KeepCensus(scope entries.Digest, census *tally.Census) {
	if err := f.write(scope, census); err != nil {
		slog.Warn("cannot keep which reports a ruling closed; the hub will send its scope again", "ruling", census.Ruling, "error", err)
	}
}

func (f censusFiles) write(scope entries.Digest, census *tally.Census) error {
	hash, err := f.log.Hash(census.Through)
	if err != nil {
		return err
	}
	var content, file wire.Writer
	census.Write(&content)
	content.Fixed64(hash)
	file.Fixed64(xxhash.Sum64(content))
	file.Bytes(content)
	if err := durable.MakeDir(filepath.Dir(f.path(scope))); err != nil {
		return err
	}
	return durable.WriteFile(f.path(scope), file)
}

// closed returns a window with the censuses that a scheme needs, or false if one is lost.
func (f censusFiles) closed(window *tally.Window, scheme *tally.Scheme) (*tally.Window, bool) {
	closed := *window
	closed.Censuses = tally.Censuses{}
	for _, closing := range scheme.Needs(window.Cuts) {
		// A closing from before the window bears on who is new, and not on which reports count.
		if _, inWindow := window.Cuts.Closed[closing.Ruling]; !inWindow {
			continue
		}
		census := window.Censuses[closing.Scope.Digest]
		if census == nil {
			census = f.Census(closing.Scope.Digest)
		}
		if closed.Censuses[closing.Scope.Digest] = census; census == nil {
			return nil, false
		}
	}
	return &closed, true
}

// taskLog is the rounds.Log of one task. Its user holds u.mu.
type taskLog struct {
	censusFiles
	u    *uplink
	task *rounds.Task
	// start is where the task's window starts.
	start uint64
	cutAt func(time.Time) (uint64, error)
}

func (l taskLog) CutAt(t time.Time) (uint64, error) { return l.cutAt(t) }

// Window reads the reports again, unless they overlap those that the task has had read.
func (l taskLog) Window(reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	if reader == l.task.Reader && cuts.Cut > l.start {
		return l.u.cacheFor(l.task).Window(reader, cuts, tally.Final)
	}
	return votes.New(l.log, l.u.health.id, l.u.abandon).Window(reader, cuts, tally.Final)
}

// takeCensuses readies a task for counting, or else asks the hub for the scopes that it lacks.
func (u *uplink) takeCensuses(ctx context.Context, conn *link.Conn, task *rounds.Task, cuts ranking.Cuts) (err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.responder.Current(task) {
		return nil
	}
	cutAt := func(t time.Time) (uint64, error) { return u.log.AgeCutAt(ctx, t, task.Rules.Settings.Epoch()) }
	return contain.Run(func() error {
		lacks, err := u.responder.TakeCensuses(task, cuts, taskLog{censusFiles{u.log}, u, task, tally.Start(cuts), cutAt})
		if lacks != nil {
			send(conn, lacks, task.Urgent)
		}
		return err
	})
}
