package build

import (
	"cmp"
	"runtime/debug"
	"time"
)

// Date returns when the build's commit was made, or the start of 2027 if it does not say.
func Date() time.Time {
	info, _ := debug.ReadBuildInfo()
	for _, setting := range cmp.Or(info, &debug.BuildInfo{}).Settings {
		if at, err := time.Parse(time.RFC3339, setting.Value); setting.Key == "vcs.time" && err == nil {
			return at
		}
	}
	return time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
}
