package cluster

import (
	"bufio"
	"context"
	"crest/internal/base/ports"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestMain lets the test binary stand in for a node, and for crest up.
func TestMain(m *testing.M) {
	switch os.Args[min(1, len(os.Args)-1)] {
	case "node":
		log.Fatal(http.ListenAndServe(os.Args[2], http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprint(w, os.Getpid())
		})))
	case "up":
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		defer stop()
		if err := Up(ctx, os.Args[2], os.Stdout); err != nil {
			log.Fatal(err)
		}
	default:
		m.Run()
	}
}

func standIns(t *testing.T) *Cluster {
	t.Helper()
	var nodes []Node
	for i, address := range must(ports.Free(2)) {
		nodes = append(nodes, Node{ID: fmt.Sprint("n", i), URL: "http://" + address, Command: []string{os.Args[0], "node", address}})
	}
	c := &Cluster{Token: "secret", Hubs: nodes[:1], Cloudlets: nodes[1:], Dir: t.TempDir()}
	if err := writeJSON(filepath.Join(c.Dir, File), c); err != nil {
		t.Fatal(err)
	}
	return c
}

// pidOf returns the process that answers for a node, or 0.
func pidOf(n Node) int {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get(n.URL)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	pid, _ := strconv.Atoi(string(body))
	return pid
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", what)
		}
	}
}

func awaitPid(t *testing.T, n Node, other int) (pid int) {
	t.Helper()
	eventually(t, n.ID+" answers", func() bool { pid = pidOf(n); return pid != 0 && pid != other })
	return pid
}

func TestKillAndPauseAreNotCrashes(t *testing.T) {
	c := standIns(t)
	sup := must(Start(c, Supervision{OnCrash: func(err error) { t.Error(err) }}))
	defer sup.Stop()
	p := sup.Cloudlets[0]
	first := awaitPid(t, p.Node, 0)

	p.Kill()
	eventually(t, "the node is down", func() bool { return pidOf(p.Node) == 0 })
	time.Sleep(2 * firstBackoff)
	if pidOf(p.Node) != 0 {
		t.Error("a killed node came back before Revive")
	}
	p.Revive()
	second := awaitPid(t, p.Node, first)

	p.Pause()
	if pidOf(p.Node) != 0 {
		t.Error("a node answered after Pause had returned")
	}
	p.Resume()
	if awaitPid(t, p.Node, 0) != second {
		t.Error("a paused node was restarted")
	}

	p.Pause()
	sup.Hubs[0].Kill()
	began := time.Now()
	if sup.Stop(); time.Since(began) >= stopGrace || syscall.Kill(second, 0) == nil {
		t.Error("a paused node did not stop when asked")
	}
}

func TestNodeThatCannotStartIsExplainedAndRetried(t *testing.T) {
	c := standIns(t)
	squatter := must(net.Listen("tcp4", c.Cloudlets[0].Command[2]))
	crashes := make(chan error, 100)
	sup := must(Start(c, Supervision{OnCrash: func(err error) { crashes <- err }}))
	defer sup.Stop()
	if err := <-crashes; !strings.Contains(err.Error(), "n1 ended") || !strings.Contains(err.Error(), "address already in use") {
		t.Errorf("the crash was reported as: %v", err)
	}
	if _, err := Start(c, Supervision{}); err == nil || !strings.Contains(err.Error(), "already running") {
		t.Errorf("a second start gave %v", err)
	}
	squatter.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if err := sup.WaitReady(ctx); err != nil {
		t.Error(err)
	}
}

func TestUpRestartsNodesAndNoneOutlivesIt(t *testing.T) {
	for _, ending := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		t.Run(ending.String(), func(t *testing.T) {
			if ending == syscall.SIGKILL && runtime.GOOS != "linux" {
				t.Skip("only Linux kills a dead parent's children")
			}
			c := standIns(t)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			up := exec.CommandContext(ctx, os.Args[0], "up", c.Dir)
			lines := bufio.NewScanner(must(up.StdoutPipe()))
			if err := up.Start(); err != nil {
				t.Fatal(err)
			}
			for lines.Text() != "Board: "+c.Hubs[0].URL+"/#token=secret" {
				if !lines.Scan() {
					t.Fatal("up did not print the board's address")
				}
			}

			first := awaitPid(t, c.Cloudlets[0], 0)
			_ = syscall.Kill(first, syscall.SIGKILL)
			awaitPid(t, c.Cloudlets[0], first)

			_ = up.Process.Signal(ending)
			if err := up.Wait(); ending == syscall.SIGTERM && err != nil {
				t.Errorf("up ended with %v", err)
			}
			eventually(t, "the nodes have ended", func() bool { return ports.IsFree(c.Hubs[0].Command[2]) && ports.IsFree(c.Cloudlets[0].Command[2]) })
		})
	}
}

func TestACrashIsExplainedByItsOwnPanic(t *testing.T) {
	const earlier = "panic: of an earlier run\n"
	path := filepath.Join(t.TempDir(), "h0.log")
	if err := os.WriteFile(path, []byte(earlier+"ready\npanic: nil map\n\ngoroutine 1:\n\tmain.go:7\n"), secretMode); err != nil {
		t.Fatal(err)
	}
	if got := lastWords(path, int64(len(earlier))); got != "panic: nil map" {
		t.Errorf("got %q", got)
	}
}

func TestAStoppedClusterStartsAgainAtOnce(t *testing.T) {
	c := &Cluster{Dir: standIns(t).Dir}
	first := must(Start(c, Supervision{}))
	// A child holds such a copy between fork and exec.
	defer syscall.Close(must(syscall.Dup(int(first.lock.folder.Fd()))))
	first.Stop()
	must(Start(c, Supervision{})).Stop()
}
