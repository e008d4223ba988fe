package operation

import (
	"os"
	"path/filepath"
	"strconv"

	"crest/internal/base/durable"
)

// markFile says which operation the derived files in a node's folder are of. The first has none.
const markFile = "operation"

// Enter calls leave if a folder's derived files are of another operation than the running one. After a crash it may call leave again.
func Enter(dir string, running ID, leave func(was ID) error) error {
	path := filepath.Join(dir, markFile)
	text, _ := os.ReadFile(path)                     // One that cannot be read costs only what can be derived again.
	was, _ := strconv.ParseInt(string(text), 10, 64) // Likewise.
	if ID(was) == running {
		return nil
	}
	if err := leave(ID(was)); err != nil {
		return err
	}
	if err := durable.Sync(dir); err != nil {
		return err
	}
	return durable.WriteFile(path, strconv.AppendInt(nil, int64(running), 10))
}
