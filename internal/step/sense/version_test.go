package sense_test

import (
	"testing"

	"crest/internal/step"
	"crest/internal/step/sense"
)

// Hubs and cloudlets must read alike, and a step must name the reader that made it.
func TestEachVersionOfTheStepHasOneReader(t *testing.T) {
	readers := map[int]string{3: "5024842cf31f", 4: "5024842cf31f", 5: "3af2a09160f3", 6: "313abfcd3a36", 7: "606de6b06e04", 8: "606de6b06e04"}
	if got := sense.Version(); got != readers[step.Version] {
		t.Errorf("the reader is now %s. If version %d of the step was released, raise step.Version and the link's version; then record the reader here", got, step.Version)
	}
}
