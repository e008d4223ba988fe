package votestore

import (
	"github.com/klauspost/compress/zstd"
)

// A revision adds a few cloudlets to its epoch's record. So a hub that has the last record is sent only a zstd frame with that as its dictionary.

const dictionaryID = 1

func changesFrom(last, record []byte) ([]byte, error) {
	w, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(dictionaryID, last), zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithEncoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	return w.EncodeAll(record, nil), nil
}

// withChanges fails its checksum if last is not the record that the changes are from.
func withChanges(last, changes []byte) ([]byte, error) {
	r, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(dictionaryID, last), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return r.DecodeAll(changes, nil)
}
