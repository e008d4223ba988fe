package mirror

import (
	"os"
	"path/filepath"
	"testing"
)

func TestARestoredCloudletGetsItsRulesBack(t *testing.T) {
	s, c, _ := scenario(t)
	for _, rules := range []string{"first", "second"} {
		must(t, os.WriteFile(filepath.Join(c.dir, "new"), []byte(rules), 0o600))
		must(t, os.Rename(filepath.Join(c.dir, "new"), filepath.Join(c.dir, RulesFile)))
		eventually(t, "the mirror has the rules", func() bool { return string(readRules(s.mirror.Store)) == rules })
	}
	s.loseDisk("")
	s.startCloudlet()
	s.awaitStep()
	if got := string(readRules(c.Store)); got != "second" || !c.keeper.TookRules() {
		t.Errorf("it has the rules %q", got)
	}
}
