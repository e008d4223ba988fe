package check

import (
	"fmt"
	"time"

	"crest/internal/link"
	"crest/internal/model/config"
	"crest/internal/model/fleet"
	"crest/internal/model/rules"
)

func (c *checker) listenAddress(field, address string) {
	if _, _, err := config.SplitAddress(address); err != nil {
		c.fault(field, `%w, or ":8443" to listen on every address`, err)
	}
}

func (c *checker) dialAddress(field, address string) { c.faultIf(field, config.CheckDial(address)) }

// privateKey returns the key's public half, or "".
func (c *checker) privateKey(path string) string {
	public, err := link.PublicKey(c.locate(path))
	if c.faultIf("key", err) {
		c.private("key", c.locate(path))
	}
	return public
}

func (c *checker) publicKey(field, text string) { c.faultIf(field, config.CheckPublicKey(text)) }

// epoch checks the rules, and returns their epoch, or 0.
func (c *checker) epoch(path string) time.Duration {
	first, err := rules.Load(c.locate(path))
	if !c.faultIf("rules", err) {
		return 0
	}
	return first.Settings.Epoch()
}

func (c *checker) fleet(cloudlets []config.Enrolled, epoch time.Duration) {
	if len(cloudlets) == 0 {
		c.fault("cloudlets", `"cloudlets" is empty; list those that the cluster began with`)
	}
	ids, keys := map[string]bool{}, map[string]bool{}
	for i, e := range cloudlets {
		field := fmt.Sprintf("cloudlets.%d.", i)
		if ids[e.ID] || keys[e.PublicKey] {
			c.fault(field+"id", "cloudlet %s has the ID or the key of an earlier one; remove one entry", e.ID)
		}
		ids[e.ID], keys[e.PublicKey] = true, true
		c.publicKey(field+"public_key", e.PublicKey)
		c.uplink(field, e, epoch)
	}
}

func (c *checker) uplink(prefix string, e config.Enrolled, epoch time.Duration) {
	declared := fleet.Producer{ID: e.ID, Kbps: e.Kbps}
	if !c.faultIf(prefix+"kbps", declared.Validate()) {
		return
	}
	declared.DailyBytes = e.DailyBytes
	if c.faultIf(prefix+"daily_bytes", declared.Validate()); epoch > 0 {
		c.faultIf(prefix+"budget_bytes", declared.CheckUplink(e.Uplink, epoch))
	}
}
