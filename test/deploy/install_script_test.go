package deploy

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// machine is a folder that the scripts take for the root of the file system. What they ask of systemd goes to the file "asked".
type machine struct {
	*testing.T
	root string
}

// newMachine unpacks a release in "release", whose crest is the given script.
func newMachine(t *testing.T, program string) machine {
	m := machine{t, t.TempDir()}
	must(0, os.CopyFS(m.root+"/release", os.DirFS("../../deploy")))
	underRoot := strings.NewReplacer("/usr/local/", m.root+"/", "/etc/systemd/system", m.root+"/bin", "/etc/", m.root+"/etc/", "/var/", m.root+"/var/", "/boot", m.root+"/boot",
		"-o crest -g crest", "", "systemctl", "echo >>"+m.root+"/asked", "systemd-sysusers", "true")
	for _, script := range []string{"release/install", "release/card"} {
		m.write(script, underRoot.Replace(m.read(script)))
	}
	m.write("release/crest", "#!/bin/sh\n"+program)
	m.write("bin/crest", "old")
	return m
}

func (m machine) write(name, text string) {
	must(0, os.MkdirAll(filepath.Dir(filepath.Join(m.root, name)), 0o700))
	must(0, os.WriteFile(filepath.Join(m.root, name), []byte(text), 0o700))
}

// read returns nothing for a file that is missing.
func (m machine) read(name string) string {
	text, _ := os.ReadFile(filepath.Join(m.root, name))
	return string(text)
}

func (m machine) run(passes bool, script string, args ...string) {
	m.Helper()
	cmd := exec.CommandContext(m.Context(), "sh", append([]string{filepath.Join(m.root, script)}, args...)...)
	cmd.Dir = m.root
	if out, err := cmd.CombinedOutput(); (err == nil) != passes {
		m.Errorf("%s %q gave %v: %s", script, args, err, out)
	}
}

func TestARefusedFileLeavesTheInstalledProgram(t *testing.T) {
	for _, c := range []struct {
		program  string
		flags    []string
		replaces bool
	}{
		{"exit 1", nil, false},
		{"echo a sound hub", nil, true},
		{"echo a sound hub", []string{"--wifi", "Report here"}, false},
		{`[ $1 = check ] && echo a sound cloudlet`, []string{"--wifi", "Report here"}, false},
		{`[ $1 = check -o "$6" = "Report here" ] && echo a sound cloudlet`, []string{"--wifi", "Report here"}, true},
	} {
		m := newMachine(t, c.program)
		m.write("node.json", "{}")
		m.run(c.replaces, "release/install", append([]string{"node.json"}, c.flags...)...)
		if replaced := m.read("bin/crest") != "old"; replaced != c.replaces {
			t.Errorf("%+v: the program is replaced: %v", c, replaced)
		}
	}
}

func TestACardTakesItsNodesFileFromTheBootPartition(t *testing.T) {
	const folder, installed = "boot/firmware/crest/", "var/lib/crest/cloudlet.json"
	m := newMachine(t, `grep -q sound "$2" && echo a sound cloudlet || { echo it lacks a key; exit 1; }`)
	m.write("boot/firmware/config.txt", "")
	m.run(true, "release/install", "--card")
	must(0, os.RemoveAll(m.root+"/release"))
	boot := func(passes bool, result string) {
		t.Helper()
		if m.run(passes, "lib/crest/card"); !strings.Contains(m.read(folder+"result.txt"), result) {
			t.Errorf("the result is %q, without %q", m.read(folder+"result.txt"), result)
		}
	}
	m.write(folder+"p1.json.txt", "sound") // Windows hides the last ending.
	boot(false, "ends in .json")

	m.write(folder+"p1.json", "torn")
	boot(false, "it lacks a key")
	m.write(folder+"p2 (1).JSON", "sound")
	boot(false, "Leave only")
	if m.read(installed) != "" || m.read(folder+"p1.json") != "torn" {
		t.Error("a refusal has installed or erased a file")
	}

	must(0, os.Rename(filepath.Join(m.root, folder, "p1.json"), filepath.Join(m.root, folder, "._p2.json"))) // as macOS leaves
	boot(true, "is installed")
	boot(true, "is installed")
	if asked := m.read("asked"); m.read(installed) != "sound" || m.read(folder+"p2 (1).JSON") != "" ||
		!strings.Contains(asked, "enable crest-card") || strings.Count(asked, "\nrestart crest-cloudlet") != 1 {
		t.Errorf("the node's file is %q, and systemd was asked:\n%s", m.read(installed), asked)
	}
	m.run(false, "lib/crest/install", "--card") // Its copies would be clones.
}
