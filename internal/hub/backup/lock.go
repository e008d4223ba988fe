package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/gofrs/flock"

	"crest/internal/base/durable"
)

const lockPatience, lockPoll = 10 * time.Minute, 20 * time.Millisecond

// IsFolder reports whether a backup to the path is a folder, and not one file.
func IsFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir() || strings.HasSuffix(path, "/")
}

// Lock makes backups to one path take turns. Hold it from reading the earlier backup until that is replaced:
// what is left out, kept aside and swept away all rests on that reading. It calls waiting if another holds the lock.
func Lock(ctx context.Context, path string, waiting func()) (release func(), _ error) {
	if IsFolder(path) {
		if err := durable.MakeDir(path); err != nil {
			return nil, err
		}
		path = filepath.Join(path, ManifestFile)
	}
	lock := flock.New(filepath.Join(filepath.Dir(path), "."+filepath.Base(path)+".lock"), flock.SetPermissions(0o644))
	locked, err := lock.TryLock()
	if err == nil && !locked {
		waiting()
		ctx, cancel := context.WithTimeout(ctx, lockPatience)
		defer cancel()
		_, err = lock.TryLockContext(ctx, lockPoll)
	}
	if err != nil {
		return nil, fmt.Errorf("no backup was made, since %s cannot be locked: %w; check that its folder is writable, and that no other backup hangs", path, err)
	}
	return func() { _ = lock.Unlock() }, nil // The lock also ends with the process.
}
