package mirror

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"crest/internal/base/build"
	"crest/internal/base/sleep"
	"crest/internal/cloudlet/store"
	"crest/internal/upgrade/release"
	"crest/internal/upgrade/stage"
)

// releaseProtocol is part of the base protocol, and has a connection of its own. The cloudlet sends a release.Signed, and gets
// a release.Standing, both as JSON. If that is Lacking, it sends the whole program, and gets another.
const releaseProtocol = "crest-release/1"

const (
	offerGap      = time.Minute
	offerPatience = 30 * time.Minute
	// retryAfter is how long a mirror runs before it tries a release again that has failed.
	retryAfter = time.Hour
)

// OfferReleases has the mirror follow the cloudlet to each release that has proved itself there, until ctx ends.
func (k *Keeper) OfferReleases(ctx context.Context, s *stage.Stage) {
	var said string
	for gap := time.Second; sleep.For(ctx, gap); {
		signed := s.Proven()
		if signed.Text == nil {
			continue
		}
		gap = min(2*gap, offerGap)
		// A mirror that is out of reach is a trouble already.
		if standing, err := k.offer(ctx, s, signed); err == nil && standing.Why != said {
			said = standing.Why
			if k.behind.Store(said != ""); said != "" {
				slog.Error("the mirror cannot run this release", "why", said)
			}
		}
	}
}

// Behind reports whether the mirror cannot run the cloudlet's release.
func (k *Keeper) Behind() bool { return k.behind.Load() }

func (k *Keeper) offer(ctx context.Context, s *stage.Stage, signed release.Signed) (standing release.Standing, _ error) {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: stall}, Config: k.tls.Clone()}
	dialer.Config.NextProtos = []string{releaseProtocol}
	conn, err := dialer.DialContext(ctx, "tcp", k.address)
	if err != nil {
		return standing, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := say(conn, signed); err != nil {
		return standing, err
	}
	if err := hear(conn, &standing); err != nil || standing.State != release.Lacking {
		return standing, err
	}
	if standing.Platform != build.Platform {
		return release.Standing{Why: fmt.Sprintf("it is a %s machine, unlike this one; install the release there", standing.Platform)}, nil
	}
	own, err := s.OpenOwn()
	if err != nil {
		return standing, err
	}
	defer own.Close()
	if _, err := io.Copy(conn, own); err != nil {
		return standing, err
	}
	err = hear(conn, &standing)
	return standing, err
}

func say(conn net.Conn, value any) error {
	text, _ := json.Marshal(value) // It always encodes.
	_, err := conn.Write(text)
	return err
}

func hear(conn net.Conn, into any) error {
	const most = 64 << 10
	return json.NewDecoder(io.LimitReader(conn, most)).Decode(into)
}

// follower is the mirror's end.
type follower struct {
	stage   *stage.Stage
	log     *store.Store
	retryAt time.Time
	// due gives each release that the mirror is to switch to.
	due chan release.Signed
}

func (f *follower) take(conn net.Conn) error {
	_ = conn.SetDeadline(time.Now().Add(offerPatience)) // If the connection is closed, the read says so.
	var signed release.Signed
	if err := hear(conn, &signed); err != nil {
		return err
	}
	standing, program := f.stage.StandingWithin(signed, f.log.Spare())
	if standing.State == release.Lacking {
		if err := say(conn, standing); err != nil {
			return err
		}
		f.stage.Sweep()
		if _, err := f.stage.Write(program, func(w io.Writer) error { _, err := io.CopyN(w, conn, program.Size); return err }); err != nil {
			return err
		}
		standing, _ = f.stage.Standing(signed)
	}
	err := say(conn, standing)
	if standing.MaySwitch(f.retryAt) {
		select {
		case f.due <- signed:
		default:
		}
	}
	return err
}

// follow ends the mirror when it is to run another release, or when one on trial does not get its cloudlet.
func (f *follower) follow(ctx context.Context, linked func() bool) error {
	const trial, patience = 2 * lease, 10 * time.Minute
	if err := f.stage.Prove(ctx, trial, patience, func() (bool, error) { return linked(), nil }); err != nil {
		return err
	}
	for {
		select {
		case <-ctx.Done():
			return nil
		case signed := <-f.due:
			if err := f.stage.Switch(signed); err != nil {
				return err
			}
		}
	}
}
