package durable

import (
	"fmt"
	"os"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"
)

// blockDevices has a folder for each disk and partition, by its device number.
var blockDevices = "/sys/dev/block"

// diskSerial returns a hash of the serial number of the card or drive under a file, or 0 if Linux shows none.
func diskSerial(path string) uint64 {
	var stat unix.Stat_t
	if unix.Stat(path, &stat) != nil {
		return 0
	}
	number := uint64(stat.Dev) //nolint:unconvert // It is narrower on macOS.
	device := fmt.Sprintf("%s/%d:%d/", blockDevices, unix.Major(number), unix.Minor(number))
	// The first name is that of memory cards and NVMe, and the second that of SATA and USB. A partition's lie one folder up.
	for _, name := range []string{"device/serial", "device/vpd_pg80", "../device/serial", "../device/vpd_pg80"} {
		if serial, _ := os.ReadFile(device + name); len(serial) > 0 {
			return xxhash.Sum64(serial)
		}
	}
	return 0
}
