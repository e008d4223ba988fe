// Package upgrader is the operator's end of an upgrade: it signs a release, sends it to a hub, and follows it through the fleet.
package upgrader

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"debug/elf"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"crest/internal/base/sealed"
	"crest/internal/upgrade/release"
)

var platforms = map[elf.Machine]string{elf.EM_X86_64: "linux/amd64", elf.EM_AARCH64: "linux/arm64"}

// Program is one build of crest.
type Program struct {
	sealed.File
	Content []byte
	// Name is the release's, if the program came in its archive, and else the file's.
	Name, Platform string
}

// ReadProgram reads a program, or takes it from the archive of a release.
func ReadProgram(file string) (*Program, error) {
	content, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	p := &Program{Content: content, Name: filepath.Base(file)}
	if archive, err := gzip.NewReader(bytes.NewReader(content)); err == nil {
		if p.Name, p.Content, err = programIn(tar.NewReader(archive)); err != nil {
			return nil, fmt.Errorf("%s is not a whole archive of a release: %w", file, err)
		}
	}
	header, err := elf.NewFile(bytes.NewReader(p.Content))
	if err != nil || platforms[header.Machine] == "" {
		return nil, fmt.Errorf("%s is no program for linux/amd64 or linux/arm64; give a crest, or an archive that deploy/release wrote", file)
	}
	p.Platform = platforms[header.Machine]
	p.File, err = sealed.Measure(io.Discard, func(w io.Writer) error { _, err := w.Write(p.Content); return err })
	return p, err
}

// programIn finds crest-NAME-linux-ARCH/crest.
func programIn(archive *tar.Reader) (name string, content []byte, _ error) {
	for {
		member, err := archive.Next()
		if errors.Is(err, io.EOF) {
			return "", nil, errors.New("it has no crest")
		} else if err != nil {
			return "", nil, err
		}
		if found, _ := path.Match("*/crest", member.Name); found && member.Typeflag == tar.TypeReg {
			name, _, _ = strings.Cut(strings.TrimPrefix(path.Dir(member.Name), "crest-"), "-linux-")
			content, err = io.ReadAll(io.LimitReader(archive, release.MostBytes))
			return name, content, err
		}
	}
}
