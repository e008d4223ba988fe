package link

import (
	"bytes"
	"crypto/ed25519"
	"net"
	"testing"
)

func TestIPv6CostsMoreThanIPv4(t *testing.T) {
	d := datagram{body: make([]byte, 100-headerSize)}
	if v4, v6 := d.ipSize(loopback(1)), d.ipSize(&net.UDPAddr{IP: net.IPv6loopback}); v4 != 128 || v6 != 148 {
		t.Errorf("100 bytes cost %d and %d", v4, v6)
	}
}

func FuzzDatagram(f *testing.F) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	genuine := datagram{kind: kindCall, session: sessionID{1}}.signed(key)
	f.Add(genuine.bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		d, ok := parseDatagram(data)
		if !ok {
			return
		}
		if !bytes.Equal(d.bytes(), data) {
			t.Error("the datagram changed on a round trip")
		}
		if d.signedBy(key.Public().(ed25519.PublicKey)) != bytes.HasPrefix(data, genuine.bytes()) {
			t.Error("the signature covers the wrong bytes")
		}
	})
}
