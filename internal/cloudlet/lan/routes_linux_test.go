package lan

import (
	"bytes"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

// The test runs again in a child with a network of its own, where it lays the ports.
func TestTheKernelsRoutesTellTheUplinkFromTheWiFi(t *testing.T) {
	const variable = "CREST_TEST_NETWORK"
	if os.Getenv(variable) == "" {
		child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), variable+"=1")
		child.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		}
		if out, err := child.CombinedOutput(); child.Process == nil || bytes.Contains(out, []byte("--- SKIP")) {
			t.Skipf("this machine allows no private network: %v\n%s", err, out)
		} else if err != nil {
			t.Fatalf("%v\n%s", err, out)
		}
		return
	}
	lay := func(name, address, more string) {
		ip := exec.Command("ip", "-batch", "-")
		ip.Stdin = strings.NewReader(strings.ReplaceAll("link add @ type veth peer name @-end\nlink set @-end up\nlink set @ up\n"+
			"address add "+address+" dev @\n"+more, "@", name))
		if out, err := ip.CombinedOutput(); err != nil {
			t.Skipf("cannot lay a port: %v: %s", err, out)
		}
		for range 300 { // The kernel notices the carrier a moment later.
			if port, err := net.InterfaceByName(name); err == nil && port.Flags&net.FlagRunning != 0 {
				break
			}
			time.Sleep(10 * time.Millisecond)
		}
	}
	want := func(sender string, local bool) {
		t.Helper()
		guard := New(nil, nil, t.TempDir())
		if guard.FindHubs(t.Context(), []string{"203.0.113.1:8443"}); guard.admits(netip.MustParseAddr(sender)) != local {
			t.Errorf("%s should be local: %t", sender, local)
		}
	}
	lay("mesh", "10.1.0.7/16", "route add default via 10.1.0.1\n")
	lay("docker0", "172.17.0.1/16", "")
	want("10.1.0.8", true)
	want("198.51.100.7", false)
	lay("wifi", "192.168.4.1/24", "route add 10.20.0.0/16 via 192.168.4.2\n")
	for sender, local := range map[string]bool{
		"192.168.4.20": true, "10.20.0.5": true, "10.1.0.7": true, "10.1.0.8": false, "192.168.9.9": false, "198.51.100.7": false,
	} {
		want(sender, local)
	}
}
