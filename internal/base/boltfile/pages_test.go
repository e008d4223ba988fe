package boltfile

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	bolt "go.etcd.io/bbolt"
)

// churn puts and deletes small and large values, in buckets and in buckets within those.
func churn(random *rand.Rand) func(*bolt.Tx) error {
	return func(tx *bolt.Tx) error {
		b, err := tx.CreateBucketIfNotExists(fmt.Append(nil, random.IntN(3)))
		if err == nil && random.IntN(2) == 0 {
			b, err = b.CreateBucketIfNotExists(fmt.Append(nil, "inner", random.IntN(3)))
		}
		deletes, largest := random.IntN(3) == 0, 1<<random.IntN(16)
		for n := random.IntN(1 << random.IntN(10)); n > 0 && err == nil; n-- {
			if key := fmt.Append(nil, random.IntN(300)); deletes {
				err = b.Delete(key)
			} else {
				err = b.Put(key, make([]byte, random.IntN(largest)))
			}
		}
		return err
	}
}

func TestCheckPassesWhatBboltWritesAndFailsAnyBitOfAHeader(t *testing.T) {
	path, random := filepath.Join(t.TempDir(), "file.db"), rand.New(rand.NewPCG(1, 1))
	db, err := Create(path)
	for round := 0; round < 150 && err == nil; round++ {
		err = errors.Join(Check(path), db.Update(churn(random)))
	}
	if err := errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
	image, _ := os.ReadFile(path)
	root, _, _ := NewestRoot(bytes.NewReader(image))
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for bit := range int64(8 * headerSize) {
		at := int64(root.top())*root.PageSize() + bit/8
		_, err := file.WriteAt([]byte{image[at] ^ 1<<(bit%8)}, at)
		if found := Check(path); err != nil || !errors.Is(found, ErrDamaged) {
			t.Errorf("bit %d: %v, %v", bit, err, found)
		}
		_, _ = file.WriteAt(image[at:at+1], at) // If it fails, so does the last check.
	}
	if err := Check(path); err != nil {
		t.Error(err)
	}
}
