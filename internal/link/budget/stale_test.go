package budget

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Neither the file nor the log can tell its age, as after a reboot. The first record is lost.
func TestWhatHasExpiredDoesNotCountAgainAfterACrash(t *testing.T) {
	limits := map[string]Limits{"a": Limits{Epoch: 64_000}.WithStandby()}
	var log *soundLog
	var path string
	for name, open := range map[string]func() (*Book, error){
		"lone":   func() (*Book, error) { return Open(path, epoch, limits) },
		"shared": func() (*Book, error) { return OpenShared(log, epoch, limits, true, nil) },
	} {
		synctest.Test(t, func(t *testing.T) {
			log, path = &soundLog{[]Saved{{}}}, filepath.Join(t.TempDir(), "budget")
			file := []byte("damaged")
			for start := range 8 {
				if err := os.WriteFile(path, file, 0o600); err != nil {
					t.Fatal(err)
				}
				book, err := open()
				if err != nil {
					t.Fatal(err)
				}
				a := book.Account("a")
				if used := a.Usage().SentEpoch; start > 0 && used > a.leaseOf(false) {
					t.Errorf("%s: start %d begins with %d bytes spent", name, start, used)
				}
				for synctest.Wait(); start == 5 && a.Spend(Control, 1000); {
					synctest.Wait()
				}
				time.Sleep(Window(epoch) * 5 / 4)
				synctest.Wait()
				file, _ = os.ReadFile(path)
				saved := slices.Clone(log.saved)
				book.Close()
				log.saved = saved
			}
		})
	}
}
