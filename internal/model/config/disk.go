package config

import (
	"encoding/json"
	"fmt"
)

// Gigabytes is the size that a node's folder may take. Zero means all of its disk.
type Gigabytes float64

// UnmarshalJSON refuses a size that was plainly meant in another unit.
func (g *Gigabytes) UnmarshalJSON(text []byte) error {
	const least, most = 0.01, 1e6
	if err := json.Unmarshal(text, (*float64)(g)); err != nil || *g < least || *g > most {
		return fmt.Errorf(`"disk_gb" is %s; give a number of gigabytes, such as 32 or 0.5, or leave it out`, text)
	}
	return nil
}

// Bytes returns the size in bytes.
func (g Gigabytes) Bytes() int64 { return int64(g * 1e9) }
