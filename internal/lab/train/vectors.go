package train

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// Vectors places words near others of like sense. They carry what the model
// learns of "oak" over to "sycamore".
type Vectors map[string][]float32

// ReadVectors reads a word and its numbers from each line, as vectors.py writes them.
func ReadVectors(path string) (Vectors, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	vectors := Vectors{}
	for line := range strings.Lines(string(data)) {
		word, numbers, _ := strings.Cut(line, " ")
		var vector []float32
		for field := range strings.FieldsSeq(numbers) {
			x, err := strconv.ParseFloat(field, 32)
			if err != nil {
				return nil, fmt.Errorf("%s: the vector of %q: %w", path, word, err)
			}
			vector = append(vector, float32(x))
		}
		if len(vector) == 0 || len(vectors) > 0 && len(vector) != vectors.dimensions() {
			return nil, fmt.Errorf("%s: the vector of %q has %d numbers, unlike the rest", path, word, len(vector))
		}
		vectors[word] = vector
	}
	return vectors, nil
}

func (v Vectors) dimensions() int {
	for _, vector := range v {
		return len(vector)
	}
	return 0
}
