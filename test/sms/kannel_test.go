//go:build kannel

package sms

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"

	"crest/internal/base/knownbug"
	"crest/internal/base/ports"
	"crest/internal/model/config"
)

var ucs2 = unicode.UTF16(unicode.BigEndian, unicode.IgnoreBOM)

// It runs the settings that crest ships, with Kannel's fake SMSC in place of the modem.
func TestThroughKannel(t *testing.T) {
	t.Parallel()
	converse(start(t, kannelWith(t, t.TempDir())))
}

func TestKannelKeepsOnDiskATextThatItIsRetrying(t *testing.T) {
	t.Parallel()
	tries, spool := make(chan bool, 999), t.TempDir()
	cloudlet := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		tries <- true
	}))
	t.Cleanup(cloudlet.Close)
	kannelWith(t, spool)(cloudlet.URL).text("+15045550156", "We are trapped")
	for range 2 {
		select {
		case <-tries:
		case <-time.After(patience):
			t.Fatal("Kannel does not retry")
		}
	}
	var wrong error
	if len(must(filepath.Glob(spool+"/*/*"))) == 0 {
		wrong = errors.New("only the smsbox's memory has the text")
	}
	knownbug.Sometimes(t, "kannel-restart-loses-retries", wrong)
}

func kannelWith(t *testing.T, spool string) func(cloudletURL string) gateway {
	return func(cloudletURL string) gateway {
		dir, free := t.TempDir(), must(ports.Free(4))
		port := func(i int) string { return free[i][strings.LastIndex(free[i], ":")+1:] }
		shipped, _, _ := strings.Cut(string(must(os.ReadFile("../../deploy/kannel.conf"))), "# The modem.")
		settings := filepath.Join(dir, "kannel.conf")
		must(0, os.WriteFile(settings, []byte(strings.NewReplacer(
			"SECRET", secret, "13000", port(0), "13001", port(1), "13013", port(2), "http://127.0.0.1:8080", cloudletURL, "/var/spool/kannel", spool, "delay = 5", "delay = 1",
		).Replace(shipped)+"group = smsc\nsmsc = fake\nconnect-allow-ip = 127.0.0.1\nport = "+port(3)+"\n"), 0o600))

		run := func(program string, listensAt string) {
			log := must(os.Create(filepath.Join(dir, program+".log")))
			box := exec.Command(program, settings)
			box.Stdout, box.Stderr = log, log
			must(0, box.Start())
			t.Cleanup(func() {
				_, _ = box.Process.Kill(), box.Wait()
				if log.Close() == nil && t.Failed() {
					t.Logf("%s", must(os.ReadFile(log.Name())))
				}
			})
			dial(t, listensAt).Close()
		}
		run("bearerbox", free[1])
		run("smsbox", free[2])
		network, texted := dial(t, free[3]), make(chan string, 9)
		t.Cleanup(func() { network.Close() })
		go func() {
			for lines := bufio.NewScanner(network); lines.Scan(); {
				parts := append(strings.SplitN(lines.Text(), " ", 4), "", "", "") // from, to, coding, words
				if parts[2] == "ucs-2" {
					parts[3] = must(ucs2.NewDecoder().String(must(url.QueryUnescape(parts[3]))))
				}
				texted <- parts[1] + " " + parts[3]
			}
		}()
		return gateway{
			settings: config.SMS{Gateway: config.Kannel, Secret: secret, Account: "crest", Number: "+15045550100", SendURL: "http://" + free[2] + "/cgi-bin/sendsms"},
			texted:   texted,
			text: func(from, words string) {
				if utf8.RuneCountInString(words) == len(words) {
					must(fmt.Fprintln(network, from, "+15045550100 text", words))
				} else {
					must(fmt.Fprintln(network, from, "+15045550100 ucs2", url.QueryEscape(must(ucs2.NewEncoder().String(words)))))
				}
			},
		}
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
