package newcomer

import (
	"fmt"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"
)

func from(address string) Sender { return Sender{Address: netip.MustParseAddr(address)} }

func TestAnAddressCannotHoardNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(nil, nil)
		var hoard []string
		voting := func() (n int) {
			for _, name := range hoard {
				if l.Admit(from("192.0.2.1"), name) == 0 {
					n++
				}
			}
			return n
		}
		for range 24 {
			for range time.Hour / Interval {
				hoard = append(hoard, fmt.Sprint(len(hoard)))
				l.Admit(from("192.0.2.1"), hoard[len(hoard)-1])
				time.Sleep(Interval)
			}
			if got, most := voting(), 2*Burst+int(knownFor/Interval); got > most {
				t.Fatalf("%d of %d names can vote at once; want at most %d", got, len(hoard), most)
			}
		}
	})
}

func TestAnIPv6NetworkHasRoomForATownButNotWithoutEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := New(nil, nil)
		for i := range networkShare*Burst + 1 {
			if wait := l.Admit(from(fmt.Sprintf("2001:db8::%x", i)), ""); (wait > 0) != (i == networkShare*Burst) {
				t.Fatalf("reporter %d waits %v", i, wait)
			}
		}
		if l.Admit(from("2001:db8:0:1::1"), "") != 0 || l.Limited().Reports != 1 || l.Limited().Address != "2001:db8::1388" || l.Lately() != 1 {
			t.Errorf("another network waits, or the record is wrong: %+v", l.Limited())
		}
		if time.Sleep(Recent + time.Minute); l.Lately() != 0 {
			t.Error("the warning never ends")
		}
	})
}

func TestAFloodFromOneIPv6AddressLeavesItsNeighboursRoom(t *testing.T) {
	l := New(nil, nil)
	for range 2 * networkShare * Burst {
		l.Admit(from("2001:db8::bad"), "")
	}
	for i := range 400 {
		if l.Admit(from(fmt.Sprintf("2001:db8::%x", i)), "") != 0 {
			t.Fatalf("phone %d was limited", i)
		}
	}
}

func TestOnlyAProxyOnTheMachineNamesItsClient(t *testing.T) {
	l := New([]netip.Prefix{netip.MustParsePrefix("10.0.0.5/32")}, func(*http.Request) bool { return false })
	for _, c := range []struct {
		peer      string
		forwarded []string
		want      string
	}{
		{"127.0.0.1:1", nil, "{127.0.0.1 true}"},
		{"127.0.0.1:1", []string{"192.0.2.1"}, "{192.0.2.1 false}"},
		{"[::1]:1", []string{"10.0.0.5", "127.0.0.1, 192.0.2.1"}, "{192.0.2.1 false}"},
		{"127.0.0.1:1", []string{"10.0.0.5"}, "{10.0.0.5 true}"},
		{"192.0.2.1:1", []string{"10.0.0.5"}, "{192.0.2.1 false}"},
	} {
		r := &http.Request{RemoteAddr: c.peer, Header: http.Header{"X-Forwarded-For": c.forwarded}}
		if got := fmt.Sprint(l.Sender(r)); got != c.want {
			t.Errorf("%s for %q is %s, want %s", c.peer, c.forwarded, got, c.want)
		}
	}
}

func TestMemoryIsBounded(t *testing.T) {
	l := New(nil, nil)
	for i := range 2 * maxReporters {
		if l.Admit(Sender{Address: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})}, fmt.Sprint(i)) != 0 {
			t.Fatalf("phone %d, with one reporter, was limited", i)
		}
	}
	if l.reporters.Len() != maxReporters || l.addresses.Len() != maxAddresses {
		t.Errorf("%d reporters and %d addresses are held", l.reporters.Len(), l.addresses.Len())
	}
}
