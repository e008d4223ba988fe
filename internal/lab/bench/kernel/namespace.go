package kernel

import (
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

const isolated = "CREST_BENCH_ISOLATED"

// Isolate starts this program anew in a network of its own, where it may make devices without root. It returns there, or with an error.
func Isolate() error {
	if os.Getenv(isolated) != "" {
		return batch("ip", "link set lo up")
	}
	unshare, err := exec.LookPath("unshare")
	if err == nil {
		err = unix.Exec(unshare, append([]string{unshare, "--map-root-user", "--net"}, os.Args...), append(os.Environ(), isolated+"=1"))
	}
	return fmt.Errorf("make a network namespace: %w; install util-linux", err)
}
