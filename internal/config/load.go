// Package config defines the settings files of hubs and cloudlets. Paths in a
// file are relative to the folder that holds it.
package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// load fills settings from the file, and makes the given fields of it absolute.
func load(path string, settings any, paths ...*string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("%w; `crest init` writes the settings files", err)
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	for _, p := range paths {
		if *p == "" {
			return fmt.Errorf(`%s: "dir", "key" and "rules" must all be set`, path)
		}
		if filepath.IsAbs(*p) {
			continue
		}
		if *p, err = filepath.Abs(filepath.Join(filepath.Dir(path), *p)); err != nil {
			return err
		}
	}
	return nil
}
