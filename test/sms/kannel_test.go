//go:build kannel

package sms

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"crest/internal/base/ports"
	"crest/internal/hub/calls"
	"crest/internal/model/config"
)

var ucs2 = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)

// It runs the settings that crest ships, with Kannel's fake SMSC in place of the modem.
func TestThroughKannelsBearerbox(t *testing.T) {
	t.Parallel()
	converse(start(t, newKannel(t).connect))
}

func TestThroughKannelsSmsbox(t *testing.T) {
	t.Parallel()
	k := newKannel(t)
	k.withSmsbox = true
	converse(start(t, k.connect))
}

func TestATextOutlastsACrashOfKannelWhileTheCloudletIsDown(t *testing.T) {
	t.Parallel()
	const ana, plea = "+15045550156", "We are trapped at 12 Elm Street"
	k := newKannel(t)
	r := start(t, k.connect)
	r.Cloudlets[0].Kill()
	r.text(ana, plea)
	for deadline := time.Now().Add(patience); len(must(filepath.Glob(k.spool+"/*/*"))) == 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the text is not on Kannel's disk")
		}
	}
	k.kill()
	k.start()
	r.Cloudlets[0].Revive()
	r.wantTexted(ana + " Saved")
	var page struct{ Calls []calls.Row }
	r.ask(http.MethodGet, "/v1/calls", "", &page, func() bool { return len(page.Calls) == 1 && page.Calls[0].Text == plea })

	for deadline := time.Now().Add(patience); len(must(filepath.Glob(k.spool+"/*/*"))) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("Kannel keeps a text that is saved")
		}
	}

	// Kannel splits an answer that one message cannot hold.
	r.answer(page.Calls[0].ID, strings.Repeat("Stay up. ", 30)+"Boat 3")
	r.wantTexted(ana + " ")
	if rest := <-r.texted; !strings.HasSuffix(must(url.QueryUnescape(rest)), "Boat 3") {
		t.Errorf("the second part is %q", rest)
	}
}

// kannel runs its boxes, with a phone network that the test plays.
type kannel struct {
	*testing.T
	withSmsbox      bool
	spool, settings string
	// The addresses are those of its admin, its boxes, sendsms and the network.
	addresses []string
	boxes     []*exec.Cmd
	network   net.Conn
	texted    chan string
}

func newKannel(t *testing.T) *kannel {
	k := &kannel{T: t, spool: t.TempDir(), settings: filepath.Join(t.TempDir(), "kannel.conf"), addresses: must(ports.Free(4)), texted: make(chan string, 9)}
	t.Cleanup(k.kill)
	return k
}

func (k *kannel) connect(cloudletURL string) gateway {
	port := func(i int) string { return k.addresses[i][strings.LastIndex(k.addresses[i], ":")+1:] }
	shipped, _, _ := strings.Cut(string(must(os.ReadFile("../../deploy/kannel.conf"))), "\n# The modem.")
	settings := config.SMS{Gateway: config.Kannel, Secret: secret, Number: "+15045550100", Bearerbox: k.addresses[1]}
	if k.withSmsbox {
		shipped += string(must(os.ReadFile("testdata/smsbox.conf")))
		settings.Bearerbox, settings.Account, settings.SendURL = "", "crest", "http://"+k.addresses[2]+"/cgi-bin/sendsms"
	}
	must(0, os.WriteFile(k.settings, []byte(strings.NewReplacer(
		"SECRET", secret, "13000", port(0), "13001", port(1), "13013", port(2), "http://127.0.0.1:8080", cloudletURL, "/var/spool/kannel", k.spool, "delay = 5", "delay = 1",
	).Replace(shipped)+"\ngroup = smsc\nsmsc = fake\nconnect-allow-ip = 127.0.0.1\nport = "+port(3)+"\n"), 0o600))
	k.start()
	return gateway{settings: settings, texted: k.texted, text: func(from, words string) {
		if utf8.RuneCountInString(words) == len(words) {
			must(fmt.Fprintln(k.network, from, "+15045550100 text", words))
		} else {
			must(fmt.Fprintln(k.network, from, "+15045550100 ucs2", url.QueryEscape(must(ucs2.NewEncoder().String(words)))))
		}
	}}
}

func (k *kannel) start() {
	k.run("bearerbox", k.addresses[1])
	if k.withSmsbox {
		k.run("smsbox", k.addresses[2])
	}
	k.network = dial(k.T, k.addresses[3])
	lines := bufio.NewScanner(k.network)
	go func() {
		for lines.Scan() {
			parts := append(strings.SplitN(lines.Text(), " ", 4), "", "", "") // from, to, coding, words
			if parts[2] == "ucs-2" {
				parts[3] = must(ucs2.NewDecoder().String(must(url.QueryUnescape(parts[3]))))
			}
			k.texted <- parts[1] + " " + parts[3]
		}
	}()
}

func (k *kannel) run(program, listensAt string) {
	log := must(os.Create(filepath.Join(k.TempDir(), program+".log")))
	box := exec.Command(program, k.settings)
	box.Stdout, box.Stderr = log, log
	must(0, box.Start())
	k.boxes = append(k.boxes, box)
	k.Cleanup(func() {
		if log.Close() == nil && k.Failed() {
			k.Logf("%s", must(os.ReadFile(log.Name())))
		}
	})
	dial(k.T, listensAt).Close()
}

func (k *kannel) kill() {
	for _, box := range k.boxes {
		_, _ = box.Process.Kill(), box.Wait()
	}
	if k.boxes = nil; k.network != nil {
		k.network.Close()
	}
}

func dial(t *testing.T, address string) net.Conn {
	for deadline := time.Now().Add(patience); ; time.Sleep(50 * time.Millisecond) {
		if conn, err := net.Dial("tcp", address); err == nil {
			return conn
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// Kannel joins the parts of a long text only if they come from an SMSC with an ID.
func TestTheShippedModemHasAnID(t *testing.T) {
	if _, modem, _ := strings.Cut(string(must(os.ReadFile("../../deploy/kannel.conf"))), "\ngroup = smsc\n"); !strings.Contains(modem, "\nsmsc-id = ") {
		t.Error("a long text would come in parts")
	}
}
