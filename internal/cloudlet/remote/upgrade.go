package remote

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"
	"sync"
	"time"

	"crest/internal/base/durable"
	"crest/internal/base/sealed"
	"crest/internal/link"
	"crest/internal/upgrade/patch"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// retryEpochs is how long a cloudlet runs before it tries a release again that has failed. The cause may have been its link or its power.
const retryEpochs = 12

// Upgrader takes the releases that hubs offer. It is safe for concurrent use.
type Upgrader struct {
	stage *stage.Stage
	// room returns how many bytes may be written without taking any from reports.
	room    func() int64
	retryAt time.Time
	due     chan release.Signed
	// fetching is held by the link that fetches.
	fetching sync.Mutex
}

// NewUpgrader returns one for a cloudlet that has just started.
func NewUpgrader(s *stage.Stage, epoch time.Duration, room func() int64) *Upgrader {
	return &Upgrader{stage: s, room: room, retryAt: time.Now().Add(retryEpochs * epoch), due: make(chan release.Signed, 1)}
}

// Due gives each release that the cloudlet is to switch to.
func (u *Upgrader) Due() <-chan release.Signed { return u.due }

// Take returns what answers dispatch.Offer on a link. Only a hub's order makes a release due, since one that is staged may have been cancelled.
func (u *Upgrader) Take(conn *link.Conn) func(context.Context, release.Offer) (release.Standing, error) {
	return func(ctx context.Context, o release.Offer) (release.Standing, error) {
		u.fetching.Lock()
		defer u.fetching.Unlock()
		standing, program := u.stage.StandingWithin(o.Release, u.room())
		if standing.State == release.Lacking && o.Patch != nil {
			if err := u.fetch(ctx, conn, *o.Patch, program); err != nil {
				return standing, err
			}
			standing, _ = u.stage.Standing(o.Release)
		}
		if o.Run && standing.MaySwitch(u.retryAt) {
			u.makeDue(o.Release)
		}
		return standing, nil
	}
}

func (u *Upgrader) makeDue(signed release.Signed) {
	select {
	case u.due <- signed:
	default:
	}
}

// fetch goes on with a patch where the last link left it, and stages the program that it gives.
func (u *Upgrader) fetch(ctx context.Context, conn *link.Conn, wanted, program sealed.File) error {
	if wanted.Size > 2*program.Size {
		return errors.New("the patch is larger than any could be")
	}
	u.stage.Sweep(wanted)
	if err := durable.MakeDir(u.stage.Files.Dir); err != nil {
		return err
	}
	part, err := os.OpenFile(u.stage.Files.Path(wanted)+".part", os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer part.Close()
	if err := receive(ctx, conn, part, wanted.Size); err != nil {
		return err
	}
	defer os.Remove(part.Name()) // If it is damaged, the next try starts afresh.
	own, err := u.stage.OpenOwn()
	if err != nil {
		return err
	}
	defer own.Close()
	_, err = u.stage.Write(program, func(w io.Writer) error {
		return patch.Apply(w, own, io.NewSectionReader(part, 0, math.MaxInt64), program.Size)
	})
	return err
}

func receive(ctx context.Context, conn *link.Conn, part *os.File, size int64) error {
	has, err := part.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	has = min(has, size)
	stream, err := conn.RequestBulk(ctx, binary.AppendUvarint(nil, uint64(has)))
	if err != nil {
		return err
	}
	defer stream.Abort()
	defer context.AfterFunc(ctx, stream.Abort)()
	_, err = io.CopyN(part, stream, size-has)
	return err
}
