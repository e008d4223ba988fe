package workload

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"crest/internal/base/jsonfile"
)

// The faults that a workload can ask for.
const (
	Cut   = "cut"        // the link carries nothing
	Slow  = "slow20kbps" // the link carries 20 kbps
	Kill  = "kill"       // the process dies, and is restarted afterwards
	Pause = "pause"      // the process is frozen
	Stall = "stall"      // the link holds what its queue takes, and delivers it afterwards
)

// ForeverS is the length of a fault that never ends. It keeps every end within a time.Duration.
const ForeverS = 1e9

// Fault is one entry of faults.json.
type Fault struct {
	// AtS is when the fault begins, in seconds from the start of the workload.
	AtS      float64 `json:"at_s"`
	ForS     float64 `json:"for_s"`
	Producer string  `json:"producer"`
	Fault    string  `json:"fault"`
}

// At returns how long after the start of the workload the fault begins.
func (f Fault) At() time.Duration { return time.Duration(f.AtS * float64(time.Second)) }

// For returns how long the fault lasts.
func (f Fault) For() time.Duration { return time.Duration(f.ForS * float64(time.Second)) }

// ReadFaults reads a faults.json file. A folder without one has no faults.
func ReadFaults(path string) ([]Fault, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return parseFaults(path, data)
}

func parseFaults(path string, data []byte) ([]Fault, error) {
	var faults []Fault
	if err := jsonfile.Decode(path, data, &faults); err != nil {
		return nil, err
	}
	for i, f := range faults {
		if err := f.check(); err != nil {
			return nil, fmt.Errorf("%s: fault %d: %w", path, i+1, err)
		}
	}
	return faults, nil
}

func (f Fault) check() error {
	switch {
	case !slices.Contains([]string{Cut, Slow, Stall, Kill, Pause}, f.Fault):
		return fmt.Errorf("unknown fault %q: use %s, %s, %s, %s or %s", f.Fault, Cut, Slow, Stall, Kill, Pause)
	case f.Producer == "":
		return errors.New(`no "producer": give the id of a cloudlet`)
	case min(f.AtS, f.ForS) < 0 || max(f.AtS, f.ForS) > ForeverS:
		return fmt.Errorf(`"at_s" and "for_s" must be from 0 to %.0f seconds`, ForeverS)
	}
	return nil
}
