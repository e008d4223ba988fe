package cli

import (
	"io"
	"testing"
	"testing/synctest"
	"time"
)

func TestALogThatIsNotReadHoldsUpNoWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, pipe := io.Pipe()
		w, began := &impatientWriter{to: pipe}, time.Now()
		for _, line := range []string{"kept ", "dropped ", "dropped "} {
			_, _ = io.WriteString(w, line)
		}
		if took := time.Since(began); took > logPatience {
			t.Errorf("three lines took %v", took)
		}
		go func() {
			time.Sleep(time.Minute)
			_, _ = io.WriteString(w, "later")
			pipe.Close()
		}()
		if got, _ := io.ReadAll(reader); string(got) != "kept later" {
			t.Errorf("the reader gets %q", got)
		}
	})
}
