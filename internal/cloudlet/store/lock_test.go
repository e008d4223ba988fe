package store

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestACloudletWaitsForAReaderOfItsFolderButNotForAnotherCloudlet(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		reader, err := lockDir(dir, true)
		if err != nil {
			t.Fatal(err)
		}
		time.AfterFunc(10*time.Second, func() { reader.Close() })
		first, err := lockDir(dir, false)
		if err != nil {
			t.Fatal(err)
		}
		defer first.Close()
		began := time.Now()
		if _, err := lockDir(dir, false); !errors.Is(err, ErrInUse) || time.Since(began) > 2*lockPatience {
			t.Errorf("a second cloudlet gets %v after %v", err, time.Since(began))
		}
	})
}
