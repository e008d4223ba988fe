package cloudlet

import (
	"context"
	"errors"
	"time"

	"crest/internal/base/contain"
	"crest/internal/base/entries"
	"crest/internal/cloudlet/store"
	"crest/internal/cloudlet/votes"
	"crest/internal/link"
	"crest/internal/model/ranking"
	"crest/internal/model/rules"
	"crest/internal/rounds"
	"crest/internal/rounds/message"
	"crest/internal/step/tally"
)

// taskLog is a rounds.Log. Its user holds u.mu.
type taskLog struct {
	censusFiles
	*bookFile
	u     *uplink
	cutAt func(time.Time) (uint64, error)
	// taken holds the censuses that are written when the work ends.
	taken tally.Censuses
}

func (l taskLog) Census(scope entries.Digest) *tally.Census {
	if census := l.taken[scope]; census != nil {
		return census
	}
	return l.censusFiles.Census(scope)
}

func (l taskLog) KeepCensus(scope entries.Digest, census *tally.Census) { l.taken[scope] = census }

func (l taskLog) CutAt(t time.Time) (uint64, error) { return l.cutAt(t) }

func (l taskLog) Holds(check message.Check) (bool, error) {
	hash, err := l.u.log.Hash(check.Cut)
	if errors.Is(err, store.ErrNotFound) {
		return false, nil
	}
	return err == nil && hash == check.Hash, err
}

// Window reads the reports again, unless they are near those that a task is about, and are read alike.
func (l taskLog) Window(near *rounds.Task, reader *tally.Reader, cuts ranking.Cuts) (*tally.Window, error) {
	if near != nil && reader == near.Reader {
		return l.u.cacheFor(near).Window(reader, cuts, tally.Final)
	}
	return votes.New(l.u.health.voting(), l.u.health.id, l.u.abandon).Window(reader, cuts, tally.Final)
}

// withLog runs a part of the responder's work that needs the disk.
func (u *uplink) withLog(ctx context.Context, under *rules.Rules, work func(rounds.Log) error) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	cutAt := func(t time.Time) (uint64, error) { return u.time.AgeCutAt(ctx, t, under.Settings.Epoch()) }
	log := taskLog{censusFiles{u.log}, &u.book, u, cutAt, tally.Censuses{}}
	defer log.keep(log.taken)
	return contain.Run(func() error { return work(u.keeping(log)) })
}

// takeNotes labels the reports by the rankings that the hub has told of, or else asks it to tell of them again.
func (u *uplink) takeNotes(ctx context.Context, conn *link.Conn, task *rounds.Task) error {
	return u.withLog(ctx, task.Rules, func(log rounds.Log) error {
		err := u.responder.TakeNotes(log)
		if rewound := u.responder.Rewound(); rewound != nil {
			send(conn, rewound, task.Urgent)
		}
		return err
	})
}

// takeCensuses readies a task for counting, or else asks the hub for the scopes that it lacks.
func (u *uplink) takeCensuses(ctx context.Context, conn *link.Conn, task *rounds.Task, cuts ranking.Cuts) error {
	return u.withLog(ctx, task.Rules, func(log rounds.Log) error {
		if !u.responder.Current(task) {
			return nil
		}
		lacks, err := u.responder.TakeCensuses(task, cuts, log)
		if lacks != nil {
			send(conn, lacks, task.Urgent)
		}
		return err
	})
}
