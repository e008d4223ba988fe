// Package config defines the settings files of hubs, cloudlets and mirrors.
// Paths in a file are relative to the folder that holds it.
package config

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"crest/internal/base/jsonfile"
)

// Format is the version of the settings files that crest writes. A file that names none has format 1.
const Format = 3

// Kind is the sort of node that a file is for, and the command that runs it.
type Kind string

// The kinds of node.
const (
	HubKind      Kind = "hub"
	CloudletKind Kind = "cloudlet"
	MirrorKind   Kind = "mirror"
)

// File is a settings file, read but not yet checked.
type File struct {
	Path string
	Kind Kind
	Envelope

	data []byte
	// lines holds each field's line, by a path such as "cloudlets.3.kbps".
	lines map[string]int
}

// Open reads a settings file of any kind.
func Open(path string) (*File, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; `crest init` and `crest enrol` write the settings files", err)
	}
	return parse(path, data)
}

func parse(path string, data []byte) (*File, error) {
	f := &File{Path: path, Kind: HubKind, data: jsonfile.Trim(data)}
	var fields map[string]json.RawMessage
	if err := f.unmarshal(&fields); err != nil {
		return nil, err
	}
	if fields["id"] == nil && fields["key"] == nil {
		return nil, fmt.Errorf("%s is not a node's settings; use a file from config/hubs or config/cloudlets in the cluster's folder", path)
	}
	if fields["hub_keys"] != nil || fields["kbps"] != nil {
		f.Kind = CloudletKind
	} else if fields["cloudlet_key"] != nil || fields["listen"] != nil {
		f.Kind = MirrorKind
	}
	if err := f.unmarshal(&f.Envelope); err != nil {
		return nil, err
	}
	if f.Format > Format {
		return nil, fmt.Errorf("%s has format %d, and this crest reads up to %d; upgrade crest", path, f.Format, Format)
	}
	return f, nil
}

func (f *File) unmarshal(v any) error { return jsonfile.Decode(f.Path, f.data, v) }

// Problem returns an error about a field, at its line or else that of the nearest field around it.
func (f *File) Problem(field, format string, args ...any) error {
	for f.lines[field] == 0 && strings.Contains(field, ".") {
		field = field[:strings.LastIndex(field, ".")]
	}
	return fmt.Errorf("%s:%d: %w", f.Path, max(f.lines[field], 1), fmt.Errorf(format, args...))
}

// Decode fills the settings of a node of the given kind, and refuses fields that they lack.
func (f *File) Decode(kind Kind, settings any) error {
	if f.Kind != kind {
		return fmt.Errorf("%s is for a %s, not a %s; run it with `crest %[2]s --config %[1]s`", f.Path, f.Kind, kind)
	}
	if err := f.walk(reflect.TypeOf(settings)); err != nil {
		return err
	}
	return f.unmarshal(settings)
}

// Resolve returns a path of the file as an absolute one. An empty path stays empty.
func (f *File) Resolve(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	path = filepath.Join(filepath.Dir(f.Path), path)
	if absolute, err := filepath.Abs(path); err == nil {
		return absolute
	}
	return path
}

// load fills a cloudlet's or a mirror's settings, and makes the given fields of them absolute.
func load(path string, settings any, paths ...*string) error {
	f, err := Open(path)
	if err != nil {
		return err
	}
	kind := CloudletKind
	if _, ok := settings.(*Mirror); ok {
		kind = MirrorKind
	}
	if err := f.Decode(kind, settings); err != nil {
		return err
	}
	return f.require(paths...)
}

func (f *File) require(paths ...*string) error {
	for _, p := range paths {
		if *p = f.Resolve(*p); *p == "" {
			return f.Problem("", `"dir", "key" and, but for a mirror, "rules" must all be set`)
		}
	}
	return nil
}
