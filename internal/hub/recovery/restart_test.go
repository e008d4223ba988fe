package recovery

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/cloudlet/outbox"
	"crest/internal/hub/consensus"
	"crest/internal/model/call"
	"crest/internal/model/homeward"
)

func TestAHubStartsItselfAgainAfterItsLogWasContradicted(t *testing.T) {
	dir := t.TempDir()
	file := filepath.Join(dir, "ledger.db")
	if err := os.WriteFile(file, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	ends := []error{fmt.Errorf("raft: %w", consensus.ErrContradicted), consensus.ErrParted, io.EOF}
	var kept []bool
	err := Restarting(dir, func() error {
		_, err := os.Stat(file)
		kept = append(kept, err == nil)
		return ends[len(kept)-1]
	})
	if !errors.Is(err, io.EOF) || fmt.Sprint(kept) != "[true true false]" {
		t.Errorf("it ends with %v, and its runs found the ledger: %v", err, kept)
	}
}

func TestDecisionsThatAreNotHomeOutlastTheSettingAsideOfAHubsFolder(t *testing.T) {
	dir := t.TempDir()
	box, err := outbox.Open(dir)
	if err == nil {
		err = box.Put(homeward.Item{Decision: &call.Decision{By: "Ana", Effect: call.Effect{Key: 1}}})
	}
	if err == nil {
		_, err = replaceContents(dir, time.Now())
	}
	if err == nil {
		box, err = outbox.Open(dir)
	}
	if err != nil || box.WaitingDecisions() != 1 {
		t.Errorf("the decision is gone: %v", err)
	}
}
