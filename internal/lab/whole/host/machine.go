//go:build linux

package host

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

const (
	diskBytes = 64 << 30
	// These are how long a sound disk takes. A write takes time so that a process can die between two.
	writeTime = 20 * time.Microsecond
	syncTime  = 3 * time.Millisecond
	// writeBackAfter is when Linux saves what nobody has synced.
	writeBackAfter = 35 * time.Second
)

// Machine has a wall clock, a power supply and a disk. The disk holds what its processes write.
type Machine struct {
	world      *World
	name       string
	boots      int
	bootedAt   time.Time
	clockAhead int64
	// hasBattery is true of about half of the machines. They have a clock that runs on while they are off.
	hasBattery bool

	// stepTime is how long a hub's step takes. The core has work for busyFor, from busySince on.
	stepTime, busyFor time.Duration
	busySince         time.Time

	syncTime time.Duration
	syncs    news
	free     int64
	// unsynced are the files whose content a power cut may change, oldest first.
	unsynced []*inode
	// journal holds the changes to folders that a power cut may undo, oldest first.
	journal []change
}

// change is what one system call did to folders.
type change struct {
	at     time.Time
	before []entry
	// created is the new file, if the call made one.
	created *inode
}

// entry is a name in a folder. Without a file, the name is unused.
type entry struct {
	folder *inode
	name   string
	file   *inode
}

// Machine returns the machine of that name. It is made at the first use.
func (w *World) Machine(name string) *Machine {
	if w.machines[name] == nil {
		w.machines[name] = &Machine{world: w, name: name, boots: len(w.machines) << 20, bootedAt: time.Now(), hasBattery: w.dice.IntN(2) == 0, syncTime: syncTime, free: diskBytes}
	}
	return w.machines[name]
}

// SetClock puts the wall clock ahead of the true time by d, which may be negative.
func (m *Machine) SetClock(d time.Duration) { m.clockAhead = int64(d) }

// SlowDisk makes each sync take about d, until the returned function is called.
func (m *Machine) SlowDisk(d time.Duration) (mend func()) {
	m.syncTime = d
	return func() { m.syncTime = syncTime }
}

// Starve makes each of a hub's steps take d to compute, until the returned function is called.
func (m *Machine) Starve(d time.Duration) (mend func()) {
	m.stepTime = d
	return func() { m.stepTime = 0 }
}

// FillDisk takes all free space, until the returned function is called. Space that a process frees is its to use.
func (m *Machine) FillDisk() (mend func()) {
	taken := m.free
	m.free = 0
	return func() { m.free += taken }
}

// AwaitSync returns when the next sync begins, or at the deadline.
func (m *Machine) AwaitSync(deadline time.Time) { m.syncs.wait(deadline) }

// CutPower kills the machine's processes, and loses some of what they had not synced. The next process finds it booted again.
func (m *Machine) CutPower() {
	w := m.world
	for _, pid := range slices.Sorted(maps.Keys(w.processes)) {
		if p := w.processes[pid]; p.machine == m {
			p.end(killed)
		}
	}
	m.writeBack()
	for _, file := range m.unsynced {
		file.losePower(w.dice)
	}
	// Changes to folders reach the disk in order, so the last few are lost.
	for _, c := range slices.Backward(m.journal[w.dice.IntN(len(m.journal)+1):]) {
		for _, e := range slices.Backward(c.before) {
			e.folder.setEntry(e.name, e.file)
		}
	}
	m.unsynced, m.journal = nil, nil
	m.boots, m.bootedAt = m.boots+1, time.Now()
}

func (m *Machine) bootID() string { return fmt.Sprintf("00000000-0000-4000-8000-%012x\n", m.boots) }

// uptime starts at the time that a machine takes to boot.
func (m *Machine) uptime() time.Duration { return 10*time.Second + time.Since(m.bootedAt) }

// willChange must be called before a file's content changes.
func (m *Machine) willChange(file *inode) {
	m.writeBack()
	if file.modified = time.Now(); file.synced == nil {
		file.synced = &syncedContent{size: file.size, pages: map[int]*page{}, changedAt: time.Now()}
		m.unsynced = append(m.unsynced, file)
	}
}

// setEntries changes folders in one step.
func (m *Machine) setEntries(created *inode, entries ...entry) {
	m.writeBack()
	c := change{at: time.Now(), created: created}
	for _, e := range entries {
		old := e.folder.entries[e.name]
		c.before = append(c.before, entry{e.folder, e.name, old})
		e.folder.setEntry(e.name, e.file)
		if e.folder.modified = time.Now(); old != nil && old.links == 0 {
			m.free += old.allocated()
		}
	}
	m.journal = append(m.journal, c)
}

// sync saves a file's content and its creation, or the changes to a folder. Earlier changes to folders are saved with those.
func (m *Machine) sync(file *inode) {
	m.syncs.announce()
	m.world.takeAbout(m.syncTime)
	if file.synced != nil {
		file.synced = nil
		m.unsynced = slices.DeleteFunc(m.unsynced, func(f *inode) bool { return f == file })
	}
	for i, c := range slices.Backward(m.journal) {
		if c.created == file || slices.ContainsFunc(c.before, func(e entry) bool { return e.folder == file }) {
			m.journal = slices.Delete(m.journal, 0, i+1)
			break
		}
	}
}

func (m *Machine) writeBack() {
	for len(m.unsynced) > 0 && (m.unsynced[0].synced == nil || time.Since(m.unsynced[0].synced.changedAt) > writeBackAfter) {
		m.unsynced[0].synced = nil
		m.unsynced = slices.Delete(m.unsynced, 0, 1)
	}
	for len(m.journal) > 0 && time.Since(m.journal[0].at) > writeBackAfter {
		m.journal = slices.Delete(m.journal, 0, 1)
	}
}
