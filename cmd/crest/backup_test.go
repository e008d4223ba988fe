package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crest/internal/hub/ledger"
	lt "crest/internal/hub/ledger/ledgertest"
)

func TestABackupOfAnEmptiedHubKeepsTheEarlierOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	l, run := ruledHub(t)
	run(backupCommand(), path)
	lt.Commit(t, l, lt.Next(l, 11, "a", "b", "c"))
	run(backupCommand(), path)
	whole, err := os.ReadFile(path)
	if kept, _ := filepath.Glob(path + ".*"); err != nil || len(kept) > 0 {
		t.Fatalf("a ledger that grew left %q (%v)", kept, err)
	}

	_, runEmptied := ruledHub(t)
	out := runEmptied(backupCommand(), path)
	kept, _ := filepath.Glob(path + ".before-*")
	if len(kept) != 1 || !strings.Contains(out, kept[0]) || !strings.Contains(out, "Wrote "+path) {
		t.Fatalf("it kept %q, and printed %q", kept, out)
	}
	if got, _ := os.ReadFile(kept[0]); !bytes.Equal(got, whole) {
		t.Error("what it kept is not the earlier backup")
	}
}

func TestABackupOfALongerHistoryKeepsThatOfAnother(t *testing.T) {
	for name, part := range map[string]func(*ledger.Ledger) error{
		"cluster":     func(l *ledger.Ledger) error { return l.Claim("another") },
		"incarnation": func(l *ledger.Ledger) error { return l.Reincarnate(ledger.Reach{}, time.Unix(1e9, 0)) },
	} {
		for _, form := range []string{"", "/"} {
			path := filepath.Join(t.TempDir(), "backup") + form
			_, run := ruledHub(t)
			run(backupCommand(), path)
			other, runOther := ruledHub(t)
			if err := part(other); err != nil {
				t.Fatal(err)
			}
			out := runOther(backupCommand(), path) + runOther(backupCommand(), path)
			kept, _ := filepath.Glob(path + "*.before-*")
			if len(kept) != 1 || !strings.Contains(out, kept[0]) {
				t.Errorf("over another %s's backup%s it kept %q, and printed %q", name, form, kept, out)
			}
		}
	}
}
