package mirror

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"crest/internal/cloudlet/status"
	"crest/internal/cloudlet/store"
	"crest/internal/link"
	"crest/internal/model/report"
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !done(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("never came true: %s", what)
		}
	}
}

// node is a store with the goroutine that serves or keeps it.
type node struct {
	*store.Store
	t                  testing.TB
	dir, key, identity string
	options            []store.Option
	keeper             *Keeper
	stop               func()
}

func newNode(t testing.TB) *node {
	n := &node{t: t, dir: t.TempDir(), key: filepath.Join(t.TempDir(), "key"), stop: func() {}}
	var err error
	n.identity, err = link.NewKey(n.key)
	must(t, err)
	t.Cleanup(func() { n.stop() })
	return n
}

func (n *node) run(work func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	n.stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		must(n.t, n.Close())
	})
}

// image stops the node, and returns a copy of its folder.
func (n *node) image() string {
	n.stop()
	dir := n.t.TempDir()
	must(n.t, os.CopyFS(dir, os.DirFS(n.dir)))
	return dir
}

// swapDisk stops the node, and gives it an image, or an empty folder for "".
func (n *node) swapDisk(image string) {
	n.stop()
	if n.dir = n.t.TempDir(); image != "" {
		must(n.t, os.CopyFS(n.dir, os.DirFS(image)))
	}
}

// spoil stops the node, and changes some bytes in each file that holds them.
func (n *node) spoil(text string) {
	n.stop()
	photos, _ := filepath.Glob(filepath.Join(n.dir, "photos", "*"))
	for _, path := range append(photos, filepath.Join(n.dir, "reports.db"), filepath.Join(n.dir, "reports.witness")) {
		data, err := os.ReadFile(path)
		must(n.t, err)
		must(n.t, os.WriteFile(path, bytes.ReplaceAll(data, []byte(text), bytes.Repeat([]byte("#"), len(text))), 0o600))
	}
}

func (n *node) mode() store.Mode {
	mode, _ := n.Mode()
	return mode
}

// save sends a report whose id, text and photo follow from its name.
func (n *node) save(name string) store.Result {
	photo, err := n.Receive(bytes.NewReader([]byte("photo of " + name)))
	must(n.t, err)
	defer photo.Discard()
	r := &report.Report{ID: name, Text: "text of " + name}
	return n.SaveAll(n.t.Context(), []store.Submission{{Report: r, Photos: []*store.Upload{photo}}})[0]
}

func (n *node) want(name string, want store.Result) {
	n.t.Helper()
	got := n.save(name)
	if want.Origin = got.Origin; got != want || got.Origin.IsZero() != (got.Err != nil) {
		n.t.Fatalf("saving %s gave %+v, want %+v", name, got, want)
	}
}

// names returns the seq of each report, having checked its photo and that it is there once.
func (n *node) names() (map[string]uint64, error) {
	all := map[string]uint64{}
	return all, n.Scan(0, n.Head(), func(r store.Saved) error {
		photo, err := n.Photo(r.Seq, 0)
		if err == nil && (string(photo) != "photo of "+r.Report.ID || all[r.Report.ID] != 0) {
			err = errors.New(r.Report.ID + " is there twice, or with another's photo")
		}
		all[r.Report.ID] = r.Seq
		return err
	})
}

// site is a cloudlet and its mirror.
type site struct {
	t                testing.TB
	cloudlet, mirror *node
	// The port stays open while the mirror is down, so that no other test takes it.
	port   *net.TCPListener
	server *Server
}

func newSite(t testing.TB) *site {
	port, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { _ = port.Close() })
	s := &site{t: t, cloudlet: newNode(t), mirror: newNode(t), port: port}
	s.startMirror()
	s.startCloudlet()
	s.awaitStep()
	return s
}

// lent is a listener whose Close only interrupts Accept.
type lent struct{ *net.TCPListener }

func (l lent) Close() error { return l.SetDeadline(time.Now()) }

func (s *site) startMirror() {
	m := s.mirror
	m.stop()
	var err error
	m.Store, err = store.OpenCopy(m.dir)
	must(s.t, err)
	server, err := NewServer(m.Store, m.key, s.cloudlet.identity)
	must(s.t, err)
	s.server = server
	must(s.t, s.port.SetDeadline(time.Time{}))
	m.run(func(ctx context.Context) { server.Serve(ctx, lent{s.port}) })
}

// loseDisk swaps the cloudlet's disk, and returns once the mirror has seen it stop.
func (s *site) loseDisk(image string) {
	s.cloudlet.swapDisk(image)
	eventually(s.t, "the mirror sees the cloudlet stop", func() bool { return !s.server.Linked() })
}

// stopMirror leaves the port hanging up on every call.
func (s *site) stopMirror() {
	s.mirror.stop()
	must(s.t, s.port.SetDeadline(time.Time{}))
	var refusing sync.WaitGroup
	refusing.Go(func() {
		for conn, err := s.port.Accept(); err == nil; conn, err = s.port.Accept() {
			_ = conn.Close()
		}
	})
	s.mirror.stop = sync.OnceFunc(func() {
		_ = s.port.SetDeadline(time.Now())
		refusing.Wait()
	})
}

// startCloudlet waits for its mirror for as long as it takes.
func (s *site) startCloudlet() { s.start(s.cloudlet, time.Hour) }

// startAlone returns once the cloudlet has given up waiting for its mirror.
func (s *site) startAlone() {
	s.start(s.cloudlet, 0)
	eventually(s.t, "the cloudlet carries on", func() bool { return s.cloudlet.mode() != store.Paused })
}

func (s *site) start(c *node, patience time.Duration) {
	c.stop()
	var err error
	c.Store, err = store.OpenMirrored(c.dir, c.options...)
	must(s.t, err)
	c.keeper, err = NewKeeper(c.Store, c.key, s.port.Addr().String(), s.mirror.identity)
	must(s.t, err)
	c.keeper.alone = time.Now().Add(patience)
	c.run(c.keeper.Run)
}

// awaitStep returns once both hold the same log, and receipts wait for the mirror.
func (s *site) awaitStep() {
	s.t.Helper()
	eventually(s.t, "the mirror is in step", func() bool {
		ours, _ := s.cloudlet.Position()
		theirs, _ := s.mirror.Position()
		return ours.Commit == theirs.Commit && ours.Head == theirs.Head && ours.LogID == theirs.LogID &&
			s.cloudlet.keeper.Status() == status.Copy{State: "in-step"}
	})
}

func (s *site) awaitState(state string) {
	s.t.Helper()
	eventually(s.t, "the mirror is "+state, func() bool { return s.cloudlet.keeper.Status().State == state })
}
