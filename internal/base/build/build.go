package build

import (
	"cmp"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync"
)

// version is set by the release script.
var version string

// dialect must rise with each release that cannot rank together with the one before: one that changes
// step.Version, the hubs' log, or any message outside the base protocol (package lifeline).
var dialect = "4"

// Platform is the system and processor that the build runs on.
const Platform = runtime.GOOS + "/" + runtime.GOARCH

// Version returns the release's name, or else the version that Go derives from git.
func Version() string { return findVersion() }

var findVersion = sync.OnceValue(func() string {
	info, _ := debug.ReadBuildInfo()
	return cmp.Or(version, cmp.Or(info, &debug.BuildInfo{}).Main.Version, "(devel)")
})

// Dialect names all that nodes say to each other beyond the base protocol.
func Dialect() byte {
	n, _ := strconv.ParseUint(dialect, 10, 8) // A test holds that it parses.
	return byte(n)
}
