package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
)

// token stands for one confirmed report: its retry key, and a hash of its text. No report's is zero.
type token [len(retryKey{}) + 8]byte

func tokenOf(saved Saved) token {
	key := keyOf(own, saved.Report.Reporter, saved.Identity())
	return token(binary.BigEndian.AppendUint64(key[:], xxhash.Sum64String(saved.Report.Text)))
}

func (t token) key() retryKey { return retryKey(t[:]) }

func (t token) withoutKey() token {
	clear(t[:len(retryKey{})])
	return t
}

// roll is a file beside the outer witness. Each report that the cloudlet takes, on whatever folder, has
// the next place in it. A place that could not be written or read matches no report, so it stays owed.
type roll struct{ path string }

func rollOf(witness string) roll { return roll{witness + ".roll"} }

const tokenSize = int64(len(token{}))

// write puts tokens in the places that follow one, durably.
func (r roll) write(after uint64, tokens []token) error {
	file, err := os.OpenFile(r.path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	content, _ := binary.Append(nil, binary.BigEndian, tokens) // They are plain bytes.
	_, err = file.WriteAt(content, int64(after)*tokenSize)
	return errors.Join(err, file.Sync(), file.Close())
}

// read returns the token that follows a place.
func (r roll) read(after uint64) (t token, err error) {
	file, err := os.Open(r.path)
	if err != nil {
		return token{}, err
	}
	defer file.Close()
	_, err = io.ReadFull(io.NewSectionReader(file, int64(after)*tokenSize, tokenSize), t[:])
	return t, err
}

// last returns the last place that has been written.
func (r roll) last() uint64 {
	info, err := os.Stat(r.path)
	if err != nil {
		return 0
	}
	return uint64(info.Size() / tokenSize)
}

// trim forgets the places after one.
func (r roll) trim(keep uint64) {
	if r.last() > keep {
		_ = os.Truncate(r.path, int64(keep)*tokenSize) // They are written over before they count.
	}
}
