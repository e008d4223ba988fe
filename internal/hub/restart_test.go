package hub

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"

	"crest/internal/hub/consensus"
)

func TestAHubStartsItselfAgainAfterItsLogWasContradicted(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "ledger.db")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ends := []error{fmt.Errorf("raft: %w", consensus.ErrContradicted), consensus.ErrParted, io.EOF}
	var kept []bool
	err := restarting(dir, func() error {
		_, err := os.Stat(file)
		kept = append(kept, err == nil)
		return ends[len(kept)-1]
	})
	if !errors.Is(err, io.EOF) || fmt.Sprint(kept) != "[true true false]" {
		t.Errorf("it ends with %v, and its runs found the ledger: %v", err, kept)
	}
}
