package operation

import (
	"os"
	"path/filepath"
	"strconv"

	"crest/internal/base/durable"
)

// These files say which operation the derived files in a node's folder are of, and how many had been purged. Both are absent for 0.
const operationFile, purgesFile = "operation", "purges"

// Enter calls leave if a folder's derived files are of another operation than the running one. After a crash it may call leave again.
func Enter(dir string, running ID, leave func(was ID) error) error {
	return onChange(dir, operationFile, int64(running), func(was int64) error { return leave(ID(was)) })
}

// RemoveAfterPurge deletes a part of a node's folder once after each purge.
func RemoveAfterPurge(dir, name string, l List) error {
	return onChange(dir, purgesFile, int64(len(l.Purged())), func(int64) error { return os.RemoveAll(filepath.Join(dir, name)) })
}

func onChange(dir, markFile string, now int64, do func(was int64) error) error {
	path := filepath.Join(dir, markFile)
	text, _ := os.ReadFile(path)                     // One that cannot be read costs only what can be derived again.
	was, _ := strconv.ParseInt(string(text), 10, 64) // Likewise.
	if was == now {
		return nil
	}
	if err := do(was); err != nil {
		return err
	}
	if err := durable.Sync(dir); err != nil {
		return err
	}
	return durable.WriteFile(path, strconv.AppendInt(nil, now, 10))
}
