package durable

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// An image keeps every byte and birth of its files, so only the card's number differs.
func TestAnImageOnAnotherCardIsKnownForACopy(t *testing.T) {
	defer func(was string) { blockDevices = was }(blockDevices)
	blockDevices = t.TempDir()
	file, card := filepath.Join(t.TempDir(), "witness"), t.TempDir()
	var stat unix.Stat_t
	err := errors.Join(os.WriteFile(file, nil, 0o600), unix.Stat(file, &stat), os.Mkdir(card+"/device", 0o700), os.Mkdir(card+"/p1", 0o700))
	err = errors.Join(err, os.Symlink(card+"/p1", fmt.Sprintf("%s/%d:%d", blockDevices, unix.Major(stat.Dev), unix.Minor(stat.Dev))))
	startOn := func(serial string) *Odometer {
		written := os.WriteFile(card+"/device/serial", []byte(serial), 0o600)
		o, opened := OpenOdometer(file)
		if err := errors.Join(err, written, opened); err != nil {
			t.Fatal(err)
		}
		return o
	}
	original := startOn("0x1111")
	seal := original.Next(Seal{}, 1)
	original.Show(seal)
	for serial, want := range map[string]bool{"0x1111": true, "0x2222": false, "": true} {
		if startOn(serial).Vouches(seal) != want {
			t.Errorf("on the card %q, it vouches: %t", serial, !want)
		}
	}
	if adopted := startOn("0x2222").Next(seal, 1); !startOn("0x2222").Vouches(adopted) {
		t.Error("a copy that has taken its original's place is doubted again")
	}
}
