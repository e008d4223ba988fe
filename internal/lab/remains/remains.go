// Package remains searches a node's files for what should have been deleted.
package remains

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/klauspost/compress/zstd"
)

var frameMagic = []byte{0x28, 0xb5, 0x2f, 0xfd}

// Find returns each file under dir that holds one of some byte strings, with one that it holds. It also looks
// inside every zstd frame, wherever that lies, since the ledger and Raft's log keep nothing else.
func Find(dir string, sought ...string) (found map[string]string, _ error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	found = map[string]string{}
	return found, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || strings.Contains(entry.Name(), "ballast") {
			return err
		}
		data, err := os.ReadFile(path)
		look := func(text []byte) {
			for _, s := range sought {
				if bytes.Contains(text, []byte(s)) {
					found[path] = s
				}
			}
		}
		for look(data); found[path] == ""; data = data[1:] {
			at := bytes.Index(data, frameMagic)
			if at < 0 {
				break
			}
			if data = data[at:]; decoder.Reset(bytes.NewReader(data)) == nil {
				text, _ := io.ReadAll(decoder) // Whatever follows the frame fails.
				look(text)
			}
		}
		return err
	})
}
