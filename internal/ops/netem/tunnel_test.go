package netem

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"
)

// inNamespace is set in the copy of the test that has a network of its own.
const inNamespace = "CREST_TEST_IN_NAMESPACE"

func TestATunnelCarriesRealTCPAcrossLossAndTheFarLine(t *testing.T) {
	if os.Getenv(inNamespace) == "" {
		if out, err := exec.Command("unshare", "-Urn", "ip", "tuntap", "add", "probe", "mode", "tun").CombinedOutput(); err != nil {
			t.Skipf("it needs a network namespace with /dev/net/tun: %v: %s", err, out)
		}
		again := exec.Command("unshare", "-Urn", os.Args[0], "-test.run", t.Name())
		again.Env = append(os.Environ(), inNamespace+"=1")
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	sent := make([]byte, 100_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
	port := netip.MustParseAddrPort(echoServer(t, ":0").String()).Port()
	tunnel, err := NewTunnel(NewLine(Shape{}, Shape{}, 1), NewLine(Shape{}, Shape{Kbps: 2000}, 2), Distance{Delay: 5 * time.Millisecond, Loss: 0.03, Seed: 1}, port)
	if err != nil {
		t.Fatal(err)
	}
	defer tunnel.Close()
	began := time.Now()
	if _, got, err := echo(tunnel, sent, 5*time.Minute); err != nil || !bytes.Equal(got, sent) {
		t.Fatalf("the bytes came back changed, or not at all: %v", err)
	}
	// A busy machine only makes it slower.
	if took := time.Since(began); took < 400*time.Millisecond {
		t.Errorf("100,000 bytes left a line of 2 Mbit/s in %v", took)
	}
	if offered := tunnel.Offered(began, time.Now()); offered < 207_000 {
		t.Errorf("200,000 bytes with their headers count as %d", offered)
	}
}
