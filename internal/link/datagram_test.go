package link

import (
	"bytes"
	"crypto/ed25519"
	"net/netip"
	"path/filepath"
	"testing"
)

func TestIPv6CostsMoreThanIPv4(t *testing.T) {
	d := datagram{body: make([]byte, 100-headerSize)}
	to := func(addr string) route { return route{remote: netip.MustParseAddrPort(addr)} }
	if v4, v6 := d.ipSize(to("127.0.0.1:1")), d.ipSize(to("[::1]:1")); v4 != 128 || v6 != 148 || maxDatagram+48 > 1000 {
		t.Errorf("100 bytes cost %d and %d, and a datagram has up to %d", v4, v6, maxDatagram)
	}
}

func FuzzDatagram(f *testing.F) {
	path := filepath.Join(f.TempDir(), "key")
	must(NewKey(path))
	self := must(loadIdentity(path))
	h := newHello(self, sessionID{1})
	f.Add(datagram{kind: kindSpent, session: h.id}.signed(self.key).bytes())
	f.Add(datagram{kindBrief, sessionID{1, 2}, make([]byte, 20)}.bytes())
	f.Add(datagram{kindWelcome, h.id, make([]byte, welcomeSize)}.bytes())
	f.Add(h.datagram(kindHello).bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		d, ok := parseDatagram(data)
		if !ok {
			return
		}
		if !bytes.Equal(d.bytes(), data) {
			t.Error("the datagram changed on a round trip")
		}
		if bare, signed := (&signer{key: self.public()}).verify(d); signed != bytes.Equal(data, bare.signed(self.key).bytes()) {
			t.Error("the signature covers the wrong bytes")
		}
		if _, _, err := h.finish(d.body, []ed25519.PublicKey{self.public()}); err == nil {
			t.Error("it passed for a welcome")
		}
		if _, _, err := answerHello(self, self.public(), d.session, d.body); err == nil && len(d.body) != helloSize {
			t.Error("it passed for a hello")
		}
	})
}
