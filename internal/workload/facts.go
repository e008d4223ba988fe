package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
)

// Ground is the link of a report that shows where its event is, by a pin or by a name in the gazetteer.
const Ground = "@"

// Facts is a line of facts.jsonl: what a generator knows of a report of a real
// event, beyond its truth. Only scoring code may read it.
type Facts struct {
	Producer string `json:"producer"`
	ID       string `json:"id"`
	// Lat and Lon are the middle of the event's scene, wherever the report's pin is.
	Lat float64 `json:"lat"`
	Lon float64 `json:"lon"`
	// Links are Ground and the names that the report gives its scene, without typing errors.
	Links []string `json:"links,omitempty"`
}

// ReadFacts calls fn with each line of a facts.jsonl file, and stops at the first error.
func ReadFacts(r io.Reader, fn func(Facts) error) error {
	decoder := json.NewDecoder(r)
	for line := 1; ; line++ {
		var f Facts
		err := decoder.Decode(&f)
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = fn(f)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
}
