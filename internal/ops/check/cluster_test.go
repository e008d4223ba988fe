package check_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"crest/internal/model/config"
	"crest/internal/ops/check"
)

func TestNoFlippedBitMakesAFolderAnotherClusters(t *testing.T) {
	settings := save(t, files(t)[config.CloudletKind], 0o600)
	must(check.Start(settings, config.CloudletKind))
	mark := must(filepath.Glob(filepath.Join(filepath.Dir(settings), "*", "cluster-id")))[0]
	sound := must(os.ReadFile(mark))
	for bit := range 8 * len(sound) {
		damaged := bytes.Clone(sound)
		damaged[bit/8] ^= 1 << (bit % 8)
		must(0, os.WriteFile(mark, damaged, 0o600))
		if _, err := check.Start(settings, config.CloudletKind); err != nil || !bytes.Equal(bytes.TrimSpace(must(os.ReadFile(mark))), bytes.TrimSpace(sound)) {
			t.Fatalf("%q gave %v, and is now %q", damaged, err, must(os.ReadFile(mark)))
		}
	}
	for text, words := range map[string]string{"0123456789abcdef\n": "move that folder away", "\x00\x00\x07\xff": "delete"} {
		must(0, os.WriteFile(mark, []byte(text), 0o600))
		if _, err := check.Start(settings, config.CloudletKind); !strings.Contains(fmt.Sprint(err), words) {
			t.Errorf("%q gave %v", text, err)
		}
	}
}
