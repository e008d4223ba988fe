// Package durable makes files and their names outlast a power cut.
package durable

import (
	"errors"
	"io"
	"os"
	"path/filepath"
)

// Sync makes a file's bytes, or a folder's names, durable.
func Sync(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// Replace replaces a file, whole or not at all, with what write writes. Only its owner can read it.
func Replace(path string, write func(io.Writer) error) error {
	dir := filepath.Dir(path)
	file, err := os.CreateTemp(dir, ".crest-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	if err := errors.Join(write(file), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return Sync(dir)
}

// WriteFile is Replace for content that is at hand.
func WriteFile(path string, content []byte) error {
	return Replace(path, func(w io.Writer) error {
		_, err := w.Write(content)
		return err
	})
}

// Data is a file whose Sync makes only its bytes and its size durable, where the system allows that.
// A write in place then needs no commit of the file system's journal.
type Data struct{ *os.File }
