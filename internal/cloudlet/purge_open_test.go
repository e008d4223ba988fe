package cloudlet

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"crest/internal/base/knownbug"
	"crest/internal/cloudlet/replies"
	"crest/internal/cloudlet/store"
	"crest/internal/model/operation"
	"crest/internal/model/rules"
)

// A cut-off hub that was still in the ended operation has sent its catalog over a link aside.
func TestAPurgeDeletesTheCatalogThatALinkAsideHasLeft(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log, err := store.Open(t.TempDir(), store.WithProducer("p1"))
	check(err)
	defer log.Close()
	follow := func(ended operation.Operation, next operation.ID) {
		check(log.Follow(t.Context(), operation.Order{List: operation.List{ended, {ID: next}}}, store.Reader{}))
	}
	restart := func() {
		_, err := enterOperation(log, rules.Default().Settings)
		check(err)
	}
	next, catalog := operation.ID(time.Now().Add(-time.Minute).UnixMilli()), filepath.Join(log.Dir(), LocalDir, "aside", setsFile)
	check(log.SetClock(time.Now(), time.Now(), time.Millisecond))
	follow(operation.Operation{}, next)
	restart()
	check(errors.Join(os.MkdirAll(filepath.Dir(catalog), 0o700), os.WriteFile(catalog, []byte("Heron Market"), 0o600)))

	follow(operation.Operation{Purged: operation.Purge{At: 1}}, next)
	check((&health{log: log, replies: replies.Open(log.Dir())}).eraseBesideTheLog(nil))
	var wrong error
	if _, err := os.Stat(catalog); err == nil {
		wrong = errors.New("the catalog outlasts the purge")
	}
	knownbug.Always(t, "purge-leaves-a-stand-ins-catalog", wrong)
	restart()
	if _, err := os.Stat(catalog); err == nil {
		t.Error("it outlasts a restart too")
	}
}
