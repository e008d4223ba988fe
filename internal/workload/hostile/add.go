package hostile

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"time"

	"crest/internal/model/fleet"
	"crest/internal/workload"
)

// AddTo mixes the world's reports into the workload in dir, whose fleet must be as
// large as the world's. Its cloudlets stand in for the world's, in order.
func (w *World) AddTo(dir string) error {
	theirs, err := fleet.Read(filepath.Join(dir, workload.FleetFile))
	if err != nil {
		return err
	}
	if len(theirs.Producers) != len(w.Fleet.Producers) {
		return fmt.Errorf("%s has %d cloudlets, and not %d", dir, len(theirs.Producers), len(w.Fleet.Producers))
	}
	w.Fleet = theirs

	path := filepath.Join(dir, workload.ReportsFile)
	earlier, err := os.Open(path)
	if err != nil {
		return err
	}
	defer earlier.Close()
	file, err := os.Create(path + ".new")
	if err != nil {
		return err
	}
	out := bufio.NewWriter(file)
	if err := errors.Join(w.merge(bufio.NewScanner(earlier), out), out.Flush(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// merge copies the lines of in, with the world's own among them in order of arrival.
func (w *World) merge(in *bufio.Scanner, out *bufio.Writer) error {
	next, stop := iter.Pull(w.Lines())
	defer stop()
	encoder := json.NewEncoder(out)
	line, more := next()
	addUntil := func(until time.Time) (err error) {
		for ; more && err == nil && line.Received.Before(until); line, more = next() {
			err = encoder.Encode(line)
		}
		return err
	}
	for in.Scan() {
		var theirs struct{ Received time.Time }
		if err := json.Unmarshal(in.Bytes(), &theirs); err != nil {
			return err
		}
		if err := addUntil(theirs.Received); err != nil {
			return err
		}
		if _, err := fmt.Fprintf(out, "%s\n", in.Bytes()); err != nil {
			return err
		}
	}
	return errors.Join(in.Err(), addUntil(w.o.Start.Add(w.o.Duration)))
}
