package recent

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAFloodOfOneMessagePushesNoOtherOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kept Log
		log := slog.New(&kept)
		for i := range 2 * mostEntries {
			log.Warn(fmt.Sprint("trouble ", i))
		}
		log.Error("the disk failed", "path", strings.Repeat("é", mostBytes))
		time.Sleep(time.Hour)
		for i := range 1000 {
			log.Warn("flood", "n", i)
			log.Info("all is well")
		}
		all := kept.Within(time.Hour)
		if flood, disk := all[0], all[1]; len(all) != mostEntries || flood.Text != "flood n=999" || flood.Times != 1000 || disk.AgoS != 3600 || len(disk.Text) > mostBytes {
			t.Errorf("it keeps %d, beginning with %+v", len(all), all[:2])
		}
		if lately := kept.Within(time.Minute); len(lately) != 1 {
			t.Errorf("the last minute has %+v", lately)
		}
	})
}
