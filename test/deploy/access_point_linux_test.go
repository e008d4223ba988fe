package deploy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"crest/internal/ops/cluster/clustertest"
)

// The test runs again in a child with a network of its own, which is the phone's. The cloudlet has
// another, with an uplink that leads nowhere. A script stands in for hostapd, which needs a radio.
func TestAPhoneThatJoinsIsLedToTheForm(t *testing.T) {
	const variable = "CREST_TEST_PROGRAM"
	if program := os.Getenv(variable); program != "" {
		joinAsAPhone(newRig(t, program))
		return
	}
	if err := exec.CommandContext(t.Context(), "unshare", "--net", "sh", "-ec", "type dnsmasq; type udhcpc; type nsenter; nft list tables; ip link").Run(); err != nil {
		t.Skip("this needs root, dnsmasq, udhcpc and nftables:", err)
	}
	child := exec.CommandContext(t.Context(), "unshare", "--net", os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), variable+"="+clustertest.Build(t))
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
}

func joinAsAPhone(r *rig) {
	shell := func(script string) string {
		r.Helper()
		cmd := exec.CommandContext(r.Context(), "sh", "-ec", script)
		cmd.Dir = r.dir
		out, err := cmd.CombinedOutput()
		if err != nil {
			r.Fatalf("%s: %v\n%s", script, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	start := func(cmd *exec.Cmd) {
		cmd.Dir, cmd.Stderr = r.dir, os.Stderr
		must(0, cmd.Start())
		r.Cleanup(func() { _, _ = cmd.Process.Signal(syscall.SIGTERM), cmd.Wait() })
	}
	for name, text := range map[string]string{
		"fleet.json": `{"producers": [{"id": "p1", "kbps": 64}]}`,
		"hostapd":    "#!/bin/sh\ncp $1 radio.conf; echo $$ >radio.pid; exec sleep 600",
		"nft":        fmt.Sprintf("#!/bin/sh -e\n%[1]s \"$@\"\nif [ $1 = -f ] && [ -e %[2]s ]; then nft flush ruleset; rm %[2]s; fi", must(exec.LookPath("nft")), r.path("flush-again")),
		"leased":     "#!/bin/sh\n[ $1 = bound ] || exit 0\nip address add $ip/$mask dev phone; ip route add default via $router; echo $dns >dns",
	} {
		must(0, os.WriteFile(r.path(name), []byte(text), 0o700))
	}
	r.crest("init", "--dir", "c", "--fleet", "fleet.json", "--hub-hosts", "203.0.113.1")
	r.Setenv("PATH", r.dir+":"+os.Getenv("PATH"))

	holder := exec.Command("sleep", "600")
	holder.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	start(holder)
	there := fmt.Sprintf("nsenter --net --target %d ", holder.Process.Pid)
	shell(fmt.Sprintf("ip link add phone type veth peer name wlan0 netns %d; ip link set phone up", holder.Process.Pid))
	shell(there + `sh -ec 'ip link set lo up; ip link add sat type veth peer name sky; ip link set sky up; ip link set sat up
		ip address add 100.64.0.2/24 dev sat; ip route add default via 100.64.0.1; echo 1 >/proc/sys/net/ipv4/ip_forward'`)

	const files = " --config c/config/cloudlets/p1.json"
	accessPoint := there + r.program + " access-point --settings ap.json" + files
	if said := shell("! " + accessPoint + " set --interface sat"); !strings.Contains(said, "is the uplink") {
		r.Error("the uplink was refused with:", said)
	}
	shell(accessPoint + " set --wifi 'Ayuda aquí' --country pr")
	start(exec.Command("sh", "-c", "exec "+there+r.program+" cloudlet"+files))
	serving := exec.Command("sh", "-c", "exec "+accessPoint+" run --state leases")
	start(serving)

	shell("udhcpc --interface phone --script ./leased --quit --now --retries 60 --timeout 1")
	dns := net.JoinHostPort(shell("cat dns"), "53")
	dialer := func(server string) *net.Dialer {
		return &net.Dialer{Timeout: time.Minute, Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, server)
		}}}
	}
	for probe, server := range map[string]string{
		"http://android.example/generate_204": dns, "http://apple.example/hotspot-detect.html": dns, "http://windows.example/connecttest.txt": dns,
		"http://news.example/storm": "198.51.100.53:53", "http://198.51.100.7/": dns, // with a name server of its own, or with none
	} {
		phone := http.Client{Transport: &http.Transport{DialContext: dialer(server).DialContext}}
		r.eventually("the form from "+probe, func() bool {
			reply, err := phone.Get(probe)
			if err != nil {
				return false
			}
			defer reply.Body.Close()
			return reply.Request.URL.String() == "http://10.203.0.1/" && strings.Contains(string(must(io.ReadAll(reply.Body))), "<form")
		})
	}
	r.report("http://10.203.0.1", "phone")
	if _, err := dialer(dns).DialContext(r.Context(), "tcp", "video.example:443"); !errors.Is(err, syscall.ECONNREFUSED) {
		r.Error("what is for the internet must be refused at once, and got", err)
	}

	// The cloudlet's other ports are shut, also once the machine's firewall has been loaded again.
	start(exec.Command("sh", "-c", "exec "+there+"dnsmasq --keep-in-foreground --pid-file= --conf-file=/dev/null --no-resolv --port=2222"))
	r.eventually("another open port", func() bool { return shell(there+"ss -Hltn 'sport = 2222'") != "" })
	for range 2 {
		if conn, err := dialer(dns).DialContext(r.Context(), "tcp", "10.203.0.1:2222"); !errors.Is(err, syscall.ECONNREFUSED) {
			r.Error("a phone that tries another port gets", conn, err)
		}
		shell(there + "nft flush ruleset")
		r.eventually("its rules", func() bool { return shell(there+"nft list tables") != "" })
	}

	// A second reload comes just as the rules have been put back.
	shell("touch flush-again; " + there + "nft flush ruleset")
	r.eventually("the second reload", func() bool { return shell("ls flush-again 2>/dev/null || true") == "" })
	r.eventually("its rules after that", func() bool { return shell(there+"nft list tables") != "" })

	// Without its address it must end, so that systemd starts it again.
	shell(there + "ip address flush dev wlan0")
	if serving.Wait() == nil {
		r.Error("it has ended without an error")
	}
	shell("rm -f radio.pid")
	serving = exec.Command("sh", "-c", "exec "+accessPoint+" run --state leases")
	start(serving)

	// Without its radio it must end too.
	r.eventually("a radio", func() bool { return shell("cat radio.pid 2>/dev/null || true") != "" })
	if settings := shell("cat radio.conf"); !strings.Contains(settings, fmt.Sprintf("ssid2=%x\n", "Ayuda aquí")) || !strings.Contains(settings, "country_code=PR") {
		r.Error("the radio's settings are", settings)
	}
	must(0, syscall.Kill(must(strconv.Atoi(shell("cat radio.pid"))), syscall.SIGKILL))
	if serving.Wait() == nil || shell(there+"nft list tables") != "" {
		r.Error("it has ended without an error, or has left its rules")
	}
}
