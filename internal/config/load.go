package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
)

// LoadHub reads a hub's settings file.
func LoadHub(path string) (*Hub, error) {
	var c Hub
	return &c, load(path, &c, &c.Dir, &c.Key, &c.Rules)
}

// LoadCloudlet reads a cloudlet's settings file.
func LoadCloudlet(path string) (*Cloudlet, error) {
	var c Cloudlet
	return &c, load(path, &c, &c.Dir, &c.Key, &c.Rules)
}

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
