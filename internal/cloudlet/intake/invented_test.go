package intake

import (
	"fmt"
	"testing"

	"crest/internal/base/knownbug"
)

// Its requests are the very ones of TestFourHundredPhonesOnOneNetworkEachCount.
func TestOneMachineThatClearsItsCookiesIsOneReporter(t *testing.T) {
	c, names := start(t), map[string]bool{}
	for range 30 {
		p := c.phone("192.0.2.1")
		p.send(p.open("/"), "text", "Pelican Bridge is down")
	}
	for _, s := range c.saved(t) {
		names[s.Report.Reporter] = true
	}
	var wrong error
	if len(names) > 1 {
		wrong = fmt.Errorf("it counts as %d", len(names))
	}
	knownbug.Always(t, "one-address-invents-reporters", wrong)
}
