package cluster

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"time"

	"crest/internal/base/sleep"
)

const (
	firstBackoff = 250 * time.Millisecond
	maxBackoff   = 10 * time.Second
	// stopGrace is how long a node may take to stop before it is killed.
	stopGrace = 10 * time.Second
)

// Process keeps one node running.
type Process struct {
	Node
	// Log is the file that takes the node's output.
	Log string

	env []string

	mu      sync.Mutex
	running *os.Process   // nil between runs
	killed  bool          // Kill ended the current run
	revived chan struct{} // not nil from Kill until Revive closes it
}

// Kill ends the node as a crash would, and keeps it down until Revive.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.revived == nil {
		p.revived = make(chan struct{})
	}
	if p.running != nil {
		p.killed = true
		_ = p.running.Kill()
	}
}

// Revive lets a killed node start again.
func (p *Process) Revive() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.revived != nil {
		close(p.revived)
		p.revived = nil
	}
}

// Pause returns once the node is frozen, which it stays until Resume.
func (p *Process) Pause() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil && p.running.Signal(syscall.SIGSTOP) == nil {
		awaitStop(p.running.Pid)
	}
}

// Resume wakes a paused node.
func (p *Process) Resume() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running != nil {
		_ = p.running.Signal(syscall.SIGCONT) // it fails only if the node has just ended
	}
}

// keepRunning restarts the node whenever it ends, until ctx does.
func (p *Process) keepRunning(ctx context.Context, onCrash func(error)) {
	// Linux kills a child when the thread that started it ends, so that thread
	// must stay ours.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()

	backoff := firstBackoff
	for ctx.Err() == nil {
		began := time.Now()
		crash := p.runOnce(ctx)
		if crash == nil || ctx.Err() != nil {
			continue
		}
		onCrash(crash)
		if time.Since(began) > maxBackoff {
			backoff = firstBackoff
		}
		sleep.For(ctx, backoff)
		backoff = min(2*backoff, maxBackoff)
	}
}

// runOnce runs the node until it ends, and says why, unless Kill was the cause.
func (p *Process) runOnce(ctx context.Context) error {
	var logged int64
	if info, err := os.Stat(p.Log); err == nil {
		logged = info.Size()
	}
	cmd, err := p.startWhenRevived(ctx)
	if err != nil {
		return fmt.Errorf("%s cannot start: %w", p.ID, err)
	}
	_ = cmd.Wait() // ProcessState tells the outcome

	p.mu.Lock()
	killed := p.killed
	p.running, p.killed = nil, false
	p.mu.Unlock()
	if killed {
		return nil
	}
	return fmt.Errorf("%s ended (%s), and %s says %q", p.ID, cmd.ProcessState, p.Log, lastWords(p.Log, logged))
}

func (p *Process) startWhenRevived(ctx context.Context) (*exec.Cmd, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.revived != nil && ctx.Err() == nil {
		revived := p.revived
		p.mu.Unlock()
		select {
		case <-revived:
		case <-ctx.Done():
		}
		p.mu.Lock()
	}

	if err := os.MkdirAll(filepath.Dir(p.Log), folderMode); err != nil {
		return nil, err
	}
	log, err := os.OpenFile(p.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, secretMode)
	if err != nil {
		return nil, err
	}
	defer log.Close()

	cmd := exec.CommandContext(ctx, p.Command[0], p.Command[1:]...)
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = p.env
	cmd.SysProcAttr = childAttributes()
	cmd.WaitDelay = stopGrace
	cmd.Cancel = func() error {
		_ = cmd.Process.Signal(syscall.SIGCONT) // a paused node cannot act on SIGTERM
		return cmd.Process.Signal(syscall.SIGTERM)
	}
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p.running = cmd.Process
	return cmd, nil
}

// lastWords returns the line of a log, from an offset on, that is likeliest to
// say why its node ended: the head of a Go panic, or else the last.
func lastWords(path string, offset int64) (words string) {
	file, err := os.Open(path)
	if err != nil {
		return ""
	}
	defer file.Close()
	for lines := bufio.NewScanner(io.NewSectionReader(file, offset, math.MaxInt64-offset)); lines.Scan(); {
		words = cmp.Or(lines.Text(), words)
		if strings.HasPrefix(words, "panic: ") || strings.HasPrefix(words, "fatal error: ") {
			break
		}
	}
	return words
}
