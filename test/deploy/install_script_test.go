package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func TestARefusedFileLeavesTheInstalledProgram(t *testing.T) {
	for verdict, replaces := range map[string]bool{"exit 1": false, "echo a sound hub": true} {
		root, program := t.TempDir(), "#!/bin/sh\n"+verdict
		underRoot := strings.NewReplacer("/usr/local/bin", root+"/bin", "/etc/systemd/system", root+"/bin", "/etc/", root+"/etc/", "/var/", root+"/var/",
			"-o crest -g crest", "", "systemctl", "true", "systemd-sysusers", "true")
		must(0, os.CopyFS(root, os.DirFS("../../deploy")))
		must(0, os.Mkdir(filepath.Join(root, "bin"), 0o700))
		script := underRoot.Replace(string(must(os.ReadFile("../../deploy/install"))))
		for name, text := range map[string]string{"install": script, "crest": program, "bin/crest": "old", "node.json": "{}"} {
			must(0, os.WriteFile(filepath.Join(root, name), []byte(text), 0o600))
		}
		out, err := exec.CommandContext(t.Context(), "sh", root+"/install", root+"/node.json").CombinedOutput()
		if replaced := string(must(os.ReadFile(root+"/bin/crest"))) == program; replaced != replaces || (err == nil) != replaces {
			t.Errorf("after %q the program is replaced: %v; %v: %s", verdict, replaced, err, out)
		}
	}
}
