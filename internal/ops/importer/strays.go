package importer

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"crest/internal/model/report"
)

// A sender whose rows go to another cloudlet than their own is noted in Options.Strays before they are sent.
// While that cloudlet is down, the note keeps those rows from being saved again at their own.

// StraysIn names that file for the cluster in dir. A line has a sender's key and a cloudlet's id.
func StraysIn(dir string) string { return filepath.Join(dir, "imported-elsewhere.txt") }

type stray struct {
	sender   report.Key
	cloudlet string
}

type strays struct {
	path  string
	noted map[stray]bool
}

func loadStrays(path string) (strays, error) {
	s := strays{path, map[stray]bool{}}
	if path == "" {
		return s, nil
	}
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	for line := range strings.Lines(string(data)) {
		var one stray
		// A line that was cut short is of rows that were never sent.
		if _, err := fmt.Sscanf(line, "%d %q", &one.sender, &one.cloudlet); err == nil {
			s.noted[one] = true
		}
	}
	return s, nil
}

// note returns once those that are new are on disk.
func (s strays) note(all map[stray]bool) error {
	var lines []byte
	for one := range all {
		if !s.noted[one] {
			lines = fmt.Appendf(lines, "\n%d %q", one.sender, one.cloudlet)
		}
	}
	if s.path == "" || len(lines) == 0 {
		return nil
	}
	file, err := os.OpenFile(s.path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	for one := range all {
		s.noted[one] = true
	}
	return nil
}
