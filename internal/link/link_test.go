package link

import (
	"bytes"
	"io"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/model/config"
)

func TestMain(m *testing.M) {
	slog.SetLogLoggerLevel(slog.LevelWarn)
	// Virtual hours renew thousands of leases, and a busy disk would make that slow.
	if info, err := os.Stat("/dev/shm"); err == nil && info.IsDir() {
		os.Setenv("TMPDIR", "/dev/shm")
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func junk(seed uint64, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(data)
	return data
}

func TestBothLanesOverRealSockets(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	hubKey, key := filepath.Join(dir, "hub.key"), filepath.Join(dir, "p.key")
	hubPublic, public := must(NewKey(hubKey)), must(NewKey(key))
	uplink := config.Uplink{Kbps: 100_000, BudgetBytes: 1 << 30}
	l := must(Listen(HubOptions{
		Addr: "127.0.0.1:0", KeyFile: hubKey, Dir: filepath.Join(dir, "hub"), Epoch: time.Second, Now: time.Now,
		Cloudlets: []config.Enrolled{{ID: "p", PublicKey: public, Uplink: uplink}},
	}))
	defer l.Close()
	d := must(NewDialer(CloudletOptions{
		Hubs: []string{l.Addr().String()}, KeyFile: key, Dir: filepath.Join(dir, "p"), HubKeys: []string{hubPublic},
		Epoch: time.Second, Uplink: uplink,
	}))
	defer d.Close()
	up, down := must(d.Dial(ctx)), must(l.Accept(ctx))
	if down.Peer() != "p" {
		t.Errorf("the peer is %q", down.Peer())
	}
	for _, size := range []int{0, 1, 900, 300_000} {
		msg := junk(1, size)
		if err := up.SendUrgent(msg); err != nil || !bytes.Equal(must(down.Receive(ctx)), msg) {
			t.Fatalf("a message of %d bytes did not arrive whole: %v", size, err)
		}
	}
	photo := junk(2, 200_000)
	go func() {
		b := must(up.OpenBulk(ctx))
		must(b.Write(photo))
		b.Close()
	}()
	if !bytes.Equal(must(io.ReadAll(must(down.AcceptBulk(ctx)))), photo) {
		t.Error("the photo did not arrive whole")
	}
	up.Close()
	<-down.Done()
}
