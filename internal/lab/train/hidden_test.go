package train

import (
	"flag"
	"testing"

	"github.com/cespare/xxhash/v2"
)

var dataDir = flag.String("data", "", "the folder of public data")

func BenchmarkDesigns(b *testing.B) {
	corpus, _ := Corpus()
	public, err := Public(*dataDir)
	if err != nil {
		b.Fatal(err)
	}
	var parts [2][]Message
	for _, m := range corpus {
		n := min(xxhash.Sum64String(m.Text)%6, 1)
		parts[n] = append(parts[n], m)
	}
	results := make(chan string)
	designs := []string{"linear", "network", "both"}
	for _, design := range designs {
		go func() {
			result, _ := Compare(design, parts[1], public, parts[0])
			results <- result
		}()
	}
	for range designs {
		b.Log(<-results)
	}
}
