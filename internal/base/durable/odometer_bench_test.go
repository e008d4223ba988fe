package durable

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// BenchmarkSealedWrite times a witness's synced write, without and with its Odometer.
func BenchmarkSealedWrite(b *testing.B) {
	for name, steps := range map[string]uint64{"alone": 0, "counted": 1} {
		b.Run(name, func(b *testing.B) {
			file, err := os.OpenFile(filepath.Join(b.TempDir(), "witness"), os.O_RDWR|os.O_CREATE|unix.O_DSYNC, 0o600)
			if err != nil {
				b.Fatal(err)
			}
			defer file.Close()
			o, err := OpenOdometer(file.Name())
			for err == nil && b.Loop() {
				_, err = file.WriteAt(make([]byte, 492), 0)
				o.Show(o.Next(Seal{}, steps))
			}
			if err != nil {
				b.Fatal(err)
			}
		})
	}
}
