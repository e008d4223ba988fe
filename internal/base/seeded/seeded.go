// Package seeded fixes the seed of the property tests that import it, so that a
// commit passes or fails alike on every run. Search further with -rapid.seed=0.
package seeded

import (
	"flag"

	_ "pgregory.net/rapid" // it defines the flag
)

func init() {
	if err := flag.Set("rapid.seed", "1"); err != nil {
		panic(err)
	}
}
