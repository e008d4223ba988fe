package cloudlet

import (
	"github.com/cespare/xxhash/v2"

	"crest/internal/base/wire"
	"crest/internal/cloudlet/store"
)

// bound returns a record of something that holds only for the log's reports through a seq:
// a checksum of the rest, its length, that seq, the log's hash there, and what write appends.
func bound(log *store.Store, through uint64, write func(*wire.Writer)) ([]byte, error) {
	hash, err := log.Hash(through)
	var content, record wire.Writer
	content.Uint(through)
	content.Fixed64(hash)
	write(&content)
	record.Fixed64(xxhash.Sum64(content))
	record.Bytes(content)
	return record, err
}

// readBound returns a reader of what the next record holds. That has failed already if the record is damaged, or of other reports.
func readBound(file *wire.Reader, log *store.Store) *wire.Reader {
	sum, content := file.Fixed64(), file.Bytes()
	r := wire.NewReader(content)
	if sum != xxhash.Sum64(content) {
		r.Fail()
	} else if hash, err := log.Hash(r.Uint()); err != nil || hash != r.Fixed64() {
		r.Fail()
	}
	return r
}
